import type { Limits } from "./call.js";
import { decodeHistoryRange } from "./changes.js";
import { createCursor, formatCursor, parseCursor, type ShardPosition } from "./cursor.js";
import type { Dispatcher } from "./dispatcher.js";
import { QshardError } from "./errors.js";
import { QueryKind } from "./query.js";
import { readTimelines, sendQuery } from "./requests.js";
import { formatRevision, parseRevision } from "./revision.js";

/** A commit point that arrives later, as after a failover, can include writes that were sent well after the start. */
const MAX_START_DELAY_MS = 100;
const MAX_CLOCK_READ_COUNT = 3;

/** When a rollback's first run began. timeUs is that as a commit time, or 0 if the position is exact. */
export interface RollbackStart extends ShardPosition {
  timeUs: number;
}

/** Each estimate of the time is late by at most its round trip, so no earlier write becomes a conflict. */
export async function createStart(
  dispatcher: Dispatcher,
  present: ShardPosition,
  startedAt: number,
  limits: Limits,
): Promise<RollbackStart> {
  let timeUs = 0;
  for (let count = 0, sentAt = startedAt; count < MAX_CLOCK_READ_COUNT; count++) {
    if (performance.now() - sentAt <= MAX_START_DELAY_MS) {
      break;
    }
    sentAt = performance.now();
    const range = await sendQuery(dispatcher, { kind: QueryKind.historyRange, shard: present.shard }, limits);
    const estimateUs = decodeHistoryRange(range).nowUs - Math.floor((sentAt - startedAt) * 1000);
    timeUs = Math.min(timeUs || estimateUs, estimateUs);
  }
  return { ...present, timeUs };
}

/** Has the form of the Go client and of HTTP: "openingEpoch-timeUs." for each shard, and then a cursor. */
export function formatStart(dispatcher: Dispatcher, start: RollbackStart): string {
  const shardCount = dispatcher.routes.owners.length;
  const cursor = createCursor(shardCount, start.shard, shardCount, 0);
  cursor.positions.set(start.shard, start);
  return `${start.openingEpoch}-${start.timeUs}.${formatCursor(cursor, dispatcher.clusterId)}`;
}

export async function parseStart(
  dispatcher: Dispatcher,
  text: string,
  shard: number,
  limits: Limits,
): Promise<RollbackStart> {
  const parts = String(text).split(".");
  const { positions, partitionCount } = parseCursor(
    parts.pop() ?? "",
    dispatcher.clusterId,
    dispatcher.routes.owners.length,
  );
  const position = positions.get(shard);
  const numbers = /^(\d{1,10})-(\d{1,16})$/.exec(parts[Math.floor(shard / partitionCount)] ?? "");
  if (!position || !numbers || parts.length !== positions.size) {
    throw new QshardError("invalid_argument", "start is damaged, or does not come from a rollback of this account");
  }
  const start = { ...position, openingEpoch: Number(numbers[1]), timeUs: Number(numbers[2]) };
  // Positions do not order the writes of two branches.
  const timelines = await readTimelines(dispatcher, shard, limits);
  const { timeline } = parseRevision(formatRevision(Math.max(start.openingEpoch, start.lossEpoch + 1), 0, timelines));
  if (start.timeline !== 0n && start.timeline !== timeline) {
    throw new QshardError("cursor_expired", "the rollback began in a history that a copy of the bucket has replaced");
  }
  return start;
}
