import type { Limits } from "./call.js";
import type { Dispatcher } from "./dispatcher.js";
import { hasCode } from "./errors.js";
import { QueryKind } from "./query.js";
import { readPage } from "./requests.js";
import type { Routes } from "./routes.js";

/** It need not exist. */
const PROBE_ACCOUNT = "qshard";

/**
 * Is for an operation whose steps depend on one cluster's shards or positions, and so cannot follow a switchover as
 * single calls do. It repeats the operation whenever the client has moved to another cluster.
 */
export async function runOnPrimary<Result>(
  dispatcher: Dispatcher,
  limits: Limits,
  run: (routes: Routes) => Promise<Result>,
): Promise<Result> {
  for (;;) {
    const routes = await dispatcher.waitForRoutes(limits);
    const { clusterId } = dispatcher;
    const outcome = run(routes);
    await outcome.catch(async (error: unknown) => {
      if (dispatcher.hasOtherEndpoints && hasCode(error, "permission_denied", "cursor_expired")) {
        // Only a routed call makes the dispatcher look for the primary, and wait for it.
        await readPage(dispatcher, { kind: QueryKind.account, account: PROBE_ACCOUNT }, limits).catch(() => {});
      }
    });
    if (dispatcher.clusterId === clusterId) {
      return outcome;
    }
  }
}
