import assert from "node:assert/strict";
import test from "node:test";

import { describeRole, describeStandby, groupNodes, History, summarizeHealth } from "../assets/model.js";
import { createNode, createStatus } from "./fixtures.js";

/**
 * Records one report of a single node each second.
 * @param {Partial<import("./fixtures.js").NodeStatus>[]} reports
 * @returns {History}
 */
function recordReports(reports) {
  const history = new History();
  reports.forEach((fields, index) => history.addSample(createStatus({ nodes: [createNode(fields)] }), index * 1000));
  return history;
}

/** @type {(history: History) => number[]} */
const getWriteTotals = (history) => history.samples.map((sample) => sample.totals.write_count);

test("the rate excludes what a node counted before the page opened", () => {
  const history = recordReports([{ write_count: 9000 }, { write_count: 9100 }, { write_count: 9300 }]);
  assert.deepEqual(history.samples.map((sample) => sample.rates?.write_count), [undefined, 100, 150]);
});

test("a restart resets a node's counts without a negative rate or a spike", () => {
  const history = recordReports([
    { write_count: 9000 }, { write_count: 9100 }, { silent: true }, { incarnation: "2", write_count: 5 }, { incarnation: "2", write_count: 25 },
  ]);
  assert.deepEqual(getWriteTotals(history), [0, 100, 100, 120]);
});

test("a new controller's missing stats add no sample and cause no spike", () => {
  const history = recordReports([{ silent: true }, { write_count: 9000 }, { silent: true }, { write_count: 9200 }]);
  assert.deepEqual(getWriteTotals(history), [0, 200]);
});

test("a silent node's last stats are not plotted", () => {
  const history = new History();
  const nodes = [createNode({ unflushed_age_ms: 200 }), createNode({ id: "n1", silent: true, unflushed_age_ms: 900 })];
  history.addSample(createStatus({ nodes }), 0);
  assert.equal(history.samples[0].unflushedAgeMs, 200);
});

test("the bill prices requests and storage for 730 hours", () => {
  const history = recordReports([{}, { bucket_write_count: 60, bucket_read_count: 100 }]);
  const bill = history.projectBill(createStatus({ nodes: [createNode({ stored_bytes: 2 ** 40 })] }));
  assert.deepEqual(bill?.items.map((item) => item.dollars.toFixed(2)), ["788.40", "105.12", "23.55"]);
});

test("the history is bounded", () => {
  assert.equal(recordReports(Array(1000).fill({})).samples.length, 600);
});

test("nodes are grouped in natural order", () => {
  const nodes = [["n10", "r2"], ["n1", "r10"], ["n2", "r2"]].map(([id, rack]) => createNode({ id, rack }));
  const groups = groupNodes(nodes, "rack").map(([rack, members]) => `${rack}: ${members.map((node) => node.id)}`);
  assert.deepEqual(groups, ["r2: n2,n10", "r10: n1"]);
});

test("the headline names the first problem, and only a cluster without any is healthy", () => {
  const loss = { kind: "loss_reported", severity: "warning", summary: "", action: "" };
  const overdue = { ...loss, kind: "flush_overdue", severity: "critical" };
  assert.deepEqual([{}, { problems: [loss] }, { problems: [overdue, loss], ready: false }].map((fields) => summarizeHealth(createStatus(fields))), [
    { severity: "good", text: "Healthy · safe to stop one node" },
    { severity: "warning", text: "Warning: loss reported · safe to stop one node" },
    { severity: "bad", text: "Critical: flush overdue · do not stop a node now" },
  ]);
});

test("a standby's lag is shown in seconds", () => {
  assert.equal(describeStandby({ source_cluster_id: "a1", state: "following", lag_ms: 1260 }), "Standby of cluster a1 · following · lag 1.3 s");
});

test("a standby shows its unknown shards and its failure", () => {
  const text = describeStandby({ source_cluster_id: "a1", state: "unknown", lag_ms: 0, unknown_shard_count: 3, failure: "shard 0: silent" });
  assert.match(text, /unknown shards: 3.*shard 0: silent/);
});

test("the role says which cluster is the primary", () => {
  assert.equal(describeRole({}), "primary");
  assert.equal(describeRole({ standby: { source_cluster_id: "a1", state: "following", lag_ms: 0 } }), "standby");
  assert.match(describeRole({ stop: { standby_cluster_id: "b2", in_map: true } }), /replaced.*b2/);
});
