# A restart with many shards exceeds the memory limit

Case `many-shards-restart-exceeds-memory`, found by an independent model tester who followed the others' leads.

**Symptom.** After all four 256 MiB nodes of an empty cluster of 16,384 shards were killed, they reached up to 311 MiB. Decoded maps were 61% of a heap profile.

**Cause.** The decoder appended all shards' configurations to one slice with room for one each. During a recovery each shard has several, so the slice grew many times, and the shards that were decoded
earlier kept every old array. With four configurations for each shard, a map of 6.8 MB held 33.5 MB.

**Fix.** The decoder starts a new array of 256 when one is full. The finder blamed the constant reservation for an idle node. A larger one would not have helped: it shrinks only budgets that an empty cluster does not use.
The case then peaked at 225 MiB, and with 4,096 shards at 76 of 96.

**Cost.** None. A map still has no reservation of its own, and takes about 100 bytes for each configuration of each shard.

**Test.** `TestDecodedMapHoldsEachConfigOnce`.
