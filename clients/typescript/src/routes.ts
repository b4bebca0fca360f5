import { createMalformedError, Decoder } from "./codec.js";

/** The nodes that are up in one version of the cluster map, by their addresses. */
export interface Routes {
  mapVersion: number;
  digest: bigint;
  nodes: string[];
  /** Indexed by shard. It is empty before the first routes arrive. */
  owners: (string | undefined)[];
}

export const NO_ROUTES: Routes = { mapVersion: 0, digest: 0n, nodes: [], owners: [] };

function readAddress(input: Decoder): string {
  input.readString(); // The node's ID.
  return input.readString();
}

/** Decodes the routes of a node with minor version 0. */
export function decodeRoutes(body: Buffer): Routes {
  const input = new Decoder(body);
  const mapVersion = Number(input.readUint64());
  const nodes = input.readList(() => readAddress(input));
  input.readVarint(); // The controller.
  return { mapVersion, digest: 0n, nodes, owners: input.readList(() => nodes[input.readVarint() - 1]) };
}

/** Returns only the map version if the update is the difference from other routes than the known ones. */
export function applyRouteUpdate(known: Routes, update: Buffer): Routes | number {
  const input = new Decoder(update);
  const mapVersion = Number(input.readUint64());
  const digest = input.readUint64();
  const baseDigest = input.readUint64();
  if (baseDigest !== 0n && baseDigest !== known.digest) {
    return mapVersion;
  }
  if (baseDigest === digest) {
    return { ...known, mapVersion };
  }
  const inherited = new Set<string | undefined>();
  const nodes = input.readList(() => {
    const address = known.nodes[input.readVarint() - 1];
    inherited.add(address);
    return address ?? readAddress(input);
  });
  input.readVarint(); // The controller.
  const shardCount = input.readVarint();
  const owners = baseDigest === 0n ? [] : known.owners.map((owner) => (inherited.has(owner) ? owner : undefined));
  for (let shard = 0; input.remainingBytes > 0; shard++) {
    const change = input.readVarint();
    shard += Math.floor(change / (nodes.length + 1));
    owners[shard] = nodes[(change % (nodes.length + 1)) - 1];
  }
  if (owners.length !== shardCount) {
    throw createMalformedError();
  }
  return { mapVersion, digest, nodes, owners };
}
