# Witnesses that had stopped cleanly counted as unanswered

Case `stopped-witnesses-block-recovery`, found by an independent model tester of the core. It had [a second cause](drained-witnesses-block-recovery.md).

**Symptom.** A shard's owner, a follower and one witness paused, and the other witnesses restarted cleanly. The shard was not writable after 45 s.

**Cause.** A stopping witness stored its answers only if it held entries. A controller without a majority expected no answer of a dead witness, and started no epoch.

**Fix.** From cluster version 4, a process that stops as a witness of an unsuperseded epoch always stores its answers, which also cover the current epoch.
`quorum.Assess` counts a `Stopped` witness, which is what that controller assumes of the dead.

**Why P1 holds.**

- The answer is taken after `Host.Stop`, from when the process stores and confirms nothing. So it has all that the witness ever acknowledged, like an answer after a new epoch.
- A recovery counts a witness only if it has read that answer. A clean seal is not enough: earlier releases drop their fragments, and the bucket can lose the object.
- The controller's assumption only starts an epoch. A follower and most witnesses are then dead or follow this controller, so the old epoch can commit nothing.
- A recovery accepts an answer that names the epoch after its own only from a process that its map shows as dead. That one has adopted no later map, so it has dropped nothing that this recovery needs.

**Cost.** One PUT in a clean stop that could not hand over its roles.

**Tests.** `TestScenarioStoppedWitnessesAnswerForSilentPair`, `TestFinalAnswerOfWitnessOfRecoveringEpochCounts`.
