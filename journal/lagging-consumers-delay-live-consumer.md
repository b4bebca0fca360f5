# Many HTTP consumers catch up through one small node

Case `lagging-consumers-delay-live-consumer`, found by an independent model tester of the fixes to the change stream. It is a regression from `bfcf4f5`.

**Symptom.** A live consumer gets its changes up to 11 s late, against 1.6 s in `bfcf4f5`.

**Cause, from reading.** Since the [bound on polls' memory](change-polls-exceed-memory.md), `pollWithSlot` holds one of few slots while `isPageDue` waits for the bucket.

**Fix.** A poll collects 32 KiB without a slot, instead of one change, and needs a slot only if that page is full.

**Cost.** Each poll can hold up to 128 KiB outside the budgets while it waits for a slot. A live consumer of more than 32 KiB a second still
competes with lagging ones for slots.

**Tests.** `TestSmallLivePageNeedsNoSlot`. `TestPollCollectsFullPageOnlyWithSlot` asserted the bug with tiny changes, and now has changes of 32 KiB.
