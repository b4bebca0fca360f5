import { FairQueue, type LaneKey, type Queueable } from "./queue.js";

export const MIN_BACKOFF_MS = 4;
export const MAX_BACKOFF_MS = 500;
const TOKEN_INTERVAL_MS = 25;
const TOKENS_PER_ACCEPTED_RETRY = 2;
const MAX_TOKEN_COUNT = 100;

/** Waits a quarter of the time that the failures have lasted, so retries thin out and prolong no outage by much. */
export function drawBackoffMs(failingMs: number, retryAfterMs = 0): number {
  return Math.max(Math.min(failingMs / 4, MAX_BACKOFF_MS), MIN_BACKOFF_MS, retryAfterMs) * (1 + Math.random() / 4);
}

/**
 * Paces the retries that one node has refused for one cause. Thousands of waiting calls cost a node that refuses
 * them a few frames a second. Once it serves, their rate doubles in each round trip.
 */
export class RetryBudget<Call extends Queueable<Call>> {
  /** The calls whose backoff has ended. */
  readonly calls: FairQueue<Call>;
  /** When the budget had, or will have, exactly no token. */
  #emptyAt = Number.NEGATIVE_INFINITY;

  constructor(laneKey: LaneKey) {
    this.calls = new FairQueue(laneKey);
  }

  refillAfterRetry(): void {
    this.#emptyAt -= TOKENS_PER_ACCEPTED_RETRY * TOKEN_INTERVAL_MS;
  }

  *releaseCalls(now: number): Generator<Call> {
    this.#emptyAt = Math.max(this.#emptyAt, now - MAX_TOKEN_COUNT * TOKEN_INTERVAL_MS);
    while (!this.calls.isEmpty && this.#emptyAt + TOKEN_INTERVAL_MS <= now) {
      this.#emptyAt += TOKEN_INTERVAL_MS;
      yield this.calls.takeTurn();
    }
  }
}
