import { TIMEOUT } from "./call.js";
import type { Dispatcher } from "./dispatcher.js";
import { hasCode, QshardError, requireInteger, requireText } from "./errors.js";
import { decodePage, QueryKind } from "./query.js";
import { createQueryCall, explainUnknownQuery, readPage } from "./requests.js";
import { formatRevision, parseRevision, removeTimeline, ZERO_REVISION } from "./revision.js";
import type { Revision, WaitOptions } from "./types.js";

const DEFAULT_WAIT_MS = 30_000;

export async function waitForAccount(dispatcher: Dispatcher, account: string, options: WaitOptions): Promise<Revision> {
  const after = requireText("after", options.after ?? ZERO_REVISION).toLowerCase();
  const { epoch, index, timeline } = parseRevision(after);
  const waitMs = requireInteger("waitMs", options.waitMs ?? DEFAULT_WAIT_MS, 0, Number.MAX_SAFE_INTEGER);
  const limits = { deadline: performance.now() + waitMs, signal: options.signal };
  // An owner holds a call for only a minute.
  while (performance.now() < limits.deadline) {
    const call = createQueryCall({ kind: QueryKind.wait, account, ifNotRevision: after, snapshot: timeline }, limits);
    call.isLongPoll = true;
    try {
      const { revision } = decodePage(await dispatcher.submit(call).catch(explainUnknownQuery), call.timelines);
      const isForeign = timeline !== 0n && formatRevision(epoch, index, call.timelines) !== after;
      if (removeTimeline(revision) > removeTimeline(after) || isForeign) {
        return revision;
      }
    } catch (error) {
      if (error instanceof QshardError && error.cause === TIMEOUT) {
        break;
      }
      if (!hasCode(error, "not_found") || after !== ZERO_REVISION) {
        throw error;
      }
    }
  }
  return (await readPage(dispatcher, { kind: QueryKind.account, account }, dispatcher.createLimits(options))).revision;
}
