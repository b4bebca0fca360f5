# Many HTTP consumers catch up through one small node

Case `lagging-consumers-delay-live-consumer`, found by an independent model tester of the fixes to the change stream. It is a regression from `bfcf4f5`.

**Symptom.** A live consumer gets its changes up to 11 s late, against 1.6 s in `bfcf4f5`.

**Cause, from reading.** Since the [bound on polls' memory](change-polls-exceed-memory.md), `pollWithSlot` holds one of few slots while `isPageDue` waits for the bucket.

**Open.** The fix that caused it stays, because its bug was worse.

**Test.** `TestSmallLivePageNeedsNoSlot` is expected to fail.
