import assert from "node:assert/strict";
import { test } from "node:test";
import { connectToOwner, encodeRecord, ignoreResult, startFixture } from "./fixture.js";
import { Code } from "./scripted-node.js";
import { listIndexes, TIMEOUT_MS, waitUntil } from "./support.js";

test("equal reads share only a request that is sent after them, and get values of their own", async (context) => {
  const { client, owner } = await startFixture(context);
  await connectToOwner(client, owner);
  const readValue = async (): Promise<Buffer> => (await client.get("alice", "c", "k")).value;
  const absent = assert.rejects(readValue(), { code: "not_found" });
  const early = readValue();
  const [first, second] = [await owner.receiveRequest(), await owner.receiveRequest()];
  const shared = Promise.all(listIndexes(100).map(readValue));
  first.refuse(Code.notFound);
  const third = await owner.receiveRequest();
  assert.equal(owner.requests.length, 0);
  const late = readValue();
  third.reply(encodeRecord("2"));
  (await owner.receiveRequest()).reply(encodeRecord("3"));
  second.reply(encodeRecord("1"));
  await absent;
  assert.deepEqual([`${await early}`, `${await late}`], ["1", "3"]);
  for (const value of await shared) {
    assert.equal(value.toString(), "2");
    value.fill(0);
  }
});

test("a shared request follows a failover, outlives some of its reads, and ends with the last", async (context) => {
  const { client, owner, other } = await startFixture(context);
  await connectToOwner(client, owner);
  const controllers = listIndexes(4).map(() => new AbortController());
  const results = controllers.map((controller, index) =>
    assert.rejects(client.get("alice", "c", "k", controller), { cause: index, message: /has not replied/ }),
  );
  for (const index of listIndexes(3)) {
    controllers[index]?.abort(index);
  }
  for (const node of [other, owner]) {
    node.publishRoutes([other, owner]);
  }
  const { callId } = await other.receiveRequest();
  assert.equal(other.requests.length, 0);
  controllers[3]?.abort(3);
  await Promise.all(results);
  await waitUntil(() => other.canceledIds.some((id) => id.equals(callId)));
});

test("reads that wait for an equal one are bounded, and end by timeout, refusal or close", async (context) => {
  const { client, owner } = await startFixture(context, 1, { maxPendingBytes: 5000 });
  await connectToOwner(client, owner);
  const expectFailures = (count: number, expected: object, timeoutMs?: number): Promise<unknown> =>
    Promise.all(listIndexes(count).map(() => assert.rejects(client.get("alice", "c", "k", { timeoutMs }), expected)));
  const refused = expectFailures(4, { code: "not_found" });
  await Promise.all([expectFailures(3, { code: "unavailable" }, 1), expectFailures(1, { code: "buffer_full" })]);
  for (const _ of listIndexes(3)) {
    (await owner.receiveRequest()).refuse(Code.notFound);
  }
  await refused;
  const closed = expectFailures(7, { message: /closed/ });
  client.close();
  await closed;
});

test("shared reads are never stale, whatever the order of replies and cancellations", async (context) => {
  const { client, owner } = await startFixture(context);
  let [seed, version, requestCount] = [1, 0, 0];
  const drawInteger = (limit: number): number => {
    seed = (seed * 48271) % 0x7fff_ffff;
    return seed % limit;
  };
  owner.onRequest = (request) => {
    const body = encodeRecord(`${version}`);
    requestCount++;
    setTimeout(() => (drawInteger(8) === 0 ? request.refuse(Code.bufferFull) : request.reply(body)), drawInteger(4));
  };
  const runReader = async (): Promise<void> => {
    for (const _ of listIndexes(50)) {
      version++;
      const minVersion = version;
      const signal = drawInteger(4) === 0 ? AbortSignal.timeout(drawInteger(4)) : undefined;
      await client.get("alice", "c", "k", { signal }).then(
        ({ value }) => assert(Number(value.toString()) >= minVersion),
        () => assert(signal?.aborted),
      );
    }
  };
  await Promise.all(listIndexes(100).map(runReader));
  assert(requestCount < version / 2, `${version} reads made ${requestCount} requests`);
});

test("a read does not wait for two equal ones that the node holds", async (context) => {
  const { client, owner } = await startFixture(context);
  await connectToOwner(client, owner);
  for (const _ of listIndexes(2)) {
    ignoreResult(client.get("alice", "c", "k", { timeoutMs: 2 * TIMEOUT_MS }));
    await owner.receiveRequest();
  }
  owner.onRequest = (request) => request.reply(encodeRecord("new"));
  for (const _ of listIndexes(2)) {
    assert.equal(String((await client.get("alice", "c", "k")).value), "new");
  }
});
