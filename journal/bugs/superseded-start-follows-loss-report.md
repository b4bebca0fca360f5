# The checker blamed an owner for a later epoch's loss report

**Found by** seed 1076047016 of the simulator, at `0177c01b`.

**Symptom.** "Epoch 65548828 starts after 3/61, although all after 2/60 was reported as lost."

**Cause.** The check was wrong. The owner began that epoch from its own log while it was cut off, so no frame showed the start. Epoch 65548832 recovered without it, and reported the loss at 16.2 s.
The first owner's PUT arrived at 17.5 s, after it had truncated its log as a follower. The check compared the start with a report that did not exist at its time, and exempted only a dead owner.

**Fix.** A report binds only its own epoch and later ones. A later epoch that inherits the superseded start is still checked. The seed passes at that commit with this change alone.

**What a client can see.** Nothing, once the reporting epoch has flushed its start or while it survives in memory: a recovery takes the highest epoch. If that whole epoch is lost too, the
superseded stream has the highest end, and a write that was read as absent returns. It had been acknowledged, all writes since its loss are gone, and the second report names a revision after it.
That is a state before the lost writes, as P2 permits. Holding reads until the takeover's flush would hide it, but not that such a state can have a write which [no read has shown](rejected-write-returns-after-loss.md).

**Test.** `TestStreamOfSupersededOwnerUndoesLossOnlyWithAnotherReport` has both outcomes.
