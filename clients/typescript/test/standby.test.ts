import assert from "node:assert/strict";
import { test } from "node:test";
import { Encoder } from "../src/codec.js";
import { formatRevision } from "../src/revision.js";
import { REVISION, SUCCESS, startFixture } from "./fixture.js";
import { Code } from "./scripted-node.js";

for (const allowStale of [false, true]) {
  test(`bit 61 of a query's call ID is allowStale, which is ${allowStale}`, async (context) => {
    const { client, owner } = await startFixture(context, 1, { allowStale });
    const result = client.get("alice", "c", "k");
    const request = await owner.receiveRequest();
    assert.equal((request.callId.readBigUInt64LE() >> 61n) & 1n, BigInt(allowStale));
    request.refuse(Code.permissionDenied);
    await assert.rejects(result, { code: "permission_denied" });
  });
}

test("an append that a promoted standby answers has the key that its source made", async (context) => {
  const { client, owner } = await startFixture(context);
  const keyRevision = formatRevision(1, 3);
  const result = client.apply({ account: "alice", operations: [{ collection: "c", append: "v" }] });
  (await owner.receiveRequest()).reply(new Encoder().addFixed(SUCCESS).addBytes(keyRevision).getBytes());
  assert.deepEqual(await result, { revision: REVISION, results: [{ key: `${keyRevision}0000` }] });
});
