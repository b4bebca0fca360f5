# A past export timed out on every attempt with a small disk cache

Found by an independent tester of the core. The release has it too.

**Symptom.** An account had 6,000 records of 1 KB, overwritten at random over many checkpoints. With a disk cache of 16 MiB for 68 MB of tables, `export --at` and a dry-run rollback never succeeded.

**Cause.** A batch of keys fetched its values in one round of GETs, and left out those that were in a cache. The cache could evict them before they were read, also to store that round's results.
The first such value took a GET of its own, which dropped the round's results as exceeding the read's memory. Every further value then took a GET in sequence. A page could end only between batches, so a retry began from nothing.

**Options.** Ending the page at the first missing value keeps progress, but wastes most of each round. Pinning the cached blocks holds many times the values' bytes. Neither was built.

**Fix.** A round first copies the cached values, and adds to its GETs any that has gone. So no value of a batch depends on a cache afterwards. A batch's scan also ends after two rounds of GETs, and a page after the batch in which it passes 2 s or half of its timeout.

**Numbers.** With GETs of 50 to 500 ms, the finder's script had no export succeed in four. With the fix, all four do.

**Cost.** One copy of each cached value, which counts against the memory of reads until its batch ends. More pages on a slow bucket.

**Tests.** `TestPastReadsEndWithDiskSmallerThanTables`, `TestPastPageEndsEarlyOnSlowBucket`.
