// Operations of many steps run in a node. The client sends their HTTP requests on its own connections.
import { setTimeout as sleep } from "node:timers/promises";
import { Attempts, type Effect } from "./attempts.js";
import { Call, type Limits, TIMEOUT } from "./call.js";
import { createMalformedError, Decoder, EMPTY, Encoder } from "./codec.js";
import type { Dispatcher } from "./dispatcher.js";
import { CAUSE_NOT_PRIMARY, convertToError, type ErrorCode, isTransient, QshardError } from "./errors.js";
import { CALL_ID_BYTES, CHECKSUM_BYTES, FrameType, MAX_PAYLOAD_BYTES, type Message } from "./frames.js";
import { type Link, SILENCE_TIMEOUT_MS } from "./link.js";
import { runOnPrimary } from "./primary.js";
import { findInterruption, RETRY_DELAY_MS } from "./requests.js";

const HTTP_MINOR_VERSION = 2;
const STATUS_OK = 200;

/** A request of the HTTP API. */
export interface HttpRequest {
  method?: "POST" | "GET" | "DELETE";
  /** The segments after /v1/, unescaped. */
  path: string[];
  /** A function is called for each attempt. Undefined values are left out. */
  query?: () => Record<string, string | undefined>;
  /** Anything but a Buffer is sent as JSON. Each attempt calls its `toJSON` again. */
  body?: Buffer | object;
  /** It is undefined if the request only reads. */
  effect?: Effect;
}

export interface HttpReply<Result> {
  /** The first line. */
  result: Result;
  rest: Buffer;
}

/** Each client keeps to one random node, so that clients spread over the cluster and each needs one connection. */
const selectedLinks = new WeakMap<Dispatcher, Link>();

/** Repeats a request until the primary has a result or a lasting error. After retryEnd, every error is one. */
export function callNode<Result>(
  dispatcher: Dispatcher,
  request: HttpRequest,
  limits: Limits,
  retryEnd = limits.deadline,
): Promise<HttpReply<Result>> {
  const attempts = new Attempts(request.effect);
  const run = (bound: Limits) => callNodeInCluster<Result>(dispatcher, request, attempts, bound, retryEnd);
  return runOnPrimary(dispatcher, limits, run, retryEnd).catch((error: unknown) => {
    throw attempts.explainFailure(error);
  });
}

async function callNodeInCluster<Result>(
  dispatcher: Dispatcher,
  request: HttpRequest,
  attempts: Attempts,
  limits: Limits,
  retryEnd: number,
): Promise<HttpReply<Result>> {
  for (;;) {
    attempts.requireRepeatable();
    await dispatcher.waitForRoutes({ ...limits, deadline: retryEnd });
    try {
      return await sendRequest(dispatcher, selectLink(dispatcher), request, attempts, limits);
    } catch (error) {
      if (!(error instanceof QshardError) || !isTransient(error)) {
        throw error;
      }
      if (dispatcher.otherClusterId) {
        const message = `the client's cluster was replaced by cluster ${dispatcher.otherClusterId}`;
        throw new QshardError("cursor_expired", message);
      }
      // A node that answers may still be cut off from the others.
      selectedLinks.delete(dispatcher);
      dispatcher.refreshRoutes();
      await sleep(findInterruption(dispatcher, limits) ? 0 : RETRY_DELAY_MS);
      const interruption = findInterruption(dispatcher, { ...limits, deadline: retryEnd });
      if (interruption) {
        throw new QshardError(error.code, error.message, interruption);
      }
    }
  }
}

/** Turns an error that leaves a request's effect open into `outcome_unknown`. */
export function markAmbiguous(error: unknown, subject: string): unknown {
  return error instanceof QshardError && isTransient(error)
    ? new QshardError("outcome_unknown", `${subject} may have been applied: ${error.message}`, { cause: error.cause })
    : error;
}

function selectLink(dispatcher: Dispatcher): Link {
  const now = performance.now();
  const links = dispatcher.routes.nodes.flatMap((endpoint) => dispatcher.getLink(endpoint) ?? []);
  const responsive = links.filter((link) => !link.isSuspect(now, SILENCE_TIMEOUT_MS / 3));
  const candidates = responsive.length > 0 ? responsive : links;
  const selected =
    candidates.find((link) => link === selectedLinks.get(dispatcher)) ??
    candidates[Math.floor(Math.random() * candidates.length)];
  if (!selected) {
    throw new QshardError("unavailable", "no node is up");
  }
  selectedLinks.set(dispatcher, selected);
  return selected;
}

async function sendRequest<Result>(
  dispatcher: Dispatcher,
  link: Link,
  request: HttpRequest,
  attempts: Attempts,
  limits: Limits,
): Promise<HttpReply<Result>> {
  // A node of an earlier release would close the connection.
  if (!link.connection) {
    await pollNode(dispatcher, link, { type: FrameType.routes, body: EMPTY }, limits);
  }
  if (!link.connection) {
    throw new QshardError("unavailable", `${link.endpoint} has closed the connection`);
  }
  if (link.connection.minorVersion < HTTP_MINOR_VERSION) {
    throw new QshardError("unavailable", `${link.endpoint} runs an earlier release, which does not serve this call`);
  }
  const encoded = encodeRequest(request, attempts.encodeId(link.connection.minorVersion));
  const { status, body } = await exchangeParts(dispatcher, link, encoded, limits).catch((error: unknown) => {
    attempts.recordSendFailure(error);
    throw error;
  });
  try {
    return decodeReply(status, body);
  } catch (error) {
    throw attempts.recordRefusal(error);
  }
}

/** Sends an encoded request, and joins the parts of its reply. */
async function exchangeParts(
  dispatcher: Dispatcher,
  link: Link,
  encoded: Buffer,
  limits: Limits,
): Promise<{ status: number; body: Buffer }> {
  const parts: Buffer[] = [];
  for (let body = encoded; ;) {
    const input = new Decoder(await pollNode(dispatcher, link, { type: FrameType.http, body }, limits));
    const [continuation, status] = [input.readVarint(), input.readVarint()];
    parts.push(input.readRest());
    if (continuation === 0) {
      return { status, body: Buffer.concat(parts) };
    }
    body = new Encoder().addVarint(continuation).getBytes();
  }
}

function encodeRequest({ method = "POST", path, query, body = EMPTY }: HttpRequest, id: Buffer): Buffer {
  const parameters = Object.entries(query?.() ?? {}).filter(
    (entry): entry is [string, string] => entry[1] !== undefined,
  );
  const target = `/v1/${path.map(encodeURIComponent).join("/")}?${new URLSearchParams(parameters)}`;
  const output = new Encoder().addVarint(0).addFixed(id).addBytes(method).addBytes(target);
  const encoded = output.addFixed(Buffer.isBuffer(body) ? body : Buffer.from(JSON.stringify(body))).getBytes();
  if (CALL_ID_BYTES + encoded.length + CHECKSUM_BYTES > MAX_PAYLOAD_BYTES) {
    throw new QshardError("too_large", `the request has ${encoded.length} bytes, the limit is ${MAX_PAYLOAD_BYTES}`);
  }
  return encoded;
}

function decodeReply<Result>(status: number, body: Buffer): HttpReply<Result> {
  const lineEnd = body.includes("\n") ? body.indexOf("\n") : body.length;
  let result: Result & { code: ErrorCode; message: string; not_primary?: boolean };
  try {
    result = JSON.parse(body.toString("utf8", 0, lineEnd));
  } catch {
    throw createMalformedError();
  }
  if (status !== STATUS_OK) {
    const { code, message, not_primary } = result;
    throw convertToError({ code, message, overloadCause: not_primary ? CAUSE_NOT_PRIMARY : undefined });
  }
  return { result, rest: body.subarray(lineEnd + 1) };
}

/** Makes one attempt. A node answers within a second, but its reply may take any time for as long as bytes arrive. */
async function pollNode(dispatcher: Dispatcher, link: Link, message: Message, limits: Limits): Promise<Buffer> {
  const call = new Call(message, link, limits);
  call.isLongPoll = message.type === FrameType.http;
  const checkSilence = (): void => {
    const remainingMs = link.receivedAt + SILENCE_TIMEOUT_MS - performance.now();
    if (remainingMs > 0) {
      timer = setTimeout(checkSilence, remainingMs);
    } else {
      call.fail({ code: "unavailable", message: `${link.endpoint} has not replied` }, TIMEOUT);
    }
  };
  let timer = setTimeout(checkSilence, SILENCE_TIMEOUT_MS);
  try {
    return await dispatcher.submit(call);
  } finally {
    clearTimeout(timer);
  }
}
