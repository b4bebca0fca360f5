# After clocks were set back, a new cursor started too early

Case `clock-step-expires-new-cursor`, found by an independent model tester of [the first fix for skipped writes](slow-clock-cursor-skips-writes.md), which caused it.

**Symptom.** All clocks were corrected by 10 minutes. A minute later, a cursor for now was opened while shards were stalled. It got their writes of that minute, or with a retention of 20 s `cursor_expired`.

**Cause.** A node started such a shard before the step, whether the cursor was opened before or after it. The clocks show those times twice, so the two cursors could be identical.

**Fix and cost.** The shard [starts at a log index](slow-clock-cursor-skips-writes.md).

**Tests.** `TestStalledCursorAfterClockCorrectionOmitsEarlierWrite` and `TestRestartedWitnessOpensCursorWhileReplicasArePaused`.
`TestCursorAtTimeAfterClockCorrectionOmitsEarlierWrite` is expected to fail, for the cursors that still hold only a time.

**Closed with [timelines](../decisions/timelines.md).** The node refuses a cursor for now that has only a time. See `TestCursorAtTimeExpiresAfterClockCorrection`.
