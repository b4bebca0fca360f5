# Three restarted replicas missed 15 s on a slow bucket

**Found by** an independent model tester who followed other testers' leads.

**Symptom.** With PUTs of 2 s, a shard whose three replicas crashed and restarted at once took 22 to 25 s to accept writes.

**Cause.** About ten requests of the PUT class, which includes LIST and DELETE, ran in sequence, and 15 s allow seven.

| Until | Step, after the first change below |
|---|---|
| 4.6 s | The start: the probe's two rounds, beside the LIST of the map's copies and the registration |
| 6.2 s | An update of the map for other shards, which was in flight |
| 8.2 s | The update that marks the old processes dead |
| About 16 s | The LIST and the seal of the dead streams, a LIST of the tables of a shard without a manifest, and some GETs |
| 20.0 s | Two updates for the loss reports, since the first recovery to end started one for itself |

**Fix.** Five remain: the start's two, the deaths, the seal and the loss reports.

| Change, each added to those before | Longest outage, s |
|---|---|
| None | 24.5 |
| The probe's objects are deleted in the background | 20.2, 19.7 |
| While its swaps take over 1 s, the controller holds routine updates for up to 15 s after a failure. Deaths and activations wait for others that are due. The likely next owners list the streams of a waiting shard before their processes are dead | 16.0 to 16.3 in four runs |
| Activations wait for as long as a restart takes, and the tables are listed during the seal | 13.0 to 13.4 in six runs |

An early listing is as safe as a LIST whose reply is late, which a seal already had to tolerate. It is used for 10 s.

**Failed attempts.** Listing and holding on the reports of waiting recoveries gave 17.5 s: with half of the nodes down, the controller may start no
epoch, so no recovery exists. Both now follow the map. Holding an activation for one swap ended 0.3 s before the nodes had started, and then delayed their proofs.
Starting before the probe has passed was not built, because a node could then write to a store that ignores conditions.

**Cost.** On a slow bucket, a shard that needs an activation waits up to 4 s longer while another shard waits for silent nodes, and up to 2 s for other recoveries.
Planned moves and new witnesses wait for up to 15 s. No failover of a member is held. On any bucket, a waiting shard costs a few LISTs and GETs.

**Open with slower requests.** The margin is 1.6 s, so nodes that restart that much later, or slower requests, still miss 15 s.
With PUTs of 1.5 to 2.5 s, an independent model tester saw that in 5 of 11 runs. It repeated in 3 of 14 runs on a busy machine, which took 12.7 to 15.9 s.
With GETs of 5 to 20 ms, six runs took 10.4 to 13.1 s. So the rest is the five rounds of PUTs and the GETs between them, and no round was found that can go:

| Round | Why it follows the one before |
|---|---|
| The start's two | The probe needs an object before it can test a refusal |
| The deaths | Only a process that has started proves them |
| The seal | It would stop a process that is alive |
| The loss reports | They name the log's end, which the seal fixes |

**Tests.** `TestScenarioRestartedReplicasAreWritableInTimeWithSlowPuts` in the simulator, and `TestLongShardIsWritableSoonAfterAllReplicasRestartOnASlowBucket`.
`TestRestartedReplicasAreWritableInTimeWithSlowPutsAndGets` is expected to fail.

**Fixed** for PUTs of 2.5 s and for reboots: [the loss reports no longer wait for the seal](seal-previews.md). Both tests of those now pass.

## Restarts long after the crash

An independent model tester restarted the nodes 15 s after their crash, as a reboot would. With PUTs of 2 s, the waiting shards resumed 16 to 20 s later. Every test had restarted them within a second.

| Change, each added to those before | Simulator, PUTs of 2.5 s: three restarts; four | Real nodes, PUTs of 2 s: four restarts |
|---|---|---|
| None | Up to 25.3 s; not run | 16.4 s |
| The holds also follow a death, not only the failure 15 s before it | Up to 11.3 s; 23.1 s | 17.2 and 17.6 s |
| An early listing that has expired is repeated at the death | 11.4 s; 16.8 s | 14.1 and 14.3 s |
| **It is repeated when a new process answers at the address** | 11.5 s; 13.0 s | 10.9 to 11.1 s in three runs |

**Rejected.** Keeping an old listing if one GET finds its next slot free. The bucket may have lost exactly that slot, which only a listing of the later ones shows.

**Test.** `TestLateRestartOfReplicasIsWritableInTimeWithSlowPuts`.

## A second restart

A second such restart within a minute or two took 12.2, 14.3, 17.4 and 19.3 s on real nodes with PUTs of 2 s. The simulator stays within 15 s at 2.5 s, and at 3 s took about 32 s in four of 24 seeds.
In the one that was traced, the recovery discarded its previews when the listing of a shard's tables returned, presumably because the crash had cut its first checkpoint short. It then listed every stream again, and the tables twice.
Listing the streams of the earlier deaths early too gave 11.3 to 14.3 s in three real runs, but no gain in the simulator, and was not kept.

The cause was no hold of the controller, but LISTs in sequence, each as slow as a PUT. These are 240 seeds with PUTs of 2, 2.5 and 3 s, GETs of up to 0.5 s, and up to 30 s between the first recovery and the second crash:

| Change, each added to those before | Seeds over 15 s | Longest, s |
|---|---|---|
| None | At least 6 of the first 48, also with PUTs of 2 s | 25.1 or more |
| A preview stands if the log covers the tables of an interrupted first checkpoint. That is the check that the later listing made | 5 | 17.5 |
| A pass over a sealed stream takes the layout of the pass for which it has waited | 3 | 15.1 |
| The streams of superseded epochs are listed early too, since no checkpoint covers them yet | 2 | 15.3 |
| **A pass for entries uses the early listing if the stream's preview has not ended** | 1 | 15.1 |

Either reuse can only leave an entry missing, and the recovery then starts again. On six real nodes with PUTs of 2 s, the second restart took 17.3 s in one run before, and 11.0, 13.9 and 13.9 s in three after.
The first took 11.0 to 11.4 s in all four. In the two slower runs, clients that pause for 2 s between writes saw outages of up to 16.9 s. Those runs were not traced.

In the last seed PUTs take 3 s, and the controller began a routine update 0.1 s before the first restarted node had registered. The deaths had to follow it.
Holding routine updates for as long as any shard waits would prevent it, but that wait has no bound.

**We found no delay in the client behind those 16.9 s.** A gap between two successes includes the client's pause of 2 s, and a retry's backoff of up to 0.6 s. In a repetition with 300 such clients, the longest gap exceeded the time
from the restart to the last write by 0.3 to 2.0 s in 15 restarts.

**Test.** `TestSecondRestartOfReplicasIsWritableInTimeWithSlowPuts`.

## Restarts under load

**Wrong belief:** that one seed in 80 missed 15 s, by 0.1 s. All those tests had idle clusters. On six real nodes with 150 writes a second, PUTs of 3 s and GETs of 50 to 500 ms, a restart took up to 24 s.
The simulator agreed once it had a load. Each of its seeds restarts the three replicas of a shard three times: within 1 s of the crash, or in odd seeds up to 30 s later. The longest restart counts.

| PUTs of 3 s. Each change adds to those before | Seeds over 15 s | Median; longest, s |
|---|---|---|
| Routine updates wait once the address of a down member accepts connections again. On the idle cluster that left none of 480 seeds, with at most 14.0 s | 54 of 60 | 18.2; 26.1 |
| The streams of earlier owners that still run are listed early too, and a restart renews all listings of its shards. Ends of quarantines and collections wait like routine updates | 39 of 60 | 16.2; 21.3 |
| The map, not the older reports, tells the controller that an activation is coming. Expired listings are repeated | 41 of 60 | 17.0; 19.1 |
| If listings are slow, a recovery asks for its loss report as soon as it knows the log's end, and loads the log meanwhile | 20 of 60 | 14.5; 18.4 |
| Holds last up to 3 s, and a failover waits 0.1 s for nodes that crash together | 13 of 120 | 14.0; 16.7 |
| An update waits for a restart only if one has begun, and then for all that have | 12 of 240 | 13.2; 24.1 |
| Witnesses list early too, and an owner that did not expect the shard gets a preview if a witness survives | 12 of 240 | 13.2; 16.1 |
| **No hold for a shard that has its loss report** | 6 of 120 | 13.3; 15.9 |

| 120 seeds | Before: over 15 s; longest | After |
|---|---|---|
| PUTs of 2 s | 59; 19.7 s | 0; 12.6 s |
| PUTs of 2.5 s | 81; 23.7 s | 0; 13.5 s |

**A restarted node listens at once,** but answers only after its registration. The controller dials its address about once a second, so it learns of the restart one PUT before the proof arrives, and the update in flight ends meanwhile.
That needs no new message. The hold ends when the port closes, or after 15 s.

**The start takes one round of PUTs instead of two.** We had believed that the probe needs two, because it must create an object before it can test a refusal. But `probe/existing` stays in the bucket. A node starts once the store has refused to create
that again. Until the whole probe has passed, it replaces and deletes nothing and uses no listing, and it exits if the store fails. So a node whose store only lists wrongly can now be a member for one round trip, which counts as a crash.
If the probe gets no answer, a running node repeats it instead of exiting.

| Real nodes, PUTs of 3 s, nine restarts each, side by side on a busy machine | Seconds from the restart |
|---|---|
| Before, in two series | 14.3 to 23.7, and 15.4 to 24.0. Over 15 s in 16 of 18 |
| Only the short start and the first row above | 13.6 to 22.9. Over 15 s in 6 of 9 |
| All but the last row | 12.2 to 14.7, and once **17.8**, when two starts took 6 s |
| **All, and the probe's first refusal ends its PUT.** That had waited up to 2 s for a hedged attempt. This series ran alone, and has the [held acknowledgements](../decisions/brownouts.md) | 11.5 to 12.6 |

With those held acknowledgements, 5 of 60 seeds missed 15 s with PUTs of 3 s, and took at most 15.1 s. With 2.5 s, the longest of 60 took 14.7 s.

**Failed attempt.** Holding the update that marks a restarting member down, so that one update records its death too, saves 2 s. But the early listings follow the map in which the shard waits. Without that map, recoveries took up to 29.7 s.
A joining node does not know which other members have failed.

**Open.** If an update is in flight at the crash, it, the failover, the deaths and the seal are four PUTs in sequence. With PUTs of 3 s, that leaves under 3 s for about eight rounds of GETs.

**Tests.** `TestRestartBehindRoutineUpdateIsWritableInTime`, `TestRoutineUpdateWaitsForRestartingNodes`, `TestRepeatedRestartsUnderLoadAreWritableInTimeWithSlowPuts`, `TestRestartOverlapsSecondRoundOfProbeAndEndsWithItsFailure`
and `TestRestartOnStoreThatIgnoresConditionsNeverJoins`. `TestCrashDuringUpdateIsWritableInTimeWithSlowPuts` is expected to fail.
