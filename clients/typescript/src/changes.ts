import type { Limits } from "./call.js";
import { Decoder } from "./codec.js";
import { type Cursor, createCursor, formatCursor, parseCursor, type ShardPosition } from "./cursor.js";
import type { Dispatcher } from "./dispatcher.js";
import { QshardError, requireInteger, requireText } from "./errors.js";
import { Gathering } from "./gathering.js";
import { selectShard } from "./hash.js";
import { resolveStalledShards } from "./lower-bounds.js";
import { convertTime, QueryKind } from "./query.js";
import { retryRead, sendQuery } from "./requests.js";
import type { ChangeOptions, ChangePage } from "./types.js";

const DEFAULT_CHANGE_LIMIT = 1000;
const MAX_CHANGE_LIMIT = 10_000;
const MAX_TIME_LEAD_US = 2_000_000;
/** This long after the last reply, a check of a time goes on without the shards that have not answered. */
const STRAGGLER_TIMEOUT_MS = 1000;

export async function readChanges(dispatcher: Dispatcher, options: ChangeOptions): Promise<ChangePage> {
  const limit = requireInteger("limit", options.limit ?? DEFAULT_CHANGE_LIMIT, 1, MAX_CHANGE_LIMIT);
  const waitMs = requireInteger("waitMs", options.waitMs ?? 0, 0, Number.MAX_SAFE_INTEGER);
  const limits = dispatcher.createLimits(options);
  limits.deadline += waitMs;
  const { owners } = await dispatcher.waitForRoutes(limits);
  const cursor = resolveCursor(options, dispatcher.clusterId, owners.length);
  if (cursor.sinceUs === 0) {
    const opened = await new Gathering(dispatcher, cursor, limits).gatherPage();
    await resolveStalledShards(dispatcher, cursor, limits);
    if (waitMs === 0) {
      return { ...opened, cursor: formatCursor(cursor, dispatcher.clusterId) };
    }
  } else if (cursor.issuedUs === 0) {
    await checkSince(dispatcher, cursor, limits);
    const page = await new Gathering(dispatcher, cursor, limits, limit, waitMs).gatherPage();
    // The check may have had no answer. Owners refuse an expired time, but would skip the writes until a future one.
    checkLead(cursor.sinceUs, cursor.issuedUs);
    return page;
  }
  return new Gathering(dispatcher, cursor, limits, limit, waitMs).gatherPage();
}

function resolveCursor(options: ChangeOptions, clusterId: string, shardCount: number): Cursor {
  const { partition = 0, since } = options;
  if (options.cursor === undefined) {
    const sinceUs = since === undefined ? 0 : convertTime("since", since);
    return createCursor(shardCount, partition, options.partitionCount ?? 1, sinceUs);
  }
  const cursor = parseCursor(options.cursor, clusterId, shardCount);
  const { partitionCount = cursor.partitionCount } = options;
  const isPartitionGiven = options.partition !== undefined || options.partitionCount !== undefined;
  if (isPartitionGiven && (cursor.partition !== partition || cursor.partitionCount !== partitionCount)) {
    const message = `the cursor belongs to partition ${cursor.partition} of ${cursor.partitionCount}`;
    throw new QshardError("invalid_argument", `${message}, not to partition ${partition} of ${partitionCount}`);
  }
  return cursor;
}

/** Leaves out the shards that cannot answer. Each of them refuses an expired time itself when it is read. */
async function checkSince(dispatcher: Dispatcher, cursor: Cursor, { deadline, signal }: Limits): Promise<void> {
  const stragglers = new AbortController();
  const limits = { deadline, signal: signal ? AbortSignal.any([signal, stragglers.signal]) : stragglers.signal };
  let timer: NodeJS.Timeout | undefined;
  const checkShard = async (shard: number): Promise<void> => {
    const range = await sendQuery(dispatcher, { kind: QueryKind.historyRange, shard }, limits).catch(() => undefined);
    if (range) {
      timer = timer?.refresh() ?? setTimeout(() => stragglers.abort(), STRAGGLER_TIMEOUT_MS);
      checkHistoryRange(range, cursor.sinceUs);
    }
  };
  try {
    await Promise.all([...cursor.positions.keys()].map(checkShard));
  } finally {
    clearTimeout(timer);
    stragglers.abort();
  }
}

export function decodeHistoryRange(range: Buffer): { completeAfterUs: number; nowUs: number } {
  const input = new Decoder(range);
  const completeAfterUs = Number(input.readUint64());
  input.skip(16); // The retention and the cluster's creation bound only past states.
  return { completeAfterUs, nowUs: Number(input.readUint64()) };
}

function formatTime(timeUs: number): string {
  return new Date(timeUs / 1000).toISOString();
}

function checkLead(sinceUs: number, nowUs: number): void {
  if (sinceUs > nowUs + MAX_TIME_LEAD_US) {
    throw new QshardError("invalid_argument", `since is in the future: the cluster's time is ${formatTime(nowUs)}`);
  }
}

function checkHistoryRange(range: Buffer, sinceUs: number): void {
  const { completeAfterUs, nowUs } = decodeHistoryRange(range);
  checkLead(sinceUs, nowUs);
  if (sinceUs <= completeAfterUs) {
    throw new QshardError(
      "cursor_expired",
      `since precedes the history, which starts at ${formatTime(completeAfterUs)}`,
    );
  }
}

/** Returns the commit point and the last loss report of an account's shard. */
export async function readPresent(dispatcher: Dispatcher, account: string, limits: Limits): Promise<ShardPosition> {
  const shardCount = (await dispatcher.waitForRoutes(limits)).owners.length;
  const shard = selectShard(requireText("account", account), shardCount);
  return retryRead(dispatcher, limits, async () => {
    const cursor = createCursor(shardCount, shard, shardCount, 0);
    await new Gathering(dispatcher, cursor, limits).gatherPage();
    const position = cursor.positions.get(shard);
    if (!position?.nextIndex) {
      throw new QshardError("unavailable", `shard ${shard} is not serving`);
    }
    return position;
  });
}
