import type { Limits } from "./call.js";
import type { Dispatcher } from "./dispatcher.js";
import { QshardError, requireText } from "./errors.js";
import { selectShard } from "./hash.js";
import { QueryKind } from "./query.js";
import { sendQuery } from "./requests.js";
import type { Revision } from "./types.js";

const PENDING = 0;
const ERASED_BY_OWNER = 2;

/** Asks every node once, since any of them may have flushed or cached the account's data. */
export async function askAboutErasure(
  dispatcher: Dispatcher,
  account: string,
  deletion: Revision,
  limits: Limits,
): Promise<boolean> {
  const { mapVersion, nodes, owners } = await dispatcher.waitForRoutes(limits);
  const query = { kind: QueryKind.erasure, account, erasure: { mapVersion, deletion } };
  const askNode = async (address: string | undefined): Promise<number> => {
    const link = dispatcher.getLink(address);
    if (!link) {
      throw createChangedError();
    }
    return (await sendQuery(dispatcher, query, limits, link))[0] ?? PENDING;
  };
  // The owner is first: it vouches only for members that are still current, and most polls end there.
  const owner = owners[selectShard(requireText("account", account), owners.length)];
  const ownerState = await askNode(owner);
  if (ownerState === PENDING) {
    return false;
  }
  const states = await Promise.all(nodes.filter((node) => node !== owner).map(askNode));
  if (ownerState !== ERASED_BY_OWNER || dispatcher.routes.nodes.join() !== nodes.join()) {
    throw createChangedError();
  }
  return !states.includes(PENDING);
}

function createChangedError(): QshardError {
  return new QshardError("unavailable", "the account's shard is moving or recovering, or the members have changed");
}
