# Run with `promtool test rules monitoring/alerts_test.yml`. Each rule is checked both silent and firing.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: An unfinished upgrade leaves a day for the canary
    interval: 1m
    input_series:
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="upgrade_unfinished", severity="warning"}', values: 1x1450 }
    alert_rule_test:
      - { alertname: QshardUpgradeUnfinished, eval_time: 23h, exp_alerts: [] }
      - alertname: QshardUpgradeUnfinished
        eval_time: 24h1m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "An upgrade has not been finalized for a day."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardupgradeunfinished

  - name: Each problem fires its alert after its delay, and no earlier
    interval: 1m
    input_series:
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="data_corrupt", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="flush_overdue", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="bucket_errors", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="bucket_slow", severity="unknown"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="declaration_needed", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="shards_waiting", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="no_controller", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="node_silent", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="node_down", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="links_broken", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="job_failing", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="erasure_overdue", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="reads_cold", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="writes_refused", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="requests_failing", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="node_stopped", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="shards_recovering", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="shards_under_replicated", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="shards_exposed", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="shards_misplaced", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="node_degraded", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="shards_unbalanced", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="shards_moving", severity="warning"}', values: 1x31 stale }
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="loss_reported", severity="warning"}', values: 1x31 stale }
    alert_rule_test:
      - alertname: QshardDataCorrupt
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "A bucket object is missing, damaged, stale or from another cluster."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qsharddatacorrupt
      - { alertname: QshardDataCorrupt, eval_time: 34m, exp_alerts: [] }
      - alertname: QshardFlushOverdue
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "Acknowledged writes are overdue for their flush. Restart nothing."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardflushoverdue
      - { alertname: QshardFlushOverdue, eval_time: 34m, exp_alerts: [] }
      - alertname: QshardBucketErrors
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "Bucket requests keep failing."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardbucketerrors
      - { alertname: QshardBucketErrors, eval_time: 15s, exp_alerts: [] }
      - alertname: QshardBucketSlow
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "PUTs to the bucket are slow."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardbucketslow
      - { alertname: QshardBucketSlow, eval_time: 1m45s, exp_alerts: [] }
      - alertname: QshardDeclarationNeeded
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "Shards wait for processes whose death only an operator can declare."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qsharddeclarationneeded
      - { alertname: QshardDeclarationNeeded, eval_time: 0s, exp_alerts: [] }
      - alertname: QshardShardsWaiting
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "Shards refuse all requests."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardswaiting
      - { alertname: QshardShardsWaiting, eval_time: 0s, exp_alerts: [] }
      - alertname: QshardNoController
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "No node is the controller, so no shard can fail over."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardnocontroller
      - { alertname: QshardNoController, eval_time: 45s, exp_alerts: [] }
      - alertname: QshardNodeSilent
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "A node is silent, and its shards have not failed over."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardnodesilent
      - { alertname: QshardNodeSilent, eval_time: 0s, exp_alerts: [] }
      - alertname: QshardNodeDown
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "A node is down."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardnodedown
      - { alertname: QshardNodeDown, eval_time: 4m45s, exp_alerts: [] }
      - alertname: QshardLinksBroken
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "Links between running nodes are broken or slow."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardlinksbroken
      - { alertname: QshardLinksBroken, eval_time: 1m45s, exp_alerts: [] }
      - alertname: QshardJobFailing
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "A background job keeps failing."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardjobfailing
      - { alertname: QshardJobFailing, eval_time: 1m45s, exp_alerts: [] }
      - alertname: QshardErasureOverdue
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "Deleted accounts are still stored after --erasure-delay."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qsharderasureoverdue
      - { alertname: QshardErasureOverdue, eval_time: 1m45s, exp_alerts: [] }
      - alertname: QshardReadsCold
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "Over 1% of the reads of a node wait for the bucket."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardreadscold
      - { alertname: QshardReadsCold, eval_time: 14m45s, exp_alerts: [] }
      - alertname: QshardWritesRefused
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "Nodes refuse writes."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardwritesrefused
      - { alertname: QshardWritesRefused, eval_time: 15s, exp_alerts: [] }
      - alertname: QshardRequestsFailing
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "More than 1% of the callers' reads or writes fail."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardrequestsfailing
      - { alertname: QshardRequestsFailing, eval_time: 45s, exp_alerts: [] }
      - alertname: QshardNodeStopped
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "A node is stopped, and has been neither started nor drained."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardnodestopped
      - { alertname: QshardNodeStopped, eval_time: 29m45s, exp_alerts: [] }
      - alertname: QshardShardsRecovering
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "Shards have been recovering for a minute."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsrecovering
      - { alertname: QshardShardsRecovering, eval_time: 45s, exp_alerts: [] }
      - alertname: QshardShardsUnderReplicated
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "Shards have fewer than three current replicas."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsunderreplicated
      - { alertname: QshardShardsUnderReplicated, eval_time: 4m45s, exp_alerts: [] }
      - alertname: QshardShardsExposed
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "Two failures at once could make shards wait."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsexposed
      - { alertname: QshardShardsExposed, eval_time: 29m45s, exp_alerts: [] }
      - alertname: QshardShardsMisplaced
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "Shards have replicas that share a rack or a power feed."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsmisplaced
      - { alertname: QshardShardsMisplaced, eval_time: 29m45s, exp_alerts: [] }
      - alertname: QshardNodeDegraded
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "A node delays its frames, and other replicas own its shards."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardnodedegraded
      - { alertname: QshardNodeDegraded, eval_time: 4m45s, exp_alerts: [] }
      - alertname: QshardShardsUnbalanced
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "A node has over twice its share of the shards."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsunbalanced
      - { alertname: QshardShardsUnbalanced, eval_time: 29m45s, exp_alerts: [] }
      - alertname: QshardShardsMoving
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "A drain, or the return of shards to a node, does not finish."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsmoving
      - { alertname: QshardShardsMoving, eval_time: 29m45s, exp_alerts: [] }
      - alertname: QshardLossReported
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "A recovery may have lost acknowledged writes, and nobody has acknowledged its report."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardlossreported
      - { alertname: QshardLossReported, eval_time: 34m, exp_alerts: [] }

  - name: QshardHandoverUnfinished
    interval: 15s
    input_series:
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="handover_unfinished", severity="critical"}', values: 1x4 }
    alert_rule_test:
      - { alertname: QshardHandoverUnfinished, eval_time: 15s, exp_alerts: [] }
      - alertname: QshardHandoverUnfinished
        eval_time: 30s
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "A switchover or a promotion has begun, and has not finished."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardhandoverunfinished

  - name: QshardClusterStopped
    interval: 15s
    input_series:
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="cluster_stopped", severity="warning"}', values: 1x244 }
    alert_rule_test:
      - { alertname: QshardClusterStopped, eval_time: 59m, exp_alerts: [] }
      - alertname: QshardClusterStopped
        eval_time: 1h
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "A cluster that has stopped for a switchover is still running."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardclusterstopped

  - name: QshardStandbyStopped
    interval: 15s
    input_series:
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="standby_stopped", severity="critical"}', values: _ 1 1 }
    alert_rule_test:
      - { alertname: QshardStandbyStopped, eval_time: 0s, exp_alerts: [] }
      - alertname: QshardStandbyStopped
        eval_time: 15s
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "Shards of a standby have stopped following its source."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardstandbystopped

  - name: QshardStandbyCopying
    interval: 1m
    input_series:
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="standby_copying", severity="warning"}', values: 1x1450 }
    alert_rule_test:
      - { alertname: QshardStandbyCopying, eval_time: 23h55m, exp_alerts: [] }
      - alertname: QshardStandbyCopying
        eval_time: 24h5m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "A standby has not finished its initial copy within a day."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardstandbycopying

  - name: QshardStandbyBehind
    interval: 15s
    input_series:
      - { series: 'qshard_cluster_problem{job="qshard", instance="n0", kind="standby_behind", severity="warning"}', values: 1x10 }
    alert_rule_test:
      - { alertname: QshardStandbyBehind, eval_time: 1m45s, exp_alerts: [] }
      - alertname: QshardStandbyBehind
        eval_time: 2m15s
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "A standby is over 30 s behind its source."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardstandbybehind

  - name: QshardFlushOverdue includes a node that does not report to the controller
    interval: 15s
    input_series:
      - { series: 'qshard_unflushed_age_seconds{job="qshard", instance="n0"}', values: 1 4.9 5 9 }
    alert_rule_test:
      - { alertname: QshardFlushOverdue, eval_time: 30s, exp_alerts: [] }
      - alertname: QshardFlushOverdue
        eval_time: 45s
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "Acknowledged writes are overdue for their flush. Restart nothing."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardflushoverdue

  - name: QshardShardsWaiting needs no controller
    interval: 15s
    input_series:
      - { series: 'qshard_owned_shards{job="qshard", instance="n1", state="waiting"}', values: 0 3x4 }
    alert_rule_test:
      - { alertname: QshardShardsWaiting, eval_time: 15s, exp_alerts: [] }
      - alertname: QshardShardsWaiting
        eval_time: 30s
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "Shards refuse all requests."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardswaiting

  - name: QshardNoController ignores an election
    interval: 15s
    input_series:
      - { series: 'qshard_controller{job="qshard", instance="n0"}', values: 1 0x20 }
      - { series: 'qshard_controller{job="qshard", instance="n1"}', values: 0 0 1x5 0x12 }
    alert_rule_test:
      - { alertname: QshardNoController, eval_time: 90s, exp_alerts: [] }
      - alertname: QshardNoController
        eval_time: 4m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "No node is the controller, so no shard can fail over."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardnocontroller

  - name: QshardBucketErrorRate adds throttled to failed requests
    interval: 15s
    input_series:
      - { series: 'qshard_bucket_requests_total{job="qshard", instance="n0", kind="put"}', values: 0+100x81 }
      - { series: 'qshard_bucket_failed_requests_total{job="qshard", instance="n0"}', values: 0+3x81 }
      - { series: 'qshard_bucket_throttled_requests_total{job="qshard", instance="n0"}', values: 0x40 3+3x40 }
    alert_rule_test:
      - { alertname: QshardBucketErrorRate, eval_time: 10m, exp_alerts: [] }
      - alertname: QshardBucketErrorRate
        eval_time: 19m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "More than 5% of bucket requests fail or are throttled."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardbucketerrorrate

  - name: QshardMapStale ignores a node that is one scrape behind
    interval: 15s
    input_series:
      - { series: 'qshard_map_version{job="qshard", instance="n0"}', values: 1+1x60 }
      - { series: 'qshard_map_version{job="qshard", instance="n1"}', values: 0+1x30 30x30 }
    alert_rule_test:
      - { alertname: QshardMapStale, eval_time: 7m, exp_alerts: [] }
      - alertname: QshardMapStale
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: qshard, instance: n1, severity: warning }
            exp_annotations:
              summary: "n1 lacks a cluster map that is over a minute old."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardmapstale

  - name: QshardBufferNearlyFull ignores a burst
    interval: 1m
    input_series:
      - { series: 'qshard_unflushed_bytes{job="qshard", instance="n0"}', values: 10 90 10 80x5 }
      - { series: 'qshard_buffer_limit_bytes{job="qshard", instance="n0"}', values: 100x9 }
    alert_rule_test:
      - { alertname: QshardBufferNearlyFull, eval_time: 1m, exp_alerts: [] }
      - alertname: QshardBufferNearlyFull
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: qshard, instance: n0, severity: warning }
            exp_annotations:
              summary: "The unflushed buffer of n0 is over 70% full."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardbuffernearlyfull

  - name: QshardCommitSlow separates 0.5% from 2% of slow writes
    interval: 15s
    input_series:
      - { series: 'qshard_commit_duration_seconds_bucket{job="qshard", instance="n0", le="0.02"}', values: 0+995x40 40780+980x40 }
      - { series: 'qshard_commit_duration_seconds_bucket{job="qshard", instance="n0", le="0.05"}', values: 0+1000x81 }
      - { series: 'qshard_commit_duration_seconds_bucket{job="qshard", instance="n0", le="+Inf"}', values: 0+1000x81 }
    alert_rule_test:
      - { alertname: QshardCommitSlow, eval_time: 10m, exp_alerts: [] }
      - alertname: QshardCommitSlow
        eval_time: 19m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "More than 1% of writes take over 20 ms to commit."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardcommitslow

  - name: QshardFailoverSlow fires on one recovery past 15 s
    interval: 1m
    input_series:
      - { series: 'qshard_shard_recovery_duration_seconds_count{job="qshard", instance="n0"}', values: 0 68x3 69x3 }
      - { series: 'qshard_shard_recovery_duration_seconds_bucket{job="qshard", instance="n0", le="15"}', values: 0 68x7 }
    alert_rule_test:
      - { alertname: QshardFailoverSlow, eval_time: 4m, exp_alerts: [] }
      - alertname: QshardFailoverSlow
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "A shard took over 15 s to recover."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardfailoverslow

  - name: QshardUnreachable fires for each job whose last node disappears
    interval: 1m
    input_series:
      - { series: 'qshard_node_info{job="qshard", instance="n0"}', values: 1 stale }
      - { series: 'qshard_node_info{job="qshard", instance="n1"}', values: 1x5 stale }
      - { series: 'qshard_node_info{job="staging", instance="n0"}', values: 1x10 stale }
    alert_rule_test:
      - { alertname: QshardUnreachable, eval_time: 5m, exp_alerts: [] }
      - alertname: QshardUnreachable
        eval_time: 9m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations: &unreachable
              summary: "Prometheus can scrape no qshard node."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardunreachable
      - alertname: QshardUnreachable
        eval_time: 15m
        exp_alerts:
          - { exp_labels: { job: qshard, severity: critical }, exp_annotations: *unreachable }
          - { exp_labels: { job: staging, severity: critical }, exp_annotations: *unreachable }

  - name: QshardMemoryHigh permits use up to the limit
    interval: 1m
    input_series:
      - { series: 'process_resident_memory_bytes{job="qshard", instance="n0"}', values: 98x9 120x9 }
      - { series: 'qshard_memory_limit_bytes{job="qshard", instance="n0"}', values: 100x19 }
    alert_rule_test:
      - { alertname: QshardMemoryHigh, eval_time: 9m, exp_alerts: [] }
      - alertname: QshardMemoryHigh
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: qshard, instance: n0, severity: warning }
            exp_annotations:
              summary: "n0 uses more memory than --memory-limit."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardmemoryhigh

  - name: QshardCertificateExpiring fires 30 days ahead
    interval: 1m
    input_series:
      - { series: 'qshard_certificate_expiry_timestamp_seconds{job="qshard", instance="n0"}', values: 2592300x10 }
    alert_rule_test:
      - { alertname: QshardCertificateExpiring, eval_time: 4m, exp_alerts: [] }
      - alertname: QshardCertificateExpiring
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "A node certificate expires within 30 days."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardcertificateexpiring
