# Without a majority, clean stops did not count

Case `half-ignores-clean-stops`, found by an independent model tester of the core.

**Symptom.** One of two feeds stopped cleanly while the other lost power. After the first had started again, shards waited for the silent nodes without bound.

**Cause.** A controller without a majority starts an epoch only if it expects the recovery to succeed. It does not know which stops were clean, and assumed none, so
[the recovery that reads clean seals](death-during-rolling-restart-waits.md) never ran.

**Fix.** It assumes that they were. That disturbs no shard on the other side of a partition: each pair of such a shard has a dead process or one that follows this controller, so it can commit nothing.
The recovery still waits if a stop was not clean.

**Cost.** An epoch for some shards that go on waiting.

**Test.** `TestScenarioCleanStopsAnswerWithoutMajority`.
