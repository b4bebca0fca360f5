// @ts-check
// Renders everything but the plots.

import {
  createElement, createHeading, createPartialMark, formatBytes, formatDollars, formatNumber, updateChildren,
} from "./dom.js";
import { countMissingNodes, describeRole, describeStandby, getProblemStyle, groupNodes, selectHeaviest, summarizeHealth } from "./model.js";

/**
 * @typedef {import("./model.js").AccountLoad} AccountLoad
 * @typedef {import("./model.js").ClusterStatus} ClusterStatus
 * @typedef {import("./model.js").NodeStatus} NodeStatus
 */

const MAX_LISTED_COUNT = 5;
const LEADING_ACCOUNT_COUNT = 3;
// Larger clusters get compact tiles, with the details in a tooltip.
const MAX_DETAILED_NODE_COUNT = 18;

/** @type {Record<string, string>} */
const NODE_SEVERITIES = { up: "good", draining: "warning", drained: "neutral", unknown: "bad", down: "bad", dead: "bad" };

/** @type {(severity: string, text: string) => void} */
export const renderHealth = (severity, text) => updateChildren("health", createElement("span", `badge ${severity}`, text));

/**
 * @param {ClusterStatus} status
 * @param {import("./model.js").History} history
 */
export function renderStatus(status, history) {
  const health = summarizeHealth(status);
  renderHealth(health.severity, health.text);
  const identity = `cluster ${status.cluster_id} · ${describeRole(status)} · version ${status.cluster_version} · controller ${status.controller}` +
    ` · ${status.commit_policy} policy · map ${status.map_version}` +
    (status.reported_by === status.controller ? "" : ` · reported by ${status.reported_by}`);
  updateChildren("identity", createElement("span", "", identity));
  renderProblems(status);
  renderShards(status.shard_counts, status.stop?.in_map ?? false);
  renderBill(history.projectBill(status), countMissingNodes(status));
  renderNodes(status);
}

/**
 * Shows the parts of text between backticks as code.
 * @type {(text: string) => import("./dom.js").Child[]}
 */
const formatCommands = (text) => text.split("`").map((part, index) => (index % 2 === 1 ? createElement("code", "", part) : part));

/** @type {(status: ClusterStatus) => HTMLElement[]} */
function createLossLines(status) {
  const losses = status.loss_reports.filter((loss) => !loss.acknowledged).sort((a, b) => Date.parse(b.time) - Date.parse(a.time));
  return createLines(losses.map((loss) => `${loss.time}: shard ${loss.shard} may lack writes after revision ${loss.last_revision}.`), losses.length);
}

/** @type {(lines: string[], totalCount: number) => HTMLElement[]} */
function createLines(lines, totalCount) {
  const listed = lines.slice(0, MAX_LISTED_COUNT);
  if (totalCount > listed.length) listed.push(`and ${totalCount - listed.length} more; see /v1/status.`);
  return listed.map((line) => createElement("div", "muted", line));
}

/** @param {ClusterStatus} status */
function renderProblems(status) {
  const notices = status.problems.map((problem) => createElement("div", `notice ${getProblemStyle(problem)}`,
    createElement("strong", "", problem.summary), createElement("div", "", ...formatCommands(problem.action)),
    ...(problem.kind === "loss_reported" ? createLossLines(status) : [])));
  if (status.standby) {
    notices.unshift(createElement("div", "notice neutral", createElement("strong", "", describeStandby(status.standby)),
      createElement("div", "", ...formatCommands("It refuses writes, and serves reads only with `allow_stale`."))));
  }
  if (status.failures.length > 0) {
    const lines = status.failures.map((failure) => `${failure.node}, ${failure.job}${failure.shard < 0 ? "" : ` of shard ${failure.shard}`}: ${failure.message}`);
    notices.push(createElement("div", "notice neutral", createElement("strong", "", "Failing jobs"), ...createLines(lines, status.failure_count)));
  }
  updateChildren("problems", ...notices);
}

/** @type {(counts: import("./model.js").ShardCounts, isStopped: boolean) => void} */
function renderShards(counts, isStopped) {
  const servingCount = counts.serving - counts.read_only;
  /** @type {[number, string, string, string][]} Count, label, severity and explanation. */
  const rows = [
    isStopped ? [servingCount, "stopped", "neutral", "Refuse all requests, since a switchover."]
      : [servingCount, "serving", "good", "Accept reads and writes."],
    [counts.read_only, "read-only", "bad", "Refuse all writes, because they could not be kept."],
    [counts.recovering - counts.unknown, "recovering", "warning", "A new owner is collecting the log."],
    [counts.unknown, "unknown", "neutral", "The owner is silent, and has not been replaced."],
    [counts.waiting, "waiting", "bad", "Refuse requests until a silent node returns or is declared dead."],
    [counts.under_replicated, "under-replicated", "warning", "Have fewer than three current replicas."],
    [counts.exposed, "exposed", "warning", "The death of two nodes could make them wait."],
    [counts.misplaced, "misplaced", "warning", "Replicas share a rack, or an acknowledging pair shares a feed."],
  ];
  const segments = rows.slice(0, 5).filter(([count]) => count > 0).map(([count, , severity]) => {
    const segment = createElement("div", severity);
    segment.style.flexGrow = String(count);
    return segment;
  });
  const figures = rows.map(([count, label, severity, explanation]) => {
    const figure = createElement("div", "figure",
      createElement("strong", count > 0 ? "" : "muted", formatNumber(count)),
      createElement("span", `key ${count > 0 ? severity : "neutral"}`, label));
    figure.title = explanation;
    return figure;
  });
  updateChildren("shards", createHeading("Shards", `${formatNumber(counts.total)} in total`),
    createElement("div", "bar", ...segments), createElement("div", "figures spread", ...figures));
}

/**
 * @param {ReturnType<import("./model.js").History["projectBill"]>} bill
 * @param {number} missingCount
 */
function renderBill(bill, missingCount) {
  const heading = createHeading("Projected bucket bill", "S3 Standard prices");
  if (!bill) {
    updateChildren("bill", heading, createElement("p", "muted", "Measuring…"));
    return;
  }
  const total = bill.items.reduce((sum, item) => sum + item.dollars, 0);
  const rows = bill.items.map((item) => createElement("tr", "",
    createElement("th", "", item.label),
    createElement("td", "muted", formatNumber(item.quantity) + item.unit),
    createElement("td", "", formatDollars(item.dollars))));
  updateChildren("bill", heading,
    createElement("div", "figures", createElement("div", "figure inline",
      createElement("strong", "", formatDollars(total)),
      createElement("span", "muted", `a month, at the rate of the last ${Math.round(bill.observedSeconds)} s`))),
    createElement("table", "", ...rows), ...createPartialMark(missingCount));
}

/** @type {(nodeID: string) => string} */
const getTileID = (nodeID) => `node-${encodeURIComponent(nodeID)}`;

/** @type {(nodeID: string) => HTMLElement} */
function createNodeLink(nodeID) {
  const link = createElement("a", "", nodeID);
  link.setAttribute("href", `#${getTileID(nodeID)}`);
  return link;
}

/** @param {{accounts: AccountLoad[], silent_nodes?: string[]} | string} top A string says why there is no list. */
export function renderAccounts(top) {
  const heading = createHeading("Heaviest accounts", "per second");
  if (typeof top === "string") {
    updateChildren("accounts", heading, createElement("div", "muted", top));
    return;
  }
  const columns = ["node", "writes", "reads", "written", "read", "refused attempts"];
  /** @type {(className: string, name: string, ...values: import("./dom.js").Child[]) => HTMLElement} */
  const createRow = (className, name, ...values) => {
    const cells = values.map((value) => createElement("td", "", value));
    // A narrow screen has no header row, and shows these instead.
    cells.forEach((cell, index) => cell.setAttribute("data-label", columns[index]));
    return createElement("tr", className, createElement("th", "", name), ...cells);
  };
  const rows = selectHeaviest(top.accounts, LEADING_ACCOUNT_COUNT).map((load) => createRow(
    load.refusals_per_s > 0 ? "bad state" : "", load.account, load.node ? createNodeLink(load.node) : "–",
    formatNumber(load.writes_per_s), formatNumber(load.reads_per_s), formatBytes(load.written_bytes_per_s),
    formatBytes(load.read_bytes_per_s), formatNumber(load.refusals_per_s)));
  const list = rows.length > 0
    ? createElement("table", "", createRow("muted", "account", ...columns), ...rows)
    : createElement("div", "muted", "No request has reached a serving shard in the last seconds.");
  updateChildren("accounts", heading, list, ...createPartialMark(top.silent_nodes?.length ?? 0));
}

/** @param {ClusterStatus} status */
function renderNodes(status) {
  const stateCounts = Object.keys(NODE_SEVERITIES)
    .map((state) => ({ state, count: status.nodes.filter((node) => node.state === state).length }))
    .filter(({ count }) => count > 0)
    .map(({ state, count }) => `${count} ${state}`);
  updateChildren("node-heading", createHeading("Nodes by power feed and rack", stateCounts.join(" · ")));
  const createTile = status.nodes.length <= MAX_DETAILED_NODE_COUNT ? createDetailedTile : createCompactTile;
  const failingNodes = new Set(status.failures.map((failure) => failure.node));
  /** @type {(node: NodeStatus) => string} */
  const getStyle = (node) => (node.state === "up" && failingNodes.has(node.id) ? "warning" : NODE_SEVERITIES[node.state] ?? "neutral");
  /** @type {(node: NodeStatus) => HTMLElement} */
  const createLinkedTile = (node) => {
    const tile = createTile(node, node.id === status.controller, getStyle(node));
    tile.id = getTileID(node.id);
    // :target would not match a tile that a poll has replaced.
    tile.classList.toggle("selected", location.hash === `#${tile.id}`);
    return tile;
  };
  const feeds = groupNodes(status.nodes, "feed").map(([feed, feedNodes]) => {
    const racks = groupNodes(feedNodes, "rack").map(([rack, rackNodes]) => createElement("div", "rack",
      createElement("h4", "", `rack ${rack}`),
      createElement("div", "tiles", ...rackNodes.map(createLinkedTile))));
    return createElement("div", "feed", createElement("h3", "", `feed ${feed}`), ...racks);
  });
  updateChildren("feeds", ...feeds);
}

/**
 * @param {NodeStatus} node
 * @param {boolean} isController
 * @param {string} style
 * @returns {HTMLElement}
 */
function createDetailedTile(node, isController, style) {
  const lines = [`${node.address} · owns ${formatNumber(node.owned_shards)} shards · holds ${formatNumber(node.replica_count)}`];
  lines.push(!node.silent
    ? `p99 ${formatNumber(node.commit_p99_ms)}\u00a0ms · ${formatBytes(node.unflushed_bytes)} unflushed for ${formatNumber(node.unflushed_age_ms / 1000)}\u00a0s`
    : "silent, so its figures are unknown");
  if (node.cache_needed_bytes > 0) {
    const [local, owned, successor] = [node.local_read_ratio, node.owned_warmth, node.successor_warmth]
      .map((ratio) => `${Math.floor(100 * ratio)}%`);
    lines.push(`read p99 ${formatNumber(node.read_p99_ms)}\u00a0ms · ${local} local`,
      `on disk: ${owned} of its shards, ${successor} as successor`);
  }
  const tile = createElement("div", `node detailed ${style}`,
    createElement("div", "heading",
      createElement("strong", "", node.id),
      createElement("span", "state", isController ? `controller · ${node.state}` : node.state)),
    ...lines.map((line) => createElement("div", "muted", line)));
  tile.title = `version ${node.version}, incarnation ${node.incarnation}`;
  return tile;
}

/**
 * A compact tile omits the stats that change every second, so that its tooltip stays open.
 * @param {NodeStatus} node
 * @param {boolean} isController
 * @param {string} style
 * @returns {HTMLElement}
 */
function createCompactTile(node, isController, style) {
  const tile = createElement("div", `node ${style}`,
    createElement("strong", "", isController ? `${node.id} ★` : node.id),
    node.state === "up" ? createElement("div", "muted", `owns ${node.owned_shards}`) : createElement("div", "state", node.state));
  tile.title = `${node.id}${isController ? " (controller)" : ""} at ${node.address}\n` +
    `holds ${node.replica_count} replicas\nversion ${node.version}, incarnation ${node.incarnation}`;
  return tile;
}
