import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { EMPTY, Encoder } from "../src/codec.js";
import { selectShard } from "../src/hash.js";
import { SILENCE_TIMEOUT_MS } from "../src/link.js";
import { QueryKind } from "../src/query.js";
import { formatChangePage, REVISION, startFixture, startHttpFixture } from "./fixture.js";
import { type Request, SHARD_COUNT } from "./scripted-node.js";
import { collectElements, freezeClock } from "./support.js";

const TIME = "2027-01-15T08:00:00.12345600Z";
const DELETION = { kind: "account_deleted", account: "alice", revision: REVISION, time: TIME };

test("a page is joined from its parts, and decoded", async (context) => {
  const operations = [
    { op: "delete", collection: "c", key: "1" },
    { op: "put", collection: "c", key: "2", value: "" },
    { op: "put", collection: "c", key: "3", value_base64: "/w==", expires_at: "2027-01-15T08:00:00.001Z" },
  ];
  const loss = { kind: "loss", shard: 3, revision: REVISION, time: TIME };
  const text = formatChangePage([{ ...DELETION, kind: "write", operations }, DELETION, loss]);
  const parts = ["", text.slice(0, 9), text.slice(9)];
  const { client } = await startHttpFixture(context, (request) => {
    assert.equal(request.body[0], parts.length < 3 ? parts.length : 0);
    request.replyWithPart(parts.shift() ?? "", parts.length ? 0 : 200, parts.length);
  });
  const { changes } = await client.readChanges({ cursor: "first" });
  const common = { shard: selectShard("alice", SHARD_COUNT), revision: REVISION, timeUs: 1_800_000_000_123_456n };
  const decoded = [
    { collection: "c", key: "1", delete: true },
    { collection: "c", key: "2", value: EMPTY },
    { collection: "c", key: "3", value: Buffer.of(0xff), expiresAt: new Date(1_800_000_000_001) },
  ];
  assert.deepEqual(changes, [
    { kind: "write", ...common, account: "alice", operations: decoded },
    { kind: "account_deleted", ...common, account: "alice" },
    { kind: "loss", ...common, shard: 3 },
  ]);
});

test("a wait from now first takes a cursor, and its retry goes on from that", async (context) => {
  const bodies: { cursor?: string; wait: string }[] = [];
  const { client } = await startHttpFixture(context, (request) => {
    const requestCount = bodies.push(JSON.parse(request.decodeHttp().body));
    return requestCount === 2
      ? request.socket.destroy()
      : request.replyWithPart(formatChangePage(requestCount === 3 ? [DELETION] : []));
  });
  assert.equal((await client.readChanges({ waitMs: 3_600_000 })).changes.length, 1);
  const waiting = { cursor: "next", wait: "60000ms" };
  assert.deepEqual(bodies, [{ wait: "0ms" }, waiting, waiting]);
});

test("a retry asks only for the wait that remains", async (context) => {
  const clock = freezeClock(context);
  const waits: string[] = [];
  const { client } = await startHttpFixture(context, (request) => {
    const isRetry = waits.push(JSON.parse(request.decodeHttp().body).wait) % 2 === 0;
    if (isRetry) {
      request.replyWithPart(formatChangePage([DELETION]));
    } else {
      clock.now += 1000;
      request.replyWithPart(JSON.stringify({ code: "unavailable", message: "the node is stopping" }), 503);
    }
  });
  await client.readChanges({ cursor: "first", waitMs: 40_000 });
  await client.pollGroup("search", { waitMs: 40_000 });
  assert.deepEqual(waits, ["40000ms", "39000ms", "40000ms", "39000ms"]);
});

test("a node that falls silent is replaced by another", async (context) => {
  const { client, owner, other } = await startFixture(context, 2);
  for (const [node, peer] of [
    [owner, other],
    [other, owner],
  ] as const) {
    node.onRequest = () => {
      node.isPaused = true;
      peer.onRequest = (request) => request.replyWithPart(formatChangePage([DELETION]));
    };
  }
  assert.equal((await client.readChanges({ cursor: "first" })).changes.length, 1);
});

test("a node of an earlier release gets no HTTP request", async (context) => {
  const { client, owner, other } = await startFixture(context, 1);
  await assert.rejects(client.readChanges({ timeoutMs: 500 }), { code: "unavailable" });
  assert.deepEqual([...owner.requests, ...other.requests], []);
  other.minorVersion = 2;
  other.closeConnections();
  other.onRequest = (request) => request.replyWithPart(formatChangePage());
  assert.equal((await client.readChanges()).cursor, "next");
});

test("a reply with changes may arrive for longer than the silence timeout", async (context) => {
  const { promise: received, resolve } = createSignal();
  const { client } = await startHttpFixture(context, resolve);
  const page = client.readChanges({ cursor: "first" });
  const request = await received;
  const part = new Encoder().addVarint(0).addVarint(200);
  const frame = request.encodeReplyFrame(part.addFixed(Buffer.from(formatChangePage([DELETION]))).getBytes());
  // The client's clock follows the bytes, so a stall of this process is no silence.
  const clock = freezeClock(context);
  const delayMs = (1.5 * SILENCE_TIMEOUT_MS) / frame.length;
  for (const byte of frame) {
    request.socket.write(Buffer.of(byte));
    await sleep(delayMs);
    clock.now += delayMs;
  }
  context.mock.restoreAll();
  assert.equal((await page).changes.length, 1);
});

function createSignal(): { promise: Promise<Request>; resolve: (request: Request) => void } {
  let resolve = (_: Request): void => {};
  const promise = new Promise<Request>((fulfill) => {
    resolve = fulfill;
  });
  return { promise, resolve };
}

/** Serves a rollback whose second step deletes a record, and whose third goes to handleThird. */
function serveRollback(handleThird: (request: Request) => void): (request: Request) => void {
  const none = { count: 0, records: [] };
  return (request) => {
    const stepCount = Number(request.decodeHttp().body);
    const deleted = stepCount === 2 ? { count: 1, records: [{ collection: "c", key: "k" }] } : none;
    const result = JSON.stringify({ start: "start", restored: none, deleted, conflicts: none });
    return stepCount === 3 ? handleThird(request) : request.replyWithPart(`${result}\n${stepCount + 1}`);
  };
}

test("a rollback that fails after a write has an unknown outcome, unless its account was deleted", async (context) => {
  for (const [code, expected] of [
    ["cursor_expired", "outcome_unknown"],
    ["condition_failed", "condition_failed"],
  ]) {
    const refuse = (request: Request): void => request.replyWithPart(JSON.stringify({ code, message: "" }), 400);
    const { client } = await startHttpFixture(context, serveRollback(refuse));
    await assert.rejects(client.rollBackAccount("alice", { at: 1n }), { code: expected });
    await assert.rejects(client.rollBackAccount("alice", { at: 1n, dryRun: true }), { code });
  }
});

test("a rollback that is aborted after a write has the signal's reason as its cause", async (context) => {
  const controller = new AbortController();
  const { client } = await startHttpFixture(
    context,
    serveRollback(() => controller.abort("the reason")),
  );
  await assert.rejects(client.rollBackAccount("alice", { at: 1n, signal: controller.signal }), {
    code: "outcome_unknown",
    cause: "the reason",
  });
});

test("an export releases its snapshot after the last page", async (context) => {
  const { client, owner } = await startFixture(context);
  const records = collectElements(client.exportAccount("alice"));
  const page = new Encoder().addBytes("c").addBytes("k").addRevision(REVISION).addBytes(EMPTY);
  (await owner.receiveRequest()).reply(page.addRevision(REVISION).addUint64(7n).addBoolean(false).getBytes());
  assert.equal((await records).length, 1);
  assert.equal((await owner.receiveRequest()).body[0], QueryKind.release);
});
