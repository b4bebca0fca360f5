import { Call, type CallHolder, type Limits, TIMEOUT } from "./call.js";
import { type Cluster, isRelated, isSuperseded } from "./cluster.js";
import { EMPTY } from "./codec.js";
import type { Connection } from "./connection.js";
import { dial, type Session, validateEndpoints } from "./dial.js";
import { type Failure, QshardError, requireInteger } from "./errors.js";
import { FailureReporter } from "./failure-report.js";
import { FrameType, type Message } from "./frames.js";
import { selectShard } from "./hash.js";
import { Link, type LinkOwner, PING_DELAY_MS, SILENCE_TIMEOUT_MS } from "./link.js";
import { MIN_BACKOFF_MS } from "./retry.js";
import { applyRouteUpdate, NO_ROUTES, type Routes } from "./routes.js";
import { SharedReads } from "./sharing.js";
import { RouteSubscription, type SubscriptionOwner } from "./subscription.js";
import type { CallOptions, ClientOptions } from "./types.js";

const DEFAULT_TIMEOUT_MS = 20_000;
const DEFAULT_MAX_PENDING_BYTES = 256 << 20;
/** A call with this message is never sent. It succeeds as soon as it could be routed. */
const ROUTE_WAIT: Message = { type: FrameType.routes, body: EMPTY };
const CLUSTER_LEFT: Failure = {
  code: "cursor_expired",
  message: "the call depends on the cluster from before a switchover or a promotion",
};

/** Holds the pending calls of a client, each on the link of its shard's owner, or on none while there is no owner. */
export class Dispatcher implements LinkOwner, SubscriptionOwner {
  routes: Routes = NO_ROUTES;
  closeCause: Error | undefined;

  /** That of the routes and all connections. It last refused a call as not the primary at notPrimaryAt. */
  #cluster: Cluster = { id: "" };
  #notPrimaryAt = Number.NEGATIVE_INFINITY;
  /** The cluster ID of each endpoint's last welcome. */
  readonly #endpointClusterIds = new Map<string, string>();
  readonly #options: ClientOptions;
  readonly #maxPendingBytes: number;
  readonly #links = new Map<string, Link>();
  /** In the order of submission. */
  readonly #calls = new Set<Call>();
  /** Calls that share a signal share a listener, since an EventTarget is slow with many. */
  readonly #callsBySignal = new Map<AbortSignal, Set<Call>>();
  readonly #subscription = new RouteSubscription(this);
  readonly #failures = new FailureReporter(this);
  readonly #sharedReads = new SharedReads((request) => this.submit(request));
  readonly #unroutedCalls = new Set<Call>();
  #unroutedCost = 0;
  /** The connections that were open when the routes were adopted. */
  #routeConnections = new WeakSet<Connection>();
  /** An endpoint whose every dial since `detectedAt` has reached another cluster, while no link had a connection. */
  #mismatch: { endpoint: string; clusterId: string; detectedAt: number } | undefined;
  /** Runs while any call is pending. */
  #timer: NodeJS.Timeout | undefined;
  /** A lower bound of all calls' deadline and retryAt. */
  #sweepAt = Number.POSITIVE_INFINITY;

  constructor(options: ClientOptions) {
    validateEndpoints(options);
    const { maxPendingBytes = DEFAULT_MAX_PENDING_BYTES } = options;
    this.#options = { ...options, token: options.token?.trim() };
    this.#maxPendingBytes = requireInteger("maxPendingBytes", maxPendingBytes, 1, Number.MAX_SAFE_INTEGER);
    this.#addLinks(options.endpoints);
  }

  get clusterId(): string {
    return this.#cluster.id;
  }

  /** Whether the cluster is a standby, or was promoted from one. */
  get hasSource(): boolean {
    return Boolean(this.#cluster.sourceId);
  }

  /** Whether any endpoint may belong to another cluster. */
  get hasOtherEndpoints(): boolean {
    return this.#listOtherEndpoints().length > 0;
  }

  /**
   * The cluster that an endpoint answers for, once a dial of every other node has failed. The first alone is
   * transient: any process may take the address of a node that has left.
   */
  get otherClusterId(): string | undefined {
    const mismatch = this.#mismatch;
    const isReplaced = mismatch && this.listLinks().every((link) => link.hasFailedSince(mismatch.detectedAt));
    return isReplaced ? mismatch.clusterId : undefined;
  }

  /**
   * The map version that new routes must exceed. Once no connection is as old as the routes, the cluster may have
   * started on an earlier copy of its bucket, with lower versions.
   */
  get knownMapVersion(): number {
    const isCurrent = this.listLinks().some(({ connection }) => connection && this.#routeConnections.has(connection));
    return isCurrent ? this.routes.mapVersion : 0;
  }

  hasLeftCluster({ clusterId }: Limits): boolean {
    return Boolean(clusterId) && clusterId !== this.clusterId;
  }

  createLimits({ signal, timeoutMs = this.#options.timeoutMs ?? DEFAULT_TIMEOUT_MS }: CallOptions): Limits {
    if (typeof timeoutMs !== "number" || !(timeoutMs > 0)) {
      throw new QshardError("invalid_argument", `timeoutMs is ${timeoutMs}, expected a positive number`);
    }
    return { deadline: performance.now() + timeoutMs, signal };
  }

  submit(call: Call): Promise<Buffer> {
    const { signal, deadline } = call.limits;
    const link = this.#resolveLink(call);
    if (this.closeCause || signal?.aborted) {
      call.fail({ code: "unavailable", message: "the call was not sent" }, this.closeCause ?? signal?.reason);
    } else if (this.hasLeftCluster(call.limits)) {
      call.fail(CLUSTER_LEFT);
    } else if (call.isRouted && !this.#hasCapacity(call, link)) {
      const message = `the calls that wait for one node exceed maxPendingBytes (${this.#maxPendingBytes})`;
      call.onFinish = this.#forgetCall;
      call.fail({ code: "buffer_full", message });
    } else {
      this.#trackCall(call);
      if (!call.batch) {
        this.#assignCall(call, link);
      }
      this.scheduleSweep(deadline);
    }
    return call.result;
  }

  async waitForRoutes(limits: Limits): Promise<Routes> {
    // The call fails if the limits name another cluster.
    while (this.routes === NO_ROUTES || this.hasLeftCluster(limits)) {
      await this.submit(new Call(ROUTE_WAIT, 0, limits));
    }
    return this.routes;
  }

  close(): void {
    this.closeCause ??= new Error("the client is closed");
    for (const call of this.#calls) {
      call.fail({ code: "unavailable", message: this.closeCause.message }, this.closeCause);
    }
    for (const link of this.#links.values()) {
      link.close(this.closeCause.message);
    }
    this.#failures.stop();
  }

  getLink(endpoint: string | undefined): Link | undefined {
    return endpoint === undefined ? undefined : this.#links.get(endpoint);
  }

  listLinks(): Link[] {
    return [...this.#links.values()];
  }

  listCalls(link: Link | undefined): Call[] {
    return [...this.#calls].filter((call) => call.link === link && !call.batch);
  }

  async dial(endpoint: string, signal: AbortSignal): Promise<Session> {
    const session = await dial(endpoint, this.#options, signal).catch((error: unknown) => {
      if (this.#mismatch?.endpoint === endpoint) {
        this.#mismatch = undefined;
      }
      throw error;
    });
    const found = session.cluster;
    if (this.#options.endpoints.includes(endpoint)) {
      this.#endpointClusterIds.set(endpoint, found.id);
    }
    if (isSuperseded(this.#cluster, found, performance.now() - this.#notPrimaryAt < SILENCE_TIMEOUT_MS)) {
      this.#moveToCluster(found, endpoint);
    } else if (this.clusterId && found.id !== this.clusterId) {
      session.socket.destroy();
      if (!isRelated(this.#cluster, found)) {
        this.#recordMismatch(endpoint, found.id);
      }
      throw new Error(`the node belongs to cluster ${found.id}, expected ${this.clusterId}`);
    }
    // A node may have yet to learn of the promotion.
    if (!this.#cluster.sourceId || this.#cluster.isStandby) {
      this.#cluster = found;
    }
    this.#mismatch = undefined;
    return session;
  }

  isInOtherCluster({ endpoint }: Link): boolean {
    return (this.#endpointClusterIds.get(endpoint) || this.clusterId) !== this.clusterId;
  }

  /** Dials the endpoints that may belong to another cluster. */
  searchOtherCluster(): void {
    for (const endpoint of this.#listOtherEndpoints()) {
      this.getLink(endpoint)?.maybeDial();
    }
  }

  handleNotPrimary(): boolean {
    this.#notPrimaryAt = performance.now();
    this.searchOtherCluster();
    return this.hasOtherEndpoints;
  }

  scheduleSweep(at: number): void {
    this.#sweepAt = Math.min(this.#sweepAt, at);
    this.#timer ??= setInterval(() => this.#advance(), MIN_BACKOFF_MS);
  }

  revalidateRoutes(): void {
    this.#subscription.revalidateRoutes();
  }

  /** Is for a caller whose calls to chosen nodes have failed, and so may have none pending. */
  refreshRoutes(): void {
    this.revalidateRoutes();
    this.#subscription.advance(performance.now());
  }

  handleAnnouncement(link: Link, mapVersion: number): void {
    this.#subscription.handleAnnouncement(link, mapVersion);
  }

  handleRouteUpdate(link: Link, update: Buffer): void {
    const routes = applyRouteUpdate(this.routes, update);
    if (typeof routes === "number") {
      // Another node's update came between. A new request names the right base.
      this.handleAnnouncement(link, routes);
    } else {
      this.adoptRoutes(routes);
    }
  }

  /** Moves every call whose owner has changed, in order and with no backoff. */
  adoptRoutes(routes: Routes): void {
    // A node whose version is below the one in a request echoes the client's routes, which confirms nothing.
    const isEcho = routes.mapVersion === this.routes.mapVersion && routes.digest === this.routes.digest;
    if (isEcho || routes.mapVersion <= this.knownMapVersion) {
      return;
    }
    this.routes = routes;
    this.#routeConnections = new WeakSet(this.listLinks().flatMap((link) => link.connection ?? []));
    this.#addLinks(routes.nodes);
    for (const call of this.#calls) {
      const link = this.#resolveLink(call);
      if (call.message === ROUTE_WAIT) {
        call.succeed(EMPTY);
      } else if (link !== call.link && !call.batch) {
        this.#unassignCall(call);
        this.#assignCall(call, link);
      }
    }
    for (const link of this.#links.values()) {
      if (!routes.nodes.includes(link.endpoint) && !this.#options.endpoints.includes(link.endpoint)) {
        this.#retireLink(link);
      }
    }
  }

  #listOtherEndpoints(): string[] {
    return this.#options.endpoints.filter((endpoint) => this.#endpointClusterIds.get(endpoint) !== this.clusterId);
  }

  /** Takes all routed calls from their links, and asks the endpoint first for the routes of found. */
  #moveToCluster(found: Cluster, endpoint: string): void {
    this.#cluster = found;
    this.routes = NO_ROUTES;
    for (const call of this.#calls) {
      if (this.hasLeftCluster(call.limits)) {
        call.fail(CLUSTER_LEFT);
      } else if (call.isRouted && call.link) {
        this.#unassignCall(call);
        this.#assignCall(call, undefined);
      }
    }
    for (const link of this.#links.values()) {
      if (link.endpoint === endpoint) {
        this.#subscription.restartAt(link);
      } else {
        link.close("the client has moved to another cluster");
      }
    }
  }

  #recordMismatch(endpoint: string, clusterId: string): void {
    const links = this.listLinks();
    // A node without a map has no cluster ID.
    const isRelevant = clusterId && this.#options.endpoints.includes(endpoint);
    if (isRelevant && !this.#mismatch && !links.some((link) => link.connection)) {
      this.#mismatch = { endpoint, clusterId, detectedAt: performance.now() };
      for (const link of links) {
        link.dialNode();
      }
    }
  }

  #addLinks(endpoints: readonly string[]): void {
    for (const endpoint of endpoints) {
      this.#links.set(endpoint, this.#links.get(endpoint) ?? new Link(endpoint, this));
    }
  }

  #retireLink(link: Link): void {
    const message = `${link.endpoint} has left the cluster`;
    this.#links.delete(link.endpoint);
    for (const call of this.listCalls(link)) {
      call.fail({ code: "unavailable", message });
    }
    link.close(message);
  }

  #hasCapacity(call: Call, link: CallHolder | undefined): boolean {
    if (this.#sharedReads.mustWait(call)) {
      return this.#sharedReads.waitingCost < this.#maxPendingBytes;
    }
    return link ? link.hasCapacity(call, this.#maxPendingBytes) : this.#unroutedCost < this.#maxPendingBytes;
  }

  /** Sets the shard of a routed call, once there are routes. */
  #resolveLink(call: Call): CallHolder | undefined {
    const { target } = call;
    const { owners } = this.routes;
    if (typeof target === "object") {
      return target;
    }
    if (owners.length === 0) {
      return undefined;
    }
    call.shard = typeof target === "number" ? target : selectShard(target, owners.length);
    return this.getLink(owners[call.shard]);
  }

  #assignCall(call: Call, link: CallHolder | undefined): void {
    if (link) {
      link.attach(call);
    } else {
      this.#unroutedCalls.add(call);
      this.#unroutedCost += call.cost;
    }
  }

  #unassignCall(call: Call): void {
    call.link?.detach(call);
    if (this.#unroutedCalls.has(call)) {
      this.#unroutedCalls.delete(call);
      this.#unroutedCost -= call.cost;
    }
  }

  #trackCall(call: Call): void {
    const { signal } = call.limits;
    call.onFinish = this.#forgetCall;
    this.#calls.add(call);
    if (call.identity !== undefined) {
      this.#sharedReads.add(call);
    }
    if (signal) {
      this.#callsBySignal.set(signal, (this.#callsBySignal.get(signal) ?? new Set<Call>()).add(call));
      signal.addEventListener("abort", this.#handleAbort);
    }
  }

  readonly #forgetCall = (call: Call, error?: QshardError): void => {
    const { signal } = call.limits;
    const siblings = signal && this.#callsBySignal.get(signal);
    this.#calls.delete(call);
    this.#unassignCall(call);
    siblings?.delete(call);
    if (signal && siblings?.size === 0) {
      this.#callsBySignal.delete(signal);
      signal.removeEventListener("abort", this.#handleAbort);
    }
    this.#sharedReads.remove(call);
    if (error && !call.isLongPoll) {
      this.#failures.countFailure(call, error);
    }
  };

  readonly #handleAbort = (event: Event): void => {
    const signal = event.target as AbortSignal;
    for (const call of this.#callsBySignal.get(signal) ?? []) {
      call.fail(this.#explainDelay(call), signal.reason);
    }
  };

  #explainDelay(call: Call): Failure {
    const { lastFailure, link } = this.#sharedReads.findRequest(call);
    const holder = call.isLongPoll ? this.getLink(link?.endpoint) : undefined;
    const isHeld = holder?.connection && !holder.isSuspect(performance.now(), PING_DELAY_MS);
    const delay = isHeld ? "still held the call, which waits for a change" : "has not replied";
    const fallback = link ? `${link.endpoint} ${delay}` : "no owner of the shard is known";
    return lastFailure ?? { code: "unavailable", message: (link ?? this.#subscription).failure?.message ?? fallback };
  }

  #advance(): void {
    const now = performance.now();
    if (now >= this.#sweepAt) {
      this.#sweepCalls(now);
    }
    this.#sharedReads.advance(now);
    for (const link of this.#links.values()) {
      link.advance(now);
    }
    if (this.#unroutedCalls.size > 0) {
      this.revalidateRoutes();
    }
    // Requests for routes alone lead to no further ones, so an idle client falls silent.
    if (this.#calls.size > this.#subscription.requestCount) {
      this.#subscription.advance(now);
    } else if (this.#calls.size === 0) {
      clearInterval(this.#timer);
      this.#timer = undefined;
    }
  }

  /** Expires calls and ends backoffs. One pass costs less than a timer for each call. */
  #sweepCalls(now: number): void {
    this.#sweepAt = Number.POSITIVE_INFINITY;
    for (const call of this.#calls) {
      if (now >= call.limits.deadline) {
        call.fail(this.#explainDelay(call), TIMEOUT);
        continue;
      }
      if (now >= call.retryAt) {
        call.retryAt = Number.POSITIVE_INFINITY;
        call.budget?.calls.add(call);
      }
      this.#sweepAt = Math.min(this.#sweepAt, call.limits.deadline, call.retryAt);
    }
  }
}
