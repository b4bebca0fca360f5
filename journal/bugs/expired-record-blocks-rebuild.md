# One expired record ended every export and rebuild of a corrupt shard

Case `expired-record-blocks-rebuild`, found by an independent model tester of the tools.

**Symptom.** `rebuild` and `export --all` stopped at that account with `unavailable`, in every run.

**Cause.** A corrupt shard logs no delete, and the refusal became `unavailable`, after which neither command goes on.

**Fix.** The refusal keeps the code `data_corrupt`. That alone would give up every account with an expired session, so an export of such a shard omits expired records without a delete,
and a read of the revision answers. Logging the deletes nevertheless was rejected: if the manifest was rolled back, the record may have been renewed in a table that the repair brings back.

**Cost.** These exports are the one reply that precedes an expiry's delete. One that loses its snapshot ends with `data_corrupt`.
The simulator noticed the omission in 4 of 1,000 seeds. Its model now accepts it, only while an object of that shard is damaged, and only for exactly the records that have expired.

**Test.** `TestCorruptShardExportsItsUnexpiredRecords`.
