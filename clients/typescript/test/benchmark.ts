// Usage: node dist/test/benchmark.js [CALLS_PER_SECOND] [SECONDS] [READ_FRACTION]
// Sends calls at a fixed rate to QSHARD_ENDPOINT: puts of 1 KB to skewed accounts, and checked gets of recent ones.
// A latency counts from the time at which its call was due.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { createHistogram } from "node:perf_hooks";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { createClientFromEnvironment, waitUntil } from "./support.js";

const ACCOUNT_COUNT = 40_000_000;
const VALUE_BYTES = 1024;
const COLLECTION = "app.bsky.feed.post";
/** A sender that has fallen behind must still let replies in. */
const MAX_BURST_COUNT = 256;
const WARM_UP_SECONDS = 2;

const [rate = 30_000, seconds = 10, readFraction = 0] = process.argv.slice(2).map(Number);
const client = createClientFromEnvironment();
const values = randomBytes(16 << 20);
const keyPrefix = Date.now().toString(36);
const latenciesUs = createHistogram();
const errors: unknown[] = [];
let lastWrite: { account: string; key: string; value: Buffer } | undefined;
let finishedCount = 0;

async function sendCall(index: number): Promise<void> {
  if (lastWrite && Math.random() < readFraction) {
    const { account, key, value } = lastWrite;
    assert((await client.get(account, COLLECTION, key)).value.equals(value));
    return;
  }
  const account = `did:plc:${String(Math.floor(ACCOUNT_COUNT ** Math.random())).padStart(24, "0")}`;
  const key = keyPrefix + index.toString(36).padStart(6, "0");
  const offset = Math.floor(Math.random() * (values.length - VALUE_BYTES));
  const value = values.subarray(offset, offset + VALUE_BYTES);
  await client.put(account, COLLECTION, key, value);
  lastWrite = { account, key, value };
}

async function measureCall(index: number, dueAt: number): Promise<void> {
  await sendCall(index).catch((error: unknown) => errors.push(error));
  finishedCount++;
  if (index >= WARM_UP_SECONDS * rate) {
    latenciesUs.record(Math.ceil((performance.now() - dueAt) * 1000));
  }
}

await sendCall(0);
const callCount = (WARM_UP_SECONDS + seconds) * rate;
const startedAt = performance.now();
for (let index = 1; index <= callCount; index++) {
  const dueAt = startedAt + (1000 * index) / rate;
  while (performance.now() < dueAt) {
    await sleep(1);
  }
  void measureCall(index, dueAt);
  if (index % MAX_BURST_COUNT === 0) {
    await setImmediate();
  }
}
await waitUntil(() => finishedCount === callCount);
const { user, system } = process.cpuUsage();
console.log({
  callsPerSecond: Math.round((1000 * callCount) / (performance.now() - startedAt)),
  p50Ms: latenciesUs.percentile(50) / 1000,
  p99Ms: latenciesUs.percentile(99) / 1000,
  maxMs: latenciesUs.max / 1000,
  cpuUsPerCall: Math.round((user + system) / callCount),
  failedCount: errors.length,
});
assert.ifError(errors[0]);
