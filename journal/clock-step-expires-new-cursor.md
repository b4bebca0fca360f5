# After clocks are set back, a new cursor starts too early

Case `clock-step-expires-new-cursor`, found by an independent model tester of [the fix for skipped writes](slow-clock-cursor-skips-writes.md), which caused it. **It is open.**

**Symptom.** All clocks were corrected by 10 minutes. A minute later, a cursor for now was opened while shards were stalled. It got their writes of that minute, or with a retention of 20 s `cursor_expired`.

**Cause.** A node starts such a shard before the step, whether the cursor was opened before or after it.

**Why it stays.** The clocks show those times twice, so the two cursors can be identical. Without the fix, the earlier one silently skips writes, which is worse. Only a cursor without a time would serve both.

**Test.** `TestStalledCursorAfterClockCorrectionOmitsEarlierWrite` is expected to fail.
