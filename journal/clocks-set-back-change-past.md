# The state at a time changes if clocks are set back and the owner fails

**Open.** Left by the fix of [future-time-omits-writes](future-time-omits-writes.md), whose author noted it.

**Symptom.** An account is exported at a time. All clocks are then set back by 20 s, the owner dies, and the account is written.
A second export at the same time has that write.

**Cause.** The first owner raised its next commit time above the exported one, but only in its memory. Its successor knows just the last write's.

**Why it stays.** The owner would have to commit an entry before it answers such a read. That was not attempted. Commit times still never fall within a shard.

**Test.** `TestPastStateOutlastsFailoverWithClocksSetBack` in the simulator, expected to fail.
