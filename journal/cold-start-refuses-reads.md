# Reads of old records are refused after a cold start

Bug `cold-start-refuses-reads`, a regression from `423436e`; see also [small-disks.md](small-disks.md). **It is open.**

**Symptom.** After a cold start with data far beyond the caches, under a GET limit, 7 to 13% of the calls on old records failed with "too many reads wait for the bucket", in two runs.
`423436e` failed none, with about 60% of the GETs. We did not repeat those runs.

**Likely cause.** Tables of version 3 store keys apart from values. While neither is cached, a read takes three GETs where version 2 took two, so the same load exceeds the bucket's limit.
That holds once the table's root is cached. With no cache at all, version 3 took three GETs and version 2 four, against our guess.

**Why it is not fixed.** One GET for both would take all bytes between them, which can be most of a table. A longer queue adds no GETs, and would turn refusals into timeouts. We tried neither.

**Test.** `TestColdReadTakesNoMoreGetsThanInVersion2` is expected to fail. It shows the extra GET, not the refusals.
