# bucket-fault-without-eviction

**Found by** an independent model tester of replication and recovery.

**Symptom.** A node kept its shards, which refused writes or failed reads, while its bucket requests took 5 s, while its GETs failed, or
while three of six nodes could not PUT.

**Cause.** A node called itself stalled only for a flush that was pending for 6 s, although it refuses writes from 4.4 s on. GETs never
counted. The controller took the stalls of half of the nodes for an outage of the bucket.

**Fix.** A node is also stalled once no PUT, or no GET, has succeeded for 6 s despite probes, and once its flushes have stayed too slow
for a second flush. Up to half of the members may be evicted, if two remain.

More kinds of stall would have made a fault of the whole bucket evict the first nodes to notice it, because an idle node counted as
healthy. So a node with a stalled peer now probes the bucket. It evicts that peer, or leaves it as its controller, only while its own
probes succeed, and not within 9 s of an outage of its own. With 4 s, a node whose last request still hung was replaced after the outage.

**Cost.** One PUT and one GET every 2 s on each peer of a stalled node.

**More than half of the nodes** at first stayed, because the rest would get more than twice their share. But their shards then refused writes for
as long as the fault lasted, and kept acknowledged writes only in memory. A majority with slow flushes still stays: that is an overloaded bucket, which would stall the
successors too. A report now also says whether even the node's probes fail, which no load explains. Such nodes are evicted in any number, if two
work and the controller's probes succeed throughout. This needs cluster version 4.

**Its cost.** The remaining nodes take all shards, as after as many deaths, and may be overloaded. Reads that the evicted nodes served from their caches move too.

**Tests.** `TestScenarioOwnerWithBucketFaultIsEvicted`, `TestScenarioHalfOfNodesWithoutBucketAreEvicted`, `TestShardLeavesMajorityWithoutBucket`,
`TestScenarioTwoNodesWithBucketReplaceAllOthers` and `TestScenarioFaultOfWholeBucketEvictsNobody` in `internal/testing/sim`, and
`TestMostMembersAreEvictedOnlyWhileBucketWorksForTwo`. The eviction of a majority was tested only there, not on real processes.
