import type { Dispatcher } from "./dispatcher.js";
import { callNode, type HttpRequest, markAmbiguous } from "./embedded.js";
import { QshardError, requireText } from "./errors.js";
import { formatTime } from "./query.js";
import type { BackfillOptions, BackfillResult, BackfillWrite, Operation } from "./types.js";

export async function backfill(
  dispatcher: Dispatcher,
  { account, operations, deleteAccount, ...others }: BackfillWrite,
  options: BackfillOptions,
): Promise<BackfillResult> {
  refuseMembers(others);
  const limits = dispatcher.createLimits(options);
  const since = formatTime("since", options.since);
  const request: HttpRequest = {
    effect: "change",
    path: ["accounts", requireText("account", account), "backfill"],
    query: () => ({
      since,
      timeout: `${Math.min(Math.max(Math.ceil(limits.deadline - performance.now()), 1), 60_000)}ms`,
    }),
    body: { operations: operations?.map(encodeOperation), delete_account: deleteAccount },
  };
  try {
    const { result } = await callNode<{ kept_indexes: number[]; account_kept: boolean }>(dispatcher, request, limits);
    return { keptIndexes: result.kept_indexes, isAccountKept: result.account_kept };
  } catch (error) {
    throw markAmbiguous(error, "a part of the backfill");
  }
}

/** Dropping a condition would make the write unconditional. */
function refuseMembers(members: object): void {
  const [name] = Object.entries(members).find(([, member]) => member !== undefined) ?? [];
  if (name !== undefined) {
    throw new QshardError("invalid_argument", `a backfill takes no ${name}`);
  }
}

function encodeOperation({ collection, key, value, delete: isDelete, expiresAt, ...others }: Operation): object {
  refuseMembers(others);
  const bytes = typeof value === "string" ? requireText("value", value) : value;
  return {
    op: isDelete ? "delete" : "put",
    collection,
    key,
    value_base64: bytes === undefined ? undefined : Buffer.from(bytes).toString("base64"),
    expires_at: expiresAt === undefined ? undefined : formatTime("expiresAt", expiresAt),
  };
}
