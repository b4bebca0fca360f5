# Prometheus alert rules. They assume one scrape job for each cluster, scraped at least every 15 s.
groups:
  # One rule for each kind of problem that `qshard status` lists. Status has the details and the action.
  # keep_firing_for spans a change of controller. A rule with no fixed severity takes that of the problem.
  - name: qshard-problems
    rules:
      - alert: QshardDataCorrupt
        expr: max by (job) (qshard_cluster_problem{kind="data_corrupt"})
        keep_firing_for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A bucket object is missing, damaged, stale or from another cluster."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qsharddatacorrupt

      - alert: QshardFlushOverdue
        expr: max by (job) (qshard_cluster_problem{kind="flush_overdue"}) or max by (job) (qshard_unflushed_age_seconds > 5)
        keep_firing_for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Acknowledged writes are overdue for their flush. Restart nothing."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardflushoverdue

      - alert: QshardBucketErrors
        expr: max by (job, severity) (qshard_cluster_problem{kind="bucket_errors"})
        for: 30s
        keep_firing_for: 30s
        labels: { severity: '{{ reReplaceAll "unknown" "critical" $labels.severity }}' }
        annotations:
          summary: "Bucket requests keep failing."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardbucketerrors

      - alert: QshardBucketSlow
        expr: max by (job, severity) (qshard_cluster_problem{kind="bucket_slow"})
        for: 2m
        keep_firing_for: 30s
        labels: { severity: '{{ reReplaceAll "unknown" "critical" $labels.severity }}' }
        annotations:
          summary: "PUTs to the bucket are slow."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardbucketslow

      - alert: QshardDeclarationNeeded
        expr: max by (job) (qshard_cluster_problem{kind="declaration_needed"})
        for: 15s
        keep_firing_for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Shards wait for processes whose death only an operator can declare."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qsharddeclarationneeded

      - alert: QshardShardsWaiting
        expr: max by (job) (qshard_cluster_problem{kind="shards_waiting"}) or sum by (job) (qshard_owned_shards{state="waiting"}) > 0
        for: 15s
        keep_firing_for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Shards refuse all requests."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardswaiting

      - alert: QshardNoController
        expr: max by (job) (qshard_cluster_problem{kind="no_controller"}) or max by (job) (qshard_controller) == 0
        for: 1m
        keep_firing_for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No node is the controller, so no shard can fail over."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardnocontroller

      - alert: QshardNodeSilent
        expr: max by (job) (qshard_cluster_problem{kind="node_silent"})
        for: 15s
        keep_firing_for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A node is silent, and its shards have not failed over."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardnodesilent

      - alert: QshardNodeDown
        expr: max by (job) (qshard_cluster_problem{kind="node_down"})
        for: 5m
        keep_firing_for: 30s
        labels: { severity: warning }
        annotations:
          summary: "A node is down."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardnodedown

      - alert: QshardLinksBroken
        expr: max by (job) (qshard_cluster_problem{kind="links_broken"})
        for: 2m
        keep_firing_for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Links between running nodes are broken or slow."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardlinksbroken

      - alert: QshardJobFailing
        expr: max by (job, severity) (qshard_cluster_problem{kind="job_failing"})
        for: 2m
        keep_firing_for: 30s
        labels: { severity: '{{ reReplaceAll "unknown" "critical" $labels.severity }}' }
        annotations:
          summary: "A background job keeps failing."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardjobfailing

      - alert: QshardErasureOverdue
        expr: max by (job) (qshard_cluster_problem{kind="erasure_overdue"})
        for: 2m
        keep_firing_for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Deleted accounts are still stored after --erasure-delay."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qsharderasureoverdue

      - alert: QshardReadsCold
        expr: max by (job) (qshard_cluster_problem{kind="reads_cold"})
        for: 15m
        keep_firing_for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Over 1% of the reads of a node wait for the bucket."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardreadscold

      - alert: QshardWritesRefused
        expr: max by (job, severity) (qshard_cluster_problem{kind="writes_refused"})
        for: 30s
        keep_firing_for: 30s
        labels: { severity: '{{ reReplaceAll "unknown" "critical" $labels.severity }}' }
        annotations:
          summary: "Nodes refuse writes."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardwritesrefused

      - alert: QshardRequestsFailing
        expr: max by (job) (qshard_cluster_problem{kind="requests_failing"})
        for: 1m
        keep_firing_for: 30s
        labels: { severity: critical }
        annotations:
          summary: "More than 1% of the callers' reads or writes fail."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardrequestsfailing

      - alert: QshardNodeStopped
        expr: max by (job) (qshard_cluster_problem{kind="node_stopped"})
        for: 30m
        keep_firing_for: 30s
        labels: { severity: warning }
        annotations:
          summary: "A node is stopped, and has been neither started nor drained."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardnodestopped

      - alert: QshardShardsRecovering
        expr: max by (job) (qshard_cluster_problem{kind="shards_recovering"})
        for: 1m
        keep_firing_for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Shards have been recovering for a minute."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsrecovering

      - alert: QshardShardsUnderReplicated
        expr: max by (job) (qshard_cluster_problem{kind="shards_under_replicated"})
        for: 5m
        keep_firing_for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Shards have fewer than three current replicas."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsunderreplicated

      - alert: QshardShardsExposed
        expr: max by (job) (qshard_cluster_problem{kind="shards_exposed"})
        for: 30m
        keep_firing_for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Two failures at once could make shards wait."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsexposed

      - alert: QshardShardsMisplaced
        expr: max by (job) (qshard_cluster_problem{kind="shards_misplaced"})
        for: 30m
        keep_firing_for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Shards have replicas that share a rack or a power feed."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsmisplaced

      - alert: QshardNodeDegraded
        expr: max by (job) (qshard_cluster_problem{kind="node_degraded"})
        for: 5m
        keep_firing_for: 30s
        labels: { severity: warning }
        annotations:
          summary: "A node delays its frames, and other replicas own its shards."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardnodedegraded

      - alert: QshardShardsUnbalanced
        expr: max by (job) (qshard_cluster_problem{kind="shards_unbalanced"})
        for: 30m
        keep_firing_for: 30s
        labels: { severity: warning }
        annotations:
          summary: "A node has over twice its share of the shards."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsunbalanced

      - alert: QshardShardsMoving
        expr: max by (job) (qshard_cluster_problem{kind="shards_moving"})
        for: 30m
        keep_firing_for: 30s
        labels: { severity: warning }
        annotations:
          summary: "A drain, or the return of shards to a node, does not finish."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsmoving

      - alert: QshardUpgradeUnfinished
        expr: max by (job) (qshard_cluster_problem{kind="upgrade_unfinished"})
        for: 1d
        keep_firing_for: 30s
        labels: { severity: warning }
        annotations:
          summary: "An upgrade has not been finalized for a day."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardupgradeunfinished

      - alert: QshardHandoverUnfinished
        expr: max by (job) (qshard_cluster_problem{kind="handover_unfinished"})
        for: 30s
        keep_firing_for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A switchover or a promotion has begun, and has not finished."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardhandoverunfinished

      - alert: QshardClusterStopped
        expr: max by (job) (qshard_cluster_problem{kind="cluster_stopped"})
        for: 1h
        keep_firing_for: 30s
        labels: { severity: warning }
        annotations:
          summary: "A cluster that has stopped for a switchover is still running."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardclusterstopped

      - alert: QshardStandbyStopped
        expr: max by (job) (qshard_cluster_problem{kind="standby_stopped"})
        keep_firing_for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Shards of a standby have stopped following its source."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardstandbystopped

      - alert: QshardStandbyCopying
        expr: max by (job) (qshard_cluster_problem{kind="standby_copying"})
        for: 24h
        keep_firing_for: 30s
        labels: { severity: warning }
        annotations:
          summary: "A standby has not finished its initial copy within a day."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardstandbycopying

      - alert: QshardStandbyBehind
        expr: max by (job) (qshard_cluster_problem{kind="standby_behind"})
        for: 2m
        keep_firing_for: 30s
        labels: { severity: warning }
        annotations:
          summary: "A standby is over 30 s behind its source."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardstandbybehind

      - alert: QshardLossReported
        expr: max by (job) (qshard_cluster_problem{kind="loss_reported"})
        keep_firing_for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A recovery may have lost acknowledged writes, and nobody has acknowledged its report."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardlossreported

  # Trends, and faults that status cannot see.
  - name: qshard-measurements
    rules:
      - alert: QshardBucketErrorRate
        expr: |
          (
            sum by (job) (rate(qshard_bucket_failed_requests_total[2m]))
            + sum by (job) (rate(qshard_bucket_throttled_requests_total[2m]))
          ) / sum by (job) (rate(qshard_bucket_requests_total[2m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "More than 5% of bucket requests fail or are throttled."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardbucketerrorrate

      - alert: QshardMapStale
        expr: qshard_map_version < on (job) group_left max by (job) (qshard_map_version offset 1m)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks a cluster map that is over a minute old."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardmapstale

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

      # Prometheus 3 rewrites le="15" as "15.0".
      - alert: QshardFailoverSlow
        expr: |
          sum by (job) (increase(qshard_shard_recovery_duration_seconds_count[15m]))
          - sum by (job) (increase(qshard_shard_recovery_duration_seconds_bucket{le=~"15|15.0"}[15m])) > 0.5
        labels: { severity: warning }
        annotations:
          summary: "A shard took over 15 s to recover."
          runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardfailoverslow

      # absent() needs the name of each job. The second part covers any job that had a node in the last day.
      - alert: QshardUnreachable
        expr: |
          absent(qshard_node_info{job="qshard"})
          or group by (job) (last_over_time(qshard_node_info[1d])) unless group by (job) (qshard_node_info)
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
