# Two deaths in an outage of the bucket stopped all reads

Case `two-deaths-stop-all-reads`, found by an independent model tester of the [fence for false declarations](paused-replicas-declared-dead.md), whose first version caused it.

**Symptom.** While the bucket was down or had lost the map, the death of two of nine nodes stopped the reads of every shard.

**Cause.** A process fenced itself once it lacked the bucket and two of the members that it watches. All nodes watch the controller and its standbys.

**Fix.** A majority of the nodes suffices, directly or through a peer's heartbeats.

**Test.** `TestReadsOutlastBucketOutageWithDeaths` in the simulator, with 9 and 40 nodes.
