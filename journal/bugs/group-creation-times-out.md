# The largest groups could not be created

Case `group-creation-times-out`, and a 413 for a large filter, found by independent model testers.

**Symptom.** With 256 partitions and a `since` in the bucket, every first poll timed out. With 64 long collection names it was too large.

**Cause.** The creation read each partition's first change only to get the cursor before it. Its one write had a copy of the filter in each cursor, up to 12 MB.

**Fix.** It opens one cursor for all shards, checks `since`, reads no change, and splits that cursor. From cluster version 6 on, a filter whose copies exceed 1 MiB is stored once.
Each partition has its hash, so a reader never combines the records of two groups with one name. A description of a group, which has all the copies, is sent in chunks.

**Rejected.** A longer timeout leaves the work proportional to the partitions. A creation in several writes would show other nodes half a group.

**Cost.** A partition of such a group takes two reads.

**Tests.** `TestLargestGroupStartsWithoutReadingAllHistory` and `TestGroupWithTheLargestFilterAndManyPartitions`.
