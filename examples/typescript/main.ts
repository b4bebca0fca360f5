// Runs the backend under the load of simulated users, and fails at the first failed request or wrong answer.
// The argument is a node's URL, or the cluster.json of a `qshard dev` cluster, which then also gets faults.
import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, generateRequestId } from "@wuhollow/qshard";
import { DevCluster } from "./faults.js";
import { createBackend } from "./server.js";
import { type Post, type Profile, Store } from "./store.js";

const AUTHOR_COUNT = 40;
const POST_INTERVAL_MS = 100;

const target: string = process.argv[2] ?? "http://127.0.0.1:7401";
const cluster = target.endsWith(".json") ? new DevCluster(target) : undefined;
const client = new Client({ endpoints: [cluster?.nodes[0].http_url ?? target] });
const backend = createBackend(new Store(client)).listen(0, "127.0.0.1");
await once(backend, "listening");
const baseUrl = `http://127.0.0.1:${(backend.address() as AddressInfo).port}`;
const latenciesMs: number[] = [];

async function sendRequest<Result>(path: string, body?: string): Promise<Result> {
  const startedAt = performance.now();
  const response = await fetch(`${baseUrl}/${path}`, { method: body === undefined ? "GET" : "POST", body });
  const result = await response.json();
  latenciesMs.push(performance.now() - startedAt);
  assert(response.ok, `${path} gave ${JSON.stringify(result)}`);
  return result as Result;
}

/** An author posts, and a follower must see each post at once. */
async function simulateUsers(isRunning: () => boolean): Promise<void> {
  const [author, follower] = [generateRequestId(), generateRequestId()];
  await Promise.all([sendRequest(`${follower}/follows`, author), sendRequest(`${follower}/follows`, author)]);
  assert.deepEqual(await sendRequest<Profile>(`${follower}/profile`), { postCount: 0, followCount: 1 });
  for (let postCount = 1; isRunning(); postCount++) {
    const post = await sendRequest<Post>(`${author}/posts`, `post ${postCount}`);
    assert.deepEqual((await sendRequest<Post[]>(`${follower}/timeline`))[0], post);
    assert.deepEqual(await sendRequest<Profile>(`${author}/profile`), { postCount, followCount: 0 });
    await sleep(POST_INTERVAL_MS);
  }
}

async function runPhase(name: string, injectFault: () => Promise<void>): Promise<void> {
  let isRunning = true;
  const fault = injectFault().finally(() => {
    isRunning = false;
  });
  const users = Array.from({ length: AUTHOR_COUNT }, () => simulateUsers(() => isRunning));
  const failure = (await Promise.allSettled([fault, ...users])).find((result) => result.status === "rejected");
  assert.ifError(failure?.reason);
  const longestMs = Math.round(latenciesMs.reduce((a, b) => Math.max(a, b)));
  console.log(`${name}: ${latenciesMs.splice(0).length} requests, none failed, the longest took ${longestMs} ms`);
}

try {
  await runPhase("no fault", () => sleep(1000));
  if (cluster) {
    await runPhase("kill -9 of the only endpoint", () => cluster.killNode(cluster.nodes[0]));
    await runPhase("pause of 30 s", () => cluster.pauseNode(cluster.nodes[1]));
    await runPhase("rolling restart", () => cluster.restartAllNodes());
  }
} finally {
  await cluster?.stopRestartedNodes();
  backend.close();
  client.close();
}
