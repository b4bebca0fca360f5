# loss-reports-break-status

**Found by** an independent model tester.

**Symptom.** With 32,768 shards, after three kills of all nodes, `/v1/status` gave 413 and `/readyz` 503, with no repair.

**Cause.** Status listed every loss report in one frame: 14.9 MB, with a limit of 8 MiB.

**Fix.** Status counts all reports and lists up to 16,384, preferring the unacknowledged and the newest. An account's placement lists all of its shard,
so none is out of reach. Paging was rejected, because `/readyz` and the status page would fetch megabytes each second.

**The same mistake elsewhere.** In a unit test, a node's report of 65,536 waiting shards had 14.4 MB. A report that exceeds a frame now drops the texts
of most recoveries, and then recoveries, with those that can start counted apart. It relays at most 65,536 acknowledgements at a time.

**Cost.** None up to 4,096 shards. A shortened report can make waiting shards show as recovering.

**Tests.** `TestStatusWithMostLossReportsFitsInFrame` and `TestReportOfMostWaitingShardsFitsInFrame`.
