import { createMalformedError, Decoder, Encoder } from "./codec.js";
import { hasCode, QshardError, requireInteger } from "./errors.js";
import { computeChecksum, hashText } from "./hash.js";

const CURSOR_VERSION = 1;
const CHECKSUM_BYTES = 4;
const COLUMNS = ["nextIndex", "lossEpoch"] as const;

/** How far a consumer has read one shard. */
export interface ShardPosition {
  shard: number;
  /** The first log index that is not consumed, or 0 while only the origin says where to start. */
  nextIndex: number;
  lossEpoch: number;
  /** The epoch of the entry before nextIndex, right after a cursor for the present is opened. */
  openingEpoch: number;
  /** The ID of the timeline that the position was read from, or 0. */
  timeline: bigint;
}

/** Where a consumer began. With isPresent, sinceUs is 0 until a node has replied. */
export interface Origin {
  sinceUs: number;
  isPresent: boolean;
}

/** A position in the shards whose index modulo partitionCount is partition. */
export interface Cursor extends Origin {
  partition: number;
  partitionCount: number;
  /** The cluster's time at the last reply, or 0. */
  issuedUs: number;
  /** In the order of the shards. */
  positions: Map<number, ShardPosition>;
}

/** Starts at the commit time sinceUs, or at the present for 0. */
export function createCursor(shardCount: number, partition: number, partitionCount: number, sinceUs: number): Cursor {
  requireInteger("partitionCount", partitionCount, 1, shardCount);
  requireInteger("partition", partition, 0, partitionCount - 1);
  const positions = new Map<number, ShardPosition>();
  for (let shard = partition; shard < shardCount; shard += partitionCount) {
    positions.set(shard, { shard, nextIndex: 0, lossEpoch: 0, openingEpoch: 0, timeline: 0n });
  }
  return { partition, partitionCount, sinceUs, isPresent: sinceUs === 0, issuedUs: 0, positions };
}

export function formatCursor(cursor: Cursor, clusterId: string): string {
  const output = new Encoder().addUint8(CURSOR_VERSION).addUint64(hashText(clusterId));
  output.addVarint(cursor.partition).addVarint(cursor.partitionCount);
  output.addVarint(cursor.sinceUs).addVarint(cursor.issuedUs).addBoolean(cursor.isPresent);
  for (const column of COLUMNS) {
    addColumn(
      output,
      [...cursor.positions.values()].map((position) => position[column]),
    );
  }
  addTimelineIds(output, [...cursor.positions.values()]);
  return output.addUint32(computeChecksum(output.getBytes())).getBytes().toString("base64url");
}

/** Adds each value's zigzag difference from the previous one. A zero is followed by the number of further zeros. */
function addColumn(output: Encoder, values: number[]): void {
  for (let index = 0; index < values.length; index++) {
    const first = index;
    const difference = (values[index] ?? 0) - (values[index - 1] ?? 0);
    output.addVarint(difference >= 0 ? 2 * difference : -2 * difference - 1);
    if (difference === 0) {
      while (values[index + 1] === values[first]) {
        index++;
      }
      output.addVarint(index - first);
    }
  }
}

export function parseCursor(text: string, clusterId: string, shardCount: number): Cursor {
  try {
    return decodeCursor(Buffer.from(text, "base64url"), clusterId, shardCount);
  } catch (cause) {
    const message = "the cursor is damaged, or does not come from the change stream";
    throw hasCode(cause, "cursor_expired") ? cause : new QshardError("invalid_argument", message);
  }
}

function decodeCursor(encoded: Buffer, clusterId: string, shardCount: number): Cursor {
  const payload = encoded.subarray(0, -CHECKSUM_BYTES);
  const input = new Decoder(payload);
  if (encoded.readUInt32LE(payload.length) !== computeChecksum(payload) || input.readUint8() !== CURSOR_VERSION) {
    throw new Error("the checksum or the version is wrong");
  }
  if (input.readUint64() !== hashText(clusterId)) {
    throw new QshardError("cursor_expired", `the cursor does not come from this cluster, which is ${clusterId}`);
  }
  const cursor = createCursor(shardCount, input.readVarint(), input.readVarint(), input.readVarint());
  cursor.issuedUs = input.readVarint();
  cursor.isPresent = input.readBoolean();
  for (const column of COLUMNS) {
    const values = readColumn(input);
    for (const position of cursor.positions.values()) {
      position[column] = values.next().value;
    }
  }
  readTimelineIds(input, [...cursor.positions.values()]);
  return cursor;
}

/** Ends a cursor or a request with the distinct IDs, and a column of their numbers from 1. It adds nothing for none. */
export function addTimelineIds(output: Encoder, positions: ShardPosition[]): void {
  const ids = [...new Set(positions.map(({ timeline }) => timeline))].filter((id) => id !== 0n);
  if (ids.length > 0) {
    output.addVarint(ids.length);
    for (const id of ids) {
      output.addUint64(id);
    }
    const numbers = positions.map(({ timeline }) => ids.indexOf(timeline) + 1);
    addColumn(output, numbers);
  }
}

export function readTimelineIds(input: Decoder, positions: ShardPosition[]): void {
  if (input.remainingBytes > 0) {
    const ids = [0n, ...input.readList(() => input.readUint64())];
    const numbers = readColumn(input);
    for (const position of positions) {
      const id = ids[numbers.next().value];
      if (id === undefined) {
        throw createMalformedError();
      }
      position.timeline = id;
    }
  }
}

function* readColumn(input: Decoder): Generator<number, never> {
  for (let value = 0; ;) {
    const zigzag = input.readVarint();
    value += zigzag % 2 === 0 ? zigzag / 2 : -(zigzag + 1) / 2;
    for (let repeatCount = zigzag === 0 ? input.readVarint() : 0; repeatCount >= 0; repeatCount--) {
      yield value;
    }
  }
}
