import { isUint8Array } from "node:util/types";
import { Decoder, Encoder } from "./codec.js";
import { QshardError, requireText } from "./errors.js";
import { CALL_ID_BYTES, CHECKSUM_BYTES, MAX_PAYLOAD_BYTES } from "./frames.js";
import { encodeRequestId, REQUEST_ID_BYTES } from "./request-id.js";
import { parseRevision } from "./revision.js";
import type { Operation, Revision, Write } from "./types.js";

const DELETE = 1;
const IF_REVISION = 2;
const IF_ABSENT = 4;
const IF_UNCHANGED = 8;
const IF_TIMELINE = 16;

/** Leaves the data model's rules to the node, and checks what the encoding would hide from it. */
export function encodeWrite(write: Write, ifUnchangedAfter?: Revision): Buffer {
  const { operations = [], ifAccountRevision } = write;
  const output = new Encoder(160 + (operations[0]?.value?.length ?? 0)).addFixed(encodeRequestId(write.requestId));
  const conditionFlags = getConditionFlags(ifAccountRevision) | (ifUnchangedAfter ? IF_UNCHANGED : 0);
  output.addUint8((write.deleteAccount ? DELETE : 0) | conditionFlags).addBytes(requireText("account", write.account));
  if (ifAccountRevision !== undefined) {
    addCondition(output, ifAccountRevision);
  }
  if (ifUnchangedAfter) {
    output.addRevision(ifUnchangedAfter);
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

function addOperation(output: Encoder, operation: Operation): void {
  const { key, value, ifRevision } = operation;
  const conditionFlags = getConditionFlags(ifRevision) | (operation.ifAbsent ? IF_ABSENT : 0);
  output.addUint8((operation.delete ? DELETE : 0) | conditionFlags);
  output.addBytes(requireText("collection", operation.collection)).addBytes(requireText("key", key));
  if (ifRevision !== undefined) {
    addCondition(output, ifRevision);
  }
  if (!operation.delete) {
    output.addBytes(isUint8Array(value) ? value : requireText("value", value as string));
  } else if (value !== undefined) {
    throw new QshardError("invalid_argument", `the delete of key ${JSON.stringify(key)} has a value`);
  }
}

/** Drops the request ID and the conditions. */
export function decodeWrite(encoded: Buffer): { account: string; operations: Operation<Buffer>[] } {
  const input = new Decoder(encoded);
  input.skip(REQUEST_ID_BYTES);
  const flags = input.readUint8();
  const account = input.readString();
  for (const flag of [IF_REVISION, IF_UNCHANGED]) {
    if (flags & flag) {
      input.readRevision();
    }
  }
  return { account, operations: input.readList(() => readOperation(input)) };
}

function readOperation(input: Decoder): Operation<Buffer> {
  const flags = input.readUint8();
  const collection = input.readString();
  const key = input.readString();
  if (flags & IF_REVISION) {
    input.readRevision();
  }
  return flags & DELETE ? { collection, key, delete: true } : { collection, key, value: input.readBytes() };
}
