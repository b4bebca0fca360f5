import assert from "node:assert/strict";
import { test } from "node:test";
import { Decoder, Encoder } from "../src/codec.js";
import { FrameType } from "../src/frames.js";
import { selectShard } from "../src/hash.js";
import { CURSOR_ROW_REVISION, QueryKind } from "../src/query.js";
import { formatChangePage, REVISION, startFixture, startHttpFixture } from "./fixture.js";
import { Code, SHARD_COUNT } from "./scripted-node.js";
import { collectElements } from "./support.js";

function encodePage(key: string, hasMore: boolean, rowRevision = REVISION): Buffer {
  const row = new Encoder().addBytes("c").addBytes(key).addRevision(rowRevision).addBytes("");
  return row.addRevision(REVISION).addUint64(0n).addBoolean(hasMore).getBytes();
}

function decodeQueryShard(body: Buffer): number {
  const query = new Decoder(body);
  query.skip(4); // The kind and three empty names.
  query.readVarint();
  query.readBoolean();
  return query.readVarint();
}

test("an iteration over accounts reports a corrupt shard after all others", async (context) => {
  const { client, owner } = await startFixture(context);
  owner.onRequest = (request) => {
    const shard = decodeQueryShard(request.body);
    return shard === 1 ? request.refuse(Code.dataCorrupt) : request.reply(encodePage(`user${shard}`, false));
  };
  const names: string[] = [];
  const collectNames = async (): Promise<void> => {
    for await (const { name } of client.iterateAccounts()) {
      names.push(name);
    }
  };
  await assert.rejects(collectNames, { code: "data_corrupt" });
  assert.deepEqual(names, ["user0", "user2", "user3"]);
});

test("iterations continue after a page that has ended among expired records", async (context) => {
  const { client, owner } = await startFixture(context);
  const cursors: string[] = [];
  owner.onRequest = (request) => {
    const query = new Decoder(request.body);
    const [kind, , collection, key] = [query.readUint8(), query.readString(), query.readString(), query.readString()];
    query.readVarint();
    const [reverse, , snapshot] = [query.readBoolean(), query.readVarint(), query.readVarint()];
    cursors.push(`${collection}/${key} ${kind === QueryKind.records ? snapshot === 1 : reverse}`);
    request.reply(cursors.length % 2 ? encodePage("expired", true, CURSOR_ROW_REVISION) : encodePage("live", false));
  };
  for (const records of [client.iterateRecords("alice", "c"), client.exportAccount("alice")]) {
    assert.equal((await collectElements(records)).map(({ key }) => key).join(), "live");
  }
  assert.deepEqual(await collectElements(client.iterateCollections("alice")), ["c"]);
  assert.deepEqual(cursors, ["c/ true", "c/expired true", "/ true", "c/expired true", "/ true", "/ true"]);
});

test("collections that arrive in parts are those of one revision", async (context) => {
  const { client, owner } = await startFixture(context);
  let [partCount, writeAfterCount, isBusy] = [0, 0, false];
  owner.onRequest = (request) => {
    const query = new Decoder(request.body);
    const [kind, , after] = [query.readUint8(), query.readString(), query.readString()];
    const isWritten = partCount >= writeAfterCount;
    const revision = `00000001${(isBusy ? partCount + 1 : isWritten ? 2 : 1).toString(16).padStart(16, "0")}`;
    const [first, ...rest] = (isWritten ? ["b", "c", "d"] : ["a", "b", "c"]).filter((name) => name > after);
    const page = new Encoder();
    if (kind === QueryKind.collections) {
      partCount++;
      page
        .addBytes(first ?? "")
        .addBytes("")
        .addRevision(REVISION)
        .addBytes("");
    }
    const hasMore = kind === QueryKind.collections && rest.length > 0;
    request.reply(page.addRevision(revision).addUint64(0n).addBoolean(hasMore).getBytes());
  };
  for (writeAfterCount of [0, 1, 2, 3, 4, 5]) {
    partCount = 0;
    assert.match((await collectElements(client.iterateCollections("alice"))).join(""), /^(abc|bcd)$/);
  }
  isBusy = true;
  await assert.rejects(collectElements(client.iterateCollections("alice")), { code: "unavailable" });
});

test("a list in an atomic read can end with a cursor row", async (context) => {
  const { client, owner } = await startFixture(context);
  owner.onRequest = (request) => {
    const query = new Decoder(request.body);
    query.skip(1);
    [query.readString(), query.readString()];
    const list = new Decoder(new Decoder(query.readBytes()).readBytes());
    list.skip(1);
    [list.readString(), list.readString(), list.readString(), list.readVarint(), list.readBoolean(), list.readVarint()];
    const page = list.readVarint() === 1 ? encodePage("expired", true, CURSOR_ROW_REVISION) : encodePage("live", false);
    const row = new Encoder().addBytes("").addBytes("").addRevision(REVISION).addBytes(page);
    request.reply(row.addRevision(REVISION).addUint64(0n).addBoolean(false).getBytes());
  };
  const [result] = await client.readMany([{ account: "alice", collection: "c" }], { atomic: true });
  assert.deepEqual([result?.page?.records, result?.page?.cursor], [[], "expired"]);
});

test("the owner learns the short timeout of a page that can end early", async (context) => {
  const { client, owner } = await startFixture(context);
  const timeoutsMs: number[] = [];
  owner.onRequest = (request) => {
    const query = new Decoder(request.body);
    query.readUint8();
    [query.readString(), query.readString(), query.readString(), query.readVarint()];
    [query.readBoolean(), query.readVarint(), query.readVarint()];
    if (query.remainingBytes > 0) {
      [query.readString(), query.readString(), query.readBoolean(), query.readRevision(), query.readVarint()];
      timeoutsMs.push(query.readVarint());
    }
    request.reply(encodePage("live", false));
  };
  await client.list("alice", "c");
  assert.equal(timeoutsMs.length, 0);
  const options = { timeoutMs: 3900 };
  await client.list("alice", "c", options);
  await collectElements(client.exportAccount("alice", options));
  await collectElements(client.iterateCollections("alice", options));
  assert.equal(timeoutsMs.filter((timeoutMs) => timeoutMs > 0 && timeoutMs <= options.timeoutMs).length, 3);
});

test("a page of accounts ignores a corrupt shard beyond it", async (context) => {
  const { client, owner } = await startFixture(context);
  owner.onRequest = (request) => {
    const shard = decodeQueryShard(request.body);
    return shard === 3 ? request.refuse(Code.dataCorrupt) : request.reply(encodePage(`user${shard}`, false));
  };
  const { accounts, cursor } = await client.listAccounts({ limit: 2 });
  assert.equal(accounts.map(({ name }) => name).join(), "user0,user1");
  assert.ok(cursor);
  await assert.rejects(client.listAccounts({ limit: 4 }), { code: "data_corrupt" });
});

test("a cursor of accounts expires if it may be from a cluster with another shard count", async (context) => {
  for (const sourceClusterId of [undefined, "source"]) {
    const { client, owner } = await startFixture(context);
    Object.assign(owner, { sourceClusterId });
    owner.onRequest = (request) => request.reply(encodePage(`user${decodeQueryShard(request.body)}`, false));
    const { cursor = "" } = await client.listAccounts({ limit: 1 });
    const name = Buffer.from("user0").toString("base64url");
    assert.equal(cursor, `${name}.${SHARD_COUNT}`);
    await client.listAccounts({ cursor });
    await assert.rejects(client.listAccounts({ cursor: `${name}.${SHARD_COUNT / 2}` }), { code: "cursor_expired" });
    const withShortCursor = client.listAccounts({ cursor: name });
    await (sourceClusterId ? assert.rejects(withShortCursor, { code: "cursor_expired" }) : withShortCursor);
    for (const malformed of [".4", `${name}.`, `${name}.0`, `${name}.4.4`]) {
      await assert.rejects(client.listAccounts({ cursor: malformed }), { code: "invalid_argument" });
    }
  }
});

test("an iteration over accounts includes the intact ones of a damaged shard", async (context) => {
  const { client, owner } = await startFixture(context);
  const refusals = [Code.dataCorrupt, Code.invalidArgument];
  owner.onRequest = (request) => {
    const code = request.body[0] === QueryKind.accounts ? Code.dataCorrupt : refusals.pop();
    return code === undefined ? request.reply(encodePage("user", false)) : request.refuse(code);
  };
  const names: string[] = [];
  const collectNames = async (): Promise<void> => {
    for await (const { name } of client.iterateAccounts()) {
      names.push(name);
    }
  };
  await assert.rejects(collectNames, { code: "data_corrupt" });
  assert.equal(names.length, SHARD_COUNT - 2);
});

test("a past export fails after a loss report, which may wait behind a stalled shard", async (context) => {
  let [pageCount, replies] = [0, [""]];
  const { client } = await startHttpFixture(context, (request) => {
    if (request.type === FrameType.query) {
      return request.reply(encodePage(`${pageCount}`, pageCount++ % 2 === 0));
    }
    const { cursor, ...options } = JSON.parse(request.decodeHttp().body);
    const opening = { partition: selectShard("alice", SHARD_COUNT), partition_count: SHARD_COUNT, losses_only: true };
    assert.deepEqual(cursor ? {} : options, cursor ? {} : { ...opening, wait: "0ms" });
    return request.replyWithPart(replies.shift() ?? formatChangePage());
  });
  replies = [];
  assert.equal((await collectElements(client.exportAccount("alice", { at: 1n }))).length, 2);
  const loss = { kind: "loss", shard: 1, revision: REVISION, time: "2027-01-08T12:00:00.00000000Z" };
  replies = [formatChangePage(), formatChangePage([], 1), formatChangePage([loss])];
  await assert.rejects(collectElements(client.exportAccount("alice", { at: 1n })), {
    code: "unavailable",
    message: /must start again/,
  });
});
