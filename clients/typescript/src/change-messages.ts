import { Decoder, Encoder } from "./codec.js";
import { addTimelineIds, type Origin, readTimelineIds, type ShardPosition } from "./cursor.js";
import { decodeCode, type Failure } from "./errors.js";
import { NO_TIMELINES, type Timelines } from "./revision.js";
import type { Change, RecordName } from "./types.js";
import { decodeWrite } from "./write.js";

/** What a further request would find in a shard. */
export const ShardState = { caughtUp: 0, hasMore: 1, loading: 2, failed: 3 } as const;

export interface ChangeRequest extends Origin {
  issuedUs: number;
  maxCount: number;
  maxBytes: number;
  waitMs: number;
  positions: ShardPosition[];
}

export interface Item {
  change: Change;
  sizeBytes: number;
}

export interface Section {
  /** The position after the items, of which only the last can be a loss. */
  end: ShardPosition;
  state: number;
  failure: Failure | undefined;
  items: Item[];
}

export interface ChangeReply {
  nowUs: number;
  sections: Section[];
}

export function encodeChangeRequest(request: ChangeRequest): Buffer {
  const output = new Encoder().addBoolean(request.isPresent).addVarint(request.sinceUs).addVarint(request.issuedUs);
  output
    .addVarint(request.maxCount)
    .addVarint(request.maxBytes)
    .addVarint(Math.ceil(request.waitMs * 1e6));
  output.addVarint(request.positions.length);
  for (const { shard, nextIndex, lossEpoch, openingEpoch } of request.positions) {
    output.addVarint(shard).addVarint(nextIndex).addVarint(lossEpoch).addVarint(openingEpoch);
  }
  addTimelineIds(output, request.positions);
  return output.getBytes();
}

export function decodeChangeReply(body: Buffer, timelines = NO_TIMELINES): ChangeReply {
  const input = new Decoder(body);
  const nowUs = Number(input.readUint64());
  const sections = input.readList(() => readSection(input, timelines));
  const ends = sections.map(({ end }) => end);
  readTimelineIds(input, ends);
  return { nowUs, sections };
}

function readSection(input: Decoder, timelines: Timelines): Section {
  const end = {
    shard: input.readVarint(),
    nextIndex: input.readVarint(),
    lossEpoch: input.readVarint(),
    openingEpoch: input.readVarint(),
    timeline: 0n,
  };
  const state = input.readUint8();
  const failure =
    state === ShardState.failed ? { code: decodeCode(input.readUint8()), message: input.readString() } : undefined;
  return { end, state, failure, items: input.readList(() => readItem(input, end.shard, timelines)) };
}

function readItem(input: Decoder, shard: number, timelines: Timelines): Item {
  const revision = input.readRevision(timelines);
  const timeUs = input.readUint64();
  const isLoss = input.readVarint() !== 0;
  const write = input.readBytes();
  if (isLoss) {
    return { change: { kind: "loss", shard, revision, timeUs }, sizeBytes: 0 };
  }
  const { account, operations } = decodeWrite(write);
  // Tables do not keep the order within a write, and a change must not depend on where it was read.
  operations.sort((a, b) => encodeSortKey(a).compare(encodeSortKey(b)));
  const change: Change =
    operations.length > 0
      ? { kind: "write", shard, revision, timeUs, account, operations }
      : { kind: "account_deleted", shard, revision, timeUs, account };
  return { change, sizeBytes: write.length };
}

function encodeSortKey({ collection, key }: RecordName): Buffer {
  return Buffer.from(`${collection}\0${key}`);
}
