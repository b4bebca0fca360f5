# Many HTTP consumers catch up through one small node

Case `lagging-consumers-delay-live-consumer`, found by an independent model tester of the fixes to the change stream. It was a regression from `bfcf4f5`.

**Symptom.** A live consumer got its changes up to 11 s late, against 1.6 s in `bfcf4f5`.

**Cause.** Since the [bound on polls' memory](change-polls-exceed-memory.md), `pollWithSlot` held one of few slots while `isPageDue` waited for the bucket.
Other polls waited 1 s for a slot, and then returned one change.

**Fix.** A poll collects 32 KiB without a slot. If that page is full, it takes a free slot for a whole page, and otherwise returns what it has.
It never waits for a slot.

One run each, with 32 lagging consumers on a node of 256 MiB and about 160 live writes of 1 kB a second, for 25 s:

| Build | Longest delay of the live consumer | Changes that the others got | Peak memory |
|---|---|---|---|
| `bfcf4f5` | 1.6 s | 1,318,043 | 198 MiB |
| With the bug | 6.2 s | 238,497 | 188 MiB |
| Failed attempt: 32 KiB without a slot, but still a wait of 1 s for one | 5.5 s | 291,000 | 180 MiB |
| Fixed | 1.5 s | 981,120 | 179 MiB |

**Cost.** While all slots are taken, pages are small, so a consumer needs more polls: 26,909 against 3,524 in `bfcf4f5`.

**Tests.** `TestSmallLivePageNeedsNoSlot`, and `TestPollCollectsFullPageOnlyWithSlot`, which now has changes of 32 KiB and rejects a wait.
