import { Encoder } from "./codec.js";
import type { Session } from "./dial.js";
import { describeError } from "./errors.js";
import { addRequest, type Frame, getCreditCost, type Message } from "./frames.js";
import { NO_TIMELINES } from "./revision.js";

/** How far a client runs ahead of the replies of a node that grants no credit. */
const FIXED_WINDOW_BYTES = 1 << 20;
const BATCH_INTERVAL_MS = 1;
/** A longer round trip is attributed to queues. */
const MAX_NETWORK_ROUND_TRIP_MS = 250;
/** Up to this size, Node.js allocates from its pool. */
const INITIAL_OUTPUT_BYTES = 2048;

/** A transmission. The totals are those of its connection, and include it. */
export interface Attempt {
  totalCount: number;
  totalCost: number;
  /** The totalCost that the node had answered at sentAt. */
  answeredCost: number;
  sentAt: number;
}

export interface ConnectionListener {
  handleFrame(frame: Frame): void;
  /** Follows each read, also of a part of a frame. */
  handleProgress(): void;
  handleClose(reason: string): void;
}

/** One socket with its credit. It writes the frames of a turn of the event loop together. */
export class Connection {
  readonly minorVersion: number;
  /** Marks minor version 0, which has no credits, subscriptions or pings. */
  readonly isLegacy: boolean;
  readonly openedAt = performance.now();
  lastPing: Attempt | undefined;
  /** Those of the last frame that had any. */
  timelines = NO_TIMELINES;
  readonly #session: Session;
  readonly #listener: ConnectionListener;
  #creditLimit: number;
  /** What the node has recently answered in the shortest round trip. */
  #transitCost = 0;
  #minRoundTripMs = MAX_NETWORK_ROUND_TRIP_MS;
  #last: Attempt = { totalCount: 0, totalCost: 0, answeredCost: 0, sentAt: 0 };
  #answered: Attempt = this.#last;
  #writtenCount = 0;
  #output: Encoder | undefined;
  #batchTimer: NodeJS.Timeout | undefined;
  #isFlushDue = false;
  #isClosed = false;

  constructor(session: Session, listener: ConnectionListener) {
    this.#session = session;
    this.#listener = listener;
    this.minorVersion = session.minorVersion;
    this.isLegacy = session.minorVersion === 0;
    this.#creditLimit = this.isLegacy ? FIXED_WINDOW_BYTES : 0;
  }

  get hasCredit(): boolean {
    return this.#last.totalCost < this.#creditLimit;
  }

  get unansweredCost(): number {
    return this.#last.totalCost - this.#answered.totalCost;
  }

  start(): void {
    const { socket, frames } = this.#session;
    socket.on("error", (error: Error) => this.close(error.message));
    socket.on("close", () => this.close("the node has closed it"));
    socket.on("data", (chunk: Buffer) => {
      frames.addChunk(chunk);
      this.#deliverFrames();
    });
    // Pending calls keep the process running, through the dispatcher's timer. An idle client does not.
    socket.unref().resume();
    this.#deliverFrames();
  }

  close(reason: string): void {
    if (!this.#isClosed) {
      this.#isClosed = true;
      this.#session.socket.destroy();
      this.#listener.handleClose(reason);
    }
  }

  send(message: Message, callId: number): Attempt {
    this.#output ??= new Encoder(INITIAL_OUTPUT_BYTES);
    addRequest(this.#output, message, callId, this.#session.hasChecksums, this.#session.allowsStale);
    this.#last = {
      totalCount: this.#last.totalCount + 1,
      totalCost: this.#last.totalCost + getCreditCost(message),
      answeredCost: this.#answered.totalCost,
      sentAt: performance.now(),
    };
    this.#scheduleFlush();
    return this.#last;
  }

  /**
   * A grant is a round trip old when the calls that it permits arrive, so the calls in transit wait in no socket.
   * Without adding them, an overloaded node's equal windows would starve its distant clients.
   */
  recordGrant(limit: number): void {
    this.#creditLimit = limit + this.#transitCost;
  }

  /** The node reads frames in order, so it has read all up to one that it answers. */
  recordAnswer(attempt: Attempt): void {
    if (attempt.totalCount > this.#answered.totalCount) {
      this.#answered = attempt;
    }
    const roundTripMs = Math.max(performance.now() - attempt.sentAt, Number.EPSILON);
    this.#minRoundTripMs = Math.min(this.#minRoundTripMs, roundTripMs);
    this.#transitCost = (this.#answered.totalCost - attempt.answeredCost) * (this.#minRoundTripMs / roundTripMs);
    if (this.isLegacy) {
      this.#creditLimit = this.#answered.totalCost + FIXED_WINDOW_BYTES;
    }
  }

  #deliverFrames(): void {
    const { frames } = this.#session;
    frames.hasChecksums = this.#session.hasChecksums;
    try {
      for (let frame = frames.readFrame(); frame && !this.#isClosed; frame = frames.readFrame()) {
        this.#listener.handleFrame(frame);
      }
    } catch (error) {
      this.close(describeError(error));
    }
    if (!this.#isClosed) {
      this.#listener.handleProgress();
      this.#scheduleFlush();
    }
  }

  /** Holds a batch while it has fewer calls than the node has yet to reach, so a lone call never waits. */
  #scheduleFlush(): void {
    if (!this.#output || this.#isFlushDue) {
      return;
    }
    if (this.#last.totalCount - this.#writtenCount >= this.#writtenCount - this.#answered.totalCount) {
      this.#isFlushDue = true;
      setImmediate(() => this.#flush());
    } else {
      this.#batchTimer ??= setTimeout(() => this.#flush(), BATCH_INTERVAL_MS);
    }
  }

  #flush(): void {
    if (this.#output && !this.#isClosed) {
      this.#session.socket.write(this.#output.getBytes());
    }
    clearTimeout(this.#batchTimer);
    this.#batchTimer = undefined;
    this.#output = undefined;
    this.#isFlushDue = false;
    this.#writtenCount = this.#last.totalCount;
  }
}
