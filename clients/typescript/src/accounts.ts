import { isUtf8 } from "node:buffer";
import type { Limits } from "./call.js";
import type { Dispatcher } from "./dispatcher.js";
import { hasCode, QshardError, requireInteger } from "./errors.js";
import { selectShard } from "./hash.js";
import { runOnPrimary } from "./primary.js";
import { DEFAULT_PAGE_LIMIT, MAX_PAGE_LIMIT, QueryKind, type RowPage } from "./query.js";
import { readPage } from "./requests.js";
import type { Account, AccountPage, CallOptions, PageOptions } from "./types.js";

// A listing queries a window of consecutive shards at once. The window starts at one shard, which fills the page in
// a large cluster, and grows while shards turn out to be sparse.
const WINDOW_GROWTH_FACTOR = 8;
const MAX_WINDOW_SHARD_COUNT = 512;

/** The state of an iteration over several pages, which skips the damaged accounts. */
export interface Listing {
  /** That of the cluster which gave the last page. */
  shardCount?: number;
  corruption?: QshardError;
}

export async function listAccounts(
  dispatcher: Dispatcher,
  options: PageOptions & CallOptions,
  listing?: Listing,
): Promise<AccountPage> {
  const limit = requireInteger("limit", options.limit ?? DEFAULT_PAGE_LIMIT, 1, MAX_PAGE_LIMIT);
  const { cursor = "" } = options;
  const after = Buffer.from(cursor, "base64url");
  if (after.toString("base64url") !== cursor || !isUtf8(after)) {
    throw new QshardError("invalid_argument", "the cursor does not come from a list of accounts");
  }
  const limits = dispatcher.createLimits(options);
  // One account beyond the page tells whether it is the last.
  const accounts = await runOnPrimary(dispatcher, limits, async (bound, { owners }) => {
    if ((listing?.shardCount ?? owners.length) !== owners.length) {
      const message = "the client has moved to a cluster with another shard count, and so another order of accounts";
      throw new QshardError("cursor_expired", `${message}; list them again`);
    }
    const collected = await collectAccounts(dispatcher, after.toString(), limit + 1, bound, listing);
    if (listing) {
      listing.shardCount = owners.length;
    }
    return collected;
  });
  const last = accounts.length > limit ? accounts[limit - 1] : undefined;
  return { accounts: accounts.slice(0, limit), cursor: last && Buffer.from(last.name).toString("base64url") };
}

type ShardPage = Pick<RowPage, "rows" | "continuation">;

/** The whole shard may be corrupt, or its owner may have an earlier release, which does not know the query's kind. */
function skipUnlistableShard(error: unknown): ShardPage {
  if (hasCode(error, "data_corrupt") || hasCode(error, "invalid_argument")) {
    return { rows: [], continuation: undefined };
  }
  throw error;
}

async function collectAccounts(
  dispatcher: Dispatcher,
  after: string,
  count: number,
  limits: Limits,
  listing?: Listing,
): Promise<Account[]> {
  const readShard = (query: { shard: number; account: string; limit: number }): Promise<ShardPage> =>
    readPage(dispatcher, { ...query, kind: QueryKind.accounts }, limits).catch((error: unknown) => {
      if (!listing || !hasCode(error, "data_corrupt")) {
        throw error;
      }
      listing.corruption = error;
      return readPage(dispatcher, { ...query, kind: QueryKind.intactAccounts }, limits).catch(skipUnlistableShard);
    });
  const shardCount = (await dispatcher.waitForRoutes(limits)).owners.length;
  const accounts: Account[] = [];
  let next = { shard: after ? selectShard(after, shardCount) : 0, account: after };
  for (let width = 1; next.shard < shardCount && accounts.length < count;) {
    const limit = Math.min(count - accounts.length, MAX_PAGE_LIMIT);
    const reads = Array.from({ length: Math.min(width, shardCount - next.shard) }, (_, offset) =>
      readShard({ shard: next.shard + offset, account: offset === 0 ? next.account : "", limit }),
    );
    width = Math.min(width * WINDOW_GROWTH_FACTOR, MAX_WINDOW_SHARD_COUNT);
    // A shard's failure counts only if the page reaches that shard.
    for (const result of await Promise.allSettled(reads)) {
      if (accounts.length >= count) {
        break;
      }
      if (result.status === "rejected") {
        throw result.reason;
      }
      const { rows, continuation } = result.value;
      accounts.push(...rows.map(({ key, revision }) => ({ name: key, revision })));
      if (continuation) {
        next.account = continuation.key;
        width = 1;
        break;
      }
      next = { shard: next.shard + 1, account: "" };
    }
  }
  return accounts;
}
