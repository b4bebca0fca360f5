import type { Limits } from "./call.js";
import { readPresent } from "./changes.js";
import { Decoder } from "./codec.js";
import type { ShardPosition } from "./cursor.js";
import type { Dispatcher } from "./dispatcher.js";
import { describeError, hasCode, QshardError } from "./errors.js";
import { convertTime, MAX_PAGE_LIMIT, type Query, QueryKind } from "./query.js";
import { readPage, sendWrite } from "./requests.js";
import { formatRevision, getLogIndex, removeTimeline, ZERO_REVISION } from "./revision.js";
import { createStart, formatStart, parseStart } from "./rollback-start.js";
import { hasLossSince } from "./snapshot.js";
import type {
  Operation,
  RecordName,
  RecordNames,
  Revision,
  RollbackOptions,
  RollbackResult,
  StoredRecord,
} from "./types.js";

const MAX_WRITE_VALUE_BYTES = 4 << 20;

/** As much of a difference as one write can undo. */
interface Step {
  operations: Operation[];
  conflicts: RecordName[];
  /** The account's revision at each page. */
  revisions: Revision[];
  /** Undefined after the last page. */
  next: Query | undefined;
}

/** Returns one account to its state at a past time, with as few writes as the difference allows. */
export class Rollback {
  readonly #dispatcher: Dispatcher;
  readonly #account: string;
  readonly #options: RollbackOptions;
  /** The shard's commit point when it first answered the first run. */
  #startPoint = ZERO_REVISION;
  /** The last log index before the start, if the first commit point was too late to tell it. */
  #startIndex = Number.POSITIVE_INFINITY;
  readonly #result: RollbackResult = {
    restored: { count: 0, records: [] },
    deleted: { count: 0, records: [] },
    conflicts: { count: 0, records: [] },
  };

  constructor(dispatcher: Dispatcher, account: string, options: RollbackOptions) {
    this.#dispatcher = dispatcher;
    this.#account = account;
    this.#options = options;
  }

  async apply(): Promise<RollbackResult> {
    try {
      await this.#undoPages();
      return this.#result;
    } catch (cause) {
      const { restored, deleted } = this.#result;
      if (!this.#hasWritten()) {
        throw cause;
      }
      if (hasCode(cause, "not_found")) {
        throw new QshardError(
          "condition_failed",
          "the account was deleted, or its shard lost writes, during its rollback",
        );
      }
      const applied = `${restored.count} records were restored and ${deleted.count} deleted`;
      throw new QshardError("outcome_unknown", `${applied} before the rollback failed: ${describeError(cause)}`, {
        cause: cause instanceof QshardError ? (cause.cause ?? cause) : cause,
      });
    }
  }

  async #undoPages(): Promise<void> {
    const atUs = convertTime("at", this.#options.at);
    const query: Query = { kind: QueryKind.difference, account: this.#account, keysOnly: true, atUs };
    const startedAt = performance.now();
    const position = await readPresent(this.#dispatcher, this.#account, this.#createLimits());
    const start = await (this.#options.start === undefined
      ? createStart(this.#dispatcher, position, startedAt, this.#createLimits())
      : parseStart(this.#dispatcher, this.#options.start, position.shard, this.#createLimits()));
    await this.#options.saveStart?.(formatStart(this.#dispatcher, start));
    this.#startPoint = getCommitPoint(start.nextIndex === 0 ? position : start);
    if (start.timeUs !== 0) {
      const timeQuery = { ...query, limit: 1, atUs: Math.max(start.timeUs, atUs) };
      this.#startIndex = Number((await readPage(this.#dispatcher, timeQuery, this.#createLimits())).snapshot) - 1;
    }
    // A later step of a resumed rollback also relies on the writes of earlier runs, which may be unflushed.
    const isResumed = this.#options.start !== undefined && !this.#options.dryRun;
    let hadWritten = false;
    for (let next: Query | undefined = query; next;) {
      hadWritten = this.#hasWritten() || (isResumed && next !== query);
      next = await this.#undoStep(next, getCommitPoint(position));
    }
    if (hadWritten && (await hasLossSince(this.#dispatcher, this.#account, position, this.#createLimits()))) {
      throw new QshardError("outcome_unknown", `shard ${position.shard} has reported a loss, which may include them`);
    }
  }

  #hasWritten(): boolean {
    return !this.#options.dryRun && this.#result.restored.count + this.#result.deleted.count > 0;
  }

  #createLimits(): Limits {
    return this.#dispatcher.createLimits(this.#options);
  }

  async #readCommitPoint(limits: Limits): Promise<Revision> {
    return getCommitPoint(await readPresent(this.#dispatcher, this.#account, limits));
  }

  /** Reads the step again whenever another write has come between the read and its own write. */
  async #undoStep(query: Query, present: Revision): Promise<Query | undefined> {
    let retryLimits: Limits | undefined;
    for (let beforeRead = present; ; beforeRead = await this.#readCommitPoint(retryLimits)) {
      const step = await this.#readStep(query);
      try {
        await this.#writeStep(step, beforeRead);
      } catch (error) {
        if (!hasCode(error, "condition_failed")) {
          throw error;
        }
        retryLimits ??= this.#createLimits();
        continue;
      }
      addNames(
        this.#result.restored,
        step.operations.filter((operation) => !operation.delete),
      );
      addNames(
        this.#result.deleted,
        step.operations.filter((operation) => operation.delete),
      );
      addNames(this.#result.conflicts, step.conflicts);
      return step.next;
    }
  }

  /** Joins pages, since an owner ends them early when it needs the bucket. A row without a value is only a cursor. */
  async #readStep(first: Query): Promise<Step> {
    const next = { ...first, limit: MAX_PAGE_LIMIT };
    const step: Step = { operations: [], conflicts: [], revisions: [], next };
    let valueBytes = 0;
    do {
      const page = await readPage(this.#dispatcher, next, this.#createLimits());
      step.revisions.push(page.revision);
      for (const row of page.rows) {
        const isAfterStart =
          removeTimeline(row.revision) > this.#startPoint || getLogIndex(row.revision) > this.#startIndex;
        if (row.value.length > 0 && isAfterStart) {
          step.conflicts.push(row);
        } else if (row.value.length > 0) {
          const operation = planOperation(row);
          valueBytes += operation.value?.length ?? 0;
          if (valueBytes > MAX_WRITE_VALUE_BYTES) {
            return step;
          }
          step.operations.push(operation);
        }
        Object.assign(next, { collection: row.collection, key: row.key, cursorRevision: row.revision });
      }
      // A write that is nearly full of large values would otherwise read a whole page in vain.
      const roomCount = Math.floor(((MAX_WRITE_VALUE_BYTES - valueBytes) * step.operations.length) / (valueBytes + 1));
      next.limit = Math.min(MAX_PAGE_LIMIT - step.operations.length - step.conflicts.length, roomCount + 1);
      step.next = page.continuation && next;
    } while (step.next && step.operations.length > 0 && next.limit > 0);
    return step;
  }

  /**
   * An absent key has no revision. That of the account protects one where `beforeRead` cannot: until an upgrade is
   * finalized, and if a checkpoint has passed it during a long read.
   */
  async #writeStep({ operations, revisions }: Step, beforeRead: Revision): Promise<void> {
    if (operations.length === 0 || this.#options.dryRun) {
      return;
    }
    const limits = this.#createLimits();
    const write = { account: this.#account, operations };
    const hasAbsentKey = operations.some((operation) => operation.ifRevision === undefined);
    try {
      await sendWrite(this.#dispatcher, write, limits, hasAbsentKey ? beforeRead : undefined);
    } catch (error) {
      if (!hasAbsentKey || !(hasCode(error, "condition_failed") || hasCode(error, "invalid_argument"))) {
        throw error;
      }
      await sendWrite(this.#dispatcher, { ...write, ifAccountRevision: revisions[0] }, limits);
    }
  }
}

function getCommitPoint({ openingEpoch, nextIndex }: ShardPosition): Revision {
  return formatRevision(openingEpoch, nextIndex - 1);
}

function planOperation({ collection, key, revision, value, expiresAt }: StoredRecord): Operation {
  const difference = new Decoder(value);
  const existedThen = difference.readBoolean();
  const ifRevision = difference.readBoolean() ? revision : undefined;
  return {
    collection,
    key,
    ifRevision,
    ...(existedThen ? { value: difference.readRest(), expiresAt } : { delete: true }),
  };
}

function addNames(names: RecordNames, added: RecordName[]): void {
  names.count += added.length;
  for (const { collection, key } of added.slice(0, MAX_PAGE_LIMIT - names.records.length)) {
    names.records.push({ collection, key });
  }
}
