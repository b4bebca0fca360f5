// The Go client's tests produce these messages from the same arguments.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { decodeChangeReply, encodeChangeRequest } from "../src/change-messages.js";
import { Decoder, Encoder } from "../src/codec.js";
import { formatCursor, parseCursor } from "../src/cursor.js";
import { addRequest, decodeReply, FrameReader, type Reply } from "../src/frames.js";
import { loadHasher } from "../src/hash.js";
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
const timeUs = 1_800_000_000_123_456n;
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

test("queries about the past", () => {
  const cursor = { collection, key, cursorRevision: revision, snapshot: 2n ** 64n - 1n };
  const difference = { kind: QueryKind.difference, account, limit: 1000, shard: 300, atUs: Number(timeUs), ...cursor };
  assert.deepEqual(encodeQuery(difference), getMessage("difference_query"));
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

test("cursors and changes", async () => {
  await loadHasher();
  const text = getMessage("cursor").toString();
  const cursor = parseCursor(text, "golden", 12);
  const positions = [...cursor.positions.values()];
  assert.deepEqual(
    positions.map(({ nextIndex }) => nextIndex),
    [0, 2 ** 40, 5, 5, 5, 6],
  );
  assert.equal(formatCursor(cursor, "golden"), text);
  assert.throws(() => parseCursor(text, "other", 12), { code: "cursor_expired" });
  assert.throws(() => parseCursor(text.slice(1), "golden", 12), { code: "invalid_argument" });
  const request = { ...cursor, maxCount: 10_000, maxBytes: 256 << 10, waitMs: 1000, positions: positions.slice(1, 2) };
  assert.deepEqual(encodeChangeRequest(request), getMessage("change_request"));

  const [served, failed] = decodeChangeReply(getMessage("change_reply")).sections;
  const common = { shard: 3, revision, timeUs };
  assert.deepEqual(served?.end, positions[1]);
  assert.deepEqual(
    served?.items.map(({ change }) => change),
    [
      // UTF-16 would order these keys the other way.
      { kind: "write", ...common, account, operations: [deletion, put] },
      { kind: "account_deleted", ...common, account },
      { kind: "loss", ...common },
    ],
  );
  assert.deepEqual(failed?.failure, { code: "cursor_expired", message: "gone" });
});

test("timelines", async () => {
  await loadHasher();
  const text = getMessage("timeline_cursor").toString();
  const cursor = parseCursor(text, "golden", 12);
  const positions = [...cursor.positions.values()];
  const id = BigInt(`0x${timeline}`);
  assert.deepEqual(
    positions.map((position) => position.timeline),
    [0n, id, id, id, 9n, id],
  );
  assert.equal(formatCursor(cursor, "golden"), text);
  const request = { ...cursor, maxCount: 10_000, maxBytes: 256 << 10, waitMs: 0, positions: positions.slice(1, 2) };
  assert.deepEqual(encodeChangeRequest(request), getMessage("timeline_change_request"));
  const timelines = new Decoder(getMessage("timelines")).readTimelines();
  const [section] = decodeChangeReply(getMessage("timeline_change_reply"), timelines).sections;
  assert.deepEqual([section?.end, section?.items[0]?.change.revision], [positions[1], revision + timeline]);
});

test("a damaged message is decoded, or refused with a QshardError", () => {
  const decoders: Record<string, (encoded: Buffer) => unknown> = {
    page_reply: (frame) => decodePage(decodeReply(frame.subarray(5)).body),
    routes: decodeRoutes,
    whole_route_update: (update) => applyRouteUpdate(NO_ROUTES, update),
    change_reply: decodeChangeReply,
    timeline_change_reply: decodeChangeReply,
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
