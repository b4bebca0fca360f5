import assert from "node:assert/strict";
import { test } from "node:test";
import { Decoder, Encoder } from "../src/codec.js";
import { FrameType } from "../src/frames.js";
import { selectShard } from "../src/hash.js";
import { QueryKind } from "../src/query.js";
import { connectToOwner, REVISION, startFixture } from "./fixture.js";
import { Code, SHARD_COUNT } from "./scripted-node.js";
import { collectElements } from "./support.js";

function encodePage(key: string, hasMore: boolean): Buffer {
  const row = new Encoder().addBytes("c").addBytes(key).addRevision(REVISION).addBytes("");
  return row.addRevision(REVISION).addUint64(0n).addBoolean(hasMore).getBytes();
}

function decodeQueryShard(body: Buffer): number {
  const query = new Decoder(body);
  query.skip(4); // The kind and three empty names.
  query.readVarint();
  query.readBoolean();
  return query.readVarint();
}

function encodeChangeReply(shard: number, lossEpoch: number, hasReport: boolean): Buffer {
  const openingEpoch = lossEpoch + 1;
  const output = new Encoder().addUint64(10_000_000n).addVarint(1);
  output.addVarint(shard).addVarint(8).addVarint(lossEpoch).addVarint(openingEpoch);
  output.addUint8(0).addVarint(Number(hasReport));
  return (hasReport ? output.addRevision(REVISION).addUint64(1n).addVarint(lossEpoch).addBytes("") : output).getBytes();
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

test("a past export fails after a loss report, but not after a clean cold start", async (context) => {
  const { client, owner } = await startFixture(context);
  await connectToOwner(client, owner);
  const exportAcrossRestart = (hasReport: boolean): Promise<unknown[]> => {
    let [pageCount, pollCount] = [0, 0];
    owner.onRequest = (request) => {
      if (request.type === FrameType.query) {
        pageCount++;
        return request.reply(encodePage(`${pageCount}`, pageCount === 1));
      }
      // The last byte is the opening epoch, and 1 is from before the cold start.
      if (!hasReport && request.body.at(-1) === 1) {
        return request.refuse(Code.cursorExpired);
      }
      pollCount += Number(pageCount > 0);
      return request.reply(encodeChangeReply(selectShard("alice", SHARD_COUNT), pageCount, hasReport && pollCount > 1));
    };
    return collectElements(client.exportAccount("alice", { at: 1n }));
  };
  assert.equal((await exportAcrossRestart(false)).length, 2);
  await assert.rejects(exportAcrossRestart(true), { code: "unavailable", message: /must start again/ });
});
