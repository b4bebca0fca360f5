# One account's lookups delayed the others for longer

**Found** in a review of the change that let [three times as many batches](../decisions/reads-on-the-loop.md) run. It had scaled the bound of the test with the new limit.

**Cause.** The limit on admitted lookups followed the count of all running batches. But one group of connections can run only a third of those, so the rest of its lookups
waited in unstarted batches, past the admission queue where accounts take turns.

**Fix.** The lookups that have not started are limited to what one group can run. The first guess, to lower the limit on all lookups again, would have undone that change.

**Cost.** None that three alternating runs of `qshard-check capacity --quick --pending 2000 --hold 6s` show, in thousands of requests a second.

| Load | Before | After |
|---|---|---|
| 20 reads a write | 324, 325, 357 | 324, 356, 332 |
| Uniform | 226, 249, 254 | 234, 248, 244 |

**Test.** `TestLookupsBeyondTheBatchesWaitAndTakeTurns`, with its earlier workload and bound.
