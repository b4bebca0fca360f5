import assert from "node:assert/strict";
import { test } from "node:test";
import { Encoder } from "../src/codec.js";
import { encodeQuery, MAX_PAGE_LIMIT, QueryKind } from "../src/query.js";
import { formatRevision } from "../src/revision.js";
import type { Revision } from "../src/types.js";
import { REVISION, startFixture } from "./fixture.js";
import { Code } from "./scripted-node.js";
import { collectElements } from "./support.js";

const SNAPSHOT_WITH_TIME = (7n << 32n) | (1n << 31n);

function encodePage(key: string, revision: Revision, snapshot: bigint, hasMore: boolean): Buffer {
  const row = new Encoder().addBytes("c").addBytes(key).addRevision(REVISION).addBytes("");
  return row.addRevision(revision).addUint64(snapshot).addBoolean(hasMore).getBytes();
}

function encodeHistoryQuery(key: string): Buffer {
  const cursor = { account: "alice", collection: "c", key, limit: MAX_PAGE_LIMIT, acceptsCursorRow: true };
  const history = { atUs: 1, cursorRevision: REVISION, snapshot: SNAPSHOT_WITH_TIME };
  return encodeQuery({ kind: QueryKind.export, ...cursor, ...history });
}

for (const hasRevision of [true, false]) {
  test(`a changed account's export continues from the history, which has it: ${hasRevision}`, async (context) => {
    const { client, owner } = await startFixture(context);
    const result = collectElements(client.exportAccount("alice", { timeoutMs: 600_000 }));
    (await owner.receiveRequest()).reply(encodePage("1", REVISION, SNAPSHOT_WITH_TIME, true));
    (await owner.receiveRequest()).refuse(Code.requestExpired);
    (await owner.receiveRequest()).reply(encodePage("x", formatRevision(1, 8), 0n, false));
    const second = await owner.receiveRequest();
    assert.deepEqual(second.body, encodeHistoryQuery("1"));
    second.reply(encodePage("2", REVISION, 0n, true));
    const third = await owner.receiveRequest();
    assert.deepEqual(third.body, encodeHistoryQuery("2"));
    if (hasRevision) {
      third.reply(encodePage("3", REVISION, 0n, false));
      assert.equal((await result).map((record) => record.key).join(""), "123");
    } else {
      third.refuse(Code.cursorExpired);
      await assert.rejects(result, { code: "unavailable", message: /must start again/ });
    }
  });
}
