// @ts-check
// Turns successive /v1/status reports into time series and a bill. It does not touch the DOM.

/**
 * @typedef {object} NodeStatus
 * @property {string} id
 * @property {string} rack
 * @property {string} feed
 * @property {string} state
 * @property {string} address
 * @property {string} incarnation
 * @property {string} version
 * @property {number} owned_shards
 * @property {number} replica_count
 * @property {boolean} silent
 * @property {number} unflushed_bytes
 * @property {number} unflushed_age_ms
 * @property {number} write_count
 * @property {number} refused_count
 * @property {number} unknown_outcome_count
 * @property {number} commit_p50_ms
 * @property {number} commit_p99_ms
 * @property {number} read_p99_ms
 * @property {number} local_read_ratio
 * @property {number} owned_warmth
 * @property {number} successor_warmth
 * @property {number} cache_needed_bytes
 * @property {number} bucket_write_count
 * @property {number} bucket_read_count
 * @property {number} stored_bytes
 * @property {number} process_cpu_seconds
 *
 * @typedef {Record<"total" | "serving" | "recovering" | "waiting" | "unknown" | "read_only" | "under_replicated" | "exposed" | "misplaced", number>} ShardCounts
 * @typedef {{shard: number, epoch: number, last_revision: string, time: string, acknowledged: boolean}} LossReport
 * @typedef {{kind: string, severity: string, summary: string, action: string}} Problem
 * @typedef {{node: string, job: string, shard: number, message: string}} Failure
 * @typedef {{source_cluster_id: string, state: string, lag_ms: number, unknown_shard_count?: number, failure?: string}} Standby
 *
 * @typedef {object} ClusterStatus
 * @property {string} cluster_id
 * @property {string} controller
 * @property {number} map_version
 * @property {number} cluster_version
 * @property {string} commit_policy
 * @property {string} reported_by
 * @property {boolean} ready
 * @property {ShardCounts} shard_counts
 * @property {NodeStatus[]} nodes
 * @property {Problem[]} problems
 * @property {Failure[]} failures
 * @property {number} failure_count
 * @property {LossReport[]} loss_reports
 * @property {Standby} [standby]
 * @property {{standby_cluster_id: string, in_map: boolean}} [stop]
 *
 * @typedef {{account: string, node?: string} & Record<`${"writes" | "reads" | "written_bytes" | "read_bytes" | "refusals"}_per_s`, number>} AccountLoad
 *
 * @typedef {Record<typeof COUNTER_NAMES[number], number>} Counters
 *
 * @typedef {object} Sample
 * @property {number} timeMs
 * @property {Counters} totals The cluster's counts since the first sample.
 * @property {Counters | null} rates Per second. The first sample has none.
 * @property {number} commitP50Ms The median over the nodes.
 * @property {number} commitP99Ms The maximum over the nodes.
 * @property {number} unflushedAgeMs The maximum over the nodes.
 * @property {number} missingCount The nodes whose stats are unknown, and so missing from the others.
 *
 * @typedef {{label: string, quantity: number, unit: string, dollars: number}} BillItem
 */

const COUNTER_NAMES = /** @type {const} */ (["write_count", "refused_count", "unknown_outcome_count", "bucket_write_count", "bucket_read_count"]);
// Ten minutes of samples span a checkpoint cycle, which the bill must average over.
const MAX_SAMPLE_COUNT = 600;
// Nodes report out of phase with the page's polls, so a rate over one interval would oscillate.
const RATE_SAMPLE_COUNT = 4;

// S3 Standard list prices.
const DOLLARS_PER_WRITE = 0.005 / 1000;
const DOLLARS_PER_READ = 0.0004 / 1000;
const DOLLARS_PER_GIB_MONTH = 0.023;
const SECONDS_PER_MONTH = 730 * 3600;

/** @type {(getValue: (name: keyof Counters) => number) => Counters} */
const buildCounters = (getValue) => /** @type {Counters} */ (Object.fromEntries(COUNTER_NAMES.map((name) => [name, getValue(name)])));

/** @type {(earlier: Sample, timeMs: number, totals: Counters) => Counters} */
const computeRates = (earlier, timeMs, totals) =>
  buildCounters((name) => (1000 * (totals[name] - earlier.totals[name])) / (timeMs - earlier.timeMs));

/** @type {(node: NodeStatus) => boolean} */
const hasStats = (node) => !node.silent;

/**
 * Counts the silent nodes that may still run and hold writes.
 * @type {(status: ClusterStatus) => number}
 */
export const countMissingNodes = (status) => status.nodes.filter((node) => node.silent && node.state !== "dead").length;

/**
 * Selects the first count accounts by each of refusals, writes, reads and bytes, the leaders first.
 * @type {(loads: AccountLoad[], count: number) => AccountLoad[]}
 */
export function selectHeaviest(loads, count) {
  /** @type {((load: AccountLoad) => number)[]} */
  const measures = [
    (load) => load.refusals_per_s,
    (load) => load.writes_per_s,
    (load) => load.reads_per_s,
    (load) => load.written_bytes_per_s + load.read_bytes_per_s,
  ];
  const rankings = measures.map((measure) => loads.filter(measure).sort((a, b) => measure(b) - measure(a)));
  const ranks = Array.from({ length: count }, (_, rank) => rankings.flatMap((ranking) => ranking[rank] ?? []));
  return [...new Set(ranks.flat())];
}

/** History is the recent samples of one cluster. */
export class History {
  /** @type {Sample[]} */
  samples = [];
  /** @type {Map<string, NodeStatus>} The last report with stats, by node ID. */
  #reports = new Map();

  /**
   * @param {ClusterStatus} status
   * @param {number} timeMs A monotonic time, later than that of the last call.
   */
  addSample(status, timeMs) {
    const nodes = status.nodes.filter(hasStats);
    // Between controllers no stats are known, which must not be plotted as an idle cluster.
    if (nodes.length === 0) return;
    const totals = buildCounters((name) => this.samples.at(-1)?.totals[name] ?? 0);
    for (const node of nodes) {
      // Counts restart with each incarnation, whose first report is only a baseline.
      const previous = this.#reports.get(node.id);
      if (previous?.incarnation === node.incarnation) {
        for (const name of COUNTER_NAMES) totals[name] += Math.max(node[name] - previous[name], 0);
      }
      this.#reports.set(node.id, node);
    }
    const earlier = this.samples.at(-RATE_SAMPLE_COUNT) ?? this.samples.at(0);
    const medians = nodes.map((node) => node.commit_p50_ms).filter((value) => value > 0).sort((a, b) => a - b);
    this.samples.push({
      timeMs,
      totals,
      rates: earlier ? computeRates(earlier, timeMs, totals) : null,
      commitP50Ms: medians[medians.length >> 1] ?? 0,
      commitP99Ms: Math.max(0, ...nodes.map((node) => node.commit_p99_ms)),
      unflushedAgeMs: Math.max(0, ...nodes.map((node) => node.unflushed_age_ms)),
      missingCount: countMissingNodes(status),
    });
    if (this.samples.length > MAX_SAMPLE_COUNT) this.samples.shift();
  }

  /**
   * Projects a month at the mean request rate of the samples. It needs two samples.
   * @param {ClusterStatus} status
   * @returns {{items: BillItem[], observedSeconds: number} | null}
   */
  projectBill(status) {
    if (this.samples.length < 2) return null;
    const first = this.samples[0];
    const last = this.samples[this.samples.length - 1];
    const { bucket_write_count: writeRate, bucket_read_count: readRate } = computeRates(first, last.timeMs, last.totals);
    const storedGiB = status.nodes.filter(hasStats).reduce((sum, node) => sum + node.stored_bytes, 0) / 2 ** 30;
    return {
      observedSeconds: (last.timeMs - first.timeMs) / 1000,
      items: [
        { label: "PUT and LIST", quantity: writeRate, unit: "/s", dollars: writeRate * SECONDS_PER_MONTH * DOLLARS_PER_WRITE },
        { label: "GET", quantity: readRate, unit: "/s", dollars: readRate * SECONDS_PER_MONTH * DOLLARS_PER_READ },
        { label: "Tables stored now", quantity: storedGiB, unit: " GiB", dollars: storedGiB * DOLLARS_PER_GIB_MONTH },
      ],
    };
  }
}

const collator = new Intl.Collator("en", { numeric: true });

/**
 * Groups nodes by one field, in natural order: n2 precedes n10.
 * @param {NodeStatus[]} nodes
 * @param {"feed" | "rack"} field
 * @returns {[string, NodeStatus[]][]}
 */
export function groupNodes(nodes, field) {
  /** @type {Map<string, NodeStatus[]>} */
  const groups = new Map();
  for (const node of nodes.toSorted((a, b) => collator.compare(a[field], b[field]) || collator.compare(a.id, b.id))) {
    const group = groups.get(node[field]) ?? [];
    group.push(node);
    groups.set(node[field], group);
  }
  return [...groups];
}

/** @type {(standby: Standby) => string} */
export const describeStandby = ({ source_cluster_id: source, state, lag_ms: lagMs, unknown_shard_count: unknownCount, failure }) =>
  `Standby of cluster ${source} · ${state} · lag ${(lagMs / 1000).toFixed(1)} s` +
  (unknownCount ? ` · unknown shards: ${unknownCount}` : "") + (failure ? ` · a pull has failed for ${failure}` : "");

/** @type {(status: Pick<ClusterStatus, "standby" | "stop">) => string} */
export function describeRole({ standby, stop }) {
  if (standby) return "standby";
  return stop ? `replaced as primary by cluster ${stop.standby_cluster_id}` : "primary";
}

/** @type {(problem: Problem) => "warning" | "bad"} */
export const getProblemStyle = (problem) => (problem.severity === "critical" ? "bad" : "warning");

/**
 * Names the first problem, which is the most urgent.
 * @param {ClusterStatus} status
 * @returns {{severity: "good" | "warning" | "bad", text: string}}
 */
export function summarizeHealth(status) {
  const first = status.problems.at(0);
  const advice = status.ready ? "safe to stop one node" : "do not stop a node now";
  if (!first) return { severity: "good", text: `Healthy · ${advice}` };
  const severity = first.severity.charAt(0).toUpperCase() + first.severity.slice(1);
  return { severity: getProblemStyle(first), text: `${severity}: ${first.kind.replaceAll("_", " ")} · ${advice}` };
}
