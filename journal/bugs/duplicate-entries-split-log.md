# Duplicate entries split a log that fitted

Seed 641 of the simulator found it, at `0c9e5fb1`.

**Symptom.** After all faults had ended, a shard was still recovering 15 s later. Its log took 14 KB and a recovery could hold 30 KB, yet the owner was at its third
[part](restore-exceeds-small-nodes.md#recovery-in-parts). The first part had one entry. Each took 3 to 5 s, with requests of up to 500 ms.

**Cause.** A recovery reads the streams of all earlier owners at once, and counts every fragment against its memory. Six processes had owned the shard, and most had also flushed its entries as followers,
some several times. The duplicates filled the assembly, so the read that had the missing entry omitted it, and the log was split. The rest then met the same duplicates.

**Wrong guesses.** That the log exceeded the memory, so that parts only had to become quicker. And that it sufficed to drop the duplicates when they outweigh the chain: one stream
had 11 KB of them beside a chain of 13 KB, and the takeover still took 12.9 s.

**Fix.** Before it splits, a recovery drops the fragments outside its chain, if that frees a quarter of the assembly and leaves half free. It keeps the chain, and reads on from the missing entry, one owner's
stream at a time, as for a part. The chain must grow between two such compactions, so a recovery still ends.

The fix changes the seed's events from 16.8 s on, and its takeover takes 7.7 s without a split. With the fix applied only to the recovery that had failed, the events until then are the same, and that takes 4.3 s.

**Cost.** A log that does need parts can take further passes over streams before a split, and its dropped fragments are downloaded again. A recovery whose reads fit takes the same steps as before.

With the assembly limited to 4,000 bytes, 600 seeds compacted 28 times and broke no safety rule. Three missed the failover deadline during a recovery in parts, two of them in a run with a compaction.

**Test.** `TestDuplicateEntriesDoNotSplitLog`, of whose eight seeds three fail without the fix.
