// A revision is a position's 24 hexadecimal digits, and the 16 of its timeline if it has one.
import { QshardError } from "./errors.js";
import type { Revision } from "./types.js";

const EPOCH_DIGIT_COUNT = 8;
const POSITION_DIGIT_COUNT = 24;
const REVISION = /^[\da-f]{24}(?!0{16})([\da-f]{16})?$/i;

export const ZERO_REVISION: Revision = "0".repeat(POSITION_DIGIT_COUNT);

/** Has the epochs from firstEpoch up to that of the next one. The ID is in hexadecimal digits. */
export interface Timeline {
  firstEpoch: number;
  id: string;
}

/** A cluster's cold starts and restores, by rising firstEpoch. */
export type Timelines = readonly Timeline[];

export const NO_TIMELINES: Timelines = [];

export function formatUint64(value: number | bigint): string {
  return value.toString(16).padStart(16, "0");
}

export function formatRevision(epoch: number, index: number | bigint, timelines = NO_TIMELINES): Revision {
  const timeline = timelines.findLast(({ firstEpoch }) => firstEpoch <= epoch);
  return epoch.toString(16).padStart(EPOCH_DIGIT_COUNT, "0") + formatUint64(index) + (timeline?.id ?? "");
}

/** The timeline is 0 if the revision has none. */
export function parseRevision(revision: Revision): { epoch: number; index: bigint; timeline: bigint } {
  if (!REVISION.test(revision)) {
    const message = `revision ${JSON.stringify(revision)} is not 24 hexadecimal digits, or 40 with a timeline`;
    throw new QshardError("invalid_argument", message);
  }
  return {
    epoch: Number.parseInt(revision.slice(0, EPOCH_DIGIT_COUNT), 16),
    index: BigInt(`0x${revision.slice(EPOCH_DIGIT_COUNT, POSITION_DIGIT_COUNT)}`),
    timeline: BigInt(`0x0${revision.slice(POSITION_DIGIT_COUNT)}`),
  };
}

export function removeTimeline(revision: Revision): Revision {
  return revision.slice(0, POSITION_DIGIT_COUNT);
}
