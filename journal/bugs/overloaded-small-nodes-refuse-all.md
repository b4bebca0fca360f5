# Overloaded small nodes refuse light accounts

Case `overloaded-small-nodes-refuse-all`, reproduced by an independent model tester from a fault that this journal had recorded.

**Symptom.** 300 accounts offered 20 MB/s, in values of 500 KB, to three nodes of 96 MiB. Light accounts were refused for over 30 s.

**Cause and fix.** Those of [hot-shard-merges-stop-writes](hot-shard-merges-stop-writes.md). Here several shards share the memory for merges, so each wait is longer.

**Result.** In one run on a busy machine, light accounts were still refused for up to 9 s; the case permits 30. Probably the flood's first writes, which have no usage
yet, fill the memory on shards that are not waiting.

**Test.** `TestFloodOfStalledShardLeavesMemoryForLightAccount`.
