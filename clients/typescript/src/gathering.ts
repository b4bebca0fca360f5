import type { Limits } from "./call.js";
import { fetchChanges } from "./change-fetch.js";
import { type ChangeReply, type Section, ShardState } from "./change-messages.js";
import { createMalformedError } from "./codec.js";
import { type Cursor, formatCursor, type Origin, type ShardPosition } from "./cursor.js";
import type { Dispatcher } from "./dispatcher.js";
import { convertToError, type Failure, isTransient, QshardError } from "./errors.js";
import type { Link } from "./link.js";
import { MAX_PAGE_BYTES } from "./query.js";
import { findInterruption, RETRY_DELAY_MS } from "./requests.js";
import { getLogIndex } from "./revision.js";
import type { Change, ChangePage } from "./types.js";

/** The long poll for progress that may bring no change, which a node does not report early. */
const LOAD_WAIT_MS = 100;
/** A page with changes waits this long for the bucket, since a node may drop what it has loaded before the next. */
const MAX_LOAD_DELAY_MS = 2000;
const MAX_WAIT_MS = 2000;

/** The owner of some shards. */
interface Source {
  /** Undefined for the shards that have no owner. */
  link: Link | undefined;
  positions: ShardPosition[];
  /** Sums up the last reply: failed if there was none, and else the state of its readiest shard. */
  state: number;
  stalledShardCount: number;
  isFetching: boolean;
  retryAt: number;
}

/**
 * Collects one page of changes from the owners of a cursor's shards. It asks each for an equal share, and then those
 * that have more for the rest. While the page is empty, owners with nothing hold a long poll. The cursor moves only
 * past what the page takes, so a reply that comes too late is simply dropped.
 */
export class Gathering {
  readonly #dispatcher: Dispatcher;
  readonly #cursor: Cursor;
  readonly #limits: Limits;
  /** The first reply ends a cursor's opening, but shards that are asked later must still start at their present. */
  readonly #origin: Origin;
  readonly #waitEnd: number;
  readonly #changes: Change[] = [];
  #roomCount: number;
  #roomBytes = MAX_PAGE_BYTES;
  #sources: Source[] = [];
  #hasReply = false;
  #firstChangeAt = 0;
  /** The last failure of any source, except that damaged data is never replaced. */
  #failure: Failure = { code: "unavailable", message: "no change has arrived" };

  constructor(dispatcher: Dispatcher, cursor: Cursor, limits: Limits, limit = 0, waitMs = 0) {
    this.#dispatcher = dispatcher;
    this.#cursor = cursor;
    this.#limits = limits;
    this.#origin = { sinceUs: cursor.sinceUs, isPresent: cursor.isPresent };
    this.#roomCount = limit;
    this.#waitEnd = performance.now() + waitMs;
  }

  async gatherPage(): Promise<ChangePage> {
    const dispatcher = this.#dispatcher;
    do {
      await this.#gatherFromOwners();
    } while (!this.#isOver());
    if (this.#changes.length === 0) {
      this.#checkEmptyPage();
    }
    return {
      changes: this.#changes,
      cursor: formatCursor(this.#cursor, dispatcher.clusterId),
      hasMore: this.#hasMore(),
      stalledShardCount: this.#sources.reduce((sum, source) => sum + source.stalledShardCount, 0),
    };
  }

  #checkEmptyPage(): void {
    const { otherClusterId, closeCause } = this.#dispatcher;
    const isCanceled = closeCause || this.#limits.signal?.aborted;
    if (!this.#hasReply && !isCanceled && otherClusterId) {
      throw new QshardError("cursor_expired", `the cursor's cluster was replaced by cluster ${otherClusterId}`);
    }
    if (!this.#hasReply || isCanceled || this.#failure.code === "data_corrupt") {
      throw convertToError(this.#failure, findInterruption(this.#dispatcher, this.#limits)?.cause);
    }
  }

  /** Returns when the page is over or the owners change. */
  async #gatherFromOwners(): Promise<void> {
    const { owners } = this.#dispatcher.routes;
    const fetches = new AbortController();
    const results: [Source, ChangeReply | QshardError][] = [];
    let wake = (): void => {};
    // No event tells of a node's silence, or of the end of a wait or a retry's delay.
    const timer = setInterval(() => wake(), RETRY_DELAY_MS);
    this.#sources = this.#groupByOwner();
    try {
      while (!this.#isOver() && this.#dispatcher.routes.owners === owners) {
        for (const source of this.#listDueSources()) {
          void this.#fetchChanges(source, fetches.signal).then((result) => {
            results.push([source, result]);
            wake();
          });
        }
        await new Promise<void>((resolve) => {
          wake = resolve;
        });
        for (const [source, result] of results.splice(0)) {
          this.#applyResult(source, result);
        }
        if (this.#sources.some((source) => source.stalledShardCount > 0)) {
          this.#dispatcher.refreshRoutes();
        }
      }
    } finally {
      clearInterval(timer);
      fetches.abort();
    }
  }

  #groupByOwner(): Source[] {
    const sources = new Map<Link | undefined, Source>();
    for (const position of this.#cursor.positions.values()) {
      const link = this.#dispatcher.getLink(this.#dispatcher.routes.owners[position.shard]);
      const state = link ? ShardState.hasMore : ShardState.failed;
      const source = sources.get(link) ?? {
        link,
        positions: [],
        state,
        stalledShardCount: 0,
        isFetching: false,
        retryAt: 0,
      };
      source.positions.push(position);
      source.stalledShardCount += link ? 0 : 1;
      sources.set(link, source);
    }
    return [...sources.values()];
  }

  #hasMore(): boolean {
    return this.#sources.some(isBehind);
  }

  /** Only an empty page waits for a silent node or a slow bucket, and so it means caught up. */
  #isOver(): boolean {
    if (findInterruption(this.#dispatcher, this.#limits)) {
      return true;
    }
    if (this.#changes.length > 0) {
      const awaitsLoads = performance.now() - this.#firstChangeAt < MAX_LOAD_DELAY_MS;
      const isAwaited = (source: Source): boolean =>
        isReady(source) || (awaitsLoads && source.state === ShardState.loading && !isSilent(source));
      return !this.#hasRoom() || !this.#sources.some(isAwaited);
    }
    return this.#hasReply && performance.now() >= this.#waitEnd && !this.#hasMore();
  }

  #hasRoom(): boolean {
    return this.#roomCount > 0 && this.#roomBytes > 0;
  }

  #listDueSources(): Source[] {
    const now = performance.now();
    const idle = this.#sources.filter((source) => source.link && !source.isFetching && now >= source.retryAt);
    if (this.#changes.length > 0) {
      // A round ends before the next begins, so that a fast node cannot take the share of a slow one.
      const isInRound = this.#sources.some((source) => source.isFetching && isReady(source));
      return isInRound ? [] : idle.filter(isBehind);
    }
    const isWaiting = this.#getRemainingWaitMs() > 0 || !this.#hasReply;
    return idle.filter((source) => isWaiting || isBehind(source));
  }

  /** An empty page outlasts its wait for as long as a load takes, so the other owners must be polled meanwhile. */
  #getRemainingWaitMs(): number {
    const isLoading = this.#sources.some(({ state }) => state === ShardState.loading);
    return isLoading ? MAX_WAIT_MS : Math.min(this.#waitEnd - performance.now(), MAX_WAIT_MS);
  }

  #fetchChanges(source: Source, signal: AbortSignal): Promise<ChangeReply | QshardError> {
    const readyCount = this.#sources.filter(isBehind).length || 1;
    const idleWaitMs = source.state === ShardState.caughtUp ? this.#getRemainingWaitMs() : 0;
    const waitMs = source.state === ShardState.loading ? LOAD_WAIT_MS : Math.max(idleWaitMs, 0);
    // A node serves the shards in order, so the first one varies.
    const first = Math.floor(Math.random() * source.positions.length);
    const request = {
      ...this.#origin,
      issuedUs: this.#cursor.issuedUs,
      maxCount: Math.floor(this.#roomCount / readyCount) + 1,
      maxBytes: Math.floor(this.#roomBytes / readyCount) + 1,
      waitMs,
      positions: [...source.positions.slice(first), ...source.positions.slice(0, first)],
    };
    source.isFetching = true;
    return fetchChanges(this.#dispatcher, source.link as Link, request, { deadline: this.#limits.deadline, signal });
  }

  #applyResult(source: Source, result: ChangeReply | QshardError): void {
    source.isFetching = false;
    if (result instanceof Error) {
      source.state = ShardState.failed;
      source.stalledShardCount = source.positions.length;
      source.retryAt = performance.now() + RETRY_DELAY_MS;
      this.#recordFailure(result);
      return;
    }
    this.#hasReply = true;
    this.#cursor.issuedUs = result.nowUs;
    this.#cursor.sinceUs ||= Math.max(result.nowUs, 1);
    source.state = ShardState.caughtUp;
    source.stalledShardCount = 0;
    for (const section of result.sections) {
      if (section.failure) {
        source.stalledShardCount++;
        this.#recordFailure(section.failure);
        continue;
      }
      const state = this.#consumeSection(section);
      if (state === ShardState.hasMore || source.state === ShardState.caughtUp) {
        source.state = state;
      }
    }
  }

  /** Throws the failures that no retry can overcome. */
  #recordFailure(failure: Failure): void {
    if (!isTransient(failure) && failure.code !== "data_corrupt") {
      throw convertToError(failure);
    }
    if (this.#failure.code !== "data_corrupt") {
      this.#failure = failure;
    }
  }

  /** Takes the items for which the page has room, and returns the shard's state after them. */
  #consumeSection({ end, items, state }: Section): number {
    const position = this.#cursor.positions.get(end.shard);
    if (!position) {
      throw createMalformedError();
    }
    for (const { change, sizeBytes } of items) {
      if (!this.#hasRoom()) {
        return ShardState.hasMore;
      }
      this.#firstChangeAt ||= performance.now();
      this.#changes.push(change);
      this.#roomCount--;
      this.#roomBytes -= sizeBytes;
      position.nextIndex = getLogIndex(change.revision) + 1;
      // The loss reports that precede the origin were skipped, and must stay so.
      position.lossEpoch = end.lossEpoch - (items.at(-1)?.change.kind === "loss" ? 1 : 0);
      position.timeline = end.timeline;
    }
    Object.assign(position, end);
    return state;
  }
}

function isBehind({ state }: Source): boolean {
  return state === ShardState.hasMore || state === ShardState.loading;
}

function isSilent({ link }: Source): boolean {
  return link?.isSilent(performance.now()) ?? false;
}

function isReady(source: Source): boolean {
  return source.state === ShardState.hasMore && !isSilent(source);
}
