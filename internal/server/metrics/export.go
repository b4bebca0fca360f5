package metrics

import (
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

const millisecondsPerSecond = 1000

func (e exporter) exportSnapshot(s *Snapshot) {
	e.exportNode(s)
	e.exportRequests(s)
	e.exportTiming(s)
	e.exportDurability(s)
	e.exportBucket(&s.Bucket)
	e.exportStorage(s)
	e.exportReads(s)
	e.exportReplication(s)
	e.exportFailures(s.Failures)
	e.exportStandby(s)
	if s.Cluster != nil {
		e.exportCluster(s.Cluster)
		e.exportProblems(s.Cluster.Problems)
	}
}

func (e exporter) exportNode(s *Snapshot) {
	e.sendGauge("node_info", "The node's identity. Always 1.",
		1, "node", s.NodeID, "rack", s.Rack, "feed", s.Feed, "version", s.Version)
	e.sendGauge("controller", "1 if this node is the controller.", convertBool(s.IsController))
	e.sendGauge("map_version", "Version of the node's cluster map.", float64(s.MapVersion))
	e.sendGauge("suspected_peers", "Peers that this node does not hear from.", float64(s.SuspectedPeers))
	e.sendCounter("failovers_total", "Failures of any node that this node's maps have shown.", float64(s.FailoverCount))
	if s.IsController {
		e.sendHistogram("node_stall_duration_seconds",
			"Times of up to 2 s in which no peer heard a node.", &s.StallDuration)
		e.sendGauge("silence_timeout_seconds", "Silence after which a node is marked down.", s.SilenceTimeout.Seconds())
	}
	e.sendGauge("connections", "Open connections of peers and Go clients.", float64(s.ConnectionCount))
	e.sendGauge("memory_limit_bytes", "Memory limit of the process.", float64(s.MemoryLimitBytes))
	for state, count := range map[string]int{
		status.ShardServing:    s.OwnedShards - s.RecoveringShards - s.WaitingShards,
		status.ShardRecovering: s.RecoveringShards,
		status.ShardWaiting:    s.WaitingShards,
	} {
		e.sendGauge("owned_shards", "Shards that this node owns, by state.", float64(count), "state", state)
	}
	e.sendHistogram("shard_recovery_duration_seconds",
		"Time from becoming a shard's owner to serving it.", &s.RecoveryDuration)
	if !s.CertificateExpiry.IsZero() {
		e.sendGauge("certificate_expiry_timestamp_seconds",
			"When the node's certificate or its CA expires.", float64(s.CertificateExpiry.Unix()))
	}
}

// exportRequests includes codes that never occurred, so that increase() sees the first occurrence.
func (e exporter) exportRequests(s *Snapshot) {
	for code := range record.CodeCount {
		e.sendCounter("writes_total", "Replies to write attempts, by code.",
			float64(s.WriteCounts[code]), "code", code.String())
		e.sendCounter("reads_total", "Replies to read attempts, by code.",
			float64(s.ReadCounts[code]), "code", code.String())
	}
	for outcome, count := range map[string]uint64{
		"write_refused": s.NodeStats.RefusedCount, "write_unknown": s.NodeStats.UnknownOutcomeCount,
		"read_failed": s.NodeStats.FailedReadCount,
	} {
		e.sendCounter("failed_calls_total",
			"Calls that failed after all retries, as clients reported them to this node.",
			float64(count), "outcome", outcome)
	}
	e.sendHistogram("commit_duration_seconds",
		"Time from a write's arrival at its owner to its commit.", &s.CommitLatency)
}

func (e exporter) exportDurability(s *Snapshot) {
	e.sendGauge("unflushed_bytes", "Size of the entries that are held in memory only.",
		float64(s.NodeStats.UnflushedBytes))
	e.sendGauge("unflushed_age_seconds", "Age of the oldest unflushed entry.",
		float64(s.NodeStats.UnflushedAgeMs)/millisecondsPerSecond)
	e.sendGauge("buffer_limit_bytes", "Limit of the unflushed entries.", float64(s.BufferLimitBytes))
	e.sendHistogram("flush_duration_seconds", "Duration of a log segment's PUT.", &s.FlushLatency)
	e.sendHistogram("change_delay_seconds", "Age of a shard's oldest change in a reply to a consumer.", &s.ChangeDelay)
	e.sendCounter("follower_flushes_total",
		"Flushes made as a follower because the owner did not flush in time.", float64(s.FollowerFlushCount))
}

func (e exporter) exportReplication(s *Snapshot) {
	e.sendCounter("replication_hedges_total",
		"Times that an owner turned to its witnesses because a follower was late.", float64(s.NodeStats.HedgeCount))
	for kind, count := range map[string]uint64{
		"append": s.NodeStats.AppendBytes, "hedge": s.NodeStats.HedgeBytes, "backfill": s.GapFillBytes,
	} {
		e.sendCounter("replication_bytes_total",
			"Size of the entries sent to followers, to witnesses, and to close followers' gaps.",
			float64(count), "kind", kind)
	}
	e.sendCounter("bucket_answers_total",
		"Times that the node was cut off, and answered recoveries through the bucket.", float64(s.BucketAnswerCount))
}

func (e exporter) exportFailures(failures []status.Failure) {
	counts := map[status.Job]int{}
	for _, failure := range failures {
		counts[failure.Job]++
	}
	// Prometheus reserves the label "job".
	for job, count := range counts {
		e.sendGauge("failing_jobs", "Background jobs and bucket requests of this node that keep failing, by kind.",
			float64(count), "kind", string(job))
	}
}

// exportProblems sends the highest severity of each kind.
func (e exporter) exportProblems(problems []status.Problem) {
	isSent := map[status.Kind]bool{}
	for _, problem := range problems {
		if !isSent[problem.Kind] {
			isSent[problem.Kind] = true
			e.sendGauge("cluster_problem", "1 for each problem that status lists.",
				1, "kind", string(problem.Kind), "severity", string(problem.Severity))
		}
	}
}

func (e exporter) exportBucket(b *BucketCounts) {
	for kind, count := range map[string]uint64{"put": b.Put, "get": b.Get, "list": b.List, "delete": b.Delete} {
		e.sendCounter("bucket_requests_total", "Requests sent to the bucket, by kind.", float64(count), "kind", kind)
	}
	e.sendCounter("bucket_throttled_requests_total",
		"Requests that the bucket refused for their rate.", float64(b.Throttled))
	e.sendCounter("bucket_failed_requests_total", "Bucket requests that failed.", float64(b.Failed))
	e.sendCounter("bucket_hedged_requests_total", "Bucket requests that duplicated a slow one.", float64(b.Hedged))
	e.sendCounter("bucket_uploaded_bytes_total", "Bytes sent to the bucket.", float64(b.BytesOut))
	e.sendCounter("bucket_downloaded_bytes_total", "Bytes received from the bucket.", float64(b.BytesIn))
}

func (e exporter) exportStorage(s *Snapshot) {
	e.sendGauge("memtable_bytes", "Size of the records that are not yet in tables.", float64(s.MemtableBytes))
	e.sendGauge("tables", "Tables of the owned shards.", float64(s.TableCount))
	e.sendGauge("stored_bytes", "Size of the owned shards' tables.", float64(s.NodeStats.StoredBytes))
	e.sendCounter("checkpoints_total", "Completed checkpoints.", float64(s.CheckpointCount))
	e.sendCounter("compactions_total", "Completed compactions.", float64(s.CompactionCount))
	e.sendCounter("expired_records_total", "Records deleted for their expiry.", float64(s.ExpiredRecordCount))
	e.sendCounter("cold_reads_total", "Attempts of reads and conditions that made a GET.", float64(s.ColdReadCount))
	for result, count := range map[string]uint64{"hit": s.CacheHitCount, "miss": s.CacheMissCount} {
		e.sendCounter("cache_lookups_total", "Lookups in the table cache, by result.", float64(count), "result", result)
	}
}

func (e exporter) exportReads(s *Snapshot) {
	for source := range status.ReadSourceCount {
		e.sendHistogram("read_duration_seconds",
			"Time from a read's arrival at its owner to its reply, by its slowest source.",
			&s.ReadLatencies[source], "source", source.String())
	}
	f := &s.NodeStats
	for role, warmth := range map[string]float64{"owner": f.OwnedWarmth, "successor": f.SuccessorWarmth} {
		e.sendGauge("disk_cache_warmth",
			"Share of the tables that is on disk, by the node's role.", warmth, "role", role)
	}
	e.sendGauge("disk_cache_bytes", "Size of the disk cache.", float64(f.CacheBytes))
	e.sendGauge("disk_cache_limit_bytes", "Limit of the disk cache.", float64(f.CacheLimitBytes))
	e.sendGauge("disk_cache_needed_bytes", "Limit with which all reads are local.", float64(f.CacheNeededBytes))
	e.sendGauge("disk_cache_index_bytes", "Size of the owned shards' keys and metadata.", float64(s.IndexBytes))
	e.sendGauge("disk_cache_working_set_bytes", "Size of the owned shards' metadata, first pages and most read chunks.",
		float64(s.WorkingSetBytes))
	e.sendCounter("disk_cache_fill_requests_total", "GETs that filled the disk cache.", float64(s.FillCount))
	e.sendCounter("disk_cache_fill_bytes_total", "Size of those GETs.", float64(s.FillBytes))
}

func (e exporter) exportCluster(c *status.Cluster) {
	e.sendGauge("cluster_ready", "1 if it is safe to stop one node.", convertBool(c.Ready))
	e.sendGauge("cluster_loss_reports",
		"Recoveries that may have lost acknowledged writes.", float64(c.LossReportCount))
	var newestLoss int64
	for _, report := range c.LossReports {
		newestLoss = max(newestLoss, report.Time.Unix())
	}
	e.sendGauge("cluster_last_loss_timestamp_seconds", "Time of the newest loss report, or 0.", float64(newestLoss))
	for state, count := range map[string]int{
		status.ShardServing: c.Shards.Serving, status.ShardRecovering: c.Shards.Recovering,
		status.ShardWaiting: c.Shards.Waiting,
	} {
		e.sendGauge("cluster_shards", "Shards by state.", float64(count), "state", state)
	}
	e.sendGauge("cluster_under_replicated_shards",
		"Shards with fewer than three current replicas.", float64(c.Shards.UnderReplicated))
	e.sendGauge("cluster_exposed_shards",
		"Shards that the death of two nodes could make wait.", float64(c.Shards.Exposed))
	e.sendGauge("cluster_misplaced_shards",
		"Shards with replicas that share a rack, or an acknowledging pair on one feed.", float64(c.Shards.Misplaced))

	nodeCounts := map[string]int{
		status.NodeUp: 0, status.NodeDraining: 0, status.NodeDrained: 0, status.NodeUnknown: 0, status.NodeDown: 0,
		status.NodeDead: 0,
	}
	for index := range c.Nodes {
		nodeCounts[c.Nodes[index].State]++
	}
	for state, count := range nodeCounts {
		e.sendGauge("cluster_nodes", "Nodes by state.", float64(count), "state", state)
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
