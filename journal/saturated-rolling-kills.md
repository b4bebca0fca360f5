# Rolling kills on saturated processors can miss 15 s

An independent model tester scripted `saturated-rolling-kills`: shards were unwritable for up to 17 s, which `bench` reported as up to 26 s.
**The outage is now usually shorter, but still open.** A new owner serves only after it has loaded the whole log; see [the earlier attempts](saturated-failovers.md).

**The measurement is fixed.** `bench` ended an outage only on its own probe, which an overloaded client sheds, and counted every success for shard 0.
An outage now also ends when its shard acknowledges a write that began after the failure. `TestOnlyLaterWriteOfSameShardEndsOutage` tests that.

**Mitigation.** A trace showed the recovering node with a third of a core, while all six fetched tables for their caches and planned moves added epochs. In two of three runs the new owner was then
evicted for slow links, which repeated its takeovers. For 15 s after a failure, a node that was saturated in the last 5 s now has one GET in flight for each lane of its fill, and is not evicted for slow links.
Its planned moves wait while any shard recovers. The last two need cluster version 4.

These are the longest outages that `bench` measured, in seconds, on a shared machine with a load average of 25 to 60 on 32 cores.

| Build | Runs |
|---|---|
| Before | 20.2, 15.7, 18.9, 16.9 |
| Prototypes without evictions, which on all nodes for 15 s after a failure: stop moves | 12.3 |
| set a batch delay of 10 ms | 12.4 |
| set that delay, and stop fills | 8.2 |
| stop moves and fills | 3.8 |
| do all of these, and stop prefaulting | 6.3, 4.2 |
| Only on nodes that were saturated in the last 2 s: no eviction, no moves, one GET | 5.9, 5.9, 14.2, **25.8** |
| That, with moves waiting only during recoveries. Otherwise `TestManyClientsRecoverFromPausedNode` failed | 11.4, **19.3**, 6.7, 14.2 |
| **Kept:** that, with 5 s, and for the fill of owned shards too | 10.3, 8.6, **20.8**, 8.6 |

In the runs of 25.8 and 20.8 s, running nodes were also marked down. All three failed runs had the [fence](paused-replicas-declared-dead.md) for false declarations, as did five that passed.
None of the three showed its refusal, and a traced run's contacts stayed under 2 s old. Stopping the fills of unsaturated nodes did better, but helps only where nodes share processors, and would slow every failover's reads.

**Cost.** On a saturated node, caches fill more slowly and shards stay misplaced for longer, for as long as failures are under 15 s apart.

**Not landed.** A prototype accepted unconditional writes before the old log had arrived, and paused background work. Its probes waited 2.1 to 5.0 s
instead of 11.5 to 15.6 s. It leaves reads and conditional writes waiting, and changes exactly-once retries and the peer protocol. There was no time to
prove that safe. One later run without it had an outage of 5.3 s on a machine without stolen time, so the failure depends on the machine.

**Test.** `TestLongRollingKillsOnSaturatedProcessors` is expected to fail intermittently. `TestFillYieldsToFailoverButCompletes`, `TestMovesOfSaturatedNodesWaitForRecoveries` and
`TestMemberIsSparedWhileFailoverSaturatesIt` test the mitigation.
