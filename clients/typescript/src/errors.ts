/** The codes in the order of their numbers on the wire, from 1. */
const WIRE_CODES = [
  "invalid_argument",
  "too_large",
  "unauthenticated",
  "permission_denied",
  "not_found",
  "condition_failed",
  "buffer_full",
  "unavailable",
  "outcome_unknown",
  "request_expired",
  "data_corrupt",
  "not_owner",
  "cursor_expired",
] as const;

type WireCode = (typeof WIRE_CODES)[number];

export type ErrorCode = Exclude<WireCode, "not_owner">;

/**
 * A failed call. A failed write was not applied, unless the code is `outcome_unknown`.
 * If the call's signal or timeout ended it, `cause` is the signal's reason or a `TimeoutError`.
 */
export class QshardError extends Error {
  override readonly name = "QshardError";
  readonly code: ErrorCode;
  /** The operation whose condition failed. It is undefined for the account's condition and for other codes. */
  readonly operationIndex: number | undefined;

  constructor(code: ErrorCode, message: string, options: ErrorOptions & { operationIndex?: number } = {}) {
    super(message, options.cause === undefined ? undefined : options);
    this.code = code;
    this.operationIndex = options.operationIndex;
  }
}

export function hasCode(error: unknown, ...codes: ErrorCode[]): error is QshardError {
  return error instanceof QshardError && codes.includes(error.code);
}

/** The refusals of a standby or a stopped cluster. */
const notPrimaryErrors = new WeakSet<object>();

export function isNotPrimary(error: unknown): boolean {
  return error instanceof QshardError && notPrimaryErrors.has(error);
}

export const CAUSE_NOT_PRIMARY = 5;

/** The failure of one attempt. It is no Error, so that a refusal that is retried costs no stack trace. */
export interface Failure {
  code: WireCode;
  message: string;
  operationIndex?: number;
  /** What is overloaded: the account, the node, the shard or the bucket, from 1. */
  overloadCause?: number;
  retryAfterMs?: number;
}

export function decodeCode(number: number): WireCode {
  // A code of a later release promises nothing about a write.
  return WIRE_CODES[number - 1] ?? "outcome_unknown";
}

export function convertToError(failure: Failure, cause?: unknown): QshardError {
  const code = failure.code === "not_owner" ? "unavailable" : failure.code;
  const error = new QshardError(code, failure.message, { cause, operationIndex: failure.operationIndex });
  if (failure.overloadCause === CAUSE_NOT_PRIMARY) {
    notPrimaryErrors.add(error);
  }
  return error;
}

export function isTransient({ code }: Failure): boolean {
  return code === "not_owner" || code === "unavailable" || code === "buffer_full" || code === "outcome_unknown";
}

export function isCredentialFailure({ code }: Failure): boolean {
  return code === "unauthenticated" || code === "permission_denied";
}

export function describeError(error: unknown): string {
  if (error instanceof AggregateError) {
    return error.errors.map(describeError).join("; ");
  }
  return error instanceof Error ? error.message : String(error);
}

export function requireInteger(field: string, value: number, min: number, max: number): number {
  if (!Number.isInteger(value) || value < min || value > max) {
    throw new QshardError("invalid_argument", `${field} is ${value}, expected an integer from ${min} to ${max}`);
  }
  return value;
}

/** Refuses an unpaired surrogate, which UTF-8 would silently turn into another name or value. */
export function requireText(field: string, value: string): string {
  if (typeof value !== "string" || !value.isWellFormed()) {
    throw new QshardError("invalid_argument", `${field} is not a well-formed string`);
  }
  return value;
}
