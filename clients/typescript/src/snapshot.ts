import type { Limits } from "./call.js";
import { readChanges } from "./changes.js";
import type { Dispatcher } from "./dispatcher.js";
import { hasCode, QshardError, requireText } from "./errors.js";
import { selectShard } from "./hash.js";
import { runOnPrimary } from "./primary.js";
import { convertTime, MAX_PAGE_LIMIT, type Query, QueryKind, type RowPage } from "./query.js";
import { RETRY_DELAY_MS, readPage } from "./requests.js";
import { ZERO_REVISION } from "./revision.js";
import type { ExportOptions, Snapshot, StoredRecord } from "./types.js";

const RELEASE_TIMEOUT_MS = 1000;
/** In the ID of a snapshot, says that its export can continue from the history. */
const SNAPSHOT_HAS_TIME = 1n << 31n;

export async function openSnapshot(dispatcher: Dispatcher, account: string, options: ExportOptions): Promise<Snapshot> {
  const atUs = options.at === undefined ? 0 : convertTime("at", options.at);
  const query: Query = { kind: QueryKind.export, account, limit: MAX_PAGE_LIMIT, atUs, acceptsCursorRow: true };
  // The snapshot, its revision and start mean nothing in another cluster.
  let { clusterId, start, page } = await runOnPrimary(dispatcher, dispatcher.createLimits(options), async (limits) => ({
    clusterId: limits.clusterId,
    // The owner holds nothing for a past time, so a loss can change that past between two pages.
    start: atUs ? await openLosses(dispatcher, account, limits) : undefined,
    page: await readPage(dispatcher, query, limits),
  }));
  const { revision, snapshot: firstId } = page;
  let usesHistory = false;

  function releaseSnapshot(): void {
    if (page.snapshot && !atUs) {
      const release = { kind: QueryKind.release, account, snapshot: page.snapshot };
      // A snapshot that is not released expires on its owner.
      const limits = { ...dispatcher.createLimits({ timeoutMs: RELEASE_TIMEOUT_MS }), clusterId };
      readPage(dispatcher, release, limits).catch(() => {});
    }
  }

  /** The history replaces a lost snapshot of an account that has changed since. */
  async function readNextPage({ collection, key }: StoredRecord, limits: Limits): Promise<void> {
    if (!usesHistory) {
      page = await readLaterPage(dispatcher, { ...query, collection, key, snapshot: page.snapshot }, limits);
      usesHistory = !atUs && page.revision !== revision && (firstId & SNAPSHOT_HAS_TIME) !== 0n;
    }
    if (usesHistory) {
      releaseSnapshot();
      const past = { ...query, collection, key, atUs: 1, cursorRevision: revision, snapshot: firstId };
      page = await readLaterPage(dispatcher, past, limits);
    }
  }

  async function* iterateRecords(): AsyncGenerator<StoredRecord> {
    try {
      yield* page.rows;
      while (page.continuation) {
        const limits = { ...dispatcher.createLimits(options), clusterId };
        await readNextPage(page.continuation, limits);
        const isTorn = start
          ? !page.continuation && (await hasLossSince(dispatcher, start, limits))
          : page.revision !== revision;
        if (isTorn) {
          throw createLostError();
        }
        yield* page.rows;
      }
    } finally {
      releaseSnapshot();
    }
  }
  return Object.assign(iterateRecords(), { revision: revision === ZERO_REVISION ? undefined : revision });
}

/** A revision determines an account's content, so a new snapshot can replace one that a failover has discarded. */
async function readLaterPage(dispatcher: Dispatcher, query: Query, limits: Limits): Promise<RowPage> {
  try {
    return await readPage(dispatcher, query, limits);
  } catch (error) {
    if (hasCode(error, "request_expired") && query.snapshot && !query.cursorRevision) {
      return readLaterPage(dispatcher, { ...query, snapshot: 0n }, limits);
    }
    const lacksRevision = query.cursorRevision && hasCode(error, "cursor_expired");
    throw lacksRevision || hasCode(error, "not_found", "request_expired") || dispatcher.hasLeftCluster(limits)
      ? createLostError()
      : error;
  }
}

/** Takes a cursor that passes only losses. */
async function hasLossSince(dispatcher: Dispatcher, start: string, limits: Limits): Promise<boolean> {
  try {
    let page = await readChanges(dispatcher, { cursor: start }, limits);
    while (page.changes.length === 0 && (page.hasMore || page.stalledShardCount > 0)) {
      page = await readChanges(dispatcher, { cursor: page.cursor, waitMs: RETRY_DELAY_MS }, limits);
    }
    return page.changes.length > 0;
  } catch (error) {
    throw hasCode(error, "cursor_expired") ? createLostError() : error;
  }
}

async function openLosses(dispatcher: Dispatcher, account: string, limits: Limits): Promise<string> {
  const partitionCount = (await dispatcher.waitForRoutes(limits)).owners.length;
  const partition = selectShard(requireText("account", account), partitionCount);
  return (await readChanges(dispatcher, { partition, partitionCount, lossesOnly: true }, limits)).cursor;
}

function createLostError(): QshardError {
  return new QshardError("unavailable", "the owner no longer has the snapshot, so the export must start again");
}
