# The storage model's wait for idleness ignored the backlog of merges

Found when `TestCollidingCollectionsMatchModel/seed_21` began to fail after two unrelated changes, each of which only altered its schedule.

**Symptom.** "The idle engine made 314 requests", a minute after the last write. The engine was still merging 309 tiny tables, in steps of about 0.5 s.

**Wrong guess:** that counting the indexes of merges had made them slower. These are 500 seeds, of which two did not reach this check at the earlier commit:

| Commit | Mean steps | Longest times until idle, s | Seed 21 |
|---|---|---|---|
| `0177c01b` | 21.8 | 56, 35, 23, 21 | 137 steps, 56 s |
| `2d609c47` | 22.0 | 98, 72, 67, 46 | 144 steps, 67 s |

The work is the same on average, and always ends. The tail is longer, which is not explained.

**Fix.** The check is unchanged unless five steps commit in the last 5 s of that minute. Then it waits while that rate lasts, for at most as many steps as there are tables.
A merge that stalls or never ends still fails. The first form needed only one step in 5 s, and an independent model tester showed that it missed a planted delay of 3 s after each step.
The final form fails 13 of 90 seeds with that delay, like the original.
