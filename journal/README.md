# Journal

One file for each key decision: the problem, the options tried with their numbers, and the wrong guesses. Today's behaviour and
figures are in [docs/](../docs).

| Area | Entries |
|---|---|
| Protocol | [the unflushed window](unflushed-window.md), [fencing](fencing.md), [recovery](recovery.md), [flushing a recovered tail](recovered-tail.md), [the stream span](stream-span.md), [directories in segments](segment-directories.md), [the commit policy](commit-policy.md), [the hedge budget](hedge-budget.md), [fewer hops](fewer-hops.md), [the bucket's identity](bucket-identity.md), [epochs after a cold start](cold-start-epochs.md) |
| Control | [the controller](controller.md), [placement](placement.md), [hot nodes](hot-nodes.md), [slow links](slow-links.md), [restarts](restarts.md), [rolling upgrades](rolling-upgrade.md), [automatic declarations of death](automatic-declaration.md) |
| Overload | [the first design](overload.md), [admission](admission.md), [overload in the client](client-overload.md), [one flow control](flow-control.md), [staying within the memory limit](memory-limit.md), [credits and pushed routes](thin-client.md), [the tails of overload](overload-tails.md), [failovers with saturated processors](saturated-failovers.md), [false overload and shared reads](shared-reads.md) |
| Speed | [the baseline](baseline.md), [the data path](transport.md), [stalls of the event loop](loop-stalls.md), [failover time](failover-time.md), [memory](memory.md), [coalescing](coalescing.md), [client batching](client-batching.md), [the load generator](load-generator.md), [the aged benchmark](aged-benchmark.md), [separate machines](separate-machines.md), [slow storms](storms.md), [large shards and clusters](scale.md) |
| Single runs | the [first](first-version-figures.md), [second](second-version-figures.md) and [third](third-version-figures.md) version |
| Storage | [memtable](memtable.md), [table format](table-format.md), [compaction](compaction-policy.md), [heads](heads.md), [keys apart from values](keys-and-values.md), [the disk cache](disk-cache.md), [small disks](small-disks.md), [read latency](read-latency.md), [manifest validation](manifest-validation.md), [verify](verify.md), [bounded reads](bounded-reads.md), [history](history.md), [absent objects](absent-objects.md), [erasure](erasure-invariants.md) and [its confirmation](erasure-confirmation.md), [its deadline](erasure-deadline.md), [the packages of storage](storage-packages.md), [storage targets](storage-targets.md), [the CPU of storage](storage-cpu.md), [bucket requests](bucket-scheduler.md), [the S3 stand-in](bucket-server.md) |
| Interfaces | [client retries](client-retries.md), [the TypeScript client](typescript-client.md), [the change stream](change-stream.md), [gaps in a consumer](stream-gaps.md), [rollback and backfill](repair-tools.md), [HTTP](http-api.md), [the speed of each interface](interfaces.md), [import](import.md), [the dev cluster](dev-cluster.md), [credentials](credentials.md), [metrics and logs](visibility.md), [health](health.md), [steady status and the proxy](steady-status.md), [backup](backup.md) |
| Verification | [simulation](simulation.md), [mutation testing](mutation-testing.md), [the black-box checker](black-box-checker.md), [one harness](one-harness.md), [strict checks](strict-checks.md), the [first](review.md), [second](second-review.md) and [third](third-review.md) design review, [the promise check](promise-check.md) and [its tools](promise-check-tools.md), [the tests of each promise](promise-tests.md), [tests under stalls](tests-under-stalls.md) |
