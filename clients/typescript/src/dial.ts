import dns from "node:dns";
import { once } from "node:events";
import http from "node:http";
import https from "node:https";
import net from "node:net";
import { json } from "node:stream/consumers";
import tls from "node:tls";
import type { Cluster } from "./cluster.js";
import { Encoder } from "./codec.js";
import { convertToError, decodeCode, describeError, type Failure, hasCode, QshardError } from "./errors.js";
import { type Frame, FrameReader, FrameType } from "./frames.js";
import { computeChecksum, loadHasher } from "./hash.js";
import type { ClientOptions } from "./types.js";

const DIAL_TIMEOUT_MS = 3000;
const PROTOCOL_VERSION = 2;
const MINOR_VERSION = 3;
/** Every node's certificate has this name. It need not have the addresses that the nodes advertise. */
const NODE_NAME = "node.qshard.internal";
const HOST_AND_PORT = /^\[?([^\s/[\]]+?)\]?:(\d{1,5})$/;
const CERTIFICATE_ERROR_CODE = /CERT|UNABLE_TO_VERIFY/;
const CHECKSUM_MEMBER = ',"crc32c":';
const WRONG_PROTOCOL = "the other side does not speak the qshard protocol, or only one side uses TLS";

/** A paused socket that has completed the handshake. Its next frames may be in the reader already. */
export interface Session {
  socket: net.Socket;
  frames: FrameReader;
  cluster: Cluster;
  minorVersion: number;
  hasChecksums: boolean;
  /** ClientOptions.allowStale. */
  allowsStale?: boolean | undefined;
}

interface DialOptions extends ClientOptions {
  lookup: net.LookupFunction;
}

interface Welcome {
  code?: number;
  message?: string;
  cluster_id?: string;
  source_cluster_id?: string;
  standby?: boolean;
  minor_version?: number;
  checksums?: boolean;
}

export function validateEndpoints({ endpoints, token, tls }: ClientOptions): void {
  if (!Array.isArray(endpoints) || endpoints.length === 0) {
    throw new QshardError("invalid_argument", "endpoints must be a non-empty array");
  }
  if (token && !tls) {
    throw new QshardError("invalid_argument", "token is set without tls, and would be sent in plaintext");
  }
  const scheme = tls ? "https://" : "http://";
  for (const endpoint of endpoints) {
    if (!HOST_AND_PORT.test(endpoint) && !(URL.canParse(endpoint) && endpoint.startsWith(scheme))) {
      const expected = `host:port or, ${tls ? "with" : "without"} tls, a URL that starts with ${scheme}`;
      throw new QshardError("invalid_argument", `endpoint is ${JSON.stringify(endpoint)}, expected ${expected}`);
    }
  }
}

/**
 * DIAL_TIMEOUT_MS begins anew after each look-up of a host. Only the resolver's own limits bound that, because a
 * silent name server adds seconds to every one.
 */
export async function dial(endpoint: string, options: ClientOptions, signal: AbortSignal): Promise<Session> {
  signal.throwIfAborted();
  const dialing = new AbortController();
  signal.addEventListener("abort", () => dialing.abort(signal.reason));
  const startTimer = () =>
    setTimeout(() => dialing.abort(new Error(`no reply for ${DIAL_TIMEOUT_MS} ms`)), DIAL_TIMEOUT_MS);
  let timer = startTimer();
  const lookup: net.LookupFunction = (host, lookupOptions, callback) => {
    clearTimeout(timer);
    const resolveHost: net.LookupFunction = options.tls?.lookup ?? dns.lookup;
    resolveHost(host, lookupOptions, (...result) => {
      if (!dialing.signal.aborted) {
        timer = startTimer();
      }
      callback(...result);
    });
  };
  try {
    return await openSession(endpoint, { ...options, lookup }, dialing.signal);
  } catch (error) {
    throw dialing.signal.reason ?? error;
  } finally {
    clearTimeout(timer);
  }
}

async function openSession(endpoint: string, options: DialOptions, signal: AbortSignal): Promise<Session> {
  await loadHasher();
  const address = HOST_AND_PORT.test(endpoint) ? endpoint : await discoverAddress(endpoint, options, signal);
  signal.throwIfAborted();
  const [, host, port] = HOST_AND_PORT.exec(address) ?? [];
  const target = { host, port: Number(port), lookup: options.lookup };
  const servername = options.tls?.servername ?? NODE_NAME;
  const socket = options.tls ? tls.connect({ ...options.tls, ...target, servername }) : net.connect(target);
  // An error between the handshake and the next listener must not end the process. A close event follows it.
  socket.setNoDelay().on("error", () => {});
  try {
    return { ...(await performHandshake(socket, options.token, signal)), allowsStale: options.allowStale };
  } catch (error) {
    socket.destroy();
    throw error;
  }
}

/** Ends the JSON object that content begins. */
function addChecksumMember(content: Buffer): Buffer {
  return Buffer.concat([content, Buffer.from(`${CHECKSUM_MEMBER}${computeChecksum(content)}}`)]);
}

export function encodeHandshake(message: object): Buffer {
  return addChecksumMember(Buffer.from(JSON.stringify(message).slice(0, -1)));
}

async function performHandshake(socket: net.Socket, token: string | undefined, signal: AbortSignal): Promise<Session> {
  // The token is written only once the certificate is verified.
  const hasTls = socket instanceof tls.TLSSocket;
  await once(socket, hasTls ? "secureConnect" : "connect", { signal });
  const versions = { protocol_version: PROTOCOL_VERSION, minor_version: MINOR_VERSION };
  const hello = encodeHandshake({ ...versions, checksums: !hasTls, token });
  socket.write(new Encoder().addUint32(hello.length).addUint8(FrameType.hello).addFixed(hello).getBytes());
  const frames = new FrameReader();
  const welcome = await new Promise<Frame>((resolve, reject) => {
    const handleData = (chunk: Buffer): void => {
      frames.addChunk(chunk);
      try {
        const frame = frames.readFrame();
        if (frame) {
          socket.pause().off("data", handleData);
          resolve(frame);
        }
      } catch {
        reject(new Error(WRONG_PROTOCOL));
      }
    };
    socket
      .on("data", handleData)
      .once("error", reject)
      .once("close", () => reject(new Error(WRONG_PROTOCOL)));
    signal.addEventListener("abort", () => reject(signal.reason));
  });
  if (welcome.type !== FrameType.welcome) {
    throw new Error(WRONG_PROTOCOL);
  }
  return { socket, frames, ...parseWelcome(welcome.payload) };
}

/** Accepts a welcome without the member, as earlier releases send it. */
function hasValidChecksum(payload: Buffer): boolean {
  const contentBytes = payload.lastIndexOf(CHECKSUM_MEMBER);
  return contentBytes < 0 || payload.equals(addChecksumMember(payload.subarray(0, contentBytes)));
}

function parseWelcome(payload: Buffer): Omit<Session, "socket" | "frames"> {
  if (!hasValidChecksum(payload)) {
    throw new Error("the welcome's checksum does not match its content");
  }
  const welcome: Welcome = JSON.parse(payload.toString());
  if (welcome.code) {
    throw convertToError({ code: decodeCode(welcome.code), message: welcome.message ?? "" });
  }
  const cluster = { id: welcome.cluster_id ?? "", sourceId: welcome.source_cluster_id, isStandby: welcome.standby };
  return { cluster, minorVersion: welcome.minor_version ?? 0, hasChecksums: !!welcome.checksums };
}

async function discoverAddress(baseUrl: string, options: DialOptions, signal: AbortSignal): Promise<string> {
  const headers = options.token ? { Authorization: `Bearer ${options.token}` } : {};
  const url = `${baseUrl.replace(/\/$/, "")}/v1/discovery`;
  const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
    (options.tls ? https : http)
      .get(url, { ...options.tls, headers, signal, agent: false, lookup: options.lookup }, resolve)
      .on("error", reject);
  });
  const reply = (await json(response).catch(() => ({}))) as { address?: string; message?: string };
  if (response.statusCode === 401 || response.statusCode === 403) {
    throw new QshardError(response.statusCode === 401 ? "unauthenticated" : "permission_denied", reply.message ?? "");
  }
  if (!reply.address) {
    throw new Error(`GET /v1/discovery returned status ${response.statusCode} and no node address`);
  }
  return reply.address;
}

/** Only a credential failure lasts. Any other refusal may come from a process that has taken a node's address. */
export function describeDialFailure(endpoint: string, error: unknown): Failure {
  const message = `connect to ${endpoint}: ${describeError(error)}`;
  if (hasCode(error, "unauthenticated", "permission_denied")) {
    return { code: error.code, message };
  }
  const isUntrusted = CERTIFICATE_ERROR_CODE.test((error as NodeJS.ErrnoException).code ?? "");
  return { code: isUntrusted ? "unauthenticated" : "unavailable", message };
}
