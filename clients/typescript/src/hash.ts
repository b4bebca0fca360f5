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

const CHECKSUM_TABLE = Int32Array.from({ length: 256 }, (_, byte) => {
  let checksum = byte;
  for (let bit = 0; bit < 8; bit++) {
    checksum = (checksum >>> 1) ^ (0x82f63b78 & -(checksum & 1));
  }
  return checksum;
});

/** Returns the CRC-32C, which Node.js lacks. */
export function computeChecksum(data: Uint8Array): number {
  let checksum = ~0;
  // An iterator takes several times as long.
  for (let index = 0; index < data.length; index++) {
    checksum = (checksum >>> 8) ^ (CHECKSUM_TABLE[(checksum ^ (data[index] as number)) & 0xff] as number);
  }
  return ~checksum >>> 0;
}
