# paused-replicas-declared-dead

**Found by** an independent model tester who reproduced the faults that this journal had recorded.

**Symptom.** With `--declare-dead-after 10s`, a shard's three replicas were paused until the others had declared them dead and taken
over. After the resume they returned an old value, and acknowledged writes that were then lost.

**Cause.** A recovery needs no answer from dead replicas, so none of them had adopted the new epoch. They confirmed each other before
they had read the map. Behind a partition without the bucket, they did so for as long as it lasted.

**Fix.** With the flag, an owner holds a lease. It runs for the flag's time, less 1%, from the start of a read of the map that shows the
process as up. The controller counts from a later map, which shows it as down. Without the lease a node refuses requests, and ignores
its peers' acknowledgements and confirmations, on which every result waits. Both the monotonic and the wall clock end it, because the
first stops while a machine is suspended.

The flag can differ between nodes, so each process states its lease in its registration, and the controller waits for the longer
time. A process without a lease is declared dead only once its node has a newer process.

Two designs were dropped on paper. Detecting the process's own pause misses partitions. Renewing the lease with any map that does not
show the process as dead misses a declaration that is in flight during the read.

**Cost.** None without the flag. With it, reads stop once the bucket has been unreachable for the flag's time.

**What remains.** The flag still gives up the writes that were unflushed when the replicas fell silent, with a loss report. Only waiting for
them could save those, which is the default. A process that was started without the flag, and runs on beside its replacement, is not fenced.

**Why the loss has no fix.** Compare a run in which the three holders of an unflushed write are paused with one in which they are destroyed. The other
nodes and the bucket see the same in both. The flag requires the shard to serve again in the second, so it does in the first, without the write.
Only a flush before each acknowledgement would avoid that.

## An operator's false declaration

An owner and a follower that an operator had declared dead served stale reads for as long as they could not read the map. **That is fixed in part.**

**Fix.** Every process gives results only for 4 s after the confirmation of a map that shows it as up, and a declaration applies only to a member that has been down for 5 s. A map is confirmed by
reading it, or by heartbeats from a majority of the nodes that show no newer one. Only the controller and its standbys have links to a majority, so heartbeats carry the age of their sender's confirmation.
Each counts from the request, so a pause or a queue cannot prolong it. This fences any group of up to half of the nodes, and a paused majority that can read the map.

**Cost.** A declaration waits until the controller's process has known of the failure for 5 s. After a restart of all nodes on new addresses, which P5 does not bound, that takes the recovery beyond the simulator's 15 s in about one seed of 30,000.
In an outage of the bucket, reads stop if half of the nodes fail too, as they do with [slow GETs](half-down-slow-gets.md). A jump of a node's wall clock by 4 s refuses its requests until the next heartbeat. A heartbeat has 9 more bytes.

| Attempt | Result |
|---|---|
| A lease from the bucket alone | It fences every group, but stops all reads 4 s into an outage of the bucket. `TestEmptiedBucketRefusesWritesUntilItIsRestored` failed |
| Contact while a process suspects under half of its peers | Stale reads in 3 of 6,000 seeds, against 10 of 1,500 without a fence. Three of five nodes escaped it. Suspicion also ignores a process's own pauses, so it gave no bound |
| Contact while all but one of the watched members that are up echo heartbeats | A tester of the fix found [a way around it](down-peers-escape-isolation-timeout.md), and [an outage of reads](two-deaths-stop-all-reads.md) |

**What remains.** These are not fenced: a majority of the nodes without the bucket, such as two of three; and a group with a process of an earlier release.
Such a majority sees exactly what it would see in an outage of the bucket in which the others have crashed. The other side sees what it would if the group were destroyed,
and must then recover. So the rest of the fix would stop reads in every outage of the bucket, which the documents promise to serve, and was not kept.

## Tests

All are in `internal/testing/sim`. `TestScenarioReplicasDeclaredDeadForSilenceGiveNoResult` and `TestScenarioProcessWithoutLeaseIsNotDeclaredDead` test the flag's lease.
`TestFalselyDeclaredOwnerServesNoStaleRead` and `TestFalselyDeclaredOwnerServesNoStaleReadAfterPause` test the fence. Five scripts and a quarter of the seeds
run without that fence and its delay, so that seals are still tested against processes that outlive their declaration. With the fence, the check of P2 exempts only a declared process in a majority that has missed the declaration.
`TestWriteOfPausedReplicasOutlivesTheirDeclaration` shows the remaining loss, and `TestFalselyDeclaredMajorityServesNoStaleRead` the remaining stale read. Both are expected to fail.

**Closed** by [one lease](../decisions/one-lease.md). The declaration of a majority is refused without `--force`, and the flag's own lease is gone. The flag's loss has no fix, so it stays off: `TestWriteOfPausedReplicasIsKeptOrReportedAsLost`, whose read of the write is expected to fail with the flag.
