import type { ConnectionOptions } from "node:tls";
import type { QshardError } from "./errors.js";

export interface ClientOptions {
  /**
   * One or more nodes, each by its HTTP URL or by the host:port of its binary protocol. With those of a standby too,
   * the client follows a switchover or a promotion, and its pending writes apply once.
   */
  endpoints: readonly string[];
  /** Secures all connections, as in `{ ca: readFileSync("ca.crt") }`. */
  tls?: ConnectionOptions;
  /** The bearer token. It requires `tls`. */
  token?: string;
  /** The default of `CallOptions.timeoutMs`. It is 20,000, which outlasts a failover. */
  timeoutMs?: number;
  /**
   * Bounds the calls that wait for one node: 256 MiB by default. A call beyond it fails with `buffer_full`, except
   * that the only pending write or read of a shard has twice the bound.
   */
  maxPendingBytes?: number;
  /** Lets a standby cluster answer reads. They may then lack recent writes, and have the standby's own revisions. */
  allowStale?: boolean;
}

export interface CallOptions {
  signal?: AbortSignal;
  /** Bounds a call with all its retries, or each page of an iteration. */
  timeoutMs?: number;
}

/** Identifies a write. The revisions of one account sort as strings in write order. Its length varies. */
export type Revision = string;

/** A Date, or Unix microseconds such as `Change.timeUs`. */
export type Time = Date | bigint;

export interface RecordName {
  collection: string;
  key: string;
}

export interface StoredRecord extends RecordName {
  revision: Revision;
  value: Buffer;
  /** Present only if the record expires. */
  expiresAt?: Date;
}

/** An add keeps the expiry of an existing record, and gives this one to a new record. */
export interface Expiry {
  /** How long the record lasts, by the cluster's clock. It is then deleted. */
  expiresInMs?: number;
  /** The alternative that a change has. A put whose time has passed deletes the record. */
  expiresAt?: Date;
}

export interface Conditions {
  /** Requires that the record does not exist. */
  ifAbsent?: boolean;
  /** Requires that the record exists. */
  ifExists?: boolean;
  /** Requires that the record exists with this revision. */
  ifRevision?: Revision;
}

/** A put or a delete. A string is stored as UTF-8. */
export type Operation<Value = string | Uint8Array> = RecordName &
  Conditions &
  Expiry &
  ({ value: Value; delete?: false } | { value?: undefined; delete: true });

/** Inclusive bounds of a counter after an add. */
export interface Bounds {
  min?: number | bigint;
  max?: number | bigint;
}

/**
 * Adds to a counter: a signed 64-bit integer that is stored as decimal text. An absent record counts as 0. Any other
 * value, an overflow, or a sum out of bounds gives `condition_failed`.
 */
export type AddOperation = RecordName & Conditions & Bounds & Expiry & { add: number | bigint };

/** Stores a value under a new key: `key` as its prefix, and a suffix that sorts in commit order. */
export interface AppendOperation extends Expiry {
  collection: string;
  key?: string;
  append: string | Uint8Array;
}

/** Writes nothing, and needs a condition. */
export type CheckOperation = RecordName & Conditions & { check: true };

export type BatchOperation = Operation | AddOperation | AppendOperation | CheckOperation;

export interface WriteResult {
  revision: Revision;
  /** One for each operation: `sum` for an add, `key` for an append, and otherwise neither. */
  results: { sum?: bigint; key?: string }[];
}

/** An atomic change to one account: operations, each of which sees those before it, or the deletion of the account. */
export interface Write {
  account: string;
  operations?: readonly BatchOperation[];
  deleteAccount?: boolean;
  ifAccountRevision?: Revision;
  /** Keeps a late write from creating a deleted account again. */
  ifAccountExists?: boolean;
  /** A UUIDv7 from `generateRequestId`. Repeating a write with it, within 60 s, returns the first result. */
  requestId?: string;
}

export interface PageOptions {
  /** The most elements in a page: 100 by default, and at most 1,000. */
  limit?: number;
  /** The exclusive start, from the previous page. */
  cursor?: string;
}

export interface ListOptions extends PageOptions {
  reverse?: boolean;
  /** The lowest key to list, in either direction. */
  start?: string;
  /** The lowest key not to list, in either direction. */
  end?: string;
  prefix?: string;
  /** Leaves the values empty. */
  keysOnly?: boolean;
}

export interface Page {
  records: StoredRecord[];
  /** Undefined on the last page. While very many records expire, a page with a cursor can have few records or none. */
  cursor: string | undefined;
}

export interface Account {
  name: string;
  revision: Revision;
}

export interface AccountPage {
  accounts: Account[];
  /** Undefined on the last page. */
  cursor: string | undefined;
}

/** A get if it has a key, and otherwise a list. */
export type Read = { account: string; collection: string } & ({ key: string } | ({ key?: undefined } & ListOptions));

export interface ReadOptions extends CallOptions {
  /** Lets the reads of each account see one revision. They may then be 1,000 with 5 MiB of results. */
  atomic?: boolean;
}

export interface WaitOptions extends CallOptions {
  /** Without it, the wait is for the account to exist. */
  after?: Revision;
  /** The longest wait: 30,000 by default. It is added to the timeout. */
  waitMs?: number;
}

/** Has exactly one of record, page and error. */
export interface ReadResult {
  record?: StoredRecord;
  page?: Page;
  error?: QshardError;
  /** What an atomic read has seen, unless the account is absent. */
  accountRevision?: Revision;
}

export interface ExportOptions extends CallOptions {
  /** A time within the history. The default is now. */
  at?: Time;
}

/** An account at one revision, ordered by collection and key. It can be iterated once. */
export interface Snapshot extends AsyncIterable<StoredRecord> {
  /** Undefined for a past time after which the account has changed. */
  revision: Revision | undefined;
}

export type Change = { shard: number; revision: Revision; timeUs: bigint } & (
  | { kind: "write"; account: string; operations: Operation<Buffer>[] }
  | { kind: "account_deleted"; account: string }
  /** Acknowledged writes of the shard after the revision may have been lost. */
  | { kind: "loss" }
);

export interface StreamOptions extends CallOptions {
  /** The commit time to start from if there is no cursor or group. The default is now. */
  since?: Time;
  partitionCount?: number;
  /** Leaves each write only its operations in these, and omits one that has none. Account deletions and losses pass. */
  collections?: readonly string[];
  /** Omits the accounts that do not begin with it. A cursor or a group remembers both filters. */
  accountPrefix?: string;
  /** The most changes in a page: 1,000 by default, and at most 10,000. */
  limit?: number;
  /** How long to wait for a first change. It is added to the timeout. */
  waitMs?: number;
}

export interface ChangeOptions extends StreamOptions {
  /** From an earlier page of any client of the cluster. */
  cursor?: string;
  /** One of `partitionCount` disjoint sets of accounts, from 0. The cursor remembers both. */
  partition?: number;
  /** Replaces both filters by one that only losses pass. */
  lossesOnly?: boolean;
}

/** A group keeps its `partitionCount`, which is the most consumers that work at once: 16 by default. */
export interface GroupOptions extends StreamOptions {
  /** How long the caller has to commit before another poll may get the page: 30,000 by default. */
  leaseMs?: number;
}

/** The next changes of one partition. */
export interface GroupPage extends Omit<ChangePage, "cursor"> {
  /** For `commitGroup`. It is undefined without changes. */
  lease: string | undefined;
}

export interface Group {
  accountPrefix?: string;
  collections?: string[];
  /** Each cursor follows the committed changes, and works with `readChanges`. */
  partitions: { cursor: string; leased: boolean }[];
}

/** Either puts and deletes without conditions, or the deletion of the account. */
export interface BackfillWrite {
  account: string;
  operations?: readonly Operation[];
  deleteAccount?: boolean;
}

export interface BackfillOptions extends CallOptions {
  /** Other writers' changes after this time are kept. All calls of a backfill must have the same. */
  since: Time;
}

export interface BackfillResult {
  /** The operations that were not applied. */
  keptIndexes: number[];
  /** The account's deletion removed at most the records that have not changed. */
  isAccountKept: boolean;
}

export interface ChangePage {
  changes: Change[];
  cursor: string;
  /** False once the consumer has caught up on all shards that are not stalled. */
  hasMore: boolean;
  /** The shards that could not be read. Their changes come in later pages. */
  stalledShardCount: number;
}

export interface RollbackOptions extends CallOptions {
  at: Time;
  dryRun?: boolean;
  /** What saveStart got from an earlier run, which this one resumes: every write since that began is a conflict. */
  start?: string;
  /** Is awaited before the first write, also in a dry run. Its error ends the rollback. */
  saveStart?: (start: string) => void | Promise<void>;
}

/** A number of records, with the names of the first 1,000. */
export interface RecordNames {
  count: number;
  records: RecordName[];
}

export interface RollbackResult {
  restored: RecordNames;
  deleted: RecordNames;
  /** Written by someone else after the rollback began, and left as they are. */
  conflicts: RecordNames;
}

/** The state of the bytes that an account had before its deletion. */
export interface Erasure {
  /** The bucket and the caches of the nodes that are up hold none. */
  erased: boolean;
  /** What `erased`, if true, says nothing about. With `late_puts`, a delayed PUT can store the bytes again. */
  notCovered: ("absent_nodes" | "object_versions" | "backups" | "standbys" | "late_puts")[];
}
