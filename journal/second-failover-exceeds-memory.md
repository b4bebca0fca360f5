# A second failover exceeds the memory limit

Case `second-failover-exceeds-memory`, found by an independent model tester of the storage fixes. **It is open, and has no test yet.**

**Symptom.** Of four nodes of 96 MiB with 4,096 shards, one was killed and another paused for 6 s. Under contention for processors, a survivor exceeded its limit in 8 of 13 runs, by up to 16 MiB.

**Cause.** It is not known in full. The survivor owns up to 2,500 shards, and the largest item of its heap is 9 to 22 MB of decoded maps. Any retained configuration keeps its whole map's array alive.
