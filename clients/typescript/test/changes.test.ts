import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ShardState } from "../src/change-messages.js";
import { Decoder, EMPTY, Encoder } from "../src/codec.js";
import { createCursor, formatCursor, parseCursor } from "../src/cursor.js";
import { FrameType } from "../src/frames.js";
import { loadHasher } from "../src/hash.js";
import { SILENCE_TIMEOUT_MS } from "../src/link.js";
import { QueryKind } from "../src/query.js";
import { decodeWrite, encodeWrite } from "../src/write.js";
import { REVISION, SUCCESS, startFixture } from "./fixture.js";
import { Code, SHARD_COUNT } from "./scripted-node.js";
import { collectElements, freezeClock, listIndexes } from "./support.js";

await loadHasher();

const WRITE = encodeWrite({ account: "alice", operations: [{ collection: "c", key: "k", value: "v" }] });

function createCursorText(partition = 0, partitionCount = 1): string {
  return formatCursor({ ...createCursor(SHARD_COUNT, partition, partitionCount, 1), issuedUs: 1 }, "scripted");
}

function encodeReply(...sections: { shard: number; state: number; hasItem?: boolean; lossEpoch?: number }[]): Buffer {
  const output = new Encoder().addUint64(1n).addVarint(sections.length);
  for (const { shard, state, hasItem, lossEpoch = 0 } of sections) {
    output.addVarint(shard).addVarint(100).addVarint(lossEpoch).addVarint(1);
    output.addUint8(state).addVarint(hasItem ? 1 : 0);
    if (hasItem) {
      output.addRevision(REVISION).addUint64(1n).addVarint(lossEpoch).addBytes(WRITE);
    }
  }
  return output.getBytes();
}

function encodeFullDifference(keyPrefix: string, hasMore: boolean): Buffer {
  const page = new Encoder();
  for (const index of listIndexes(1000)) {
    page.addBytes("c").addBytes(`${keyPrefix}/${index}`).addRevision(REVISION).addBytes(Buffer.of(0, 1));
  }
  return page.addRevision(REVISION).addUint64(0n).addBoolean(hasMore).getBytes();
}

test("partitionCount defaults to that of the cursor", async (context) => {
  const { client, owner } = await startFixture(context);
  owner.onRequest = (request) => request.reply(encodeReply());
  const cursor = createCursorText(1, 2);
  await client.readChanges({ cursor, partition: 1 });
  await assert.rejects(client.readChanges({ cursor, partition: 0 }), { code: "invalid_argument" });
});

test("a page with changes waits for a shard that is loading", async (context) => {
  const { client, owner } = await startFixture(context);
  const page = client.readChanges({ cursor: createCursorText() });
  const first = await owner.receiveRequest();
  freezeClock(context);
  owner.onRequest = (request) => request.reply(encodeReply({ shard: 1, state: ShardState.caughtUp, hasItem: true }));
  first.reply(
    encodeReply({ shard: 0, state: ShardState.caughtUp, hasItem: true }, { shard: 1, state: ShardState.loading }),
  );
  assert.equal((await page).changes.length, 2);
});

test("a reply with changes may arrive for longer than the silence timeout", async (context) => {
  const { client, owner } = await startFixture(context);
  const page = client.readChanges({ cursor: createCursorText() });
  const first = await owner.receiveRequest();
  owner.onRequest = (request) => sent.then(() => request.reply(encodeReply()));
  const reply = encodeReply({ shard: 0, state: ShardState.caughtUp, hasItem: true });
  const frame = first.encodeReplyFrame(reply);
  // The client's clock follows the bytes, so a stall of this process is no silence.
  const clock = freezeClock(context);
  const delayMs = (1.5 * SILENCE_TIMEOUT_MS) / frame.length;
  const sent = (async () => {
    for (const byte of frame) {
      first.socket.write(Buffer.of(byte));
      await sleep(delayMs);
      clock.now += delayMs;
    }
    context.mock.restoreAll();
  })();
  assert.equal((await page).changes.length, 1);
  await sent;
});

test("a rollback joins short pages in one write, and skips rows that are only a cursor", async (context) => {
  const { client, owner } = await startFixture(context);
  const created = Buffer.of(0, 1);
  const differences = [EMPTY, created, EMPTY, created];
  const operationCounts: number[] = [];
  owner.onRequest = (request) => {
    if (request.type === FrameType.write) {
      operationCounts.push(decodeWrite(request.body).operations.length);
      request.reply(SUCCESS);
    } else if (request.type === FrameType.query) {
      const page = new Encoder().addBytes("c").addBytes(`${9 - differences.length}`);
      page.addRevision(REVISION).addBytes(differences.shift() ?? EMPTY);
      page.addRevision(REVISION).addUint64(0n);
      request.reply(page.addBoolean(differences.length > 0).getBytes());
    } else {
      const shard = new Decoder(request.body.subarray(-4)).readVarint();
      request.reply(encodeReply({ shard, state: ShardState.caughtUp }));
    }
  };
  freezeClock(context);
  await client.rollBackAccount("alice", { at: new Date() });
  assert.deepEqual(operationCounts, [2]);
});

test("a rollback of one page outlasts checkpoints", async (context) => {
  const { client, owner } = await startFixture(context);
  let writeCount = 0;
  let queryCount = 0;
  owner.onRequest = (request) => {
    if (request.type === FrameType.query) {
      queryCount++;
      const page = new Encoder().addBytes("c").addBytes("k").addRevision(REVISION).addBytes(Buffer.of(1, 0));
      request.reply(page.addRevision(REVISION).addUint64(0n).addBoolean(false).getBytes());
    } else if (request.type === FrameType.changes) {
      const shard = new Decoder(request.body.subarray(-4)).readVarint();
      request.reply(encodeReply({ shard, state: ShardState.caughtUp }));
    } else if (++writeCount === 1) {
      request.refuse(Code.conditionFailed);
    } else {
      request.reply(SUCCESS);
    }
  };
  freezeClock(context);
  await client.rollBackAccount("alice", { at: new Date() });
  assert.deepEqual({ writeCount, queryCount }, { writeCount: 2, queryCount: 1 });
});

test("a rollback keeps a write that precedes the late first answer of its shard", async (context) => {
  const { client, owner } = await startFixture(context);
  const clock = freezeClock(context);
  owner.onRequest = (request) => {
    if (request.type === FrameType.changes) {
      clock.now += 500;
      const shard = new Decoder(request.body.subarray(-4)).readVarint();
      request.reply(encodeReply({ shard, state: ShardState.caughtUp }));
    } else if (request.body[0] === QueryKind.historyRange) {
      request.reply(new Encoder().addFixed(Buffer.alloc(24)).addUint64(9_000_000n).getBytes());
    } else {
      // The snapshot says that the log ended just before REVISION.
      const page = new Encoder().addBytes("c").addBytes("k").addRevision(REVISION).addBytes(Buffer.of(0, 1));
      request.reply(page.addRevision(REVISION).addUint64(7n).addBoolean(false).getBytes());
    }
  };
  const { deleted, conflicts } = await client.rollBackAccount("alice", { at: 1n, dryRun: true });
  assert.deepEqual([deleted.count, conflicts.count], [0, 1]);
});

test("a rollback fails after a loss between its writes", async (context) => {
  const { client, owner } = await startFixture(context);
  freezeClock(context);
  let writeCount = 0;
  owner.onRequest = (request) => {
    if (request.type === FrameType.write) {
      writeCount++;
      request.reply(SUCCESS);
    } else if (request.type === FrameType.query) {
      request.reply(encodeFullDifference(`${writeCount}`, writeCount === 0));
    } else {
      const shard = new Decoder(request.body.subarray(-4)).readVarint();
      const lossEpoch = writeCount > 0 ? 2 : 0;
      const isOpening = request.body[0] === 1;
      request.reply(encodeReply({ shard, state: ShardState.caughtUp, hasItem: !isOpening, lossEpoch }));
    }
  };
  await assert.rejects(client.rollBackAccount("alice", { at: 1n }), { code: "outcome_unknown" });
});

test("a deletion between the writes of a rollback fails its condition", async (context) => {
  const { client, owner } = await startFixture(context);
  freezeClock(context);
  let writeCount = 0;
  owner.onRequest = (request) => {
    if (request.type === FrameType.write) {
      writeCount++;
      request.reply(SUCCESS);
    } else if (request.type === FrameType.changes) {
      const shard = new Decoder(request.body.subarray(-4)).readVarint();
      request.reply(encodeReply({ shard, state: ShardState.caughtUp }));
    } else if (writeCount === 0) {
      request.reply(encodeFullDifference("0", true));
    } else {
      request.refuse(Code.notFound);
    }
  };
  await assert.rejects(client.rollBackAccount("alice", { at: 1n }), { code: "condition_failed" });
});

test("a future since is refused even if no shard reports its history", async (context) => {
  const { client, owner } = await startFixture(context);
  owner.onRequest = (request) =>
    request.type === FrameType.query ? request.refuse(Code.invalidArgument) : request.reply(encodeReply());
  await client.readChanges({ since: 2_000_000n });
  await assert.rejects(client.readChanges({ since: 3_000_000n }), { code: "invalid_argument", message: /future/ });
});

test("an export releases its snapshot after the last page", async (context) => {
  const { client, owner } = await startFixture(context);
  const records = collectElements(client.exportAccount("alice"));
  const page = new Encoder().addBytes("c").addBytes("k").addRevision(REVISION).addBytes(EMPTY);
  (await owner.receiveRequest()).reply(page.addRevision(REVISION).addUint64(7n).addBoolean(false).getBytes());
  assert.equal((await records).length, 1);
  assert.equal((await owner.receiveRequest()).body[0], QueryKind.release);
});

/** Gives shard 3 to the second node, and returns a page's promise with each node's first request. */
async function startPageOnTwoNodes(context: TestContext) {
  const { client, owner, other } = await startFixture(context);
  owner.publishRoutes([owner, other], undefined, [1, 1, 1, 2]);
  const page = client.readChanges({ cursor: createCursorText(), limit: 1000 });
  return {
    client,
    owner,
    other,
    page,
    requests: [await owner.receiveRequest(), await other.receiveRequest()] as const,
  };
}

test("a shard that is loading delays no later change of another node", async (context) => {
  const { owner, other, page, requests } = await startPageOnTwoNodes(context);
  const loading = encodeReply({ shard: 3, state: ShardState.loading });
  const clock = freezeClock(context);
  let loadCount = 0;
  other.onRequest = async (request) => {
    await sleep(10);
    clock.now += 100;
    request.reply(++loadCount < 100 ? loading : encodeReply());
  };
  owner.onRequest = (request) => request.reply(encodeReply({ shard: 0, state: ShardState.caughtUp, hasItem: true }));
  requests[0].reply(encodeReply());
  requests[1].reply(loading);
  assert.equal((await page).changes.length, 1);
});

test("a page with changes does not wait for a node that has not answered since a failure", async (context) => {
  const { client, owner, other, page, requests } = await startPageOnTwoNodes(context);
  const reply = encodeReply({ shard: 0, state: ShardState.caughtUp, hasItem: true });
  other.isPaused = true;
  other.closeConnections();
  requests[0].reply(reply);
  await page;
  owner.onRequest = (request) => request.reply(reply);
  // The failure is old, and no time passes in which the client could detect the silence again.
  freezeClock(context).now += SILENCE_TIMEOUT_MS;
  await sleep(200);
  const next = await client.readChanges({ cursor: createCursorText() });
  assert.deepEqual([next.changes.length, next.stalledShardCount], [1, 0]);
});

test("a rollback that is aborted after a write has the signal's reason as its cause", async (context) => {
  const { client, owner } = await startFixture(context);
  freezeClock(context);
  const controller = new AbortController();
  let writeCount = 0;
  owner.onRequest = (request) => {
    if (request.type === FrameType.changes) {
      const shard = new Decoder(request.body.subarray(-4)).readVarint();
      request.reply(encodeReply({ shard, state: ShardState.caughtUp }));
    } else if (request.type === FrameType.query) {
      request.reply(encodeFullDifference(`${writeCount}`, true));
    } else if (++writeCount === 1) {
      request.reply(SUCCESS);
    } else {
      controller.abort("the reason");
    }
  };
  await assert.rejects(client.rollBackAccount("alice", { at: 1n, signal: controller.signal }), {
    code: "outcome_unknown",
    cause: "the reason",
  });
});

test("a cursor for now starts a stalled shard at the highest lower bound, and needs one", async (context) => {
  const { client, owner, other } = await startFixture(context);
  const encodeBound = (nextIndex: number): Buffer => {
    const output = new Encoder().addUint64(1n).addVarint(1).addVarint(0).addVarint(nextIndex).addVarint(0).addVarint(1);
    output.addUint8(nextIndex ? ShardState.caughtUp : ShardState.failed);
    return (nextIndex ? output : output.addUint8(Code.unavailable).addBytes("scripted")).addVarint(0).getBytes();
  };
  const serveBound = (node: typeof owner, nextIndex: number): void => {
    node.onRequest = (request) => request.reply(encodeBound(new Decoder(request.body).readBoolean() ? 0 : nextIndex));
  };
  const options = { partition: 0, partitionCount: SHARD_COUNT };
  serveBound(owner, 0);
  serveBound(other, 0);
  await assert.rejects(client.readChanges({ ...options, timeoutMs: 300 }), { code: "unavailable" });
  serveBound(owner, 5);
  serveBound(other, 9);
  // This connects to both nodes, so that the clock can stop and neither falls silent.
  await client.readChanges(options);
  freezeClock(context);
  const { cursor } = await client.readChanges(options);
  assert.equal(parseCursor(cursor, "scripted", SHARD_COUNT).positions.get(0)?.nextIndex, 9);
});
