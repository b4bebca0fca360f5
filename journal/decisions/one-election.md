# One election

## Problem

No election affects safety, since only one update of each version of the map is stored. Yet it had grown a rule for each bug. A new process [challenged](../bugs/unreachable-new-nodes-evict-cluster.md) the controller with an
unchanged map. A member that was down [did so too](../bugs/returned-half-stays-down.md), but only after 15 s, with two votes, and if a shard waited for it. Those conditions existed because a challenge took a version of the map,
and [they left returned nodes down](../bugs/returned-nodes-behind-stalled-controller.md). The challenge also cost a restart on new addresses [the time that it lacked](../bugs/new-addresses-delay-recovery.md).

## Rules

The controller already stored a [heartbeat](backup-after-power-cut.md) for backups. It now does so every second, and candidates read it. Watching disturbs nobody, so it needs no condition.

| The candidate | Acts |
|---|---|
| Has a majority of the members that are up | At once |
| Is up, is the controller, or knows that the controller has ended | With half at once, and otherwise after 3 s |
| Has not joined | Once the heartbeat and the map have stood still for 3 s, and for three of its own PUTs |
| Is down, and has another supporter | The same, and 6 s later unless its supporters outnumber its opponents |

A member that says that it cannot use the bucket is no opponent, and is not given the role. A new process acts alone, because only its map lets the others find its address.
The controller's PUTs overlap and expect the same ETag, so one that hangs does not stop the counter, while the candidate's run in sequence.

## Options

| Option | Result |
|---|---|
| The controller's registration as the counter | Not built. It is one more PUT a second beside the heartbeat |
| A heartbeat every 2 s, as before | Not built. The timeout would stay at 4 s |
| No further 6 s for members that are down | Not built. A cut-off pair would mark the majority down after 3 s without the controller's bucket, which that majority repairs by itself in about 6 s |
| Skip those 6 s if the controller says that it is stalled | Returned replicas still missed 15 s in four of four seeds. Idle members probe the bucket only once the controller has stalled, so the replicas first reported to one of them for 6 s more |
| **Stalled members are no opponents** | Chosen. The replicas act as soon as the last has said so |

## Results

In the simulator, before and after:

| Case | Before | After |
|---|---|---|
| Four nodes restart on new addresses, with requests of 500 ms. The median and the longest outage in 24 seeds | 16.6 and 16.6 s | 14.1 and 14.6 s |
| The same with 300 ms | 13.8 and 13.8 s | 12.1 and 12.4 s |
| An unreachable new node takes the map of a healthy cluster within three minutes. Latencies are exponential, with means of 0.5 to 3 s | 44 of 160 runs | None. At cluster version 4 it is 14, after 17 |
| Replicas that were down return beside a controller without the bucket, or beside nodes on new addresses | Not writable in 30 s | Within 15 s |

**Cost.** An idle cluster sends 86,400 PUTs a day, not 43,200. A controller of the previous release stores no heartbeat, so the challenge stays until `finalize-upgrade`, in `challenge_v4.go`.
If only the heartbeat's PUTs fail, as at a store's limit on versions, the controller logs that, and a cut-off candidate takes the map again and again.

## Majorities, pauses and durations

Two majorities remain, both for reports in `nodereport/majority.go`. The election counts the members that are up, as [the lease](one-lease.md) does. Placement and the check of the streams count the target's nodes.
Neither can replace the other. The first becomes a majority once the small side of a partition has marked the large one down, and would then skip the check. The second would make a cluster that has lost half of its nodes wait 3 s
for each further controller. The test for a cold start and the quorum of cluster version 4 still have counts of their own.

The lease's clock is the one detector of pauses. The table of peers takes its measurement, and has only its own threshold.

The aim was to halve the durations, and it was missed. The count is of the package-level constants of type `time.Duration`, by `go/types`, in `core` itself, `peer`, `lease`, `operator`, `controller`, `membership`, `heartbeat` and `election`.
It went from 70 to 66 by this change. The election itself went from seven to three: the interval, the timeout, and that of a challenge. The others belong to links, evictions, leases, stops and placement.

**Tests.** `election_test.go`, and `scenario_election_test.go` and `scenario_stall_test.go` in the simulator.
