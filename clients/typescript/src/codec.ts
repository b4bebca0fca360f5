// The primitives of docs/internals/protocol.md. Counters are numbers, since none reaches 2^53. Opaque values are bigints.
import { QshardError } from "./errors.js";
import { formatRevision, formatUint64, NO_TIMELINES, parseRevision, type Timelines } from "./revision.js";
import type { Revision } from "./types.js";

export const EMPTY: Buffer = Buffer.alloc(0);

export function createMalformedError(): QshardError {
  return new QshardError("unavailable", "the node's reply is malformed");
}

export class Encoder {
  #buffer: Buffer;
  #length = 0;

  constructor(capacityBytes = 64) {
    this.#buffer = Buffer.allocUnsafe(capacityBytes);
  }

  /** Returns the offset of sizeBytes more bytes. It may replace the buffer. */
  #extend(sizeBytes: number): number {
    const offset = this.#length;
    this.#length += sizeBytes;
    if (this.#length > this.#buffer.length) {
      const grown = Buffer.allocUnsafe(Math.max(this.#length, 2 * offset));
      this.#buffer.copy(grown, 0, 0, offset);
      this.#buffer = grown;
    }
    return offset;
  }

  addUint8(value: number): this {
    const offset = this.#extend(1);
    this.#buffer[offset] = value;
    return this;
  }

  addBoolean(value: boolean | undefined): this {
    return this.addUint8(value ? 1 : 0);
  }

  addUint32(value: number): this {
    const offset = this.#extend(4);
    this.#buffer.writeUInt32LE(value, offset);
    return this;
  }

  addUint64(value: bigint): this {
    const offset = this.#extend(8);
    this.#buffer.writeBigUInt64LE(value, offset);
    return this;
  }

  addVarint(value: number): this {
    let rest = value;
    for (; rest >= 0x80; rest = Math.floor(rest / 0x80)) {
      this.addUint8((rest % 0x80) | 0x80);
    }
    return this.addUint8(rest);
  }

  addBigVarint(value: bigint): this {
    if (value < 0x80n) {
      return this.addUint8(Number(value));
    }
    return this.addUint8(Number(value & 0x7fn) | 0x80).addBigVarint(value >> 7n);
  }

  addFixed(value: Uint8Array): this {
    const offset = this.#extend(value.length);
    this.#buffer.set(value, offset);
    return this;
  }

  addBytes(value: string | Uint8Array): this {
    if (typeof value !== "string") {
      return this.addVarint(value.length).addFixed(value);
    }
    const sizeBytes = Buffer.byteLength(value);
    const offset = this.addVarint(sizeBytes).#extend(sizeBytes);
    if (sizeBytes > 0) {
      this.#buffer.write(value, offset);
    }
    return this;
  }

  /** Adds only the position. */
  addRevision(revision: Revision): this {
    const { epoch, index } = parseRevision(revision);
    return this.addUint32(epoch).addUint64(index);
  }

  getBytes(): Buffer {
    return this.#buffer.subarray(0, this.#length);
  }
}

/** Throws a QshardError at the end of its input. The buffers that it returns share the input's memory. */
export class Decoder {
  readonly #buffer: Buffer;
  #offset = 0;

  constructor(buffer: Buffer) {
    this.#buffer = buffer;
  }

  get remainingBytes(): number {
    return this.#buffer.length - this.#offset;
  }

  /** Returns the offset of the skipped bytes. */
  skip(sizeBytes: number): number {
    if (!(sizeBytes <= this.remainingBytes)) {
      throw createMalformedError();
    }
    this.#offset += sizeBytes;
    return this.#offset - sizeBytes;
  }

  readUint8(): number {
    return this.#buffer.readUInt8(this.skip(1));
  }

  readBoolean(): boolean {
    return this.readUint8() !== 0;
  }

  readUint32(): number {
    return this.#buffer.readUInt32LE(this.skip(4));
  }

  readUint64(): bigint {
    return this.#buffer.readBigUInt64LE(this.skip(8));
  }

  readVarint(): number {
    for (let value = 0, scale = 1; ; scale *= 0x80) {
      const byte = this.readUint8();
      value += (byte & 0x7f) * scale;
      if (byte < 0x80) {
        return value;
      }
    }
  }

  /** Reads a zigzag varint of 64 bits. */
  readSignedVarint(): bigint {
    for (let zigzag = 0n, shift = 0n; ; shift += 7n) {
      const byte = this.readUint8();
      zigzag |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) {
        return (zigzag >> 1n) ^ -(zigzag & 1n);
      }
    }
  }

  readBytes(): Buffer {
    return this.#buffer.subarray(this.skip(this.readVarint()), this.#offset);
  }

  readString(): string {
    return this.#buffer.toString("utf8", this.skip(this.readVarint()), this.#offset);
  }

  readRest(): Buffer {
    return this.#buffer.subarray(this.skip(this.remainingBytes));
  }

  readRevision(timelines = NO_TIMELINES): Revision {
    return formatRevision(this.readUint32(), this.readUint64(), timelines);
  }

  readTimelines(): Timelines {
    return this.readList(() => ({ firstEpoch: this.readUint32(), id: formatUint64(this.readUint64()) }));
  }

  readList<Element>(readElement: () => Element): Element[] {
    const elements: Element[] = [];
    for (let count = this.readVarint(); count > 0; count--) {
      elements.push(readElement());
    }
    return elements;
  }
}
