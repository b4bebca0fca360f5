import type { Call, CallHolder } from "./call.js";
import { Decoder, EMPTY } from "./codec.js";
import { Connection, type ConnectionListener } from "./connection.js";
import { describeDialFailure, type Session } from "./dial.js";
import { CAUSE_NOT_PRIMARY, type Failure, isCredentialFailure, isTransient } from "./errors.js";
import { decodeReply, type Frame, FrameType, type Reply } from "./frames.js";
import { FairQueue } from "./queue.js";
import { drawBackoffMs, RetryBudget } from "./retry.js";

// A paused or cut-off node neither answers nor resets its connection. While a reply is outstanding, the client first
// gets its routes elsewhere, then sends a ping to tell slow calls from a dead connection, and then reconnects.
export const SUSPICION_DELAY_MS = 250;
export const PING_DELAY_MS = 1000;
export const SILENCE_TIMEOUT_MS = 3000;
const MIN_UPLOAD_BYTES_PER_MS = 256;
const PING_CALL_ID = 0;
const MAX_CALL_ID = 2 ** 30 - 1;
const CAUSE_NONE = 0;
const CAUSE_SHARD = 3;
const NEVER = Number.POSITIVE_INFINITY;

/** Tells shards apart, and each one's reads from its writes. */
function getCountKey(call: Call): number {
  return 2 * call.shard + Number(call.isWrite);
}

export interface LinkOwner {
  dial(endpoint: string, signal: AbortSignal): Promise<Session>;
  /** Returns the calls of a link in the order of their submission. */
  listCalls(link: Link): Call[];
  scheduleSweep(at: number): void;
  revalidateRoutes(): void;
  /** Follows a refusal by a standby or a stopped cluster, and returns whether an endpoint may lead to the primary. */
  handleNotPrimary(): boolean;
  handleAnnouncement(link: Link, mapVersion: number): void;
  handleRouteUpdate(link: Link, update: Buffer): void;
}

/**
 * Holds the calls for one node, across any number of connections to it. A call waits in the queue for credit, and
 * is then sent. After a refusal it waits for its retryAt, then for its budget, and returns to the queue.
 */
export class Link implements CallHolder, ConnectionListener {
  readonly endpoint: string;
  connection: Connection | undefined;
  /** When the node last sent a byte. */
  receivedAt = 0;
  /** Why the link is not connected. */
  failure: Failure | undefined;

  readonly #owner: LinkOwner;
  readonly #queue = new FairQueue<Call>();
  /** Calls that are not routed need no credit, only a connection. */
  readonly #pinnedQueue = new FairQueue<Call>();
  readonly #sent = new Map<number, Call>();
  readonly #budgets = new Map<number, RetryBudget<Call>>();
  /** The numbers of pending calls, by getCountKey. */
  readonly #pendingCounts = new Map<number, number>();
  #pendingCost = 0;
  #longPollCount = 0;
  #lastCallId = 0;
  #dialing: AbortController | undefined;
  #dialAt = 0;
  #failedAt = -NEVER;
  #failingSince = NEVER;
  /** When the node last sent a byte or began to owe one. It outlasts calls, so short timeouts hide no dead socket. */
  #silentSince = NEVER;
  #pingDeadline = NEVER;

  constructor(endpoint: string, owner: LinkOwner) {
    this.endpoint = endpoint;
    this.#owner = owner;
  }

  /** Ignores an old failure, because a link that is avoided would never redial. */
  isSuspect(now: number, maxSilenceMs: number): boolean {
    const hasJustFailed = this.failure !== undefined && now - this.#failedAt < PING_DELAY_MS;
    return hasJustFailed || now - this.#silentSince >= maxSilenceMs;
  }

  hasFailedSince(time: number): boolean {
    return this.#failedAt >= time;
  }

  /** Ignores the backoff after a failure. */
  dialNode(): void {
    if (!this.connection && !this.#dialing) {
      this.#dialing = new AbortController();
      void this.#connect(this.#dialing);
    }
  }

  /** A shard's only write and only read get extra capacity, so that the backlog of others cannot starve it. */
  hasCapacity(call: Call, maxPendingCost: number): boolean {
    return this.#pendingCost < (this.#pendingCounts.get(getCountKey(call)) ? 1 : 2) * maxPendingCost;
  }

  attach(call: Call): void {
    call.link = this;
    call.attachedAt = performance.now();
    this.#countCall(call, 1);
    this.#enqueue(call);
  }

  /** A late reply to the call is ignored. */
  detach(call: Call): void {
    call.rotation?.remove(call);
    if (call.attempt && call.isRouted) {
      const now = performance.now();
      this.#queue.recordAbandonedCall(call, now);
      call.budget?.calls.recordAbandonedCall(call, now);
    }
    this.#abandonAttempt(call);
    call.link = undefined;
    call.budget = undefined;
    call.retryAt = NEVER;
    this.#countCall(call, -1);
  }

  close(reason: string): void {
    this.#dialing?.abort(new Error(reason));
    this.connection?.close(reason);
  }

  advance(now: number): void {
    this.#releaseRetries(now);
    if (this.#hasQueuedCalls) {
      this.maybeDial();
    } else if (!this.connection) {
      this.#silentSince = NEVER;
    }
    if (
      this.#longPollCount > 0 &&
      this.#silentSince === NEVER &&
      now - this.receivedAt > PING_DELAY_MS &&
      this.connection
    ) {
      // If the node that holds the calls is also the source of the routes, nothing else would show that it has failed.
      this.#silentSince = now;
      this.#probeConnection(this.connection, now);
    }
    const silenceMs = now - this.#silentSince;
    if (silenceMs > PING_DELAY_MS || (this.failure && this.#hasQueuedCalls)) {
      this.#owner.revalidateRoutes();
    }
    if (silenceMs > PING_DELAY_MS && this.connection) {
      this.#probeConnection(this.connection, now);
    }
  }

  handleFrame({ type, payload }: Frame): void {
    if (type === FrameType.reply) {
      this.#handleReply(decodeReply(payload));
    } else if (type === FrameType.credit && this.connection) {
      this.connection.recordGrant(Number(new Decoder(payload).readUint64()));
    } else if (type === FrameType.timelines && this.connection) {
      this.connection.timelines = new Decoder(payload).readTimelines();
    } else if (type === FrameType.mapVersion) {
      this.#owner.handleAnnouncement(this, Number(new Decoder(payload).readUint64()));
    } else if (type === FrameType.routeUpdate) {
      this.#owner.handleRouteUpdate(this, payload);
    } else {
      throw new Error(`frame type ${type} is unexpected`);
    }
  }

  handleProgress(): void {
    this.receivedAt = performance.now();
    const { connection } = this;
    while (connection && !this.#pinnedQueue.isEmpty) {
      this.#transmit(connection, this.#pinnedQueue.takeTurn());
    }
    while (connection?.hasCredit && !this.#queue.isEmpty) {
      this.#transmit(connection, this.#queue.takeTurn());
    }
    this.#pingDeadline = NEVER;
    this.#silentSince = this.#sent.size > this.#longPollCount || this.#hasQueuedCalls ? performance.now() : NEVER;
  }

  handleClose(reason: string): void {
    this.#handleFailure({ code: "unavailable", message: `connection to ${this.endpoint}: ${reason}` });
  }

  get #hasQueuedCalls(): boolean {
    return !this.#queue.isEmpty || !this.#pinnedQueue.isEmpty;
  }

  #countCall(call: Call, delta: 1 | -1): void {
    const key = getCountKey(call);
    this.#pendingCounts.set(key, (this.#pendingCounts.get(key) ?? 0) + delta);
    this.#pendingCost += delta * call.cost;
  }

  #enqueue(call: Call): void {
    call.rotation?.remove(call);
    if (this.#silentSince === NEVER && !call.isLongPoll) {
      this.#silentSince = performance.now();
    }
    if (this.connection && (!call.isRouted || (this.connection.hasCredit && this.#queue.isEmpty))) {
      this.#transmit(this.connection, call);
    } else {
      (call.isRouted ? this.#queue : this.#pinnedQueue).add(call);
      this.maybeDial();
    }
  }

  #transmit(connection: Connection, call: Call): void {
    if (connection.isLegacy && call.legacyMessage) {
      call.message = call.legacyMessage;
    }
    call.maybeRenewRequestId();
    this.#lastCallId = (this.#lastCallId % MAX_CALL_ID) + 1;
    call.callId = this.#lastCallId;
    call.attempt = connection.send(call.message, call.callId);
    this.#sent.set(call.callId, call);
    this.#longPollCount += Number(call.isLongPoll);
  }

  #endAttempt(call: Call): void {
    call.attempt = undefined;
    this.#sent.delete(call.callId);
    this.#longPollCount -= Number(call.isLongPoll);
  }

  #abandonAttempt(call: Call): void {
    if (!call.attempt) {
      return;
    }
    this.#endAttempt(call);
    call.markAmbiguous();
    if (!call.isWrite) {
      this.connection?.send({ type: FrameType.cancel, body: EMPTY }, call.callId);
    }
  }

  #handleReply({ callId, body, failure }: Reply): void {
    const call = this.#sent.get(callId);
    const attempt = callId === PING_CALL_ID ? this.connection?.lastPing : call?.attempt;
    this.#failingSince = NEVER;
    if (attempt) {
      this.connection?.recordAnswer(attempt);
    }
    if (!call) {
      return;
    }
    this.#endAttempt(call);
    const { budget } = call;
    if (failure) {
      this.#handleRefusal(call, failure);
    } else {
      call.succeed(body, this.connection?.timelines);
    }
    if (budget && budget === this.#budgets.get(CAUSE_SHARD) && !(failure && isTransient(failure))) {
      // The shard serves again, so its other calls need no further trial.
      for (const retry of budget.calls.listLane(call.shard)) {
        this.#enqueue(retry);
      }
    }
    if (budget && call.budget !== budget) {
      budget.refillAfterRetry();
      this.#releaseRetries(performance.now());
    }
  }

  #handleRefusal(call: Call, failure: Failure): void {
    if (failure.code === "outcome_unknown") {
      call.markAmbiguous();
    }
    if (failure.code === "request_expired" && call.maybeRenewRequestId(failure.retryAfterMs)) {
      this.#enqueue(call);
    } else if (call.isRouted && (this.#mayFindPrimary(failure) || isTransient(failure))) {
      this.#scheduleRetry(call, failure);
    } else {
      call.fail(failure);
    }
  }

  #mayFindPrimary({ overloadCause }: Failure): boolean {
    return overloadCause === CAUSE_NOT_PRIMARY && this.#owner.handleNotPrimary();
  }

  #scheduleRetry(call: Call, failure: Failure): void {
    const now = performance.now();
    const cause = failure.overloadCause ?? CAUSE_NONE;
    if (!call.budget) {
      call.refusedSince = now;
    }
    call.budget = this.#budgets.get(cause) ?? new RetryBudget(cause === CAUSE_SHARD ? "shard" : "target");
    this.#budgets.set(cause, call.budget);
    call.lastFailure = failure;
    call.retryAt = now + drawBackoffMs(now - call.refusedSince, failure.retryAfterMs);
    this.#owner.scheduleSweep(call.retryAt);
    if (failure.code !== "buffer_full" && (cause === CAUSE_NONE || cause === CAUSE_SHARD)) {
      this.#owner.revalidateRoutes();
    }
  }

  #releaseRetries(now: number): void {
    for (const budget of this.#budgets.values()) {
      for (const call of budget.releaseCalls(now)) {
        this.#enqueue(call);
      }
    }
  }

  /** The timeout counts from the ping, so a stall of this process's event loop closes no connection. */
  #probeConnection(connection: Connection, now: number): void {
    if (this.#pingDeadline === NEVER) {
      const uploadMs = connection.unansweredCost / MIN_UPLOAD_BYTES_PER_MS;
      const type = connection.isLegacy ? FrameType.routes : FrameType.ping;
      this.#pingDeadline = now + SILENCE_TIMEOUT_MS - PING_DELAY_MS + uploadMs;
      connection.lastPing = connection.send({ type, body: EMPTY }, PING_CALL_ID);
    }
    if (now > this.#pingDeadline) {
      connection.close(`no reply for ${Math.round(now - this.#silentSince)} ms`);
    }
  }

  maybeDial(): void {
    if (!this.connection && performance.now() >= this.#dialAt) {
      this.dialNode();
    }
  }

  async #connect(dialing: AbortController): Promise<void> {
    try {
      this.connection = new Connection(await this.#owner.dial(this.endpoint, dialing.signal), this);
      this.failure = undefined;
      this.connection.start();
    } catch (error) {
      this.#handleFailure(describeDialFailure(this.endpoint, dialing.signal.reason ?? error));
    } finally {
      this.#dialing = undefined;
    }
  }

  /** Routed calls wait for the next connection. They move elsewhere only when the routes do. */
  #handleFailure(failure: Failure): void {
    const now = performance.now();
    this.connection = undefined;
    this.failure = failure;
    this.#pingDeadline = NEVER;
    this.#failedAt = now;
    this.#failingSince = Math.min(this.#failingSince, now);
    this.#dialAt = now + drawBackoffMs(now - this.#failingSince);
    for (const call of this.#owner.listCalls(this)) {
      if (!call.isRouted || isCredentialFailure(failure)) {
        call.fail(failure);
      } else if (call.attempt) {
        this.#abandonAttempt(call);
        this.#queue.add(call);
      }
    }
  }
}
