import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Client } from "../src/index.js";
import { REVISION, SUCCESS } from "./fixture.js";
import { Code, ScriptedNode } from "./scripted-node.js";
import { TIMEOUT_MS, waitUntil } from "./support.js";

async function startClusters(context: TestContext): Promise<{ source: ScriptedNode; standby: ScriptedNode }> {
  const [source, standby] = [await ScriptedNode.start(context), await ScriptedNode.start(context)];
  source.clusterId = "source";
  Object.assign(standby, { clusterId: "standby", sourceClusterId: "source", isStandby: true });
  standby.onRequest = (request) => (standby.isStandby ? request.refuseAsNotPrimary() : standby.requests.push(request));
  // The lower version shows that the client forgets the source's.
  source.publishRoutes([source], 100);
  standby.publishRoutes([standby], 3);
  return { source, standby };
}

function createClient(context: TestContext, ...nodes: ScriptedNode[]): Client {
  const client = new Client({ endpoints: nodes.map(({ address }) => address), timeoutMs: TIMEOUT_MS });
  context.after(() => client.close());
  return client;
}

test("a client with both clusters' endpoints writes to the source, whichever it reaches first", async (context) => {
  const { source, standby } = await startClusters(context);
  source.isPaused = true;
  const result = createClient(context, source, standby).put("alice", "c", "k", "v");
  await waitUntil(() => standby.connectionCount > 0);
  source.isPaused = false;
  source.closeConnections();
  (await source.receiveRequest()).reply(SUCCESS);
  assert.equal(await result, REVISION);
});

test("a write waits for the promotion, and is repeated there with its request ID", async (context) => {
  const { source, standby } = await startClusters(context);
  const result = createClient(context, source, standby).put("alice", "c", "k", "v");
  const first = await source.receiveRequest();
  const connectionCount = standby.connectionCount;
  source.onRequest = (request) => request.refuseAsNotPrimary();
  first.refuse(Code.outcomeUnknown);
  await waitUntil(() => standby.connectionCount > connectionCount + 1);
  standby.isStandby = false;
  const second = await standby.receiveRequest();
  assert.deepEqual(second.body, first.body);
  second.reply(SUCCESS);
  assert.equal(await result, REVISION);
});

test("a client leaves a silent source for its promoted standby, and its write may have applied", async (context) => {
  const { source, standby } = await startClusters(context);
  const result = createClient(context, source, standby).put("alice", "c", "k", "v");
  await source.receiveRequest();
  source.isPaused = true;
  standby.isStandby = false;
  (await standby.receiveRequest()).refuse(Code.invalidArgument);
  await assert.rejects(result, { code: "outcome_unknown" });
});

test("a client leaves a standby for another standby of its source, once that is promoted", async (context) => {
  const { source: sibling, standby } = await startClusters(context);
  Object.assign(sibling, { clusterId: "sibling", sourceClusterId: "source", isStandby: true, isPaused: true });
  let refusalCount = 0;
  standby.onRequest = (request) => {
    refusalCount++;
    request.refuseAsNotPrimary();
  };
  const result = createClient(context, standby, sibling).put("alice", "c", "k", "v");
  await waitUntil(() => refusalCount > 0);
  Object.assign(sibling, { isStandby: false, isPaused: false });
  sibling.closeConnections();
  (await sibling.receiveRequest()).reply(SUCCESS);
  assert.equal(await result, REVISION);
});

test("a client with one cluster's endpoints gets the refusal at once", async (context) => {
  const { standby } = await startClusters(context);
  await assert.rejects(createClient(context, standby).put("alice", "c", "k", "v"), (error: Error) => {
    assert.equal(error.cause, undefined);
    return "code" in error && error.code === "permission_denied";
  });
});
