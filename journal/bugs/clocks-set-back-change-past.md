# The state at a time changed if clocks were set back and the owner failed

**Found by** the author of the fix of [future-time-omits-writes](future-time-omits-writes.md).

**Symptom.** An account was exported at a time. All clocks were then set back by 20 s, the owner died, and the account was written.
A second export at the same time had that write.

**Cause.** The first owner raised its next commit time above the exported one, but only in its memory. Its successor knew just the last write's.

**Fix.** Unless the log already has a later time, the owner appends an entry that holds only the present time. The reply waits for its commit, as every
read waits for the log's end. Checkpoints carry that time, so it also survives a cold start. The history's own times remain those of writes:
otherwise, without a retention, the entry's checkpoint would expire the time that was just read.

Rejected by reasoning: a time in the followers' confirmations is lost in a cold start, and a new owner accepts writes before it has read its manifest.

**Cost.** A read of a time after the shard's last write adds an entry of 21 bytes, with its flush and checkpoint. So `export --all --at` on an
idle cluster writes each shard's manifest once. The entry needs cluster version 4; until `finalize-upgrade`, only the owner's memory has the time.

**Tests.** `TestPastStateOutlastsFailoverWithClocksSetBack` and `TestPastReadsOfIdleShardAddOneEntry` in the simulator.
