import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type QshardError } from "../src/index.js";
import { REVISION, SUCCESS, startFixture } from "./fixture.js";
import { Code, type Request } from "./scripted-node.js";
import { listIndexes, waitUntil } from "./support.js";

function replyWithDamage(request: Request): void {
  const frame = request.encodeReplyFrame(SUCCESS);
  const revisionOffset = frame.indexOf(SUCCESS);
  request.socket.write(frame.fill(0xff, revisionOffset, revisionOffset + 1));
}

const endings: [string, (request: Request) => void, string][] = [
  ["not_owner", (request) => request.refuse(Code.notOwner), "invalid_argument"],
  ["buffer_full", (request) => request.refuse(Code.bufferFull), "invalid_argument"],
  ["outcome_unknown", (request) => request.refuse(Code.outcomeUnknown), "outcome_unknown"],
  ["a lost connection", (request) => request.socket.destroy(), "outcome_unknown"],
  ["a malformed frame", (request) => request.socket.write(Buffer.alloc(5, 0xff)), "outcome_unknown"],
  [
    "a grown size",
    (request) => request.socket.write(request.encodeReplyFrame(SUCCESS).fill(1, 2, 3)),
    "outcome_unknown",
  ],
  ["a damaged reply", replyWithDamage, "outcome_unknown"],
];
for (const [name, endAttempt, code] of endings) {
  test(`after ${name}, a write is repeated as it was, and a refusal gives ${code}`, async (context) => {
    const { client, owner } = await startFixture(context);
    for (const [refusal, expected] of [
      [Code.invalidArgument, code],
      [Code.conditionFailed, "condition_failed"],
    ] as const) {
      const result = assert.rejects(client.put("alice", "c", "k", "v"), { code: expected });
      const first = await owner.receiveRequest();
      endAttempt(first);
      const second = await owner.receiveRequest();
      assert.deepEqual(second.body, first.body);
      second.refuse(refusal);
      await result;
    }
  });
}

for (const minorVersion of [0, 1]) {
  test(`a write leaves a paused owner that was also the only endpoint, minor version ${minorVersion}`, async (context) => {
    const { client, owner, other } = await startFixture(context, minorVersion);
    const result = client.put("alice", "c", "k", "v");
    const first = await owner.receiveRequest();
    owner.isPaused = true;
    other.publishRoutes([other, owner]);
    const second = await other.receiveRequest();
    assert.deepEqual(second.body, first.body);
    first.refuse(Code.conditionFailed);
    second.reply(SUCCESS);
    assert.equal(await result, REVISION);
  });
}

test("a silent connection is replaced", async (context) => {
  const { client, owner } = await startFixture(context);
  const result = client.put("alice", "c", "k", "v");
  (await owner.receiveRequest()).socket.removeAllListeners("data");
  (await owner.receiveRequest()).reply(SUCCESS);
  assert.equal(await result, REVISION);
});

test("a ping reopens the window of minor version 0, also if its reply takes several reads", async (context) => {
  const { client, owner } = await startFixture(context, 0);
  const controller = new AbortController();
  const abandoned = assert.rejects(client.put("alice", "c", "k", Buffer.alloc(1 << 20), controller));
  const { socket } = await owner.receiveRequest();
  controller.abort();
  await abandoned;
  const write = socket.write.bind(socket);
  let written = Promise.resolve();
  context.mock.method(socket, "write", (frame: Buffer) => {
    written = written.then(async () => {
      write(frame.subarray(0, 1));
      await sleep(50);
      write(frame.subarray(1));
    });
  });
  owner.onRequest = (request) => request.reply(SUCCESS);
  assert.equal(await client.put("alice", "c", "k", "v"), REVISION);
});

test("calls wait for credit, accounts take turns, and only a sent write has an unknown outcome", async (context) => {
  const { client, owner } = await startFixture(context);
  const controller = new AbortController();
  owner.grantCredit(1);
  const results = ["alice", "alice", "alice", "bob"].map((account) =>
    client.put(account, "c", "k", "v", controller).catch((error: QshardError) => [error.code, error.cause]),
  );
  await owner.receiveRequest();
  owner.grantCredit(2500);
  for (const account of ["alice", "bob"]) {
    assert.equal((await owner.receiveRequest()).decodeWrite().account, account);
  }
  controller.abort("reason");
  const codes = ["outcome_unknown", "outcome_unknown", "unavailable", "outcome_unknown"];
  assert.deepEqual(
    await Promise.all(results),
    codes.map((code) => [code, "reason"]),
  );
  assert.equal(getEventListeners(controller.signal, "abort").length, 0);

  owner.grantCredit(1e6);
  const last = client.put("carol", "c", "k", "v");
  const request = await owner.receiveRequest();
  assert.equal(request.decodeWrite().account, "carol");
  request.reply(SUCCESS);
  await last;
});

test("an old request ID is renewed only while no attempt can have applied", async (context) => {
  const { client, owner } = await startFixture(context);
  let now = Date.now();
  context.mock.method(Date, "now", () => now);
  const result = assert.rejects(client.put("alice", "c", "k", "v"), { code: "outcome_unknown" });
  const ids: string[] = [];
  for (const code of [Code.requestExpired, Code.outcomeUnknown, Code.requestExpired]) {
    const request = await owner.receiveRequest();
    ids.push(request.body.toString("hex", 0, 16));
    now += 70_000;
    request.refuse(code);
  }
  await result;
  assert.notEqual(ids[0], ids[1]);
  assert.equal(ids[1], ids[2]);
});

test("an unused request ID moves to the horizon of a promoted standby", async (context) => {
  const { client, owner } = await startFixture(context);
  const nowMs = Date.now();
  context.mock.method(Date, "now", () => nowMs);
  const result = client.put("alice", "c", "k", "v");
  (await owner.receiveRequest()).refuseBeforeHorizon(50_000);
  const second = await owner.receiveRequest();
  assert.equal(second.body.readUIntBE(0, 6), nowMs + 50_000);
  second.reply(SUCCESS);
  assert.equal(await result, REVISION);
});

test("refused calls share a retry budget, and all finish once the node serves", async (context) => {
  const { client, owner } = await startFixture(context);
  const [callCount, retryCount] = [1000, 120];
  const results = Promise.all(listIndexes(callCount).map((index) => client.put(`user${index}`, "c", "k", "v")));
  await waitUntil(() => owner.requests.length === callCount);
  const startedAt = performance.now();
  for (const _ of listIndexes(callCount + retryCount)) {
    (await owner.receiveRequest()).refuse(Code.bufferFull);
  }
  assert(retryCount + owner.requests.length <= 101 + (performance.now() - startedAt) / 25);
  for (const _ of listIndexes(callCount)) {
    (await owner.receiveRequest()).reply(SUCCESS);
  }
  await results;
});

test("an aborted read is canceled on its node", async (context) => {
  const { client, owner } = await startFixture(context);
  const controller = new AbortController();
  const result = assert.rejects(client.get("alice", "c", "k", controller), { code: "unavailable" });
  const { callId } = await owner.receiveRequest();
  controller.abort();
  await result;
  await waitUntil(() => owner.canceledIds.some((id) => id.equals(callId)));
});

test("a timeout is the error's cause, and is reported to a node", async (context) => {
  const { client, owner, other } = await startFixture(context);
  const error: QshardError = await client.get("alice", "c", "k", { timeoutMs: 30 }).catch((error) => error);
  assert.deepEqual([error.code, (error.cause as Error).name], ["unavailable", "TimeoutError"]);
  const connecting = client.put("alice", "c", "k", "v").catch(() => {});
  await waitUntil(() => owner.reports.length + other.reports.length > 0);
  assert.deepEqual(
    [...owner.reports, ...other.reports],
    [{ action: "count-failures", failed: { failed_read_count: 1 } }],
  );
  client.close();
  await connecting;
});

test("pending calls are bounded, and end when the client closes", async (context) => {
  const { client } = await startFixture(context, 1, { maxPendingBytes: 1000 });
  const first = assert.rejects(client.put("alice", "c", "k", "v"), { code: "unavailable", message: /closed/ });
  await assert.rejects(client.put("alice", "c", "k", "v"), { code: "buffer_full" });
  client.close();
  await first;
  await assert.rejects(client.get("alice", "c", "k"), { code: "unavailable" });
});

test("no call goes to a node of another cluster", async (context) => {
  const { client, owner } = await startFixture(context);
  const controller = new AbortController();
  const result = assert.rejects(client.put("alice", "c", "k", "v", controller), { message: /cluster replaced/ });
  const { socket } = await owner.receiveRequest();
  owner.clusterId = "replaced";
  socket.destroy();
  await waitUntil(() => owner.connectionCount > 3);
  controller.abort();
  await result;
  assert.deepEqual(owner.requests, []);
});

test("unsafe and malformed options are refused", () => {
  for (const options of [
    { endpoints: [] },
    { endpoints: ["127.0.0.1"] },
    { endpoints: ["https://127.0.0.1:1"] },
    { endpoints: ["http://127.0.0.1:1"], tls: {} },
    { endpoints: ["127.0.0.1:1"], token: "secret" },
  ]) {
    assert.throws(() => new Client(options), { code: "invalid_argument" });
  }
});

test("an atomic or a waiting read names an owner of an earlier release", async (context) => {
  const { client, owner } = await startFixture(context);
  const failure = Buffer.concat([Buffer.alloc(4, 0xff), Buffer.from("query kind 12 is unknown")]);
  owner.onRequest = (request) => request.reply(failure, Code.invalidArgument);
  await assert.rejects(client.waitForAccount("alice"), { code: "invalid_argument", message: /earlier release/ });
  const [result] = await client.readMany([{ account: "alice", collection: "c" }], { atomic: true });
  assert.match(String(result?.error), /earlier release/);
  await assert.rejects(client.waitForAccount("alice", { after: 5 as unknown as string }), { code: "invalid_argument" });
});
