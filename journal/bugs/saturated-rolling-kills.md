# Rolling kills on saturated processors can miss 15 s

An independent model tester scripted `saturated-rolling-kills`: shards were unwritable for up to 17 s, which `bench` reported as up to 26 s.
**Its main cause, the log limit, is fixed. It stays open for processors that serve only half of the load.** A new owner serves only after it has loaded the whole log; see [the earlier attempts](../decisions/saturated-failovers.md).

**The measurement is fixed.** `bench` ended an outage only on its own probe, which an overloaded client sheds, and counted every success for shard 0.
An outage now also ends when its shard acknowledges a write that began after the failure. `TestOnlyLaterWriteOfSameShardEndsOutage` tests that.

**Mitigation.** A trace showed the recovering node with a third of a core, while all six fetched tables for their caches and planned moves added epochs. In two of three runs the new owner was then
evicted for slow links, which repeated its takeovers. For 15 s after a failure, a node that was saturated in the last 5 s now has one GET in flight for each lane of its fill, and is not evicted for slow links.
Its planned moves wait while any shard recovers. The last two need cluster version 4. The exemption from eviction [now ends with its recoveries](saturated-slow-owner-stays.md).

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

Twelve further runs showed that the fence is no cause: 15.7, 13.6, 2.8, 10.5, 10.7 and 15.1 s with it, and 21.7, 11.3, 7.8, 13.7, 22.5 and 14.3 s without it.

## The log limit assumed one stream

Busy loops on the nodes' two processors made the failure repeatable. With three on each, traced outages of 20 to 24 s had these parts.

| Part | Time |
|---|---|
| From the kill to the new owner's map | 2 s |
| Reading streams | 10 to 13 s |
| Indexing, which began for most shards at once | 3 to 4 s |
| The client's backlog | 2 to 6 s |

Wrong guesses: in a profiled run no running node was marked down, and requests took about 2% of the new owners' processor time. [Keeping recoveries across epochs](rolling-kills-restart-recovery.md) did not suffice.

**Cause.** New followers could not fetch the logs in the 3 s between two kills, so from the fifth kill on most shards had no whole copy. Their logs lay in the streams of up to four owners,
between other shards' entries. One new owner downloaded about 600 MB for 180 MB of logs. Its window was full, and moved 50 MB/s. The limit of 16 windows had allowed for one stream.

**Fix.** The log limit is 4 windows, so that four streams fit. Fetches, backfill and indexing shrink with it, and some runs read no stream. No window has changed.

| Busy loops on each processor | Longest outage in `bench`, s: 16 windows | 4 windows | Longest of the separate probes: 16 windows | 4 windows |
|---|---|---|---|---|
| 0 | 3.4, 3.5 | | 2.7 | |
| 2 | 14.0 | 6.0, 8.7, 6.8, 9.8, 4.9, 4.6 | 11.7 | 6.5 |
| 3 | **22.8, 17.7, 19.4, 23.7, 19.8, 20.0, 16.0, 28.7** | 5.2, 10.2, 12.4, 6.1, 10.7 | **21.5** | 7.5 |
| 4 | | **21.4**, 11.2 | | 14.1 |
| 6 | **43.1** | **22.5** | **33.9** | 14.5 |

**Cost.** A node whose logs reach 64 MiB for each processor writes up to four times as many checkpoints, which it must also merge. The case's warm-up took 59 to 64 s of processor time instead of 50 to 64 s.
Peak throughput and the bill were not measured again. [Checkpoints of exposed logs](../decisions/indexed-successors.md#the-log-limit-stays-at-4-windows) cannot replace the lower limit.

## What remains

- With four or more busy loops, under half of the writes were accepted in the runs that failed. Takeovers took about 7 s, but three nodes then owned all shards, and `bench` refused or queued a shard's writes for 10 s more.
- `qshard-check run saturated-kills`, with the [documented arguments](../decisions/saturated-failovers.md) but nodes of 512 MiB, failed with either limit at a load average of 55 to 130. It served 42% of the writes, and was not ready
  after 2 minutes. The longest outages, 28 s with 16 windows and 37 s with 4, began 27 and 49 s after the last kill. Running nodes were evicted for slow links, and in the second run recoveries waited for memory.
  One more run with 4 windows had 20 s. At 3,000 writes/s the longest outages of any client were 14.4, 10.5 and 11.9 s. Two of those clusters were ready after about 80 s, and one not after 2 minutes.
  Whether the lower limit delays that is unknown.
- With all six nodes on one CPU, 10,000 writes/s and a load average of up to 110, `saturated-kills` was ready only 100 s after its last kill. The run was ended before it had measured its outages.
- Not kept, with four busy loops: 16 times the client's rate of retries for recovering shards gave 13.5 and 11.4 s, and rarer probes of followers 15.3 s. Both are within the noise.
- Not tried: backfill moved only 2 to 5 MB/s to an idle follower, since its window grows with the follower's iterations and not with those of a saturated owner.

## Where the calls wait

One run had three busy loops on each processor, on a machine with a load average of about 90, and a client that recorded the states of its calls. The longest outage was 14.1 s. A sample of 223 writes that took over 6 s spent these times on average:

| State | Seconds |
|---|---|
| At a node, in three to seven attempts for the slowest | 3.8 |
| Waiting for the retry budget, while the shard recovered or its followers were behind | 2.5 |
| Waiting for credit | 1.7 |
| In a backoff | 0.1 |

No takeover took over 10.6 s, of which 7.1 s passed before its first commit, probably because its followers were killed or took over shards themselves. The longest outages spanned four kills.
So the client's backoff and routes are no cause, and no single wait explains the outage. **It stays open.** No bound can hold for arbitrarily slow processors, since a takeover must load and index the log. That does not show that 15 s are impossible at this load.

**Tests.** `TestScenarioRollingKillsAtLogLimitLeaveTimeForSaturation` tests the limit. `TestLongRollingKillsOnSaturatedProcessors` is expected to fail intermittently. `TestFillYieldsToFailoverButCompletes`, `TestMovesOfSaturatedNodesWaitForRecoveries` and
`TestMemberIsSparedWhileFailoverSaturatesIt` test the mitigation.
