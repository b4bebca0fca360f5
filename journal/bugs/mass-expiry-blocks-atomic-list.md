# A mass expiry blocked a list within an atomic read

An independent model tester found it. It is the rest of [mass-expiry-blocks-list](mass-expiry-blocks-list.md).

**Symptom.** The read gave `unavailable` until nearly all expired records that its list passed were deleted. No answer was wrong.

**Cause.** Only a list of its own could end with a cursor row. An atomic read has up to 1,000 lists and gets, and needs a cursor for each list.

**Fix.** The read keeps the last key of each round of deletes. Once it is late, each list ends before its next expired record, with the nearest such key in its range as the cursor.
A list that has none adds one record to the next round, so one round serves all lists. Both clients set the flag of a plain list, which released nodes ignore.

| Rejected | Why |
|---|---|
| One cursor for each index of a read | The lists would get theirs in turn, with up to 1,000 rounds after the read is late |
| The key just before the expired one | It need not be a valid name, and the page would show no progress |

**Cost.** A list in an atomic read can be empty and have a cursor. Released clients still wait for all deletes.

**Tests.** `TestAtomicListOutlastsMassExpiry`, with one list and with 64 that overlap; `TestListInReadAtomicEndsAmongExpiredRecords`; the TypeScript client's `iteration.test.ts`.
