# A later restore reused the revisions of an earlier one

An independent model tester of the backup tools found `restores-reuse-revisions`. A cluster that had been moved to another bucket was restored twice, and the
second restore gave lower revisions. From reading, the cold start of a twice-restored cluster could also pass the epochs of its own restore, which a unit test confirmed.

**Cause.** The epoch was the higher of the clock's and of the generation's plus 2^20 plus its age. Once the second won, the result depended on the
generation's age, and no longer on the time. The generation also omitted the epochs that its source would skip at a cold start.

**Fix.** A cluster's epochs stay below the clock's plus a constant lead. A generation records the epoch that a cold start would take, in the existing field. A restore derives the lead from that,
rounds it to a multiple of 2^21, and adds 2^21. Without the rounding, the failovers between two generations would reorder their restores. Adding the step only where it is needed
would make the epoch fall once a source is six days old.

**Cost.** A chain of restores of restores ends after about 2,000 links instead of 4,000. Generations of earlier releases lack the bound, so they can underestimate a restored source's lead.

**Still open.** Restore A as B, and B as C. A later restore of A's backup is above B, but stays 2^21 below C's lead, so for 12 days below epochs that C has used. Each restore must exceed its source by a margin, to be
safe from a wrong clock, and A's backup cannot know how long the chain has become: a restore writes nothing to its source.

No choice of epochs closes this. Let e(t) be the epoch of a restore of A's backup at time t. A restore and a backup of a small cluster take seconds, so C can exist a minute later, with at least e(t) + 2^20.
The later restore has the same inputs whether or not C exists. So e would have to grow by 2^20 a minute, which exhausts 32 bits in three days. A smaller margin only trades this case for a commoner one: a source that
goes on after its backup, restored on a machine with a slow clock. An operator avoids it by restoring a backup of the chain's last cluster.

That argument was checked again once [cold starts had the bucket's clock](bucket-copy-with-wrong-clocks.md), which might have replaced the margin. It holds
even with right clocks. B may go on after C was restored, as in a migration, and cold start at any moment. So C must be some margin above B's epochs at that
time. The later restore of A has B's inputs, and so B's epochs, which are below C's until the margin has passed. Only a margin of 0 closes the case, and then
B's first cold start overtakes C. The effect is on the order alone, unless an epoch of the later restore happens to equal one of C's.

The proof assumes that a restore leaves no trace in its source. Without that assumption, each restore could record a range of leads in the backup, reserved for its descendants,
and the next could start above that range. This was not built, because it does not close the case either. B's backup can be restored any number of times, each above the last,
so B's descendants outgrow any finite range without a trace in A's backup. It would also need write access to backups, and use up epochs:
with a range of four steps, a daily restore drill exhausts 32 bits in 17 months, and the restore after a disaster then fails.

The runbook's [rebuild](rebuild-reuses-revisions.md) has the replaced cluster at hand, so it compares the revisions, and refuses such a copy.

**Tests.** `TestLaterRestoreOfAnyGenerationHasAHigherEpoch`, `TestRestoreExceedsAColdStartOfItsRestoredSource`. `TestRestoreExceedsTheDescendantsOfAnEarlierRestore` is expected to fail.

**Closed with [timelines](../decisions/timelines.md).** Equal epochs now give different revisions, and `--above-revision` restores the order. See `TestRestoreWithTheEpochOfADescendantHasOtherRevisions`.
