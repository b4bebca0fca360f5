import { isDate } from "node:util/types";
import { createMalformedError, Decoder, EMPTY, Encoder } from "./codec.js";
import { QshardError, requireInteger, requireText } from "./errors.js";
import { formatRevision, NO_TIMELINES, type Timelines, ZERO_REVISION } from "./revision.js";
import type { ListOptions, Page, Revision, StoredRecord, Time } from "./types.js";

export const QueryKind = {
  record: 0,
  records: 1,
  account: 2,
  collections: 3,
  accounts: 4,
  export: 5,
  release: 6,
  erasure: 8,
  historyRange: 9,
  intactAccounts: 11,
  atomic: 12,
  wait: 13,
} as const;

export const DEFAULT_PAGE_LIMIT = 100;
export const MAX_PAGE_LIMIT = 1000;
const PAGE_TRAILER_BYTES = 21;
/** Replaces the shard in a query of an account. */
const ACCEPTS_EXPIRY = 1;
/** In the index of a row's revision, says that the time of its expiry follows. */
const ROW_HAS_EXPIRY = 1n << 63n;
/** Marks a row that is no result, but only the cursor of a page that has ended among expired records. */
export const CURSOR_ROW_REVISION: Revision = formatRevision(0xffffffff, 0);
/** Every valid query is far shorter. */
const MAX_QUERY_BYTES = 64 << 10;

export interface Query {
  kind: number;
  account?: string;
  collection?: string;
  key?: string;
  limit?: number;
  reverse?: boolean;
  /** If defined, this selects the shard instead of the account. */
  shard?: number;
  snapshot?: bigint;
  erasure?: { mapVersion: number; deletion: Revision };
  start?: Buffer;
  end?: Buffer;
  keysOnly?: boolean;
  ifNotRevision?: Revision;
  atUs?: number;
  /** With an `atUs` of 1, the revision at which an export continues from the history. */
  cursorRevision?: Revision;
  /** Lets a page of records, collections or an export end early while many records expire. */
  acceptsCursorRow?: boolean;
  /** The encoded reads of an atomic query, instead of the key. */
  reads?: Buffer;
}

const MAX_QUERY_TIMEOUT_MS = 60_000;
/** The owner ends a page among expired records after this time, or half of the query's timeout. */
const MAX_DELETION_TIME_MS = 2000;
/** Rounding the timeout gives equal reads the same encoding, so that they can share a request. */
const TIMEOUT_STEP_MS = 50;

export interface RowPage {
  rows: StoredRecord[];
  revision: Revision;
  snapshot: bigint;
  /** A copy of the last row, if more follow it. The application may modify `rows`. */
  continuation: StoredRecord | undefined;
}

/** `remainingMs` is the time until the call's deadline. */
export function encodeQuery(query: Query, remainingMs = Infinity): Buffer {
  const timeoutMs = selectOwnerTimeoutMs(query, remainingMs);
  const output = new Encoder(128).addUint8(query.kind).addBytes(requireText("account", query.account ?? ""));
  output
    .addBytes(requireText("collection", query.collection ?? ""))
    .addBytes(query.reads ?? requireText("key", query.key ?? ""));
  const { reverse, snapshot } = query.acceptsCursorRow ? addCursorRowFlag(query) : query;
  output.addVarint(query.limit ?? 0).addBoolean(reverse);
  output.addVarint(query.shard ?? ACCEPTS_EXPIRY).addBigVarint(snapshot ?? 0n);
  if (query.erasure) {
    output.addVarint(query.erasure.mapVersion).addRevision(query.erasure.deletion);
  }
  if (query.start || query.end || query.keysOnly || query.ifNotRevision || query.atUs || timeoutMs) {
    output
      .addBytes(query.start ?? EMPTY)
      .addBytes(query.end ?? EMPTY)
      .addBoolean(query.keysOnly);
    output.addRevision(query.ifNotRevision ?? ZERO_REVISION).addVarint(query.atUs ?? 0);
    if (query.atUs) {
      output.addRevision(query.cursorRevision ?? ZERO_REVISION);
    }
    output.addVarint(timeoutMs);
  }
  const encoded = output.getBytes();
  if (encoded.length - (query.reads?.length ?? 0) > MAX_QUERY_BYTES) {
    throw new QshardError("too_large", `the names of the read have ${encoded.length} bytes`);
  }
  return encoded;
}

/**
 * A call that is given up is canceled. So the owner's default timeout, 0, will do, except for atomic reads, whose
 * repeat begins anew, and for a page that must end sooner among expired records.
 */
function selectOwnerTimeoutMs(query: Query, remainingMs: number): number {
  if (!(query.acceptsCursorRow || query.reads) || remainingMs >= 2 * MAX_DELETION_TIME_MS) {
    return query.reads ? MAX_QUERY_TIMEOUT_MS : 0;
  }
  return Math.max(Math.ceil(remainingMs / TIMEOUT_STEP_MS), 1) * TIMEOUT_STEP_MS;
}

/** The flag takes a field that earlier nodes ignore in the query's kind. */
function addCursorRowFlag(query: Query): Query {
  return query.kind === QueryKind.records ? { ...query, snapshot: 1n } : { ...query, reverse: true };
}

export function decodePage(body: Buffer, timelines = NO_TIMELINES): RowPage {
  const input = new Decoder(body);
  const rows: StoredRecord[] = [];
  while (input.remainingBytes > PAGE_TRAILER_BYTES) {
    rows.push(readRow(input, timelines));
  }
  const revision = input.readRevision(timelines);
  const snapshot = input.readUint64();
  const continuation = input.readBoolean() ? { ...getLastRow(rows) } : undefined;
  const isCursorRow = continuation?.revision.startsWith(CURSOR_ROW_REVISION);
  return { rows: isCursorRow ? [] : rows, revision, snapshot, continuation };
}

function readRow(input: Decoder, timelines: Timelines): StoredRecord {
  const collection = input.readString();
  const key = input.readString();
  const epoch = input.readUint32();
  const index = input.readUint64();
  if (index < ROW_HAS_EXPIRY) {
    return { collection, key, revision: formatRevision(epoch, index, timelines), value: input.readBytes() };
  }
  const expiresAt = new Date(Number(input.readUint64()));
  const revision = formatRevision(epoch, index - ROW_HAS_EXPIRY, timelines);
  return { collection, key, revision, value: input.readBytes(), expiresAt };
}

/** Returns the records of a list. */
export function convertToPage({ rows, continuation }: RowPage, collection: string): Page {
  for (const row of rows) {
    row.collection = collection;
  }
  return { records: rows, cursor: continuation?.key };
}

export function getLastRow(rows: StoredRecord[]): StoredRecord {
  const last = rows.at(-1);
  if (!last) {
    throw createMalformedError();
  }
  return last;
}

export function createListQuery(account: string, collection: string, options: ListOptions): Query {
  let start = encodeBound("start", options.start);
  let end = encodeBound("end", options.end);
  const prefix = encodeBound("prefix", options.prefix);
  if (prefix) {
    // UTF-8 has no byte 0xff, so this cannot overflow.
    const successor = Buffer.from(prefix);
    successor.writeUInt8(prefix.readUInt8(prefix.length - 1) + 1, prefix.length - 1);
    start = start && start.compare(prefix) > 0 ? start : prefix;
    end = end && end.compare(successor) < 0 ? end : successor;
  }
  const limit = requireInteger("limit", options.limit ?? DEFAULT_PAGE_LIMIT, 1, MAX_PAGE_LIMIT);
  const { cursor: key, reverse, keysOnly } = options;
  return { kind: QueryKind.records, account, collection, key, limit, reverse, start, end, keysOnly };
}

function encodeBound(field: string, bound: string | undefined): Buffer | undefined {
  return bound ? Buffer.from(requireText(field, bound)) : undefined;
}

/** The last microsecond that RFC 3339 can express. */
const MAX_TIME_US = 253_402_300_799_999_999n;

/** Returns Unix microseconds, and never 0, which stands for now. Every stored time is later than 1. */
function convertExactTime(field: string, time: Time): bigint {
  const timeUs = isDate(time) && !Number.isNaN(time.getTime()) ? BigInt(time.getTime()) * 1000n : time;
  if (typeof timeUs !== "bigint") {
    throw new QshardError("invalid_argument", `${field} is ${time}, expected a Date or a bigint of Unix microseconds`);
  }
  if (timeUs > MAX_TIME_US) {
    throw new QshardError("invalid_argument", `${field} is after the year 9999`);
  }
  return timeUs < 1n ? 1n : timeUs;
}

/** Returns the Unix microseconds of a read of the past. The owner refuses every time that a number cannot hold. */
export function convertTime(field: string, time: Time): number {
  return Math.min(Number(convertExactTime(field, time)), Number.MAX_SAFE_INTEGER);
}

/** Returns RFC 3339 with microseconds. */
export function formatTime(field: string, time: Time): string {
  const timeUs = convertExactTime(field, time);
  return new Date(Number(timeUs / 1000n)).toISOString().replace("Z", `${String(timeUs % 1000n).padStart(3, "0")}Z`);
}
