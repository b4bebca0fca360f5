import type { Limits } from "./call.js";
import { fetchChanges } from "./change-fetch.js";
import type { ChangeReply } from "./change-messages.js";
import type { Cursor, ShardPosition } from "./cursor.js";
import type { Dispatcher } from "./dispatcher.js";
import { convertToError, type Failure, isTransient, QshardError } from "./errors.js";
import { findInterruption, RETRY_DELAY_MS, retryRead } from "./requests.js";

/**
 * Starts each shard whose owner has not answered the opening at the highest position that any node knows. It waits
 * while none does, because a start at a time would skip writes if clocks were set back.
 */
export async function resolveStalledShards(dispatcher: Dispatcher, cursor: Cursor, limits: Limits): Promise<void> {
  if (listUnresolved(cursor).length > 0) {
    await retryRead(dispatcher, limits, () => gatherLowerBounds(dispatcher, cursor, limits));
  }
}

function listUnresolved(cursor: Cursor): ShardPosition[] {
  return [...cursor.positions.values()].filter(({ nextIndex }) => nextIndex === 0);
}

/** Asks every node once. It waits for a silent one only while the cursor cannot start. */
async function gatherLowerBounds(dispatcher: Dispatcher, cursor: Cursor, { deadline, signal }: Limits): Promise<void> {
  const fetches = new AbortController();
  const limits = { deadline, signal: signal ? AbortSignal.any([signal, fetches.signal]) : fetches.signal };
  const positions = listUnresolved(cursor);
  const request = { isPresent: false, sinceUs: 0, issuedUs: 0, maxCount: 1, maxBytes: 1, waitMs: 0, positions };
  const pending = new Set(dispatcher.routes.nodes.flatMap((endpoint) => dispatcher.getLink(endpoint) ?? []));
  const failures: Failure[] = [];
  let hasReply = false;
  let wake = (): void => {};
  for (const link of pending) {
    void fetchChanges(dispatcher, link, request, limits).then((result) => {
      pending.delete(link);
      if (result instanceof Error) {
        failures.push(result);
      } else if (!fetches.signal.aborted) {
        // A later reply could move the cursor past writes that follow the opening.
        hasReply = true;
        applyLowerBounds(cursor, result, failures);
      }
      wake();
    });
  }
  // No event tells of a node's silence.
  const timer = setInterval(() => wake(), RETRY_DELAY_MS);
  while ([...pending].some((link) => !link.isSilent(performance.now()) || listUnresolved(cursor).length > 0)) {
    await new Promise<void>((resolve) => {
      wake = resolve;
    });
  }
  clearInterval(timer);
  fetches.abort();
  const [unresolved] = listUnresolved(cursor);
  if (!unresolved) {
    return;
  }
  if (!hasReply && dispatcher.otherClusterId) {
    throw new QshardError(
      "cursor_expired",
      `the cursor's cluster was replaced by cluster ${dispatcher.otherClusterId}`,
    );
  }
  const message = `no reachable node knows the position of shard ${unresolved.shard}, so a cursor can only start with since`;
  const failure = failures.find((candidate) => !isTransient(candidate)) ?? { code: "unavailable", message };
  throw convertToError(failure, findInterruption(dispatcher, { deadline, signal })?.cause);
}

function applyLowerBounds(cursor: Cursor, { sections }: ChangeReply, failures: Failure[]): void {
  for (const { end, failure } of sections) {
    const position = cursor.positions.get(end.shard);
    if (failure) {
      failures.push(failure);
    } else if (position && (end.openingEpoch - position.openingEpoch || end.nextIndex - position.nextIndex) > 0) {
      Object.assign(position, end);
    }
  }
}
