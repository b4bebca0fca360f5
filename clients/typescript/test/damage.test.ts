import assert from "node:assert/strict";
import { test } from "node:test";
import { connectToOwner, startFixture } from "./fixture.js";
import type { ScriptedNode } from "./scripted-node.js";

function replaceInFrames(node: ScriptedNode, text: string, replacement: string, frameCount: number): void {
  let remainingCount = frameCount;
  node.alterFrame = (frame) => {
    if (frame.includes(text) && remainingCount-- > 0) {
      frame.write(replacement, frame.indexOf(text));
    }
    return frame;
  };
}

for (const [name, text, replacement] of [
  ["cluster ID", "scripted", "rcripted"],
  ["owner", "\x04\x01\x01\x01\x01", "\x04\x02\x02\x02\x02"],
] as const) {
  test(`a damaged ${name} ends the connection, and is not kept`, async (context) => {
    const { client, owner } = await startFixture(context);
    replaceInFrames(owner, text, replacement, 1);
    await connectToOwner(client, owner);
    assert.equal(owner.connectionCount, 2);
  });
}

test("a proxy can translate the addresses in routes", async (context) => {
  const { client, owner, other } = await startFixture(context);
  replaceInFrames(owner, owner.address, other.address, Number.POSITIVE_INFINITY);
  await connectToOwner(client, other);
});
