import type { Dispatcher } from "./dispatcher.js";
import { hasCode, QshardError } from "./errors.js";
import { MAX_PAGE_LIMIT, QueryKind } from "./query.js";
import { readPage } from "./requests.js";
import type { CallOptions, Revision } from "./types.js";

/** Bounds the passes over a page that arrives in parts. */
const MAX_PASS_COUNT = 3;

export interface CollectionPage {
  names: string[];
  hasMore: boolean;
}

/**
 * Returns a full page or the last one, of one revision. An owner that is slow sends a page in parts, which fit
 * together only if no write comes between them. But they fill its cache, so that the next pass usually needs only one.
 */
export async function readCollectionPage(
  dispatcher: Dispatcher,
  account: string,
  after: string,
  options: CallOptions,
): Promise<CollectionPage> {
  /** Returns whether the page is complete. A part that has ended among expired records is repeated. */
  const appendPart = async (page: CollectionPage): Promise<boolean> => {
    const query = {
      kind: QueryKind.collections,
      account,
      collection: page.names.at(-1) ?? after,
      limit: MAX_PAGE_LIMIT - page.names.length,
      acceptsCursorRow: true,
    };
    for (;;) {
      const { rows, continuation } = await readPage(dispatcher, query, dispatcher.createLimits(options));
      page.names.push(...rows.map((row) => row.collection));
      page.hasMore = continuation !== undefined;
      if (rows.length > 0 || !page.hasMore) {
        return !page.hasMore || page.names.length >= MAX_PAGE_LIMIT;
      }
    }
  };
  const findRevision = async (): Promise<Revision | undefined> => {
    try {
      return (await readPage(dispatcher, { kind: QueryKind.account, account }, dispatcher.createLimits(options)))
        .revision;
    } catch (error) {
      if (hasCode(error, "not_found")) {
        return undefined;
      }
      throw error;
    }
  };
  let revision: Revision | undefined;
  for (let passCount = 0; passCount <= MAX_PASS_COUNT; passCount++) {
    const page: CollectionPage = { names: [], hasMore: true };
    let isComplete = await appendPart(page);
    if (isComplete) {
      return page;
    }
    // Only a pass that has the revision before it is worth its other parts.
    while (revision !== undefined && !isComplete) {
      isComplete = await appendPart(page);
    }
    const previous = revision;
    revision = await findRevision();
    if (previous !== undefined && revision === previous) {
      return page;
    }
  }
  const message = `the account has changed during each of ${MAX_PASS_COUNT} reads of its collections from the bucket`;
  throw new QshardError("unavailable", message);
}
