import { once } from "node:events";
import net from "node:net";
import type { TestContext } from "node:test";
import { Decoder, EMPTY, Encoder } from "../src/codec.js";
import { encodeHandshake } from "../src/dial.js";
import {
  addHeaderCheck,
  CALL_ID_BYTES,
  computeFrameChecksum,
  type Frame,
  FrameReader,
  FrameType,
  getCreditCost,
} from "../src/frames.js";
import { REQUEST_ID_BYTES } from "../src/request-id.js";
import { waitUntil } from "./support.js";

export const Code = {
  invalidArgument: 1,
  permissionDenied: 4,
  notFound: 5,
  conditionFailed: 6,
  bufferFull: 7,
  unavailable: 8,
  outcomeUnknown: 9,
  requestExpired: 10,
  dataCorrupt: 11,
  notOwner: 12,
  cursorExpired: 13,
} as const;

export const SHARD_COUNT = 4;

const socketsWithChecksums = new WeakSet<net.Socket>();

function encodeFrame(socket: net.Socket, type: number, content: Buffer): Buffer {
  const checksum = socketsWithChecksums.has(socket) && new Encoder().addUint32(computeFrameChecksum(type, content));
  const payload = checksum ? Buffer.concat([content, checksum.getBytes()]) : content;
  const sizeField = checksum ? addHeaderCheck(payload.length, type) : payload.length;
  return new Encoder().addUint32(sizeField).addUint8(type).addFixed(payload).getBytes();
}

function sendFrame(socket: net.Socket, type: number, payload: Buffer): void {
  socket.write(encodeFrame(socket, type, payload));
}

function encodeNumber(value: number): Buffer {
  return new Encoder().addUint64(BigInt(value)).getBytes();
}

export class Request {
  readonly type: number;
  readonly callId: Buffer;
  readonly body: Buffer;
  readonly socket: net.Socket;

  constructor({ type, payload }: Frame, socket: net.Socket) {
    this.type = type;
    this.callId = payload.subarray(0, CALL_ID_BYTES);
    this.body = payload.subarray(CALL_ID_BYTES);
    this.socket = socket;
  }

  get cost(): number {
    return getCreditCost(this);
  }

  encodeReplyFrame(body: Buffer, code = 0): Buffer {
    return encodeFrame(this.socket, FrameType.reply, Buffer.concat([this.callId, Buffer.of(code), body]));
  }

  reply(body: Buffer, code = 0): void {
    this.socket.write(this.encodeReplyFrame(body, code));
  }

  /** Decodes a write without conditions, up to its first key. */
  decodeWrite(): { account: string; firstKey: string } {
    const input = new Decoder(this.body.subarray(REQUEST_ID_BYTES + 1));
    const [account] = [input.readString(), input.readVarint(), input.readUint8(), input.readString()];
    return { account, firstKey: input.readString() };
  }

  /** Decodes the first frame of an HTTP request. */
  decodeHttp(): { target: string; body: string } {
    const input = new Decoder(this.body);
    const [, , target] = [input.readVarint(), input.readString(), input.readString()];
    return { target, body: input.readRest().toString() };
  }

  replyWithPart(text: string, status = 200, continuation = 0): void {
    this.reply(new Encoder().addVarint(continuation).addVarint(status).addFixed(Buffer.from(text)).getBytes());
  }

  refuse(code: number): void {
    this.reply(Buffer.alloc(4, 0xff), code);
  }

  refuseAsNotPrimary(): void {
    const [causeFlag, notPrimaryCause] = [0x80, 5];
    this.reply(new Encoder().addUint8(notPrimaryCause).addUint32(0).getBytes(), Code.permissionDenied | causeFlag);
  }

  refuseBeforeHorizon(advanceMs: number): void {
    const [causeFlag, horizonCause] = [0x80, 8];
    this.reply(new Encoder().addUint8(horizonCause).addUint32(advanceMs).getBytes(), Code.requestExpired | causeFlag);
  }

  refuseForRecovery(): void {
    const [causeFlag, shardCause] = [0x80, 3];
    this.reply(new Encoder().addUint8(shardCause).addUint32(0).getBytes(), Code.unavailable | causeFlag);
  }
}

/** A node of a cluster with SHARD_COUNT shards. It answers handshakes and routes, and leaves the rest to the test. */
export class ScriptedNode {
  address = "";
  clusterId = "scripted";
  sourceClusterId: string | undefined;
  isStandby = false;
  minorVersion = 1;
  connectionCount = 0;
  /** A paused node ignores every frame. */
  isPaused = false;
  readonly requests: Request[] = [];
  onRequest: (request: Request) => unknown = (request) => this.requests.push(request);
  /** Stands for the network between the node and the client, for welcomes and routes. */
  alterFrame = (frame: Buffer): Buffer => frame;
  readonly canceledIds: Buffer[] = [];
  readonly reports: unknown[] = [];
  #creditLimit = Number.MAX_SAFE_INTEGER;
  #mapVersion = 0;
  #routes = EMPTY;
  readonly #sockets = new Set<net.Socket>();

  static async start(context: TestContext): Promise<ScriptedNode> {
    const node = new ScriptedNode();
    const server = net.createServer({ noDelay: true }, (socket) => node.#serve(socket)).listen(0, "127.0.0.1");
    await once(server, "listening");
    node.address = `127.0.0.1:${(server.address() as net.AddressInfo).port}`;
    context.after(() => server.close());
    return node;
  }

  async receiveRequest(): Promise<Request> {
    await waitUntil(() => this.requests.length > 0);
    return this.requests.shift() as Request;
  }

  closeConnections(): void {
    for (const socket of this.#sockets) {
      socket.destroy();
    }
  }

  grantCredit(limit: number): void {
    this.#creditLimit = limit;
    this.broadcastFrame(FrameType.credit, encodeNumber(limit));
  }

  /** owners has each shard's index in nodes, plus 1. By default the first node owns all shards. */
  publishRoutes(nodes: ScriptedNode[], mapVersion = this.#mapVersion + 1, owners = Array(SHARD_COUNT).fill(1)): void {
    this.#mapVersion = mapVersion;
    const output = new Encoder().addUint64(BigInt(this.#mapVersion));
    if (this.minorVersion > 0) {
      output.addUint64(BigInt(this.#mapVersion)).addUint64(0n);
    }
    output.addVarint(nodes.length);
    for (const { address } of nodes) {
      output
        .addFixed(this.minorVersion > 0 ? Buffer.of(0) : EMPTY)
        .addBytes("id")
        .addBytes(address);
    }
    this.#routes = output.addVarint(1).addVarint(SHARD_COUNT).addFixed(Buffer.from(owners)).getBytes();
    this.broadcastFrame(FrameType.mapVersion, encodeNumber(this.#mapVersion));
  }

  broadcastFrame(type: number, payload: Buffer): void {
    for (const socket of this.#sockets) {
      sendFrame(socket, type, payload);
    }
  }

  #serve(socket: net.Socket): void {
    const frames = new FrameReader();
    this.connectionCount++;
    socket.on("error", () => {}).on("close", () => this.#sockets.delete(socket));
    socket.on("data", (chunk: Buffer) => {
      frames.addChunk(chunk);
      for (let frame = frames.readFrame(); frame && !this.isPaused; frame = frames.readFrame()) {
        this.#handleRequest(new Request(frame, socket));
        frames.hasChecksums = socketsWithChecksums.has(socket);
      }
    });
  }

  #handleRequest(request: Request): void {
    if (request.type === FrameType.hello) {
      const checksums = this.minorVersion > 0 && request.body.includes('"checksums":true');
      const identity = { cluster_id: this.clusterId, http_url: `http://${this.address}` };
      const role = { source_cluster_id: this.sourceClusterId, standby: this.isStandby };
      const welcome = { ...identity, ...role, minor_version: this.minorVersion, checksums };
      request.socket.write(this.alterFrame(encodeFrame(request.socket, FrameType.welcome, encodeHandshake(welcome))));
      if (checksums) {
        socketsWithChecksums.add(request.socket);
      }
      this.#sockets.add(request.socket);
      if (this.minorVersion > 0) {
        this.grantCredit(this.#creditLimit);
      }
    } else if (request.type >= FrameType.credit && this.minorVersion === 0) {
      throw new Error(`a node with minor version 0 got frame type ${request.type}`);
    } else if (request.type === FrameType.routes || request.type === FrameType.subscribe) {
      request.socket.write(this.alterFrame(request.encodeReplyFrame(this.#routes)));
    } else if (request.type === FrameType.ping) {
      request.reply(EMPTY);
    } else if (request.type === FrameType.cancel) {
      this.canceledIds.push(request.callId);
    } else if (request.type === FrameType.admin) {
      this.reports.push(JSON.parse(request.body.toString()));
      request.reply(Buffer.from("{}"));
    } else {
      this.onRequest(request);
    }
  }
}
