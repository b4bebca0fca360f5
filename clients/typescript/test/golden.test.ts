// The Go client's tests produce these messages from the same arguments.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Encoder } from "../src/codec.js";
import { addRequest, decodeReply, FrameReader, type Reply } from "../src/frames.js";
import { Client, type Operation, QshardError } from "../src/index.js";
import { decodePage, encodeQuery, QueryKind } from "../src/query.js";
import { applyRouteUpdate, decodeRoutes, NO_ROUTES, type Routes } from "../src/routes.js";
import { Code, ScriptedNode } from "./scripted-node.js";
import { listIndexes, TIMEOUT_MS } from "./support.js";

const messages: Record<string, string> = JSON.parse(readFileSync("../../api/client-frames.json", "utf8"));
const getMessage = (name: string): Buffer => Buffer.from(messages[name] ?? assert.fail(name), "hex");
const revision = "f00000020000010000000003";
const timeline = "f102030405060708";
const requestId = "01020304-0506-7708-990a-0b0c0d0e0f10";
const [account, collection, key] = ["alice", "c", "k"];
const put = { collection, key: "😀", value: Buffer.of(0, 0xff) };
const deletion = { collection, key: "～", delete: true } as const;

test("requests", async (context) => {
  const node = await ScriptedNode.start(context);
  node.publishRoutes([node]);
  const client = new Client({ endpoints: [node.address], timeoutMs: TIMEOUT_MS });
  context.after(() => client.close());
  const operations: Operation[] = [
    { ...put, ifAbsent: true },
    { ...deletion, ifRevision: revision },
  ];
  const range = { limit: 300, cursor: "ÿz", reverse: true, start: "ÿa", prefix: "ÿ", keysOnly: true };
  const calls: Record<string, () => Promise<unknown>> = {
    write: () => client.write({ account, requestId, ifAccountRevision: revision, operations }),
    timeline_write: () =>
      client.write({
        account,
        requestId,
        ifAccountRevision: revision + timeline,
        operations: [{ ...deletion, ifRevision: revision + timeline }],
      }),
    delete_account: () => client.deleteAccount(account, { requestId }),
    get: () => client.get(account, collection, key),
    get_if_changed: () => client.getIfChanged(account, collection, key, revision),
    account_revision: () => client.getAccountRevision(account),
    list: () => client.list(account, collection, range),
    export: () => client.openSnapshot(account),
  };
  for (const [name, call] of Object.entries(calls)) {
    const result = assert.rejects(call(), { code: "invalid_argument" });
    const request = await node.receiveRequest();
    assert.deepEqual(addRequest(new Encoder(), request, 1).getBytes(), getMessage(name), name);
    request.refuse(Code.invalidArgument);
    await result;
  }
});

test("a query about an erasure", () => {
  const erasure = { mapVersion: 200, deletion: revision };
  assert.deepEqual(encodeQuery({ kind: QueryKind.erasure, account, erasure }), getMessage("erasure_query"));
});

test("replies, in chunks of any size", () => {
  const stream = Buffer.concat(["page_reply", "condition_reply", "overload_reply"].map(getMessage));
  for (let chunkBytes = 1; chunkBytes <= stream.length; chunkBytes++) {
    const frames = new FrameReader();
    const replies: Reply[] = [];
    for (let offset = 0; offset < stream.length; offset += chunkBytes) {
      frames.addChunk(stream.subarray(offset, offset + chunkBytes));
      for (let frame = frames.readFrame(); frame; frame = frames.readFrame()) {
        replies.push(decodeReply(frame.payload));
      }
    }
    const [page, condition, overload] = replies as [Reply, Reply, Reply];
    const row = { collection, key, revision, value: Buffer.from(account) };
    assert.deepEqual(decodePage(page.body), { rows: [row], revision, snapshot: 2n ** 64n - 1n, continuation: row });
    assert.deepEqual([condition.failure?.code, condition.failure?.operationIndex], ["condition_failed", 1]);
    assert.deepEqual(overload.failure, { code: "buffer_full", message: "full", overloadCause: 2, retryAfterMs: 250 });
    assert.equal(overload.callId, 3);
  }
});

test("routes", () => {
  const first = applyRouteUpdate(NO_ROUTES, getMessage("whole_route_update")) as Routes;
  assert.deepEqual(first.owners, ["a:1", "b:1", undefined, "b:1", "a:1"]);
  assert.deepEqual(decodeRoutes(getMessage("routes")), { ...first, mapVersion: 7, digest: 0n });
  const second = applyRouteUpdate(first, getMessage("route_update")) as Routes;
  assert.deepEqual(second.nodes, ["b:1", "c:1"]);
  assert.deepEqual(second.owners, [undefined, "b:1", "c:1", "b:1", "b:1"]);
  assert.deepEqual(applyRouteUpdate(second, getMessage("empty_route_update")), second);
  assert.equal(applyRouteUpdate(second, getMessage("route_update")), 9);
});

test("a damaged message is decoded, or refused with a QshardError", () => {
  const decoders: Record<string, (encoded: Buffer) => unknown> = {
    page_reply: (frame) => decodePage(decodeReply(frame.subarray(5)).body),
    routes: decodeRoutes,
    whole_route_update: (update) => applyRouteUpdate(NO_ROUTES, update),
  };
  for (const [name, decode] of Object.entries(decoders)) {
    const intact = getMessage(name);
    const variants = listIndexes(intact.length).flatMap((offset) => [
      intact.subarray(0, offset),
      Buffer.from(intact).fill(0xff, offset),
      ...[0, 3, 0x7f, 0xff].map((byte) => Buffer.from(intact).fill(byte, offset, offset + 1)),
    ]);
    for (const variant of variants) {
      try {
        decode(variant);
      } catch (error) {
        assert(error instanceof QshardError, `${name} as ${variant.toString("hex")} gave ${error}`);
      }
    }
  }
});
