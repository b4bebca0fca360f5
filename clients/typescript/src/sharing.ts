import { Call, type ReadBatch } from "./call.js";
import type { QshardError } from "./errors.js";

/** With one request, a read that finds it in flight would wait half a round trip on average. */
const MAX_REQUEST_COUNT = 2;
/** Earlier requests may wait for the bucket although a new one would not, so a batch waits for them only this long. */
const MAX_WAIT_MS = 250;

/** The pending calls with one identity. */
interface Group {
  requests: Call[];
  /** Its request is created when one of the others ends, or after MAX_WAIT_MS. */
  nextBatch: ReadBatch | undefined;
}

/**
 * Lets equal reads share requests, so that a popular page costs its node at most MAX_REQUEST_COUNT replies in each
 * round trip. No read takes the reply to a request that precedes it, so each sees every write that it would alone.
 */
export class SharedReads {
  waitingCost = 0;
  readonly #groups = new Map<string | undefined, Group>();
  /** The groups that have a nextBatch, with the time when it is due, in that order. */
  readonly #dueTimes = new Map<Group, number>();
  readonly #submit: (request: Call) => Promise<Buffer>;

  constructor(submit: (request: Call) => Promise<Buffer>) {
    this.#submit = submit;
  }

  mustWait({ identity, isShared }: Call): boolean {
    return !isShared && (this.#groups.get(identity)?.requests.length ?? 0) >= MAX_REQUEST_COUNT;
  }

  /** Takes a call with an identity, and sets its batch if it must wait. */
  add(call: Call): void {
    const group = this.#groups.get(call.identity);
    if (!group) {
      this.#groups.set(call.identity, { requests: [call], nextBatch: undefined });
    } else if (this.mustWait(call)) {
      if (!group.nextBatch) {
        group.nextBatch = { reads: new Set() };
        this.#dueTimes.set(group, performance.now() + MAX_WAIT_MS);
      }
      call.batch = group.nextBatch;
      call.batch.reads.add(call);
      this.waitingCost += call.cost;
    } else {
      group.requests.push(call);
    }
  }

  /** Takes any finished call. */
  remove(call: Call): void {
    const group = this.#groups.get(call.identity);
    if (call.batch) {
      this.#removeWaitingRead(call, call.batch);
    } else if (group?.requests.includes(call)) {
      this.#replaceRequest(call, group);
    }
  }

  advance(now: number): void {
    for (const [group, dueTime] of this.#dueTimes) {
      if (now < dueTime) {
        return;
      }
      this.#startNextBatch(group);
    }
  }

  /** Returns the request that a call waits for, which is usually the call itself. */
  findRequest(call: Call): Call {
    return (call.batch && (call.batch.request ?? this.#groups.get(call.identity)?.requests[0])) ?? call;
  }

  #removeWaitingRead(read: Call, batch: ReadBatch): void {
    batch.reads.delete(read);
    this.waitingCost -= read.cost;
    if (batch.reads.size === 0) {
      batch.request?.fail({ code: "unavailable", message: "all reads of the request have ended" });
    }
  }

  #replaceRequest(finished: Call, group: Group): void {
    group.requests.splice(group.requests.indexOf(finished), 1);
    if (group.requests.length === 0) {
      this.#groups.delete(finished.identity);
    }
    if (group.requests.length < MAX_REQUEST_COUNT) {
      this.#startNextBatch(group);
    }
  }

  #startNextBatch(group: Group): void {
    const batch = group.nextBatch;
    const [firstRead] = batch?.reads ?? [];
    group.nextBatch = undefined;
    this.#dueTimes.delete(group);
    if (batch && firstRead) {
      void this.#runBatch(batch, firstRead);
    }
  }

  async #runBatch(batch: ReadBatch, { message, target, identity }: Call): Promise<void> {
    batch.request = new Call(message, target, { deadline: Number.POSITIVE_INFINITY });
    batch.request.identity = identity;
    batch.request.isShared = true;
    const result = await this.#submit(batch.request).catch((error: QshardError) => error);
    const { timelines } = batch.request;
    batch.request = undefined;
    for (const read of batch.reads) {
      if (result instanceof Error) {
        read.fail(result);
      } else {
        read.succeed(result, timelines);
      }
    }
  }
}
