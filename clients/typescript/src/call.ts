import type { Attempt } from "./connection.js";
import { convertToError, type Failure, type QshardError } from "./errors.js";
import { FrameType, getCreditCost, type Message } from "./frames.js";
import type { Rotation } from "./queue.js";
import { encodeRequestId } from "./request-id.js";
import type { RetryBudget } from "./retry.js";
import { NO_TIMELINES } from "./revision.js";

/** This leaves most of a request ID's 60 s for resolving an ambiguous attempt. */
const REQUEST_ID_RENEWAL_AGE_MS = 10_000;

export const TIMEOUT: Error = new DOMException("the call's timeout has passed", "TimeoutError");

/** What ends a call that has no result. All times in this package are those of `performance.now`. */
export interface Limits {
  deadline: number;
  signal?: AbortSignal;
  /** The only cluster that may get the call. It fails once the client has left that. */
  clusterId?: string;
}

/** The link to a node, as its calls and their dispatcher see it. */
export interface CallHolder {
  readonly endpoint: string;
  readonly failure: Failure | undefined;
  hasCapacity(call: Call, maxPendingCost: number): boolean;
  attach(call: Call): void;
  detach(call: Call): void;
}

/** Equal reads that one request answers. It is created after all of them, and lasts while any is pending. */
export interface ReadBatch {
  reads: Set<Call>;
  request?: Call;
}

/** An account or a shard, whose owner gets the call until it has a result, or a node that gets one attempt. */
export type Target = string | number | CallHolder;

/** One request with all its attempts. */
export class Call {
  message: Message;
  /** Replaces the message on a connection with minor version 0. */
  legacyMessage: Message | undefined;
  hasGeneratedId = false;
  /** Marks a call that its node may hold, so that silence means nothing. */
  isLongPoll = false;
  /** If defined, this is equal for the reads that one reply can answer. */
  identity: string | undefined;
  /** Marks the request of a ReadBatch, which has no caller of its own. */
  isShared = false;
  readonly target: Target;
  readonly limits: Limits;
  readonly cost: number;
  readonly result: Promise<Buffer>;
  /** They turn the positions in the result into revisions. */
  timelines = NO_TIMELINES;

  /** -1 unless routes have selected the link. */
  shard = -1;
  link: CallHolder | undefined;
  attachedAt = 0;
  rotation: Rotation<Call> | undefined;
  /** Set for a read that takes the result of a shared request, and so never has a link. */
  batch: ReadBatch | undefined;
  /** The unanswered transmission. The last one had callId. */
  attempt: Attempt | undefined;
  callId = 0;
  lastFailure: Failure | undefined;
  /** That of the last refusal on this link. The first was at refusedSince. */
  budget: RetryBudget<Call> | undefined;
  refusedSince = 0;
  retryAt = Number.POSITIVE_INFINITY;
  onFinish: ((call: Call, error?: QshardError) => void) | undefined;

  #isAmbiguous = false;
  #resolve!: (body: Buffer) => void;
  #reject!: (error: QshardError) => void;

  constructor(message: Message, target: Target, limits: Limits) {
    this.message = message;
    this.target = target;
    this.limits = limits;
    this.cost = getCreditCost(message);
    this.result = new Promise((resolve, reject) => {
      this.#resolve = resolve;
      this.#reject = reject;
    });
  }

  get isRouted(): boolean {
    return typeof this.target !== "object";
  }

  get isWrite(): boolean {
    return this.message.type === FrameType.write;
  }

  /** Notes an attempt with no definite reply. */
  markAmbiguous(): void {
    this.#isAmbiguous = this.isWrite;
  }

  /**
   * Replaces a generated ID, if no attempt can have used it. It does so if the ID has grown old, or if an owner
   * requires a timestamp that is later by `minAdvanceMs`, which may be in the future.
   */
  maybeRenewRequestId(minAdvanceMs = 0): boolean {
    if (!this.hasGeneratedId || this.#isAmbiguous) {
      return false;
    }
    const { body } = this.message;
    const [timeMs, nowMs] = [body.readUIntBE(0, 6), Date.now()];
    if (minAdvanceMs === 0 && nowMs - timeMs < REQUEST_ID_RENEWAL_AGE_MS) {
      return false;
    }
    body.set(encodeRequestId());
    body.writeUIntBE(Math.max(nowMs, timeMs + minAdvanceMs), 0, 6);
    return true;
  }

  succeed(body: Buffer, timelines = NO_TIMELINES): void {
    this.timelines = timelines;
    this.link?.detach(this);
    this.onFinish?.(this);
    // The copy keeps a small value from holding the memory of a whole read from the socket.
    this.#resolve(this.isWrite ? body : Buffer.from(body));
  }

  /** Ends the call with the error that is true of all its attempts. */
  fail(failure: Failure, cause?: unknown): void {
    this.link?.detach(this);
    const error = convertToError(this.#summarize(failure), cause);
    this.onFinish?.(this, error);
    this.#reject(error);
  }

  #summarize(failure: Failure): Failure {
    // The owner logs a failed condition under the request ID, which settles all earlier attempts.
    if (this.#isAmbiguous && failure.code !== "condition_failed") {
      return { code: "outcome_unknown", message: `the write may have been applied: ${failure.message}` };
    }
    return failure.code === "outcome_unknown" ? { ...failure, code: "unavailable" } : failure;
  }
}
