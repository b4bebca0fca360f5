import assert from "node:assert/strict";
import { test } from "node:test";
import { FrameType } from "../src/frames.js";
import { selectShard } from "../src/hash.js";
import { Client } from "../src/index.js";
import { connectToOwner, ignoreResult, SUCCESS, startFixture } from "./fixture.js";
import { Code, type Request, type ScriptedNode, SHARD_COUNT } from "./scripted-node.js";
import { freezeClock, listIndexes, waitUntil } from "./support.js";

const FULL_TOKEN_COUNT = 100;

function getAccount(request: Request): string {
  return request.decodeWrite().account;
}

function listAccountsOfShard(shard: number, count: number): string[] {
  const accounts = listIndexes(100 * count).map((index) => `user${index}`);
  return accounts.filter((account) => selectShard(account, SHARD_COUNT) === shard).slice(0, count);
}

async function receiveRequests(node: ScriptedNode, count: number): Promise<Request[]> {
  await waitUntil(() => node.requests.length >= count);
  return node.requests.splice(0, count);
}

/** Returns the requests that the client has sent in response to all earlier replies. It needs credit. */
async function drainRequests(client: Client, node: ScriptedNode): Promise<Request[]> {
  for (const _ of listIndexes(2)) {
    const result = client.put("marker", "c", "k", "v");
    const findMarker = (): number => node.requests.findIndex((request) => getAccount(request) === "marker");
    await waitUntil(() => findMarker() >= 0);
    node.requests.splice(findMarker(), 1)[0]?.reply(SUCCESS);
    await result;
  }
  return node.requests.splice(0);
}

for (const accountCount of [1, 1000]) {
  for (const ending of ["timeout", "signal"]) {
    const name = `${accountCount} accounts, ended by a ${ending}`;

    /** Submits a write in each millisecond, with its index as the key. Returns a function that ends one. */
    const submitWrites = (client: Client, clock: { now: number }): ((index: number) => Promise<unknown>) => {
      const [startedAt, timeoutMs] = [clock.now, 1200];
      const writes = listIndexes(1000).map((index) => {
        const controller = new AbortController();
        const options = ending === "timeout" ? { timeoutMs } : controller;
        clock.now = startedAt + index;
        const result = client.put(`user${index % accountCount}`, "c", `${index}`, "v", options).catch(() => {});
        return { controller, result };
      });
      return async (index) => {
        clock.now = startedAt + index + timeoutMs;
        writes[index]?.controller.abort();
        return await writes[index]?.result;
      };
    };
    const getIndex = (request: Request): number => Number(request.decodeWrite().firstKey);

    test(`after a retry has ended before its reply, the next token goes to a newer call: ${name}`, async (context) => {
      const clock = freezeClock(context);
      const { client, owner } = await startFixture(context);
      await connectToOwner(client, owner);
      const endWrite = submitWrites(client, clock);
      for (const request of await receiveRequests(owner, 1000)) {
        request.refuse(Code.bufferFull);
      }
      await drainRequests(client, owner);
      clock.now += 10;
      await receiveRequests(owner, FULL_TOKEN_COUNT);
      await endWrite(FULL_TOKEN_COUNT - 1);
      const index = getIndex(await owner.receiveRequest());
      assert(index > 500, `write ${index} is about to end too`);
    });

    test(`after a queued call has ended before its reply, credit goes to a newer call: ${name}`, async (context) => {
      const clock = freezeClock(context);
      const { client, owner } = await startFixture(context);
      owner.grantCredit(1);
      const usedCost = await connectToOwner(client, owner);
      const endWrite = submitWrites(client, clock);
      owner.grantCredit(usedCost + 1);
      await endWrite(getIndex(await owner.receiveRequest()));
      owner.grantCredit(1e9);
      const indexes = (await receiveRequests(owner, 999)).map(getIndex);
      assert.equal(indexes.slice(8, 88).filter((index) => index > 500).length, 70);
    });
  }
}

test("the first success of a recovered shard releases its whole backlog, and no other", async (context) => {
  const clock = freezeClock(context);
  const { client, owner } = await startFixture(context);
  await connectToOwner(client, owner);
  const recovered = listAccountsOfShard(0, 500);
  for (const account of [...recovered, ...listAccountsOfShard(1, 500)]) {
    ignoreResult(client.put(account, "c", "k", "v"));
  }
  for (const request of await receiveRequests(owner, 1000)) {
    request.refuseForRecovery();
  }
  await drainRequests(client, owner);
  clock.now += 10;
  const isRecovered = (request: Request): boolean => recovered.includes(getAccount(request));
  const retries = await receiveRequests(owner, FULL_TOKEN_COUNT);
  retries.find(isRecovered)?.reply(SUCCESS);
  const released = await drainRequests(client, owner);
  assert.equal([...retries, ...released].filter(isRecovered).length, recovered.length);
  assert.equal(released.filter((request) => !isRecovered(request)).length, 2);
});

for (const accountCount of [1, 1000]) {
  test(`an excess of reads of ${accountCount} accounts does not delay a write`, async (context) => {
    const { client, owner } = await startFixture(context);
    owner.grantCredit(1);
    await connectToOwner(client, owner);
    for (const index of listIndexes(1000)) {
      ignoreResult(client.get(`user${index % accountCount}`, "c", `${index}`));
    }
    ignoreResult(client.put("user0", "c", "k", "v"));
    owner.grantCredit(1e9);
    const index = (await receiveRequests(owner, 1001)).findIndex(({ type }) => type === FrameType.write);
    assert(index <= 8, `${index} reads preceded the write`);
  });
}

test("a distant client adds to a grant what the node answers in a round trip", async (context) => {
  const clock = freezeClock(context);
  const { owner, other } = await startFixture(context);
  // A node answers for its routes at once, which would be the shortest round trip.
  const client = new Client({ endpoints: [other.address] });
  context.after(() => client.close());
  owner.grantCredit(1);
  const results = listIndexes(200).map(() => client.put("alice", "c", "k", "v"));
  results.forEach(ignoreResult);
  let [readCount, readCost] = [0, 0];
  // A grant of 10 calls precedes the replies, so the client adds the calls of the round before.
  for (const expectedCount of [1, 10, 11, 20, 21]) {
    const requests = await receiveRequests(owner, expectedCount);
    assert.equal(owner.requests.length, 0);
    clock.now += 100;
    const { cost } = requests[0] as Request;
    readCount += expectedCount;
    readCost += expectedCount * cost;
    owner.grantCredit(readCost + 10 * cost);
    for (const request of requests) {
      request.reply(SUCCESS);
    }
    await results[readCount - 1];
  }
});

test("a backlog at maxPendingBytes leaves capacity for each shard's only write and only read", async (context) => {
  const { client, owner } = await startFixture(context, 1, { maxPendingBytes: 10_000 });
  await connectToOwner(client, owner);
  const [hot = "", cold = "", third = ""] = [0, 1, 2].flatMap((shard) => listAccountsOfShard(shard, 1));
  for (const index of listIndexes(10)) {
    ignoreResult(client.get(hot, "c", `${index}`));
  }
  await receiveRequests(owner, 10);
  await assert.rejects(client.get(hot, "c", "k"), { code: "buffer_full" });
  owner.onRequest = (request) => request.refuse(Code.invalidArgument);
  for (const _ of listIndexes(2)) {
    await Promise.all([
      assert.rejects(client.put(hot, "c", "k", "v"), { code: "invalid_argument" }),
      assert.rejects(client.put(hot, "c", "k", "v"), { code: "buffer_full" }),
      assert.rejects(client.get(cold, "c", "k"), { code: "invalid_argument" }),
      assert.rejects(client.put(cold, "c", "k", Buffer.alloc(10_000)), { code: "invalid_argument" }),
      assert.rejects(client.put(third, "c", "k", "v"), { code: "buffer_full" }),
    ]);
  }
});
