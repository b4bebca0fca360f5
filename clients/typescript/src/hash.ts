import xxhash, { type XXHashAPI } from "xxhash-wasm";

let hasher: XXHashAPI | undefined;

/** Each dial awaits this, and so it precedes the first routes. A top-level await would rule out `require`. */
export async function loadHasher(): Promise<void> {
  hasher ??= await xxhash();
}

export function hashText(text: string): bigint {
  if (!hasher) {
    throw new Error("hashText was called before loadHasher");
  }
  return hasher.h64(text);
}

export function selectShard(account: string, shardCount: number): number {
  return Number(hashText(account) % BigInt(shardCount));
}

const SLICE_BYTES = 8;

/** The 256 entries from `256 * n` on have the checksum of each byte followed by n zeros. */
const CHECKSUM_TABLE = Int32Array.from({ length: 256 * SLICE_BYTES }, (_, index) => {
  let checksum = index & 0xff;
  for (let bit = 0; bit < 8 * (1 + (index >>> 8)); bit++) {
    checksum = (checksum >>> 1) ^ (0x82f63b78 & -(checksum & 1));
  }
  return checksum;
});

function lookUpWord(word: number, offset: number): number {
  return (
    (CHECKSUM_TABLE[offset + 768 + (word & 0xff)] as number) ^
    (CHECKSUM_TABLE[offset + 512 + ((word >>> 8) & 0xff)] as number) ^
    (CHECKSUM_TABLE[offset + 256 + ((word >>> 16) & 0xff)] as number) ^
    (CHECKSUM_TABLE[offset + (word >>> 24)] as number)
  );
}

/** Returns the CRC-32C, which Node.js lacks, by slicing-by-8. */
export function computeChecksum(data: Uint8Array): number {
  const words = new DataView(data.buffer, data.byteOffset, data.length);
  let checksum = ~0;
  let index = 0;
  for (; index + SLICE_BYTES <= data.length; index += SLICE_BYTES) {
    checksum =
      lookUpWord(checksum ^ words.getInt32(index, true), 1024) ^ lookUpWord(words.getInt32(index + 4, true), 0);
  }
  for (; index < data.length; index++) {
    checksum = (checksum >>> 8) ^ (CHECKSUM_TABLE[(checksum ^ (data[index] as number)) & 0xff] as number);
  }
  return ~checksum >>> 0;
}
