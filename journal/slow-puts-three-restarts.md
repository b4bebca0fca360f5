# Three restarted replicas miss 15 s on a slow bucket

An independent model tester who followed other testers' leads found `slow-puts-three-restarts`. With PUTs of 2 s, a shard whose three replicas crash and restart at once
took 22 to 25 s to accept writes. **It is still open.**

**Cause.** About ten requests of the PUT class run in sequence, and 15 s allow seven.

**Attempt.** A start waited for the deletion of its probe's objects, which now runs in the background. The nodes then started after 4.3 to 4.7 s instead of 6.3 to 6.5 s. The outage
was 24.5 s in one run before, and 20.0 and 19.3 s in two runs after, which also had other changes to the recovery. The first of these went as follows:

| Until | Step |
|---|---|
| 4.6 s | The probe's two rounds, beside the LIST of the map's copies and the registration |
| 6.2 s | An unrelated update of the map, which was in flight |
| 8.2 s | The update that marks the old processes dead |
| About 16 s | The LIST, the seal and the reads of the dead streams, with another update that gives new epochs among them |
| 20.0 s | Two more updates, which recoveries need for their loss reports |

**Not built.** Starting before the probe has passed would let a node write to a store that ignores conditions. The rest needs fewer updates of the map: none for planned moves
while a shard recovers, and one for all loss reports. By this count those would give about 15 s, with no margin.

**Test.** `TestLongShardIsWritableSoonAfterAllReplicasRestartOnASlowBucket` is expected to fail.
