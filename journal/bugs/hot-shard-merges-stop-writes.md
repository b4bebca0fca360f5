# One shard's merges stop all writes of its node

Case `hot-shard-merges-stop-writes`, reproduced by an independent model tester from a fault that this journal had recorded.

**Symptom.** 50 accounts of one shard offered 13 MB/s to nodes of 96 MiB, with GETs of 500 ms. Accounts that wrote 16 bytes a second, on other shards too, got only
`buffer_full` for over 5 s.

**Cause.** At 96 runs a shard's checkpoints wait for a merge. Admission lets an account hold only a share of the free memory, but estimates what it holds by usage that
decays in 2 s. In a long wait the flood so took all of it.

**Fix.** While a shard waits for a merge, admission sums each account's writes without decay, the new one included, and refuses those beyond a sixteenth of the free
memory.

**Cost.** During that wait a large write is refused even if it is its account's first. In one run of the case, light accounts were refused for 0.5 s.

**Test.** `TestFloodOfStalledShardLeavesMemoryForLightAccount`.
