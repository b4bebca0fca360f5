import assert from "node:assert/strict";
import { test } from "node:test";
import { hasCode } from "../src/index.js";
import { connectToOwner, formatChangePage, REVISION, SUCCESS, startFixture, startHttpFixture } from "./fixture.js";
import { Code, type Request } from "./scripted-node.js";
import { freezeClock, TIMEOUT_MS, waitUntil } from "./support.js";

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
  const controller = new AbortController();
  let handle = (request: Request): void => request.replyWithPart(formatChangePage());
  const { client } = await startHttpFixture(context, (request) => handle(request));
  const pages = client.followChanges({ waitMs: 1, signal: controller.signal });
  await pages.next();
  const clock = freezeClock(context);
  let timeoutCount = 0;
  handle = () => {
    clock.now += 2 * TIMEOUT_MS;
    if (++timeoutCount === 3) {
      controller.abort("stopped");
    }
  };
  await assert.rejects(pages.next(), { cause: "stopped" });
});

test("a timeout is no cursor_expired after another cluster has used one node's address", async (context) => {
  const { client, owner, other } = await startHttpFixture(context, (request) => request.refuse(Code.unavailable));
  other.clusterId = "unrelated";
  owner.onRequest = (request) => request.replyWithPart(formatChangePage());
  const { cursor } = await client.readChanges();
  owner.onRequest = (request) => request.refuse(Code.unavailable);
  while (other.connectionCount < 2) {
    await assert.rejects(client.readChanges({ cursor, timeoutMs: 200 }), { code: "unavailable" });
  }
});

test("a cursor expires once only another cluster answers", async (context) => {
  const { client, owner, other } = await startHttpFixture(context, (request) =>
    request.replyWithPart(formatChangePage()),
  );
  const { cursor } = await client.readChanges();
  for (const node of [owner, other]) {
    node.clusterId = "replaced";
    node.closeConnections();
  }
  await waitUntil(async () =>
    hasCode(await client.readChanges({ cursor, timeoutMs: 200 }).catch((error: unknown) => error), "cursor_expired"),
  );
});
