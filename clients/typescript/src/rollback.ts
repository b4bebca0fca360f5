import type { Dispatcher } from "./dispatcher.js";
import { callNode, type HttpRequest, markAmbiguous } from "./embedded.js";
import { describeError, hasCode, QshardError, requireText } from "./errors.js";
import { formatTime } from "./query.js";
import type { RollbackOptions, RollbackResult } from "./types.js";

const MAX_NAME_COUNT = 1000;
const KINDS = ["restored", "deleted", "conflicts"] as const;

/** Carries the state of a rollback from each of a node's steps to the next, and sums up their results. */
export async function rollBackAccount(
  dispatcher: Dispatcher,
  account: string,
  options: RollbackOptions,
): Promise<RollbackResult> {
  const path = ["accounts", requireText("account", account), "rollback"];
  const total: RollbackResult = {
    restored: { count: 0, records: [] },
    deleted: { count: 0, records: [] },
    conflicts: { count: 0, records: [] },
  };
  let state = await startRollback(dispatcher, path, options);
  for (let isFirst = true; state.length > 0; isFirst = false) {
    // The node applies the timeout to each of its reads and writes, so here it bounds only the retries.
    const limits = { deadline: Number.POSITIVE_INFINITY, signal: options.signal };
    // The first step only reads.
    const effect = isFirst || options.dryRun ? undefined : "step";
    const request: HttpRequest = { path: [...path, "step"], body: state, effect };
    const step = await callNode<RollbackResult>(
      dispatcher,
      request,
      limits,
      dispatcher.createLimits(options).deadline,
    ).catch((error: unknown) => Promise.reject(effect ? explainFailure(error, total) : error));
    for (const kind of KINDS) {
      total[kind].count += step.result[kind].count;
      total[kind].records.push(...step.result[kind].records.slice(0, MAX_NAME_COUNT - total[kind].records.length));
    }
    state = step.rest;
  }
  return total;
}

async function startRollback(dispatcher: Dispatcher, path: string[], options: RollbackOptions): Promise<Buffer> {
  const [startedAt, limits] = [performance.now(), dispatcher.createLimits(options)];
  const timeout = `${Math.min(Math.ceil(limits.deadline - startedAt), 2 ** 40)}ms`;
  const fixed = { at: formatTime("at", options.at), start: options.start, step_timeout: timeout, timeout };
  const buildQuery = () => ({
    ...fixed,
    dry_run: String(Boolean(options.dryRun)),
    // A write since the call is a conflict, however long the connection has taken.
    elapsed: `${Math.ceil((performance.now() - startedAt) * 1000) + 1}us`,
  });
  const { result, rest } = await callNode<{ start: string }>(
    dispatcher,
    { path: [...path, "start"], query: buildQuery },
    limits,
  );
  await options.saveStart?.(result.start);
  return rest;
}

function explainFailure(error: unknown, { restored, deleted }: RollbackResult): unknown {
  if (restored.count + deleted.count === 0 || hasCode(error, "condition_failed")) {
    return markAmbiguous(error, "a write of the rollback");
  }
  const applied = `${restored.count} records were restored and ${deleted.count} deleted`;
  return new QshardError("outcome_unknown", `${applied} before the rollback failed: ${describeError(error)}`, {
    cause: error instanceof QshardError ? (error.cause ?? error) : error,
  });
}
