import { Call } from "./call.js";
import { EMPTY, Encoder } from "./codec.js";
import type { Connection } from "./connection.js";
import { type Failure, isCredentialFailure, type QshardError } from "./errors.js";
import { FrameType } from "./frames.js";
import { type Link, PING_DELAY_MS, SILENCE_TIMEOUT_MS, SUSPICION_DELAY_MS } from "./link.js";
import { drawBackoffMs } from "./retry.js";
import { decodeRoutes, type Routes } from "./routes.js";

// Searches thin out when their answers are slow, so that many clients add nothing to an overload.
const LATENCY_FACTOR = 20;
const MAX_SEARCH_INTERVAL_MS = 6000;
const NEVER = Number.POSITIVE_INFINITY;

/** From the best node to ask to the worst. Nodes of one rank take turns, so a search escapes those with an old map. */
const Rank = { announcer: 0, fallback: 1, member: 2, endpoint: 3, suspect: 4 } as const;

export interface SubscriptionOwner {
  readonly routes: Routes;
  readonly knownMapVersion: number;
  listLinks(): Link[];
  listCalls(link: undefined): Call[];
  submit(call: Call): Promise<Buffer>;
  adoptRoutes(routes: Routes): void;
  handleRouteUpdate(link: Link, update: Buffer): void;
  isInOtherCluster(link: Link): boolean;
  searchOtherCluster(): void;
}

/**
 * Keeps the client subscribed to the routes of one node, the source. When that or the routes may be stale, a search
 * asks further nodes until one answers, which becomes the source.
 */
export class RouteSubscription {
  /** Why the last request failed. */
  failure: Failure | undefined;
  readonly #dispatcher: SubscriptionOwner;
  readonly #askedAt = new WeakMap<Link, number>();
  readonly #unanswered = new Set<Link>();
  #source: { link: Link; connection: Connection; callId: number } | undefined;
  /** The newest version that a node has announced. The source has until the deadline to push it. */
  #announcement: { link: Link; mapVersion: number; deadline: number } | undefined;
  #needsRevalidation = false;
  #searchStartedAt = NEVER;
  #askAt = 0;
  #nextSearchAt = 0;

  constructor(dispatcher: SubscriptionOwner) {
    this.#dispatcher = dispatcher;
  }

  get requestCount(): number {
    return this.#unanswered.size;
  }

  revalidateRoutes(): void {
    this.#needsRevalidation = true;
  }

  /** Forgets the previous cluster, and asks link next. */
  restartAt(link: Link): void {
    this.#source = undefined;
    this.#announcement = { link, mapVersion: 1, deadline: 0 };
    this.#searchStartedAt = NEVER;
  }

  handleAnnouncement(link: Link, mapVersion: number): void {
    if (mapVersion > Math.max(this.#dispatcher.routes.mapVersion, this.#announcement?.mapVersion ?? 0)) {
      const willBePushed = this.#source && this.#source.link !== link && !this.#source.connection.isLegacy;
      this.#announcement = { link, mapVersion, deadline: performance.now() + (willBePushed ? SUSPICION_DELAY_MS : 0) };
    }
  }

  advance(now: number): void {
    if (this.#searchStartedAt === NEVER && this.#isSearchDue(now)) {
      this.#searchStartedAt = now;
      this.#askAt = now;
    }
    if (this.#searchStartedAt === NEVER || now < this.#askAt) {
      return;
    }
    if (now - this.#searchStartedAt > SILENCE_TIMEOUT_MS) {
      // The cluster may be gone, and its standby promoted.
      this.#dispatcher.searchOtherCluster();
    }
    this.#askAt = now + SUSPICION_DELAY_MS + Math.min(now - this.#searchStartedAt, PING_DELAY_MS - SUSPICION_DELAY_MS);
    const [best] = this.#dispatcher
      .listLinks()
      .filter((link) => !this.#unanswered.has(link))
      .map((link) => ({ link, rank: this.#rankLink(link, now), askedAt: this.#askedAt.get(link) ?? -Math.random() }))
      .sort((a, b) => a.rank - b.rank || a.askedAt - b.askedAt);
    if (best) {
      void this.#askNode(best.link, now);
    }
  }

  #isSearchDue(now: number): boolean {
    const source = this.#source;
    if (this.#announcement && this.#announcement.mapVersion <= this.#dispatcher.routes.mapVersion) {
      this.#announcement = undefined;
    }
    if (!source || source.link.connection !== source.connection) {
      return true;
    }
    const needsRevalidation = this.#needsRevalidation || source.link.isSuspect(now, SUSPICION_DELAY_MS);
    if (this.#announcement) {
      return needsRevalidation || now >= this.#announcement.deadline;
    }
    return needsRevalidation && now >= this.#nextSearchAt;
  }

  #rankLink(link: Link, now: number): number {
    if (link.isSuspect(now, SUSPICION_DELAY_MS) || this.#dispatcher.isInOtherCluster(link)) {
      return Rank.suspect;
    }
    if (link === this.#announcement?.link) {
      return Rank.announcer;
    }
    if (this.#dispatcher.routes.nodes.includes(link.endpoint)) {
      return Rank.member;
    }
    // Once the known nodes have kept failing, an endpoint may lead to their replacements.
    const unaskedMs = now - Math.max(this.#searchStartedAt, this.#askedAt.get(link) ?? 0);
    return unaskedMs > PING_DELAY_MS ? Rank.fallback : Rank.endpoint;
  }

  async #askNode(link: Link, now: number): Promise<void> {
    const { knownMapVersion, routes } = this.#dispatcher;
    const body = new Encoder().addUint64(BigInt(knownMapVersion)).addUint64(routes.digest).getBytes();
    const call = new Call({ type: FrameType.subscribe, body }, link, { deadline: now + SILENCE_TIMEOUT_MS });
    call.legacyMessage = { type: FrameType.routes, body: EMPTY };
    this.#announcement = undefined;
    this.#askedAt.set(link, now);
    this.#unanswered.add(link);
    try {
      this.#handleReply(link, call, await this.#dispatcher.submit(call));
    } catch (error) {
      this.#handleFailure(error as QshardError);
    } finally {
      this.#unanswered.delete(link);
    }
  }

  #handleReply(link: Link, call: Call, body: Buffer): void {
    const previous = this.#source;
    if (previous && previous.link !== link && !previous.connection.isLegacy) {
      previous.connection.send({ type: FrameType.cancel, body: EMPTY }, previous.callId);
    }
    this.#source = link.connection && { link, connection: link.connection, callId: call.callId };
    if (call.message === call.legacyMessage) {
      this.#dispatcher.adoptRoutes(decodeRoutes(body));
    } else {
      this.#dispatcher.handleRouteUpdate(link, body);
    }
    this.failure = undefined;
    this.#needsRevalidation = false;
    this.#searchStartedAt = NEVER;
    const now = performance.now();
    const latencyMs = now - Math.max(this.#askedAt.get(link) ?? 0, link.connection?.openedAt ?? 0);
    this.#nextSearchAt = now + Math.min(SUSPICION_DELAY_MS + LATENCY_FACTOR * latencyMs, MAX_SEARCH_INTERVAL_MS);
  }

  #handleFailure(failure: Failure): void {
    const now = performance.now();
    this.failure = { code: failure.code, message: failure.message };
    this.#askAt = Math.min(this.#askAt, now + drawBackoffMs(now - this.#searchStartedAt));
    if (isCredentialFailure(failure)) {
      for (const call of this.#dispatcher.listCalls(undefined)) {
        call.fail(this.failure);
      }
    }
  }
}
