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

**Why the stale read is open.** An owner and a follower that reach neither the bucket nor other nodes cannot learn of a declaration, so only a lease can fence them.
Every process would need one, and an operator's declaration would have to wait for it. An outage of the bucket would then stop all reads, unless peers could
renew the lease too. That is possible, but has not been built or tried.

**Tests.** `TestScenarioReplicasDeclaredDeadForSilenceGiveNoResult` and `TestScenarioProcessWithoutLeaseIsNotDeclaredDead` in
`internal/testing/sim`. The simulator's check of P2 now exempts only an operator's declarations.
`TestWriteOfPausedReplicasOutlivesTheirDeclaration` shows the remaining loss, and `TestFalselyDeclaredOwnerServesNoStaleRead` the stale read
after an operator's false declaration. Both are expected to fail.
