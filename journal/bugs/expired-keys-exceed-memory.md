# Lists of expired records took many times a node's memory

**Found by** the [seeded test of valid requests at the limits](../measurements/requests-at-limits.md). Nodes of 96 and 512 MiB reached 541 and 2,042 MiB, in two of its first seven seeds.

**Cause.** A read that meets expired records collects up to 1,000 of their keys, deletes them and reads again. Each key had its own copy of the account and the collection, so one read
held up to 3 MB. None of that was charged to the reads' memory, neither in the task nor while the deletes waited for tables. A pointer to the last key then kept all of them until the read ended.
A few thousand lists of one collection sufficed.

**Fix.** The keys share their account and collection, and count against the reads' memory. A read that finds it full deletes the keys that it has, so it is not refused.
Deletions that wait for tables share a quarter of that memory, and beyond it each takes only 4 KiB of its keys.

**Cost.** Many reads of the same expired records take more attempts, while the first of them deletes at the full rate.

**Test.** `TestReadsOfExpiringRecordsHaveBoundedMemory`, whose 100 lists held 85 MB before and hold 21.
