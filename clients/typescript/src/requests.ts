import { setTimeout as sleep } from "node:timers/promises";
import { Call, type Limits, type Target, TIMEOUT } from "./call.js";
import type { Dispatcher } from "./dispatcher.js";
import { isTransient, QshardError } from "./errors.js";
import { FrameType } from "./frames.js";
import { decodePage, encodeQuery, type Query, QueryKind, type RowPage } from "./query.js";
import type { Write, WriteResult } from "./types.js";
import { createResultDecoder, encodeWrite } from "./write.js";

/** Separates the requests to a chosen node that has failed one. */
export const RETRY_DELAY_MS = 50;
/** What a node of cluster version 4 answers to a flag that it lacks. */
const UNKNOWN_FLAG_MESSAGE = "the write header is malformed";

export async function sendWrite(dispatcher: Dispatcher, write: Write, limits: Limits): Promise<WriteResult> {
  const call = new Call({ type: FrameType.write, body: encodeWrite(write) }, write.account, limits);
  call.hasGeneratedId = write.requestId === undefined;
  const decodeResult = createResultDecoder(write.operations ?? []);
  try {
    return decodeResult(await dispatcher.submit(call), call.timelines);
  } catch (error) {
    if (
      error instanceof QshardError &&
      error.code === "invalid_argument" &&
      error.message.endsWith(UNKNOWN_FLAG_MESSAGE)
    ) {
      throw new QshardError(
        "invalid_argument",
        "the shard's owner runs an earlier release, and this write needs cluster version 5: " +
          "upgrade all nodes and run qshard finalize-upgrade",
      );
    }
    throw error;
  }
}

/** Names the cause of a node's refusal of an atomic or a waiting read, whose kind it lacks. */
export function explainUnknownQuery(error: unknown): never {
  if (error instanceof QshardError && error.code === "invalid_argument" && /query kind \d+ is/.test(error.message)) {
    throw new QshardError(
      "invalid_argument",
      "the shard's owner runs an earlier release, which does not serve this read: upgrade all nodes",
    );
  }
  throw error;
}

export function createQueryCall(
  query: Query,
  limits: Limits,
  target: Target = query.shard ?? query.account ?? "",
): Call {
  const body = encodeQuery(query, limits.deadline - performance.now());
  const call = new Call({ type: FrameType.query, body }, target, limits);
  // The other kinds have state on the node, or are no ordinary reads of an account.
  call.identity = query.kind <= QueryKind.collections ? call.message.body.toString("latin1") : undefined;
  return call;
}

export function sendQuery(dispatcher: Dispatcher, query: Query, limits: Limits, target?: Target): Promise<Buffer> {
  return dispatcher.submit(createQueryCall(query, limits, target));
}

export async function readPage(dispatcher: Dispatcher, query: Query, limits: Limits): Promise<RowPage> {
  const call = createQueryCall(query, limits);
  return decodePage(await dispatcher.submit(call), call.timelines);
}

/** Returns what has ended a sequence of calls, if anything has. */
export function findInterruption(dispatcher: Dispatcher, { signal, deadline }: Limits): { cause: unknown } | undefined {
  const isOver = dispatcher.closeCause || signal?.aborted || performance.now() >= deadline;
  return isOver ? { cause: dispatcher.closeCause ?? signal?.reason ?? TIMEOUT } : undefined;
}

/** Repeats a read from chosen nodes, which the dispatcher does not retry. */
export async function retryRead<Result>(
  dispatcher: Dispatcher,
  limits: Limits,
  read: () => Promise<Result>,
): Promise<Result> {
  for (;;) {
    try {
      return await read();
    } catch (error) {
      if (!(error instanceof QshardError) || !isTransient(error) || findInterruption(dispatcher, limits)) {
        throw error;
      }
    }
    dispatcher.refreshRoutes();
    await sleep(RETRY_DELAY_MS);
  }
}
