// Builds status reports for tests.

/**
 * @typedef {import("../assets/model.js").NodeStatus} NodeStatus
 * @typedef {import("../assets/model.js").ClusterStatus} ClusterStatus
 */

/** @type {(fields: Partial<NodeStatus>) => NodeStatus} */
export const createNode = (fields) => ({
  id: "n0", rack: "r0", feed: "f0", state: "up", address: "127.0.0.1:7528", incarnation: "1", version: "v1", silent: false,
  owned_shards: 1, replica_count: 3, unflushed_bytes: 0, unflushed_age_ms: 0, write_count: 0, refused_count: 0, unknown_outcome_count: 0,
  read_p99_ms: 0, local_read_ratio: 1, owned_warmth: 1, successor_warmth: 1, cache_needed_bytes: 0,
  commit_p50_ms: 0, commit_p99_ms: 0, bucket_write_count: 0, bucket_read_count: 0, stored_bytes: 0, process_cpu_seconds: 1,
  ...fields,
});

/** @type {(fields: Partial<ClusterStatus>) => ClusterStatus} */
export const createStatus = (fields) => ({
  cluster_id: "c", controller: "n0", reported_by: "n0", map_version: 1, cluster_version: 3, commit_policy: "in-sync", ready: true,
  shard_counts: { total: 8, serving: 8, recovering: 0, waiting: 0, unknown: 0, read_only: 0, under_replicated: 0, exposed: 0, misplaced: 0 },
  nodes: [], problems: [], loss_reports: [], failures: [], failure_count: 0,
  ...fields,
});
