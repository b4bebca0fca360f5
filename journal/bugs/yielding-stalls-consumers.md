# A node that yielded to failovers stalled consumers

Case `yielding-stalls-consumers`, found by an independent model tester of the [mitigation for saturated failovers](saturated-rolling-kills.md), which caused it.

**Symptom.** While saturated nodes failed 8 s apart, a consumer took over a minute for 4,000 writes of moved shards, against 5 s before.

**Cause.** Such a node loads one manifest at a time, unless a read waits. A page of changes did not count as one.

**Fix.** A shard that a consumer waits for is loaded at the usual pace.

**Not confirmed on processes.** The case took 7 s once. On a busier machine, another tester measured 13 to 55 s with the fix, and 14 to over 70 s before the mitigation.

**Test.** `TestYieldingNodeLoadsManifestsForConsumers`.
