# A proposal that was never applied blocks shards

Case `unapplied-proposal-blocks-shards`, found by an independent model tester of [the fix for a rolled-back map](map-rolled-back-to-copy.md), which causes it. **It is open.**

**Symptom.** Three of five nodes paused. The other two proposed a map that gave them the shards, and were killed before its swap. After the pause, about half of the shards waited for them.

**Cause.** A process that was paused applies a newer proposal. It cannot tell one that was never swapped from one whose map was rolled back, under which the pair may have acknowledged writes.

**Why the fix stays.** Without it, that rollback loses writes. The same wait has always followed if the swap arrived too, so this widens a window by one PUT.

**Test.** `TestMajorityServesAfterProposalOfDeadMinority` is expected to fail.

**Closed.** Cluster version 5 [has no proposals](../decisions/map-commit-point.md). The test is now `TestMajorityServesAfterUnstoredUpdateOfDeadMinority`, and passes.
