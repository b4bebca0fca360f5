import assert from "node:assert/strict";
import { test } from "node:test";
import { CALL_ID_BYTES, MAX_PAYLOAD_BYTES } from "../src/frames.js";
import { encodeWrite } from "../src/write.js";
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
  test(`a damaged ${name} ends the connection, and is not kept even if it repeats`, async (context) => {
    const { client, owner } = await startFixture(context);
    replaceInFrames(owner, text, replacement, 2);
    await connectToOwner(client, owner);
    assert.equal(owner.connectionCount, 3);
  });
}

test("the largest write leaves space for a checksum", () => {
  const encodeSample = (accountBytes: number) => encodeWrite({ account: "a".repeat(accountBytes) });
  const sampleBytes = MAX_PAYLOAD_BYTES / 2;
  const overheadBytes = CALL_ID_BYTES + encodeSample(sampleBytes).length - sampleBytes;
  assert.throws(() => encodeSample(MAX_PAYLOAD_BYTES - overheadBytes - 3), { code: "too_large" });
});
