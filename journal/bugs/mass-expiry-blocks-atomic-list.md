# A mass expiry still blocks a list within an atomic read

Open. It is the rest of [mass-expiry-blocks-list](mass-expiry-blocks-list.md).

**Symptom.** The read gives `unavailable` until nearly all expired records that its list passes are deleted. Each attempt keeps its progress. No answer is wrong.

**Cause.** Only a list of its own can end with a cursor row. An atomic read has up to 1,000 lists and gets, and would need a cursor for each list.

**Test.** `TestAtomicListOutlastsMassExpiry`, which is expected to fail.
