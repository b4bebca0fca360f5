# A shard waits without bound for silent holders

**Open, and P1 allows no fix.** Recorded by the project in [restarts](../decisions/restarts.md).

**Symptom.** All three replicas of a shard are silent, or the owner, a follower and most witnesses. The shard refuses reads and writes
until they return or are declared dead, although P5 asks for 15 s. The test waits for five minutes.

**Cause.** The silent processes suffice to acknowledge a write, so they may hold one that is nowhere else.

**Why no fix exists.** Take two runs. In one the processes have died. In the other they have acknowledged a write, and were paused before
its flush. The other nodes and the bucket see the same in both, for as long as the pause lasts. Any rule that resumes the shard in the first run
therefore resumes it in the second, where it answers without an acknowledged write whose holders are alive. That breaks P1 and P2.

A lease would stop the paused processes from answering later, but not bring the write back. Storing each write before its acknowledgement
would, at 50 to 500 ms a write instead of under 20.

**Test.** `TestShardWithSilentHoldersIsWritableInTime` in the simulator, expected to fail. It is the second run, and reads the write after the pause.
`TestShardWithoutWitnessesKeepsWriteOfSilentPair` does the same to an owner and a follower that [a drain has left without witnesses](drained-witnesses-block-recovery.md).
