import type { Limits } from "./call.js";
import type { Dispatcher } from "./dispatcher.js";
import { QshardError, requireText } from "./errors.js";
import { selectShard } from "./hash.js";
import { QueryKind } from "./query.js";
import { sendQuery } from "./requests.js";
import type { Erasure, Revision } from "./types.js";

const PENDING = 0;
const ERASED_BY_OWNER = 2;
const ERASED_IN_CLUSTER = 3;
const ERASED_UNLESS_LATE_PUT = 4;

function createErasure(state: number): Erasure {
  if (state === PENDING) {
    return { erased: false, notCovered: [] };
  }
  const notCovered: Erasure["notCovered"] = ["absent_nodes", "object_versions", "backups", "standbys"];
  return { erased: true, notCovered: state === ERASED_IN_CLUSTER ? notCovered : [...notCovered, "late_puts"] };
}

/** Asks the owner. At cluster version 4 that answers only for itself, and every other node is asked too. */
export async function askAboutErasure(
  dispatcher: Dispatcher,
  account: string,
  deletion: Revision,
  limits: Limits,
): Promise<Erasure> {
  const { mapVersion, nodes, owners } = await dispatcher.waitForRoutes(limits);
  // In this kind of query, `reverse` says that the client knows the states after ERASED_BY_OWNER.
  const query = { kind: QueryKind.erasure, account, reverse: true, erasure: { mapVersion, deletion } };
  const askNode = async (address: string | undefined): Promise<number> => {
    const link = dispatcher.getLink(address);
    if (!link) {
      throw createChangedError();
    }
    return (await sendQuery(dispatcher, query, limits, link))[0] ?? PENDING;
  };
  const owner = owners[selectShard(requireText("account", account), owners.length)];
  const ownerState = await askNode(owner);
  if ([PENDING, ERASED_IN_CLUSTER, ERASED_UNLESS_LATE_PUT].includes(ownerState)) {
    return createErasure(ownerState);
  }
  const states = await Promise.all(nodes.filter((node) => node !== owner).map(askNode));
  if (ownerState !== ERASED_BY_OWNER || dispatcher.routes.nodes.join() !== nodes.join()) {
    throw createChangedError();
  }
  return createErasure(states.includes(PENDING) ? PENDING : ERASED_BY_OWNER);
}

function createChangedError(): QshardError {
  return new QshardError("unavailable", "the account's shard is moving or recovering, or the members have changed");
}
