// What the attempts of one HTTP request share. See journal/decisions/repeated-calls.md.
import { EMPTY, Encoder } from "./codec.js";
import { hasCode, isTransient, QshardError } from "./errors.js";
import { encodeRequestId } from "./request-id.js";

const REQUEST_ID_MINOR_VERSION = 3;

/**
 * What an attempt can do after the client has abandoned it. A `poll` may create a group, which a request ID prevents.
 * A `step` writes under request IDs that are in its body. A `change` would apply again, unless all attempts have the
 * same request ID.
 */
export type Effect = "poll" | "step" | "change";

export class Attempts {
  readonly #effect: Effect | undefined;
  /** That of the last attempt. */
  #id: Buffer | undefined;
  /** The failure of an attempt that may have been applied, or may still be. */
  #ambiguous: QshardError | undefined;

  constructor(effect: Effect | undefined) {
    this.#effect = effect;
  }

  /** Returns a request's optional ID. That is new until an attempt is ambiguous, so that it outlasts an outage. */
  encodeId(minorVersion: number): Buffer {
    const hasIds = minorVersion >= REQUEST_ID_MINOR_VERSION;
    if (!this.#ambiguous) {
      this.#id = hasIds && (this.#effect === "poll" || this.#effect === "change") ? encodeRequestId() : undefined;
    } else if (!hasIds && this.#effect === "change") {
      throw new QshardError("unavailable", "the node runs an earlier release, which cannot recognize a repeat");
    }
    if (!hasIds || !this.#id) {
      return EMPTY;
    }
    const output = new Encoder().addVarint(0).addFixed(this.#id);
    return output.addUint8(this.#ambiguous ? 1 : 0).getBytes();
  }

  /** Takes the error of a request that was sent, and got no complete HTTP reply. */
  recordSendFailure(error: unknown): void {
    if (error instanceof QshardError && isTransient(error) && error.code !== "buffer_full") {
      this.#ambiguous = error;
    }
  }

  /** Takes the error of an HTTP reply, and returns the one that counts. */
  recordRefusal(error: unknown): unknown {
    if (this.#effect === "poll" && this.#ambiguous && hasCode(error, "request_expired")) {
      // No earlier attempt can create the group any more.
      this.#ambiguous = undefined;
      return new QshardError("unavailable", "the request ID of the poll has expired");
    }
    if (hasCode(error, "outcome_unknown")) {
      this.#ambiguous = error;
    }
    return error;
  }

  /** Throws if a node of an earlier release may still apply the request, even after a repeat has succeeded. */
  requireRepeatable(): void {
    if (this.#effect === "change" && this.#ambiguous && !this.#id) {
      throw this.#ambiguous;
    }
  }

  /**
   * Keeps the error of a whole call from saying that nothing was applied, unless that is certain. A failed condition
   * is logged under the request ID, and so settles all attempts.
   */
  explainFailure(error: unknown): unknown {
    const isFinal = error instanceof QshardError && !isTransient(error) && error.code !== "condition_failed";
    if (!isFinal || !this.#ambiguous || (this.#effect !== "step" && this.#effect !== "change")) {
      return error;
    }
    const earlier = `an earlier attempt may have been applied: ${this.#ambiguous.message}`;
    return new QshardError("outcome_unknown", `${error.code}: ${error.message}; ${earlier}`, { cause: error.cause });
  }
}
