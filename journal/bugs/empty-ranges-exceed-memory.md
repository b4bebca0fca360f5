# Remembered empty ranges exceed the memory limit

Case `empty-ranges-exceed-memory`, found by an independent model tester of the storage engine.

**Symptom.** Accounts with long names deleted 128 records, listed them, and put records between the deleted keys. A 256 MiB node reached 402 MiB.

**Cause.** The ranges that lists skip were bounded by count, 128 for each of 64 accounts of every shard. Their bytes were not counted, and the node had no limit.

**Fix.** The node counts their bytes among its buffers. Beyond an eighth of the reads' limit, it evicts the least recently read accounts of any shard. That replaces the limit of 64. The account that is being
changed always stays. The case now peaks at 216 MiB.

**Cost.** The next list of an evicted account passes over its tombstones again. A write to an account that has ranges adds up their sizes.

**Test.** `TestEmptyRangesHaveBoundedMemory`.
