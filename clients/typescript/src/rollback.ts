import type { Limits } from "./call.js";
import { readPresent } from "./changes.js";
import { Decoder, formatRevision } from "./codec.js";
import type { Dispatcher } from "./dispatcher.js";
import { describeError, hasCode, QshardError } from "./errors.js";
import { convertTime, MAX_PAGE_LIMIT, type Query, QueryKind, type RowPage } from "./query.js";
import { readPage, sendWrite } from "./requests.js";
import type {
  Operation,
  RecordName,
  RecordNames,
  Revision,
  RollbackOptions,
  RollbackResult,
  StoredRecord,
} from "./types.js";

/** Returns one account to its state at a past time, with one write for each page of the difference. */
export class Rollback {
  readonly #dispatcher: Dispatcher;
  readonly #account: string;
  readonly #options: RollbackOptions;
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
      if (this.#options.dryRun || restored.count + deleted.count === 0) {
        throw cause;
      }
      const applied = `${restored.count} records were restored and ${deleted.count} deleted`;
      throw new QshardError("outcome_unknown", `${applied} before the rollback failed: ${describeError(cause)}`, {
        cause,
      });
    }
  }

  async #undoPages(): Promise<void> {
    const atUs = convertTime("at", this.#options.at);
    const query: Query = { kind: QueryKind.difference, account: this.#account, limit: MAX_PAGE_LIMIT, atUs };
    const start = await this.#readCommitPoint(this.#dispatcher.createLimits(this.#options));
    for (let last = await this.#undoPage(query, start); last;) {
      const { collection, key, revision } = last;
      last = await this.#undoPage({ ...query, collection, key, cursorRevision: revision }, start);
    }
  }

  async #readCommitPoint(limits: Limits): Promise<Revision> {
    const { openingEpoch, nextIndex } = await readPresent(this.#dispatcher, this.#account, limits);
    return formatRevision(openingEpoch, nextIndex - 1);
  }

  /** Reads the page again whenever another write has come between the read and its own write. */
  async #undoPage(query: Query, start: Revision): Promise<RowPage["continuation"]> {
    const limits = this.#dispatcher.createLimits(this.#options);
    for (let beforeRead = start; ; beforeRead = await this.#readCommitPoint(limits)) {
      const page = await readPage(this.#dispatcher, query, limits);
      const operations = page.rows.filter((row) => row.revision <= start).map(planOperation);
      try {
        await this.#writeOperations(operations, beforeRead, page.revision, limits);
      } catch (error) {
        if (hasCode(error, "condition_failed")) {
          continue;
        }
        throw error;
      }
      addNames(
        this.#result.restored,
        operations.filter((operation) => !operation.delete),
      );
      addNames(
        this.#result.deleted,
        operations.filter((operation) => operation.delete),
      );
      addNames(
        this.#result.conflicts,
        page.rows.filter((row) => row.revision > start),
      );
      return page.continuation;
    }
  }

  /** An absent key has no revision. Until its upgrade is finalized, a cluster protects one only by the account's. */
  async #writeOperations(
    operations: Operation[],
    beforeRead: Revision,
    ifAccountRevision: Revision,
    limits: Limits,
  ): Promise<void> {
    if (operations.length === 0 || this.#options.dryRun) {
      return;
    }
    const write = { account: this.#account, operations };
    const hasAbsentKey = operations.some((operation) => operation.ifRevision === undefined);
    try {
      await sendWrite(this.#dispatcher, write, limits, hasAbsentKey ? beforeRead : undefined);
    } catch (error) {
      if (!hasAbsentKey || !hasCode(error, "invalid_argument")) {
        throw error;
      }
      await sendWrite(this.#dispatcher, { ...write, ifAccountRevision }, limits);
    }
  }
}

function planOperation({ collection, key, revision, value }: StoredRecord): Operation {
  const difference = new Decoder(value);
  const existedThen = difference.readBoolean();
  const ifRevision = difference.readBoolean() ? revision : undefined;
  return { collection, key, ifRevision, ...(existedThen ? { value: difference.readRest() } : { delete: true }) };
}

function addNames(names: RecordNames, added: RecordName[]): void {
  names.count += added.length;
  for (const { collection, key } of added.slice(0, MAX_PAGE_LIMIT - names.records.length)) {
    names.records.push({ collection, key });
  }
}
