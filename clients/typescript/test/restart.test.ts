import assert from "node:assert/strict";
import { test } from "node:test";
import { ShardState } from "../src/change-messages.js";
import { Encoder } from "../src/codec.js";
import { hasCode } from "../src/index.js";
import { connectToOwner, REVISION, SUCCESS, startFixture } from "./fixture.js";
import { Code, type Request, SHARD_COUNT } from "./scripted-node.js";
import { freezeClock, listIndexes, TIMEOUT_MS, waitUntil } from "./support.js";

function replyWithoutChanges(request: Request): void {
  const output = new Encoder().addUint64(10_000_000n).addVarint(SHARD_COUNT);
  for (const shard of listIndexes(SHARD_COUNT)) {
    output.addVarint(shard).addVarint(1).addVarint(0).addVarint(0).addUint8(ShardState.caughtUp).addVarint(0);
  }
  request.reply(output.getBytes());
}

for (const minorVersion of [0, 1]) {
  test(`a lower map version is adopted after a restart of all nodes, minor version ${minorVersion}`, async (context) => {
    const { client, owner, other } = await startFixture(context, minorVersion);
    owner.publishRoutes([owner, other], 100);
    await connectToOwner(client, owner);
    for (const node of [owner, other]) {
      node.closeConnections();
      node.publishRoutes([other, owner], 2);
    }
    owner.onRequest = (request) => request.refuse(Code.notOwner);
    other.onRequest = (request) => request.reply(SUCCESS);
    assert.equal(await client.put("alice", "c", "k", "v"), REVISION);
  });
}

test("followChanges outlasts an outage that exceeds its timeout, and ends with its signal", async (context) => {
  const { client, owner } = await startFixture(context);
  const controller = new AbortController();
  const pages = client.followChanges({ waitMs: 1, signal: controller.signal });
  owner.onRequest = replyWithoutChanges;
  await pages.next();
  const clock = freezeClock(context);
  let timeoutCount = 0;
  owner.onRequest = () => {
    clock.now += 2 * TIMEOUT_MS;
    if (++timeoutCount === 3) {
      controller.abort("stopped");
    }
  };
  await assert.rejects(pages.next(), { cause: "stopped" });
});

test("a timeout is no cursor_expired after another cluster has used one node's address", async (context) => {
  const { client, owner, other } = await startFixture(context);
  owner.onRequest = replyWithoutChanges;
  const { cursor } = await client.readChanges();
  other.clusterId = "unrelated";
  owner.onRequest = (request) => request.refuse(Code.unavailable);
  while (other.connectionCount < 2) {
    await assert.rejects(client.readChanges({ cursor, timeoutMs: 200 }), { code: "unavailable" });
  }
});

test("a cursor expires once only another cluster answers", async (context) => {
  const { client, owner, other } = await startFixture(context);
  owner.onRequest = replyWithoutChanges;
  const { cursor } = await client.readChanges();
  for (const node of [owner, other]) {
    node.clusterId = "replaced";
    node.closeConnections();
  }
  await waitUntil(async () =>
    hasCode(await client.readChanges({ cursor, timeoutMs: 200 }).catch((error: unknown) => error), "cursor_expired"),
  );
});
