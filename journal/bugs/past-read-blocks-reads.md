# One past export stopped a shard's reads while the bucket was down

Case `past-read-blocks-reads`, found by an independent model tester of the fixes to the core. It was a regression from [the entry that logs a read's time](clocks-set-back-change-past.md).

**Symptom.** PUTs failed, and the followers' buffers were full. After one export with `at`, a shard without writes refused ordinary reads too. On three nodes none of 12 such shards served, against all before.

**Cause.** The owner appended that entry without the admission of a write. Full followers refused it, and every later read waits for the log's end to commit.

**Fix.** The entry is admitted like a write. If it is refused, only the past read fails, and the shard's time stays. A corrupt shard still takes the entry, so that it can be exported.

**Cost.** While a shard refuses writes, a read of a time after its last write gets `unavailable`.

**Test.** `TestPastReadAppendsNoEntryWhileWritesAreRefused`.
