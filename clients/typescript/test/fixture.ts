import type { TestContext } from "node:test";
import { Encoder } from "../src/codec.js";
import { Client, type ClientOptions } from "../src/index.js";
import { formatRevision } from "../src/revision.js";
import { ScriptedNode } from "./scripted-node.js";
import { TIMEOUT_MS } from "./support.js";

export const REVISION = formatRevision(1, 7);
export const SUCCESS = new Encoder().addRevision(REVISION).getBytes();

interface Fixture {
  client: Client;
  owner: ScriptedNode;
  other: ScriptedNode;
}

export async function startFixture(
  context: TestContext,
  minorVersion = 1,
  options: Partial<ClientOptions> = {},
): Promise<Fixture> {
  const [owner, other] = [await ScriptedNode.start(context), await ScriptedNode.start(context)];
  for (const node of [owner, other]) {
    node.minorVersion = minorVersion;
    node.publishRoutes([owner, other]);
  }
  const client = new Client({ endpoints: [owner.address], timeoutMs: TIMEOUT_MS, ...options });
  context.after(() => client.close());
  return { client, owner, other };
}

/** Completes one write, so that later calls find routes and a connection. Returns its cost. */
export async function connectToOwner(client: Client, owner: ScriptedNode): Promise<number> {
  const result = client.put("first", "c", "k", "v");
  const request = await owner.receiveRequest();
  request.reply(SUCCESS);
  await result;
  return request.cost;
}

export function encodeRecord(value: string): Buffer {
  const row = new Encoder().addBytes("c").addBytes("k").addRevision(REVISION).addBytes(value);
  return row.addRevision(REVISION).addUint64(0n).addBoolean(false).getBytes();
}

export function ignoreResult(result: Promise<unknown>): void {
  result.catch(() => {});
}

export function formatChangePage(changes: object[] = [], stalledShardCount = 0): string {
  return JSON.stringify({ changes, cursor: "next", has_more: false, stalled_shard_count: stalledShardCount });
}

/** Both nodes pass their HTTP requests to handle, since the client may choose either. */
export async function startHttpFixture(context: TestContext, handle: ScriptedNode["onRequest"]): Promise<Fixture> {
  const fixture = await startFixture(context, 2);
  [fixture.owner.onRequest, fixture.other.onRequest] = [handle, handle];
  return fixture;
}
