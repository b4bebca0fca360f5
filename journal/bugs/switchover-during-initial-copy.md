# A switchover stopped the source while the standby was copying

Case `switchover-during-initial-copy`, found by an independent model tester of standbys. It also made `TestOnlyATokenWithTheStopVerbStopsTheSource` fail now and then.

**Symptom.** A switchover just after a shard of the standby got a new owner passed its check. The source stopped, and neither cluster served until the copy ended.
The status said `following` likewise.

**Cause.** A report called a shard serving once its log was indexed, but the puller adopted it only at its next tick. The check summed the copying shards of the
reports, so a shard that none of them counted passed as complete. The status subtracted one sum from the shard count, in which an earlier owner's count could hide a missing one.

**Fix.** A report adopts the node's shards before it describes them. The check and the status compare each owner's count with the map, and a missing shard refuses
every handover. A list of shards and epochs in each report was rejected: it adds tens of kilobytes, nodes of the previous release lack it, and an owner whose shards
all serve has already reported since it took them.

**Cost.** The status has a fourth `state`, `unknown`, for a moment at a start or a failover.

**Test.** `TestHandoverNeedsAReportOnEveryShard`.
