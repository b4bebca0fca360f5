import { createMalformedError, Decoder, type Encoder } from "./codec.js";
import { decodeCode, type Failure } from "./errors.js";
import { computeChecksum } from "./hash.js";

export const FrameType = {
  hello: 1,
  welcome: 2,
  write: 3,
  query: 4,
  routes: 5,
  admin: 6,
  reply: 7,
  mapVersion: 8,
  cancel: 9,
  credit: 12,
  subscribe: 13,
  routeUpdate: 14,
  ping: 15,
  timelines: 16,
  http: 18,
} as const;

export const HEADER_BYTES = 5;
export const CALL_ID_BYTES = 8;
export const MAX_PAYLOAD_BYTES = 8 << 20;
/** In the upper half of a call ID, this asks for the cause of a refusal. */
const CAUSE_CALL_FLAG = 1 << 30;
/** In the upper half of a call ID, this lets a standby answer a query. */
const STALE_CALL_FLAG = 1 << 29;
const CAUSE_CODE_FLAG = 0x80;
export const CHECKSUM_BYTES = 4;
const CALL_COST_BYTES = 1024;
const NO_OPERATION = 0xffff_ffff;

export interface Frame {
  type: number;
  payload: Buffer;
}

/** A request without its call ID. */
export interface Message {
  type: number;
  body: Buffer;
}

export interface Reply {
  callId: number;
  body: Buffer;
  failure: Failure | undefined;
}

export function addRequest(
  output: Encoder,
  { type, body }: Message,
  callId: number,
  hasChecksum = false,
  allowsStale = false,
): Encoder {
  const payloadBytes = CALL_ID_BYTES + body.length;
  output.addUint32(hasChecksum ? addHeaderCheck(payloadBytes + CHECKSUM_BYTES, type) : payloadBytes).addUint8(type);
  const flags = CAUSE_CALL_FLAG | (allowsStale ? STALE_CALL_FLAG : 0);
  output.addUint32(callId).addUint32(flags).addFixed(body);
  return hasChecksum ? output.addUint32(computeFrameChecksum(type, output.getBytes().subarray(-payloadBytes))) : output;
}

/** Puts a check into the size's highest byte, since a receiver would never reach the checksum after a grown size. */
export function addHeaderCheck(payloadBytes: number, type: number): number {
  const folded = (payloadBytes ^ (payloadBytes >>> 8) ^ (payloadBytes >>> 16) ^ type) & 0xff;
  return (payloadBytes | ((0x80 | (folded ^ (folded >>> 7))) << 24)) >>> 0;
}

export function computeFrameChecksum(type: number, payload: Buffer): number {
  return (computeChecksum(payload) ^ type) >>> 0;
}

/** Returns the frame without its checksum. */
function verifyChecksum({ type, payload }: Frame): Frame {
  const content = payload.subarray(0, -CHECKSUM_BYTES);
  if (payload.length < CHECKSUM_BYTES || payload.readUInt32LE(content.length) !== computeFrameChecksum(type, content)) {
    throw new Error("the frame's checksum does not match its type and payload");
  }
  return { type, payload: content };
}

export function getCreditCost({ type, body }: Message): number {
  return type === FrameType.write || type === FrameType.query ? CALL_ID_BYTES + body.length + CALL_COST_BYTES : 0;
}

export function decodeReply(payload: Buffer): Reply {
  const input = new Decoder(payload);
  const callId = input.readUint32();
  input.skip(4);
  const code = input.readUint8();
  if (code === 0) {
    return { callId, body: input.readRest(), failure: undefined };
  }
  const failure: Failure = { code: decodeCode(code & ~CAUSE_CODE_FLAG), message: "" };
  if (code & CAUSE_CODE_FLAG) {
    failure.overloadCause = input.readUint8();
    failure.retryAfterMs = input.readUint32();
  } else {
    const operationIndex = input.readUint32();
    failure.operationIndex = operationIndex === NO_OPERATION ? undefined : operationIndex;
  }
  const body = input.readRest();
  failure.message = body.toString();
  return { callId, body, failure };
}

/** Splits a byte stream into frames. It joins the chunks of a large frame only once all have arrived. */
export class FrameReader {
  hasChecksums = false;
  #input: Buffer = Buffer.alloc(0);
  #offset = 0;
  #chunks: Buffer[] = [];
  #unreadBytes = 0;

  addChunk(chunk: Buffer): void {
    this.#chunks.push(chunk);
    this.#unreadBytes += chunk.length;
  }

  readFrame(): Frame | undefined {
    if (!this.#makeContiguous(HEADER_BYTES)) {
      return undefined;
    }
    const sizeField = this.#input.readUInt32LE(this.#offset);
    const type = this.#input.readUInt8(this.#offset + HEADER_BYTES - 1);
    const payloadBytes = this.hasChecksums ? sizeField & 0xff_ffff : sizeField;
    if (payloadBytes > MAX_PAYLOAD_BYTES || (this.hasChecksums && sizeField !== addHeaderCheck(payloadBytes, type))) {
      throw createMalformedError();
    }
    const frameBytes = HEADER_BYTES + payloadBytes;
    if (!this.#makeContiguous(frameBytes)) {
      return undefined;
    }
    const start = this.#offset + HEADER_BYTES;
    this.#offset += frameBytes;
    this.#unreadBytes -= frameBytes;
    const frame = { type, payload: this.#input.subarray(start, this.#offset) };
    return this.hasChecksums ? verifyChecksum(frame) : frame;
  }

  #makeContiguous(sizeBytes: number): boolean {
    if (this.#unreadBytes < sizeBytes) {
      return false;
    }
    if (this.#input.length - this.#offset < sizeBytes) {
      this.#input = Buffer.concat([this.#input.subarray(this.#offset), ...this.#chunks]);
      this.#offset = 0;
      this.#chunks = [];
    }
    return true;
  }
}
