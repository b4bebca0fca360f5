# Concurrent lists of accounts exceed the memory limit

Case `account-lists-exceed-memory`, found by an independent model tester of the storage engine.

**Symptom.** With 100,000 accounts in one shard's memtables, 200 concurrent lists of 10 accounts took a 384 MiB node to 1,362 MiB.

**Cause.** Each list sorted every memtable, which copies all names and row orders, and copied the index of the active one. No limit counted those copies.

**Fix.** A list takes accounts from a heap of their numbers, which needs 4 bytes for each. It waits, in order of arrival, for the memory of its heaps and of the copied index before it makes either.
Lists get half as much as the reads' limit. Reserving in the task would have been too late, because the index is copied on the event loop. The case now peaks at 252 MiB, and no list fails.

**Cost.** Lists of large memtables wait for each other, also while one of them waits for the bucket.

**Test.** `TestConcurrentAccountListsHaveBoundedMemory`.
