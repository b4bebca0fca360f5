# A saturated successor with slow links stayed for 19 s

**Symptom.** At `ec86927d`, with a load average of about 200 on 32 cores, `slow-links` had an outage of 24.1 s in its phase after a takeover. The scenario had passed at `82685606`.

| Seconds after the owner was marked down | Event |
|---|---|
| 0.4 | The links of n7, a successor and the controller, are capped |
| 0.5 | n7 has completed its four takeovers |
| 19.5 | The controller decides to evict n7 |

**Cause.** For 15 s after a failure, a node that was saturated in the last 5 s was [not evicted for slow links](saturated-rolling-kills.md), and the delay of 4 s began only then. One saturated interval of 100 ms in every 5 s sufficed,
and waiting for a processor counts as saturation. The logs do not show saturation, so I infer this from the 19 s and from the simulator. The machine's stalls were the trigger, but the weakness dates from `335976e4`.

In the simulator the controller takes over a shard and is then throttled:

| Outage | Without stalls | With a saturated loop for 0.3 s in every 3 s |
|---|---|---|
| `82685606` | 8.0 s | 20.8 s |
| Before the fix | 7.8 s | 20.8 s |
| With the fix | 7.8 s | 7.8 s |

Two earlier scripts did not reproduce it, and took 9.4 and 8.1 s. In the second, the successor alone had delays, and handed over as [degraded](../decisions/degraded-nodes.md). All links now have delays of up to 100 ms.

**Fix.** The exemption exists because an eviction repeats takeovers, so it now holds only while the node recovers a shard. The exemption for 1,000 writes a second is unchanged.

**Cost.** A saturated node without recoveries, and with fewer writes, can now be evicted in those 15 s. I traced six runs of `TestLongRollingKillsOnSaturatedProcessors` before the fix, three of them with three busy loops on each processor.
No node depended on the removed part for more than about 2 s, so none would have been evicted. Two of the three with busy loops missed the bound, with 15.4 and 19.1 s. Two runs with the fix and no busy loops met it.

**Runs of `slow-links`.** None reproduced the failure, so only the simulator shows that the fix works.

| Build | Outages of the three phases, s |
|---|---|
| `ec86927d`, the failed run | 6.5, 6.9, **24.1** |
| With a trace, which showed no saturation | 4.0, 5.6, 5.9 |
| With that trace, and the successor on one processor beside busy loops. It was not the controller, and the trace showed no saturation | 5.3, 5.4, 5.4 |
| With the fix | 5.2, 5.2, 5.5 |

## Links that are slow before the takeovers end

The takeovers then wait for those links, so the exemption never ended early. In the simulator the outage lasted 21 s with the same stalls, and 6.2 s without any.

**Fix.** Stalls of a tenth of the time cannot explain slow links. A node now reports itself as saturated in a failover only if it was for a quarter of the last 5 s, as a moving average. The outage then lasts 6.3 s.

**Cost.** A node that was idle reports that 1.4 s later, which is within the eviction's delay of 4 s. A planned move can begin in that time.

**What remains.** A node that is saturated for most of the time, and whose links become slow before its takeovers end, is still spared for 15 s. Its shards are then unwritable for 21 s.
The controller cannot tell that from the overload for which the exemption exists, in which [evictions repeated the takeovers](saturated-rolling-kills.md).

**Tests.** `TestScenarioSlowSuccessorIsReplacedInTime` and `TestMemberIsSparedWhileFailoverSaturatesIt`. `TestSaturatedSuccessorWithSlowLinksIsReplacedInTime` is expected to fail.
