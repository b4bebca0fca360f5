import { Call, TIMEOUT } from "./call.js";
import { type ChangeReply, type ChangeRequest, decodeChangeReply, encodeChangeRequest } from "./change-messages.js";
import type { Dispatcher } from "./dispatcher.js";
import type { QshardError } from "./errors.js";
import { FrameType } from "./frames.js";
import { type Link, SILENCE_TIMEOUT_MS } from "./link.js";

/** Sends one request for changes to one node. It returns a failure instead of throwing it. */
export function fetchChanges(
  dispatcher: Dispatcher,
  link: Link,
  request: ChangeRequest,
  { deadline, signal }: { deadline: number; signal: AbortSignal },
): Promise<ChangeReply | QshardError> {
  // The link does not watch a long poll. A reply may take any time for as long as bytes arrive.
  const silence = new AbortController();
  const checkSilence = (): void => {
    const remainingMs = link.receivedAt + SILENCE_TIMEOUT_MS - performance.now();
    if (remainingMs > 0) {
      timer = setTimeout(checkSilence, remainingMs);
    } else {
      silence.abort(TIMEOUT);
    }
  };
  let timer = setTimeout(checkSilence, request.waitMs + SILENCE_TIMEOUT_MS);
  const limits = { deadline, signal: AbortSignal.any([signal, silence.signal]) };
  const call = new Call({ type: FrameType.changes, body: encodeChangeRequest(request) }, link, limits);
  call.isLongPoll = request.waitMs > 0;
  return dispatcher
    .submit(call)
    .then((body) => decodeChangeReply(body, call.timelines))
    .catch((error: QshardError) => error)
    .finally(() => clearTimeout(timer));
}
