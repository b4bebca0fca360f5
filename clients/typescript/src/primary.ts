// A single routed call follows a switchover in the dispatcher. Any other operation has state of one cluster: a shard
// count, a position or a node. Its limits bind its calls to that cluster, and runOnPrimary repeats it in the other one.
import { setTimeout as sleep } from "node:timers/promises";
import type { Limits } from "./call.js";
import type { Dispatcher } from "./dispatcher.js";
import { describeError, hasCode, isNotPrimary, isTransient, QshardError } from "./errors.js";
import { QueryKind } from "./query.js";
import { findInterruption, RETRY_DELAY_MS, sendQuery } from "./requests.js";
import type { Routes } from "./routes.js";

/**
 * Runs an operation with limits that are bound to the client's cluster, and rejects only with a failure of the primary.
 * Otherwise it waits for the primary until waitEnd, and repeats the operation there. If the limits are bound already,
 * it gives `cursor_expired` instead of running in another cluster.
 */
export async function runOnPrimary<Result>(
  dispatcher: Dispatcher,
  limits: Limits,
  run: (limits: Limits, routes: Routes) => Promise<Result>,
  waitEnd = limits.deadline,
): Promise<Result> {
  let unknownOutcome: QshardError | undefined;
  try {
    for (;;) {
      await dispatcher.waitForRoutes({ ...limits, deadline: waitEnd });
      const { routes, clusterId } = dispatcher;
      try {
        return await run({ ...limits, clusterId }, routes);
      } catch (error) {
        unknownOutcome = hasCode(error, "outcome_unknown") ? error : unknownOutcome;
        await followPrimary(dispatcher, { ...limits, clusterId, deadline: waitEnd }, routes, error);
      }
    }
  } catch (error) {
    if (!unknownOutcome || hasCode(error, "outcome_unknown")) {
      throw error;
    }
    const cause = error instanceof Error ? error.cause : undefined;
    throw new QshardError("outcome_unknown", `${unknownOutcome.message}; then came: ${describeError(error)}`, {
      cause,
    });
  }
}

/** Takes the error of an operation with bound limits. It resolves if the operation must be repeated. */
async function followPrimary(dispatcher: Dispatcher, limits: Limits, routes: Routes, error: unknown): Promise<void> {
  // A node of an earlier release does not mark `not_primary` in a reply of the HTTP API.
  const isSuspect = isNotPrimary(error) || hasCode(error, "permission_denied", "cursor_expired");
  // No primary is left to find if an unrelated cluster has replaced the client's.
  const isProbed = isSuspect && dispatcher.hasOtherEndpoints && !dispatcher.otherClusterId;
  if (isProbed) {
    await probePrimary(dispatcher, limits, routes);
  }
  const hasLeft = dispatcher.hasLeftCluster(limits);
  // The nodes of a cluster learn of its stop or its promotion at different times.
  if (findInterruption(dispatcher, limits) || !(hasLeft || (isProbed && isNotPrimary(error)))) {
    throw error;
  }
  await sleep(hasLeft ? 0 : RETRY_DELAY_MS);
}

/**
 * Sends a routed query that every token may send, and that only a primary answers, even with allowStale. The dispatcher
 * holds it while another endpoint may lead to the primary. It rejects if no primary has shown itself.
 */
async function probePrimary(dispatcher: Dispatcher, limits: Limits, { owners }: Routes): Promise<void> {
  try {
    const shard = Math.floor(Math.random() * owners.length);
    await sendQuery(dispatcher, { kind: QueryKind.historyRange, shard }, limits);
  } catch (error) {
    if (!(error instanceof QshardError) || isNotPrimary(error) || isTransient(error)) {
      throw error;
    }
  }
}
