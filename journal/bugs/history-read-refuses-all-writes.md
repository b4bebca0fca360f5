# A consumer made an idle node refuse writes

Case `history-read-refuses-all-writes`, found by an independent model tester of storage.

**Symptom.** After one value of 1 MiB of spaces, a consumer of that shard's history made a 2 GiB node refuse 89% of all writes.

**Cause.** The shard kept the highest compression ratio that it had seen, and reserved that multiple for every later load. In the test, a
load of 1 MiB took 2.1 GB from writes.

**Fix.** A load that turns out too large is queued again with the decoded size from its own metadata. Nothing carries over to other
intervals.

**Cost.** Each interval that expands more than fourfold starts its load twice.

**Tests.** `TestCompressibleIntervalInflatesNoLaterReservation`.
