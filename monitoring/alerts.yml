# Prometheus alert rules. They assume one scrape job for each cluster, scraped at least every 15 s.
groups:
  # An acknowledged write is saved, and is flushed within 5 s.
  - name: qshard-durability
    rules:
      - alert: QshardLossReported
        expr: time() - max by (job) (max_over_time(qshard_cluster_last_loss_timestamp_seconds[5m]) > 0) < 86400
        labels: { severity: critical }
        annotations:
          summary: "A recovery in the last 24 hours may have lost acknowledged writes."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardlossreported

      - alert: QshardFlushOverdue
        expr: count by (job) (qshard_unflushed_age_seconds > 5)
        labels: { severity: critical }
        annotations:
          summary: "Nodes with a write that is unflushed after 5 s: {{ $value }}."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardflushoverdue

      - alert: QshardBucketSlow
        expr: histogram_quantile(0.9, sum by (job, le) (rate(qshard_flush_duration_seconds_bucket[2m]))) > 2
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "More than 10% of flushes take over 2 s."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardbucketslow

      - alert: QshardBucketErrors
        expr: |
          (
            sum by (job) (rate(qshard_bucket_failed_requests_total[2m]))
            + sum by (job) (rate(qshard_bucket_throttled_requests_total[2m]))
          ) / sum by (job) (rate(qshard_bucket_requests_total[2m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "More than 5% of bucket requests fail or are throttled."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardbucketerrors

      - alert: QshardShardsUnderReplicated
        expr: max by (job) (qshard_cluster_under_replicated_shards) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Shards with fewer than three current replicas: {{ $value }}."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsunderreplicated

      - alert: QshardShardsMisplaced
        expr: max by (job) (qshard_cluster_misplaced_shards) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Shards with replicas that share a rack or a power feed: {{ $value }}."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsmisplaced

  # Reads see acknowledged writes, and a stale owner overwrites nothing. The protocol enforces both, so
  # these rules report what it has detected or fenced.
  - name: qshard-consistency
    rules:
      - alert: QshardDataCorrupt
        expr: |
          sum by (job) (increase(qshard_reads_total{code="data_corrupt"}[15m]))
          + sum by (job) (increase(qshard_writes_total{code="data_corrupt"}[15m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "Requests failed because a bucket object is missing or damaged."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qsharddatacorrupt

      - alert: QshardMapStale
        expr: qshard_map_version < on (job) group_left max by (job) (qshard_map_version offset 1m)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks a cluster map that is over a minute old."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardmapstale

  # A write that can't be kept safe is refused. Others are saved within 20 ms.
  - name: qshard-writes
    rules:
      - alert: QshardWritesRefused
        expr: |
          sum by (job, code) (rate(qshard_writes_total{code=~"buffer_full|unavailable|outcome_unknown"}[1m]))
          / on (job) group_left sum by (job) (rate(qshard_writes_total[1m])) > 0.01
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "More than 1% of write attempts end with {{ $labels.code }}."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardwritesrefused

      - alert: QshardBufferNearlyFull
        expr: qshard_unflushed_bytes / qshard_buffer_limit_bytes > 0.7
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The unflushed buffer of {{ $labels.instance }} is over 70% full."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardbuffernearlyfull

      - alert: QshardCommitSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(qshard_commit_duration_seconds_bucket[2m]))) > 0.02
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "More than 1% of writes take over 20 ms to commit."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardcommitslow

  # A shard whose owner dies accepts writes again within 15 s.
  - name: qshard-failover
    rules:
      # Only the controller knows of shards that have no running owner. Without one, the owners' counts remain.
      - alert: QshardShardsWaiting
        expr: |
          max by (job) (qshard_cluster_shards{state="waiting"}) > 0
          or sum by (job) (qshard_owned_shards{state="waiting"}) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Shards that refuse requests while they wait for a silent node: {{ $value }}."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardswaiting

      - alert: QshardShardsRecovering
        expr: max by (job) (qshard_cluster_shards{state="recovering"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Shards have been recovering for a minute: {{ $value }} now."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsrecovering

      # Prometheus 3 rewrites le="15" as "15.0".
      - alert: QshardFailoverSlow
        expr: |
          sum by (job) (increase(qshard_shard_recovery_duration_seconds_count[15m]))
          - sum by (job) (increase(qshard_shard_recovery_duration_seconds_bucket{le=~"15|15.0"}[15m])) > 0.5
        labels: { severity: warning }
        annotations:
          summary: "A shard took over 15 s to recover."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardfailoverslow

      - alert: QshardNoController
        expr: max by (job) (qshard_controller) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No node is the controller, so no shard can fail over."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardnocontroller

  - name: qshard-nodes
    rules:
      - alert: QshardNodeDown
        expr: max by (job) (qshard_cluster_nodes{state="down"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Silent nodes: {{ $value }}."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardnodedown

      - alert: QshardUnreachable
        expr: absent(qshard_node_info)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Prometheus can scrape no qshard node."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardunreachable

      - alert: QshardMemoryHigh
        expr: process_resident_memory_bytes / qshard_memory_limit_bytes > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses more memory than --memory-limit."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardmemoryhigh

      - alert: QshardCertificateExpiring
        expr: min by (job) (qshard_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A node certificate expires within 30 days."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardcertificateexpiring
