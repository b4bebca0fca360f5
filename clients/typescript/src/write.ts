import { isDate, isUint8Array } from "node:util/types";
import { Decoder, Encoder } from "./codec.js";
import { QshardError, requireInteger, requireText } from "./errors.js";
import { CALL_ID_BYTES, CHECKSUM_BYTES, MAX_PAYLOAD_BYTES } from "./frames.js";
import { encodeRequestId } from "./request-id.js";
import { parseRevision, type Timelines } from "./revision.js";
import type { BatchOperation, Bounds, Conditions, Expiry, Revision, Write, WriteResult } from "./types.js";

const DELETE = 1;
const IF_REVISION = 2;
const IF_ABSENT = 4;
const IF_TIMELINE = 16;
const COMPUTED = 32;
const IF_ACCOUNT_EXISTS = 4;
const IF_EXISTS = 8;
const EXPIRES_AT = 64;
const EXPIRES_IN = 128;

const Kind = { plain: 0, add: 1, append: 2, check: 3 } as const;
const MIN_INTEGER = -(2n ** 63n);
const MAX_INTEGER = 2n ** 63n - 1n;
const OPERATION_INDEX_DIGITS = 4;

/** The members of all kinds of BatchOperation, since a caller without types can combine them. */
interface AnyOperation extends Conditions, Bounds, Expiry {
  collection: string;
  key?: string;
  value?: string | Uint8Array;
  delete?: boolean;
  add?: number | bigint;
  append?: string | Uint8Array;
  check?: boolean;
}

function getKind({ add, append, check }: AnyOperation): number {
  if (add !== undefined) {
    return Kind.add;
  }
  if (append !== undefined) {
    return Kind.append;
  }
  return check ? Kind.check : Kind.plain;
}

/** Leaves the data model's rules to the node, and checks what the encoding would hide from it. */
export function encodeWrite(write: Write): Buffer {
  const { ifAccountRevision } = write;
  const operations: readonly AnyOperation[] = write.operations ?? [];
  const output = new Encoder(160 + (operations[0]?.value?.length ?? 0)).addFixed(encodeRequestId(write.requestId));
  const conditionFlags = getConditionFlags(ifAccountRevision);
  const isComputed = operations.some(
    (operation) => operation.ifExists || getKind(operation) !== Kind.plain || getExpiryFlags(operation) !== 0,
  );
  const resolutionFlags = (isComputed ? COMPUTED : 0) | (write.ifAccountExists ? IF_ACCOUNT_EXISTS : 0);
  output.addUint8((write.deleteAccount ? DELETE : 0) | conditionFlags | resolutionFlags);
  output.addBytes(requireText("account", write.account));
  if (ifAccountRevision !== undefined) {
    addCondition(output, ifAccountRevision);
  }
  output.addVarint(operations.length);
  for (const operation of operations) {
    addOperation(output, operation);
  }
  const encoded = output.getBytes();
  if (CALL_ID_BYTES + encoded.length + CHECKSUM_BYTES > MAX_PAYLOAD_BYTES) {
    throw new QshardError("too_large", `the write has ${encoded.length} bytes, the limit is 4 MiB of values`);
  }
  return encoded;
}

function getConditionFlags(revision: Revision | undefined): number {
  return revision === undefined ? 0 : IF_REVISION | (parseRevision(revision).timeline ? IF_TIMELINE : 0);
}

function addCondition(output: Encoder, revision: Revision): void {
  const { epoch, index, timeline } = parseRevision(revision);
  output.addUint32(epoch).addUint64(index);
  if (timeline) {
    output.addUint64(timeline);
  }
}

function getExpiryFlags({ expiresAt, expiresInMs }: Expiry): number {
  return (expiresAt === undefined ? 0 : EXPIRES_AT) | (expiresInMs === undefined ? 0 : EXPIRES_IN);
}

function addExpiry(output: Encoder, { expiresAt, expiresInMs }: Expiry): void {
  if (expiresAt !== undefined) {
    if (!isDate(expiresAt) || Number.isNaN(expiresAt.getTime())) {
      throw new QshardError("invalid_argument", `expiresAt is ${expiresAt}, expected a Date`);
    }
    output.addUint64(BigInt(Math.max(expiresAt.getTime(), 1)));
  }
  if (expiresInMs !== undefined) {
    output.addUint64(BigInt(requireInteger("expiresInMs", expiresInMs, 1, Number.MAX_SAFE_INTEGER)));
  }
}

function addOperation(output: Encoder, operation: AnyOperation): void {
  const { value, ifRevision } = operation;
  const kind = getKind(operation);
  const key = kind === Kind.append ? (operation.key ?? "") : (operation.key as string);
  validateMembers(operation, kind);
  const existenceFlags = (operation.ifAbsent ? IF_ABSENT : 0) | (operation.ifExists ? IF_EXISTS : 0);
  const flags =
    (operation.delete ? DELETE : 0) | getConditionFlags(ifRevision) | existenceFlags | getExpiryFlags(operation);
  if (kind === Kind.plain) {
    output.addUint8(flags);
  } else {
    output.addUint8(flags | COMPUTED).addUint8(kind);
  }
  output.addBytes(requireText("collection", operation.collection)).addBytes(requireText("key", key));
  addExpiry(output, operation);
  if (ifRevision !== undefined) {
    addCondition(output, ifRevision);
  }
  if (kind === Kind.add) {
    output.addBytes(encodeAddition(operation));
  } else if (!operation.delete) {
    const stored = kind === Kind.check ? "" : (operation.append ?? value);
    output.addBytes(isUint8Array(stored) ? stored : requireText("value", stored as string));
  }
}

function validateMembers(operation: AnyOperation, kind: number): void {
  const { key, value, add, append, min, max } = operation;
  if (operation.delete && value !== undefined) {
    throw createMemberError("delete", key, "a value");
  }
  if (kind !== Kind.add && (min !== undefined || max !== undefined)) {
    throw createMemberError("operation", key, "min or max, but no add");
  }
  if (kind !== Kind.plain) {
    const members = [value, add, append, operation.delete || undefined, operation.check || undefined];
    if (members.filter((member) => member !== undefined).length > 1) {
      throw createMemberError("operation", key, "more than one of value, delete, add, append and check");
    }
  }
}

function createMemberError(subject: string, key: string | undefined, members: string): QshardError {
  return new QshardError("invalid_argument", `the ${subject} of key ${JSON.stringify(key)} has ${members}`);
}

function encodeAddition({ add, min = MIN_INTEGER, max = MAX_INTEGER }: AnyOperation): Buffer {
  const output = new Encoder();
  for (const [name, integer] of Object.entries({ add, min, max })) {
    const isValid =
      typeof integer === "bigint" ? BigInt.asIntN(64, integer) === integer : Number.isSafeInteger(integer);
    if (!isValid) {
      throw new QshardError(
        "invalid_argument",
        `${name} is ${integer}, expected a safe integer or a bigint of 64 bits`,
      );
    }
    output.addUint64(BigInt.asUintN(64, BigInt(integer as number | bigint)));
  }
  return output.getBytes();
}

/** Returns the decoder of the reply. It keeps no reference to the operations, which the caller may change. */
export function createResultDecoder(
  operations: readonly BatchOperation[],
): (body: Buffer, timelines: Timelines) => WriteResult {
  const kinds = operations.map(getKind);
  const keys = operations.map(({ key }) => key ?? "");
  return (body, timelines) => {
    const input = new Decoder(body);
    try {
      const revision = input.readRevision(timelines);
      const sums = kinds.map((kind) => (kind === Kind.add ? { sum: input.readSignedVarint() } : {}));
      // A write that an earlier cluster has applied has the keys of its revision there.
      const keyRevision = input.remainingBytes > 0 && kinds.includes(Kind.append) ? input.readString() : revision;
      const results = sums.map((sum, index) =>
        kinds[index] === Kind.append
          ? { key: keys[index] + keyRevision + String(index).padStart(OPERATION_INDEX_DIGITS, "0") }
          : sum,
      );
      if (input.remainingBytes === 0) {
        return { revision, results };
      }
    } catch {
      // A short reply is as malformed as a long one.
    }
    throw new QshardError("outcome_unknown", "the revision or the results in the node's reply are malformed");
  };
}
