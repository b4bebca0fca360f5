# A slow bucket went unnoticed in three ways

Found by an independent model tester that compared each acknowledgement with the time of its segment in the bucket. No PUT failed.

| Trigger | Writes unflushed for over 5 s | Cause | Fix |
|---|---|---|---|
| PUTs of 5.5 s began 40 s before the first write | 168 of 452 | Only segments showed a brownout, and an idle node stores none | The controller's heartbeat is a PUT each second. If it is slow, the controller probes with an empty segment and tells all nodes, which probe too |
| A node got its first shard, by `undrain` | 23 of 8,484 | A hold needs a peer's announcement, and those went only to present owners | Replicas tell each other and the learners |
| 35% of PUTs took 5 to 6 s, and the others 0.1 s | 1 to 4.5%, and refusals for up to 16 s | An overtaken PUT counted as lost, and three fast ones ended a brownout. But a slow segment hides all later ones | A PUT that is 4 s old, and was overtaken 2.25 s ago, begins a brownout that only 32 timely PUTs end |

**Options.** Holding each write after an idle period would cost a quiet cluster a second for most writes. A permanent probe on each node would make
30 PUTs a second on 60 idle nodes. Counting every overtaken PUT was [rejected earlier](../decisions/brownouts.md#details), since single lost ones would hold writes. The second condition
keeps out the PUTs that end in any order after a short outage.

**Cost.** After uneven latency ends, writes wait for their flush for 32 more PUTs. An idle node makes a PUT a second while a peer is slow.

**Result.** In one run of each script, none of 576, 8,153 and 4,300 writes was late. In the third a shard still acknowledged nothing for up to 6.8 s.

**Tests.** `TestScenarioIdleClusterNoticesBrownout`, `TestReplicaAnnouncesBrownoutToEveryPossibleOwner` and `TestScenarioSlowPutsAmongFastOnesKeepFlushDeadline`.
A simulated drain passed without the second fix too, so it was not kept.
