# Run with `promtool test rules monitoring/alerts_test.yml`. Each rule is checked both silent and firing.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: QshardLossReported keeps firing across a change of controller
    interval: 1m
    input_series:
      - { series: 'qshard_cluster_last_loss_timestamp_seconds{job="qshard", instance="n0"}', values: 0x9 600x5 stale }
      - { series: 'qshard_cluster_last_loss_timestamp_seconds{job="qshard", instance="n1"}', values: _x18 600x5 }
    alert_rule_test:
      - { alertname: QshardLossReported, eval_time: 5m, exp_alerts: [] }
      - alertname: QshardLossReported
        eval_time: 17m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "A recovery in the last 24 hours may have lost acknowledged writes."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardlossreported

  - name: QshardFlushOverdue counts the nodes past 5 s
    interval: 15s
    input_series:
      - { series: 'qshard_unflushed_age_seconds{job="qshard", instance="n0"}', values: 1 4.9 5 9 }
      - { series: 'qshard_unflushed_age_seconds{job="qshard", instance="n1"}', values: 1x3 }
    alert_rule_test:
      - { alertname: QshardFlushOverdue, eval_time: 30s, exp_alerts: [] }
      - alertname: QshardFlushOverdue
        eval_time: 45s
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "Nodes with a write that is unflushed after 5 s: 1."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardflushoverdue

  - name: QshardBucketSlow fires when flushes move past 2 s
    interval: 15s
    input_series:
      - { series: 'qshard_flush_duration_seconds_bucket{job="qshard", instance="n0", le="2"}', values: 0+15x40 600x40 }
      - { series: 'qshard_flush_duration_seconds_bucket{job="qshard", instance="n0", le="5"}', values: 0+15x81 }
      - { series: 'qshard_flush_duration_seconds_bucket{job="qshard", instance="n0", le="+Inf"}', values: 0+15x81 }
    alert_rule_test:
      - { alertname: QshardBucketSlow, eval_time: 10m, exp_alerts: [] }
      - alertname: QshardBucketSlow
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "More than 10% of flushes take over 2 s."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardbucketslow

  - name: QshardBucketErrors adds throttled to failed requests
    interval: 15s
    input_series:
      - { series: 'qshard_bucket_requests_total{job="qshard", instance="n0", kind="put"}', values: 0+100x81 }
      - { series: 'qshard_bucket_failed_requests_total{job="qshard", instance="n0"}', values: 0+3x81 }
      - { series: 'qshard_bucket_throttled_requests_total{job="qshard", instance="n0"}', values: 0x40 3+3x40 }
    alert_rule_test:
      - { alertname: QshardBucketErrors, eval_time: 10m, exp_alerts: [] }
      - alertname: QshardBucketErrors
        eval_time: 19m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "More than 5% of bucket requests fail or are throttled."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardbucketerrors

  - name: QshardShardsUnderReplicated ignores a short repair
    interval: 1m
    input_series:
      - { series: 'qshard_cluster_under_replicated_shards{job="qshard", instance="n0"}', values: 0 205 205 0 7x10 }
    alert_rule_test:
      - { alertname: QshardShardsUnderReplicated, eval_time: 2m, exp_alerts: [] }
      - alertname: QshardShardsUnderReplicated
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "Shards with fewer than three current replicas: 7."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsunderreplicated

  - name: QshardShardsMisplaced ignores a rebalance
    interval: 1m
    input_series:
      - { series: 'qshard_cluster_misplaced_shards{job="qshard", instance="n0"}', values: 12x10 0 3x40 }
    alert_rule_test:
      - { alertname: QshardShardsMisplaced, eval_time: 10m, exp_alerts: [] }
      - alertname: QshardShardsMisplaced
        eval_time: 45m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "Shards with replicas that share a rack or a power feed: 3."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsmisplaced

  - name: QshardDataCorrupt fires on one failed read
    interval: 1m
    input_series:
      - { series: 'qshard_reads_total{job="qshard", instance="n0", code="data_corrupt"}', values: 0x4 1x5 }
      - { series: 'qshard_reads_total{job="qshard", instance="n0", code="not_found"}', values: 0+9x10 }
      - { series: 'qshard_writes_total{job="qshard", instance="n0", code="data_corrupt"}', values: 0x10 }
    alert_rule_test:
      - { alertname: QshardDataCorrupt, eval_time: 4m, exp_alerts: [] }
      - alertname: QshardDataCorrupt
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "Requests failed because a bucket object is missing or damaged."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qsharddatacorrupt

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

  - name: QshardWritesRefused ignores failed conditions and a failover
    interval: 15s
    input_series:
      - { series: 'qshard_writes_total{job="qshard", instance="n0", code="ok"}', values: 0+1000x60 }
      - { series: 'qshard_writes_total{job="qshard", instance="n0", code="condition_failed"}', values: 0+500x60 }
      - { series: 'qshard_writes_total{job="qshard", instance="n0", code="unavailable"}', values: 0x8 900x52 }
      - { series: 'qshard_writes_total{job="qshard", instance="n0", code="buffer_full"}', values: 0x30 0+50x30 }
    alert_rule_test:
      - { alertname: QshardWritesRefused, eval_time: 150s, exp_alerts: [] }
      - { alertname: QshardWritesRefused, eval_time: 270s, exp_alerts: [] }
      - alertname: QshardWritesRefused
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: qshard, code: buffer_full, severity: critical }
            exp_annotations:
              summary: "More than 1% of write attempts end with buffer_full."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardwritesrefused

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

  - name: QshardShardsWaiting adds the owners' counts
    interval: 15s
    input_series:
      - { series: 'qshard_owned_shards{job="qshard", instance="n0", state="waiting"}', values: 0 4 0 4x3 }
      - { series: 'qshard_owned_shards{job="qshard", instance="n1", state="waiting"}', values: 0 0 0 2x3 }
    alert_rule_test:
      - { alertname: QshardShardsWaiting, eval_time: 15s, exp_alerts: [] }
      - alertname: QshardShardsWaiting
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "Shards that refuse requests while they wait for a silent node: 6."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardswaiting

  - name: QshardShardsWaiting includes shards that no running node owns
    interval: 15s
    input_series:
      - { series: 'qshard_cluster_shards{job="qshard", instance="n0", state="waiting"}', values: 0 4 0 4x3 }
    alert_rule_test:
      - { alertname: QshardShardsWaiting, eval_time: 15s, exp_alerts: [] }
      - alertname: QshardShardsWaiting
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "Shards that refuse requests while they wait for a silent node: 4."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardswaiting

  - name: QshardShardsRecovering ignores an ordinary failover
    interval: 15s
    input_series:
      - { series: 'qshard_cluster_shards{job="qshard", instance="n0", state="recovering"}', values: 0 68 0 5x8 }
    alert_rule_test:
      - { alertname: QshardShardsRecovering, eval_time: 15s, exp_alerts: [] }
      - alertname: QshardShardsRecovering
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "Shards have been recovering for a minute: 5 now."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardshardsrecovering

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

  - name: QshardNoController ignores an election
    interval: 15s
    input_series:
      - { series: 'qshard_controller{job="qshard", instance="n0"}', values: 1 0x20 }
      - { series: 'qshard_controller{job="qshard", instance="n1"}', values: 0 0 1x5 0x12 }
    alert_rule_test:
      - { alertname: QshardNoController, eval_time: 15s, exp_alerts: [] }
      - { alertname: QshardNoController, eval_time: 90s, exp_alerts: [] }
      - alertname: QshardNoController
        eval_time: 4m
        exp_alerts:
          - exp_labels: { job: qshard, severity: critical }
            exp_annotations:
              summary: "No node is the controller, so no shard can fail over."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardnocontroller

  - name: QshardNodeDown ignores a reboot
    interval: 1m
    input_series:
      - { series: 'qshard_cluster_nodes{job="qshard", instance="n0", state="down"}', values: 0 1 1 0 2x8 }
    alert_rule_test:
      - { alertname: QshardNodeDown, eval_time: 2m, exp_alerts: [] }
      - alertname: QshardNodeDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: qshard, severity: warning }
            exp_annotations:
              summary: "Silent nodes: 2."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardnodedown

  - name: QshardUnreachable fires when the last node disappears
    interval: 1m
    input_series:
      - { series: 'qshard_node_info{job="qshard", instance="n0"}', values: 1 stale }
      - { series: 'qshard_node_info{job="qshard", instance="n1"}', values: 1x5 stale }
    alert_rule_test:
      - { alertname: QshardUnreachable, eval_time: 5m, exp_alerts: [] }
      - alertname: QshardUnreachable
        eval_time: 9m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "Prometheus can scrape no qshard node."
              runbook_url: https://github.com/wuhollow/qshard/blob/main/docs/runbook.md#qshardunreachable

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
