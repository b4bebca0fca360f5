import { Call } from "./call.js";
import type { QshardError } from "./errors.js";

/** With one request, a read that finds it in flight would wait half a round trip on average. */
const MAX_REQUEST_COUNT = 2;

/** Equal reads that one request answers. It is created after all of them, and lasts while any is pending. */
export interface ReadBatch {
  reads: Set<Call>;
  request?: Call;
}

/** The pending calls with one identity. */
interface Group {
  requests: Call[];
  /** Its request is created when one of the others ends. */
  nextBatch: ReadBatch | undefined;
}

/**
 * Lets equal reads share requests, so that a popular page costs its node at most MAX_REQUEST_COUNT replies in each
 * round trip. No read takes the reply to a request that precedes it, so each sees every write that it would alone.
 */
export class SharedReads {
  waitingCost = 0;
  readonly #groups = new Map<string | undefined, Group>();
  readonly #submit: (request: Call) => Promise<Buffer>;

  constructor(submit: (request: Call) => Promise<Buffer>) {
    this.#submit = submit;
  }

  mustWait({ identity }: Call): boolean {
    return this.#groups.get(identity)?.requests.length === MAX_REQUEST_COUNT;
  }

  /** Takes a call with an identity, and sets its batch if it must wait. */
  add(call: Call): void {
    const group = this.#groups.get(call.identity);
    if (!group) {
      this.#groups.set(call.identity, { requests: [call], nextBatch: undefined });
    } else if (this.mustWait(call)) {
      group.nextBatch ??= { reads: new Set() };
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
    const batch = group.nextBatch;
    group.requests.splice(group.requests.indexOf(finished), 1);
    group.nextBatch = undefined;
    if (group.requests.length === 0) {
      this.#groups.delete(finished.identity);
    }
    if (batch && batch.reads.size > 0) {
      void this.#runBatch(batch, finished);
    }
  }

  async #runBatch(batch: ReadBatch, { message, target, identity }: Call): Promise<void> {
    batch.request = new Call(message, target, { deadline: Number.POSITIVE_INFINITY });
    batch.request.identity = identity;
    batch.request.isShared = true;
    const result = await this.#submit(batch.request).catch((error: QshardError) => error);
    batch.request = undefined;
    for (const read of batch.reads) {
      if (result instanceof Error) {
        read.fail(result);
      } else {
        read.succeed(result);
      }
    }
  }
}
