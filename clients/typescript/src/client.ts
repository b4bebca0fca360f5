import { type Listing, listAccounts } from "./accounts.js";
import { readAtomic } from "./atomic.js";
import { backfill } from "./backfill.js";
import type { Limits } from "./call.js";
import { readChanges } from "./changes.js";
import { type CollectionPage, readCollectionPage } from "./collections.js";
import { Dispatcher } from "./dispatcher.js";
import { askAboutErasure } from "./erasure.js";
import { QshardError } from "./errors.js";
import { commitGroup, deleteGroup, getGroup, pollGroup, restartGroup } from "./groups.js";
import { runOnPrimary } from "./primary.js";
import { convertToPage, createListQuery, getLastRow, MAX_PAGE_LIMIT, QueryKind } from "./query.js";
import { readPage, retryRead, sendWrite } from "./requests.js";
import { removeTimeline } from "./revision.js";
import { rollBackAccount } from "./rollback.js";
import { openSnapshot } from "./snapshot.js";
import type {
  Account,
  AccountPage,
  BackfillOptions,
  BackfillResult,
  BackfillWrite,
  BatchOperation,
  Bounds,
  CallOptions,
  ChangeOptions,
  ChangePage,
  ClientOptions,
  Conditions,
  Erasure,
  Expiry,
  ExportOptions,
  Group,
  GroupOptions,
  GroupPage,
  ListOptions,
  Page,
  PageOptions,
  Read,
  ReadOptions,
  ReadResult,
  RecordName,
  Revision,
  RollbackOptions,
  RollbackResult,
  Snapshot,
  StoredRecord,
  WaitOptions,
  Write,
  WriteResult,
} from "./types.js";
import { waitForAccount } from "./wait.js";

const DEFAULT_FOLLOW_WAIT_MS = 1000;

type WriteOptions = CallOptions & Pick<Write, "requestId" | "ifAccountRevision" | "ifAccountExists">;

function hasCondition({ ifAbsent, ifExists, ifRevision }: Conditions): boolean {
  return Boolean(ifAbsent || ifExists) || ifRevision !== undefined;
}

/** Refuses a condition that it cannot apply, since dropping one would make the write unconditional. */
function mergeOptions(write: Write & Conditions & Expiry, options: WriteOptions & Conditions & Expiry): Write {
  if ((write.expiresInMs ?? write.expiresAt ?? options.expiresInMs ?? options.expiresAt) !== undefined) {
    throw new QshardError("invalid_argument", "expiresInMs and expiresAt belong to an operation, not to a whole write");
  }
  if (hasCondition(write) || hasCondition(options)) {
    throw new QshardError(
      "invalid_argument",
      "ifAbsent, ifExists and ifRevision belong to an operation, not to a whole write",
    );
  }
  const { account, operations, deleteAccount } = write;
  const ifAccountExists = write.ifAccountExists || options.ifAccountExists;
  const merged: Write = { account, operations, deleteAccount, ifAccountExists };
  for (const name of ["ifAccountRevision", "requestId"] as const) {
    merged[name] = write[name] === undefined ? options[name] : write[name];
    if (options[name] !== undefined && options[name] !== merged[name]) {
      throw new QshardError("invalid_argument", `${name} differs between the write and its options`);
    }
  }
  return merged;
}

/**
 * A handle on one cluster, to be shared by a whole process. It connects at its first call.
 *
 * Each call goes straight to the owner of the account's shard, and is retried until it has a result or its timeout or
 * signal ends it. All attempts of a write carry one request ID, so it applies once. Calls that are pending at the
 * same time may apply in any order. They reject with a `QshardError`.
 */
export class Client {
  readonly #dispatcher: Dispatcher;

  constructor(options: ClientOptions) {
    this.#dispatcher = new Dispatcher(options);
  }

  /** Fails all pending calls and closes the connections. An idle client does not keep the process running. */
  close(): void {
    this.#dispatcher.close();
  }

  /** Applies all operations, or none. The account's conditions and `requestId` may be in either argument. */
  async write(write: Write, options: WriteOptions = {}): Promise<Revision> {
    return (await this.apply(write, options)).revision;
  }

  /** Like `write`, and also returns the results of adds and appends. */
  async apply(write: Write, options: WriteOptions = {}): Promise<WriteResult> {
    return await sendWrite(this.#dispatcher, mergeOptions(write, options), this.#dispatcher.createLimits(options));
  }

  async put(
    account: string,
    collection: string,
    key: string,
    value: string | Uint8Array,
    options: WriteOptions & Conditions & Expiry = {},
  ): Promise<Revision> {
    return (await this.#applyOperation(account, { collection, key, value }, options)).revision;
  }

  /** Succeeds if the record is absent. */
  async delete(
    account: string,
    collection: string,
    key: string,
    options: WriteOptions & Conditions = {},
  ): Promise<Revision> {
    return (await this.#applyOperation(account, { collection, key, delete: true }, options)).revision;
  }

  /** Adds to a counter, and returns the sum. Concurrent adds never conflict. See `AddOperation`. */
  async add(
    account: string,
    collection: string,
    key: string,
    delta: number | bigint,
    options: WriteOptions & Conditions & Bounds & Expiry = {},
  ): Promise<bigint> {
    const operation = { collection, key, add: delta ?? Number.NaN, min: options.min, max: options.max };
    return (await this.#applyOperation(account, operation, options)).results[0]?.sum as bigint;
  }

  /** Stores a new record, and returns its key. A reader that lists the keys after its last one misses none. */
  async append(
    account: string,
    collection: string,
    value: string | Uint8Array,
    options: WriteOptions & Expiry & { prefix?: string } = {},
  ): Promise<string> {
    const operation = { collection, key: options.prefix, append: value };
    return (await this.#applyOperation(account, operation, options)).results[0]?.key as string;
  }

  deleteAccount(account: string, options: WriteOptions = {}): Promise<Revision> {
    return this.write({ account, deleteAccount: true }, options);
  }

  /** Rejects with `not_found` for an absent record. */
  async get(account: string, collection: string, key: string, options: CallOptions = {}): Promise<StoredRecord> {
    return await this.#getRecord(account, { collection, key }, this.#dispatcher.createLimits(options));
  }

  /** Returns undefined, and transfers no value, if the record still has the known revision. */
  async getIfChanged(
    account: string,
    collection: string,
    key: string,
    known: Revision,
    options: CallOptions = {},
  ): Promise<StoredRecord | undefined> {
    const limits = this.#dispatcher.createLimits(options);
    const stored = await this.#getRecord(account, { collection, key }, limits, known);
    const [expected, position] = [known.toLowerCase(), removeTimeline(stored.revision)];
    if (expected === stored.revision || expected === position) {
      return undefined;
    }
    // The node omits the value for an equal position, also if the known revision is of another timeline.
    return removeTimeline(expected) === position ? await this.#getRecord(account, { collection, key }, limits) : stored;
  }

  /** Returns the revision of the account's last write. Rejects with `not_found` for an absent account. */
  async getAccountRevision(account: string, options: CallOptions = {}): Promise<Revision> {
    const limits = this.#dispatcher.createLimits(options);
    return (await readPage(this.#dispatcher, { kind: QueryKind.account, account }, limits)).revision;
  }

  /**
   * Like `getAccountRevision`, once the account has a later revision than `after` or the wait has passed. With `after`,
   * an absent account rejects at once. The wait goes on through failovers.
   */
  waitForAccount(account: string, options: WaitOptions = {}): Promise<Revision> {
    return waitForAccount(this.#dispatcher, account, options);
  }

  /** Returns one page in bytewise key order. An absent account or collection gives an empty page. */
  async list(account: string, collection: string, options: ListOptions & CallOptions = {}): Promise<Page> {
    return await this.#listRecords(account, collection, options, this.#dispatcher.createLimits(options));
  }

  /** Runs reads of any accounts concurrently. Each succeeds or fails by itself, unless they are atomic. */
  async readMany(reads: readonly Read[], options: ReadOptions = {}): Promise<ReadResult[]> {
    const limits = this.#dispatcher.createLimits(options);
    if (options.atomic) {
      return await readAtomic(this.#dispatcher, reads, limits);
    }
    const runRead = async (read: Read): Promise<ReadResult> =>
      read.key === undefined
        ? { page: await this.#listRecords(read.account, read.collection, read, limits) }
        : { record: await this.#getRecord(read.account, read, limits) };
    return Promise.all(reads.map((read) => runRead(read).catch((error: QshardError) => ({ error }))));
  }

  /** Iterates over a collection to its end. Each page is read at its own revision. */
  async *iterateRecords(
    account: string,
    collection: string,
    options: ListOptions & CallOptions = {},
  ): AsyncGenerator<StoredRecord> {
    let { cursor } = options;
    do {
      const page = await this.list(account, collection, { ...options, cursor });
      yield* page.records;
      cursor = page.cursor;
    } while (cursor !== undefined);
  }

  /** Iterates over an account's non-empty collections. Each 1,000 of them are read at one revision. */
  async *iterateCollections(account: string, options: CallOptions = {}): AsyncGenerator<string> {
    let page: CollectionPage | undefined;
    do {
      page = await readCollectionPage(this.#dispatcher, account, page?.names.at(-1) ?? "", options);
      yield* page.names;
    } while (page.hasMore);
  }

  /** Returns one page of all accounts, which are ordered by shard and then by name. */
  listAccounts(options: PageOptions & CallOptions = {}): Promise<AccountPage> {
    return listAccounts(this.#dispatcher, options);
  }

  /** Yields exactly once each account that exists throughout the iteration. `data_corrupt` comes only at the end. */
  async *iterateAccounts(options: PageOptions & CallOptions = {}): AsyncGenerator<Account> {
    let { cursor } = options;
    const listing: Listing = {};
    do {
      const page = await listAccounts(this.#dispatcher, { limit: MAX_PAGE_LIMIT, ...options, cursor }, listing);
      yield* page.accounts;
      cursor = page.cursor;
    } while (cursor !== undefined);
    if (listing.corruption) {
      throw listing.corruption;
    }
  }

  /** Rejects with `not_found` for an account that had no records at the time, or was deleted since. */
  openSnapshot(account: string, options: ExportOptions = {}): Promise<Snapshot> {
    return openSnapshot(this.#dispatcher, account, options);
  }

  /** Iterates over an account at one revision. After an error, the records so far are incomplete. */
  async *exportAccount(account: string, options: ExportOptions = {}): AsyncGenerator<StoredRecord> {
    yield* await this.openSnapshot(account, options);
  }

  /** Returns the next durable changes. A consumer that stores each cursor with its results gets every write once. */
  readChanges(options: ChangeOptions = {}): Promise<ChangePage> {
    return readChanges(this.#dispatcher, options);
  }

  /**
   * Iterates over pages without end. An idle stream gives an empty one after each `waitMs`, 1,000 by default. Only the
   * first page can time out, so the iteration outlasts any outage.
   */
  async *followChanges(options: ChangeOptions = {}): AsyncGenerator<ChangePage> {
    const waitMs = options.waitMs || DEFAULT_FOLLOW_WAIT_MS;
    const limits = { deadline: Number.POSITIVE_INFINITY, signal: options.signal };
    // The first page comes at once, so that a new consumer can store its starting point.
    let page = await this.readChanges({ ...options, waitMs: 0 });
    for (;;) {
      const { cursor } = page;
      yield page;
      page = await retryRead(this.#dispatcher, limits, () => this.readChanges({ ...options, cursor, waitMs }));
    }
  }

  /**
   * Leases the next changes that no consumer of the group has committed. The first poll creates the group. Consumers may
   * come and go: each change goes to one of them at least once, in its account's order.
   */
  pollGroup(group: string, options: GroupOptions = {}): Promise<GroupPage> {
    return pollGroup(this.#dispatcher, group, options);
  }

  /**
   * Counts the page of a lease as consumed, and does nothing without one. Rejects with `condition_failed` if the lease
   * has ended and another poll has taken the page. It may be repeated.
   */
  commitGroup(group: string, lease: string | undefined, options: CallOptions = {}): Promise<void> {
    return commitGroup(this.#dispatcher, group, lease, options);
  }

  /** Rejects with `not_found` before the group's first poll. */
  getGroup(group: string, options: CallOptions = {}): Promise<Group> {
    return getGroup(this.#dispatcher, group, options);
  }

  /**
   * Continues a group that rejects with `cursor_expired` after a switchover or a restore, with its filters and without
   * skipping a change. It does nothing to any other group, so every consumer may call it.
   */
  restartGroup(group: string, options: CallOptions = {}): Promise<void> {
    return restartGroup(this.#dispatcher, group, options);
  }

  /** Forgets a group's position, so that its next poll creates it anew. Succeeds if the group is absent. */
  deleteGroup(group: string, options: CallOptions = {}): Promise<void> {
    return deleteGroup(this.#dispatcher, group, options);
  }

  /**
   * Writes old data beside live traffic, as if it had been written before all changes since a time. After
   * `outcome_unknown` it may be applied in part, and a repeat completes it.
   */
  backfill(write: BackfillWrite, options: BackfillOptions): Promise<BackfillResult> {
    return backfill(this.#dispatcher, write, options);
  }

  /**
   * Writes the difference from a past state, and keeps what others write meanwhile. An account that was deleted since
   * gives `not_found`, even if it exists again. A failure after the first write gives `outcome_unknown`.
   */
  rollBackAccount(account: string, options: RollbackOptions): Promise<RollbackResult> {
    return rollBackAccount(this.#dispatcher, account, options);
  }

  /** Tells whether the cluster holds no more bytes from before a deletion, whose revision `deleteAccount` returned. */
  async isErased(account: string, deletion: Revision, options: CallOptions = {}): Promise<boolean> {
    return (await this.getErasure(account, deletion, options)).erased;
  }

  /** Like `isErased`, and names the copies that the cluster cannot check. */
  async getErasure(account: string, deletion: Revision, options: CallOptions = {}): Promise<Erasure> {
    return await runOnPrimary(this.#dispatcher, this.#dispatcher.createLimits(options), (limits) =>
      retryRead(this.#dispatcher, limits, () => askAboutErasure(this.#dispatcher, account, deletion, limits)),
    );
  }

  /** Adds the conditions and the expiry in options to operation. */
  #applyOperation(
    account: string,
    operation: BatchOperation,
    options: WriteOptions & Conditions & Expiry,
  ): Promise<WriteResult> {
    const { ifAbsent, ifExists, ifRevision, expiresInMs, expiresAt, ifAccountRevision, ifAccountExists, requestId } =
      options;
    const operations = [Object.assign(operation, { ifAbsent, ifExists, ifRevision, expiresInMs, expiresAt })];
    const write = { account, operations, ifAccountRevision, ifAccountExists, requestId };
    return sendWrite(this.#dispatcher, write, this.#dispatcher.createLimits(options));
  }

  async #getRecord(
    account: string,
    { collection, key }: RecordName,
    limits: Limits,
    ifNotRevision?: Revision,
  ): Promise<StoredRecord> {
    const query = { kind: QueryKind.record, account, collection, key, ifNotRevision };
    return Object.assign(getLastRow((await readPage(this.#dispatcher, query, limits)).rows), { collection, key });
  }

  async #listRecords(account: string, collection: string, options: ListOptions, limits: Limits): Promise<Page> {
    const query = createListQuery(account, collection, options);
    query.acceptsCursorRow = true;
    return convertToPage(await readPage(this.#dispatcher, query, limits), collection);
  }
}
