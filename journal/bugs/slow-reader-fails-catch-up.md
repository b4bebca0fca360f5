# A consumer's own time counted as a stall

Case `slow-reader-fails-catch-up`, found by an independent model tester.

**Symptom.** The reader of `qshard changes` paused for 25 s within a page that was read during a short failover. The command failed with
`unavailable`, after 36 of 80 changes.

**Cause.** `readChangesUntil` measured the time since the last progress toward its end, including the time in the consumer. `rollback --all` uses it too.

**Fix.** That time is left out. The TypeScript client has no such call.

**Cost.** While a shard is stalled and live writes keep a slow consumer busy, the call takes longer to fail.

**Test.** `TestConsumersOwnTimeIsNoStall`.
