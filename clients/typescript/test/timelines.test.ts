import assert from "node:assert/strict";
import { test } from "node:test";
import { Encoder } from "../src/codec.js";
import { FrameType } from "../src/frames.js";
import { connectToOwner, encodeRecord, REVISION, SUCCESS, startFixture } from "./fixture.js";
import type { ScriptedNode } from "./scripted-node.js";

const TIMELINE = "00000000000000ab";

function sendTimeline(node: ScriptedNode): void {
  const payload = new Encoder().addVarint(1).addUint32(1).addUint64(0xabn).getBytes();
  node.broadcastFrame(FrameType.timelines, payload);
}

test("revisions have the timelines of their connection, also in shared reads", async (context) => {
  const { client, owner } = await startFixture(context, 2);
  await connectToOwner(client, owner);
  sendTimeline(owner);
  owner.onRequest = (request) => request.reply(encodeRecord("v"));
  const records = await Promise.all(Array.from({ length: 5 }, () => client.get("alice", "c", "k")));
  assert.deepEqual(new Set(records.map(({ revision }) => revision)), new Set([REVISION + TIMELINE]));
  owner.onRequest = (request) => request.reply(SUCCESS);
  assert.equal(await client.put("alice", "c", "k", "v"), REVISION + TIMELINE);
  owner.closeConnections();
  assert.equal(await client.put("alice", "c", "k", "v"), REVISION);
});

test("getIfChanged reads the value if only the timeline differs", async (context) => {
  const { client, owner } = await startFixture(context, 2);
  await connectToOwner(client, owner);
  sendTimeline(owner);
  owner.onRequest = (request) => request.reply(encodeRecord(request.body.includes(SUCCESS) ? "" : "current"));
  for (const known of [REVISION, REVISION + TIMELINE]) {
    assert.equal(await client.getIfChanged("alice", "c", "k", known), undefined);
  }
  const stored = await client.getIfChanged("alice", "c", "k", `${REVISION}00000000000000ac`);
  assert.equal(stored?.value.toString(), "current");
});
