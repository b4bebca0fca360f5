import type { Limits } from "./call.js";
import type { Dispatcher } from "./dispatcher.js";
import { callNode, type HttpRequest } from "./embedded.js";
import { requireInteger } from "./errors.js";
import { selectShard } from "./hash.js";
import { formatTime } from "./query.js";
import type { Change, ChangeOptions, ChangePage, StreamOptions } from "./types.js";

const MAX_INTEGER = Number.MAX_SAFE_INTEGER;

interface JsonOperation {
  op: "put" | "delete";
  collection: string;
  key: string;
  value?: string;
  value_base64?: string;
  expires_at?: string;
}

type JsonChange = { revision: string; time: string } & (
  | { kind: "write"; account: string; operations: JsonOperation[] }
  | { kind: "account_deleted"; account: string }
  | { kind: "loss"; shard: number }
);

interface JsonPage {
  changes: JsonChange[];
  cursor: string;
  lease?: string;
  has_more: boolean;
  stalled_shard_count: number;
}

export async function readChanges(
  dispatcher: Dispatcher,
  options: ChangeOptions,
  limits = dispatcher.createLimits(options),
): Promise<ChangePage> {
  const body = {
    ...encodeStreamOptions(options),
    cursor: options.cursor,
    partition: encodeInteger("partition", options.partition),
    losses_only: options.lossesOnly,
  };
  // A repeat of a request for now would start later, so that one does not wait.
  const canWait = (): boolean => body.cursor !== undefined || body.since !== undefined;
  const { cursor, ...page } = await waitForPage(dispatcher, options, limits, (getWaitMs, previous) => {
    body.cursor = previous?.cursor ?? body.cursor;
    return { path: ["changes"], body: { toJSON: () => ({ ...body, wait: `${canWait() ? getWaitMs() : 0}ms` }) } };
  });
  return { cursor, ...decodePage(dispatcher, page) };
}

export async function callPrimary<Result>(
  dispatcher: Dispatcher,
  request: HttpRequest,
  limits: Limits,
): Promise<Result> {
  return (await callNode<Result>(dispatcher, request, limits)).result;
}

/** Takes several requests for a wait beyond a node's limit. Each attempt must ask for the wait that then remains. */
export async function waitForPage(
  dispatcher: Dispatcher,
  { waitMs = 0 }: { waitMs?: number },
  callLimits: Limits,
  createRequest: (getWaitMs: () => number, previous: JsonPage | undefined) => HttpRequest,
): Promise<JsonPage> {
  const waitEnd = performance.now() + requireInteger("waitMs", waitMs, 0, MAX_INTEGER);
  const limits = { ...callLimits, deadline: callLimits.deadline + waitMs };
  const getRemainingMs = (): number => Math.min(Math.max(Math.round(waitEnd - performance.now()), 0), 60_000);
  let page: JsonPage | undefined;
  do {
    page = await callPrimary<JsonPage>(dispatcher, createRequest(getRemainingMs, page), limits);
  } while (page.changes.length === 0 && getRemainingMs() > 0);
  return page;
}

/** JSON would turn NaN into null, which counts as absent. The node checks the range. */
export function encodeInteger(field: string, value: number | undefined): number | undefined {
  return value === undefined ? undefined : requireInteger(field, value, 0, MAX_INTEGER);
}

export function encodeStreamOptions(options: StreamOptions) {
  return {
    since: options.since === undefined ? undefined : formatTime("since", options.since),
    partition_count: encodeInteger("partitionCount", options.partitionCount),
    collections: options.collections,
    account_prefix: options.accountPrefix,
    limit: encodeInteger("limit", options.limit),
  };
}

export function decodePage(dispatcher: Dispatcher, page: Omit<JsonPage, "cursor">): Omit<ChangePage, "cursor"> {
  const changes = page.changes.map((change) => decodeChange(change, dispatcher.routes.owners.length));
  return { changes, hasMore: page.has_more, stalledShardCount: page.stalled_shard_count };
}

/** Neighboring changes mostly share their second, and Date.parse is the slowest part of decoding one. */
let lastSecond = { text: "", timeUs: 0 };

/** A time has eight decimals, of which Date would keep three. */
function parseTimeUs(time: string): bigint {
  const text = time.slice(0, -10);
  if (text !== lastSecond.text) {
    lastSecond = { text, timeUs: Date.parse(`${text}Z`) * 1000 };
  }
  return BigInt(lastSecond.timeUs + Number(time.slice(-9, -3)));
}

export function decodeChange(change: JsonChange, shardCount: number): Change {
  const { revision } = change;
  const timeUs = parseTimeUs(change.time);
  if (change.kind === "loss") {
    return { kind: "loss", shard: change.shard, revision, timeUs };
  }
  const { account } = change;
  const shard = selectShard(account, shardCount);
  return change.kind === "write"
    ? { kind: "write", shard, revision, timeUs, account, operations: change.operations.map(decodeOperation) }
    : { kind: "account_deleted", shard, revision, timeUs, account };
}

function decodeOperation({ op, collection, key, value, value_base64 = "", expires_at }: JsonOperation) {
  if (op === "delete") {
    return { collection, key, delete: true as const };
  }
  const put = {
    collection,
    key,
    value: value === undefined ? Buffer.from(value_base64, "base64") : Buffer.from(value),
  };
  return expires_at === undefined ? put : { ...put, expiresAt: new Date(expires_at) };
}
