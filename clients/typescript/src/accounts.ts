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
  corruption?: QshardError;
}

/** A position in the list, whose order depends on the shard count. Cursors of cluster version 5 lack that. */
interface AccountCursor {
  name: string;
  shardCount: number | undefined;
}

function parseCursor(cursor: string): AccountCursor {
  const [, encodedName, shardCount] = /^([^.]+)(?:\.([1-9]\d*))?$/.exec(cursor) ?? [];
  const name = Buffer.from(encodedName ?? "", "base64url");
  if (name.toString("base64url") !== encodedName || !isUtf8(name)) {
    throw new QshardError("invalid_argument", "the cursor does not come from a list of accounts");
  }
  return { name: name.toString(), shardCount: shardCount ? Number(shardCount) : undefined };
}

export async function listAccounts(
  dispatcher: Dispatcher,
  options: PageOptions & CallOptions,
  listing?: Listing,
): Promise<AccountPage> {
  const limit = requireInteger("limit", options.limit ?? DEFAULT_PAGE_LIMIT, 1, MAX_PAGE_LIMIT);
  const after = options.cursor ? parseCursor(options.cursor) : undefined;
  return await runOnPrimary(dispatcher, dispatcher.createLimits(options), async (bound, { owners }) => {
    // A cursor without a shard count may come from the cluster's source.
    if (after && (after.shardCount ? after.shardCount !== owners.length : dispatcher.hasSource)) {
      const message = "the cursor may be from a cluster with another shard count, and so another order of accounts";
      throw new QshardError("cursor_expired", `${message}; list them again`);
    }
    // One account beyond the page tells whether it is the last.
    const accounts = await collectAccounts(dispatcher, after?.name ?? "", limit + 1, bound, listing);
    const last = accounts.length > limit ? accounts[limit - 1] : undefined;
    const cursor = last && `${Buffer.from(last.name).toString("base64url")}.${owners.length}`;
    return { accounts: accounts.slice(0, limit), cursor };
  });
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
