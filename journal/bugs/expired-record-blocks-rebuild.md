# One expired record ended every export and rebuild of a corrupt shard

Case `expired-record-blocks-rebuild`, found by an independent model tester of the tools.

**Symptom.** `rebuild` and `export --all` stopped at that account with `unavailable`, in every run.

**Cause.** A corrupt shard logs no delete, and the refusal became `unavailable`, after which neither command goes on.

**Fix.** The refusal keeps the code `data_corrupt`. That alone would give up every account with an expired session, so an export of such a shard omits expired records without a delete,
and a read of the revision answers. Logging the deletes nevertheless was rejected: if the manifest was rolled back, the record may have been renewed in a table that the repair brings back.

**Cost.** These exports are the one reply that precedes an expiry's delete. One that loses its snapshot ends with `data_corrupt`.
The simulator noticed the omission in 4 of 1,000 seeds. Its model now accepts it, only while an object of that shard is damaged, and only for exactly the records that have expired.

**Why the omission stays.** A later review listed it as a wrong answer, since an expiry's delete should precede every reply. For a due record of a shard that must not write, each possible reply gives something up:

| Reply | What it gives up |
|---|---|
| Log the delete first | Data: the delete would outlast a repair that brings back the record's renewal. The shard also cannot checkpoint, so its deletes would stay in three nodes' memory |
| Include the record | Its absence from `expires_at` on. An expired session would show, with right clocks |
| Refuse | Data: an export is the only way to save the account's other records |
| Omit it | Only the delete before the reply |

The rule exists so that no clock undoes an expiry. The omission uses the clocks that would permit the delete. The record keeps its `expires_at`, so every other read of it gives `data_corrupt`, and after the repair it expires before any reply shows it.
It can show again only if most clocks fall behind its expiry, which is the exception that a restore has too. The export's revision passes no condition either: the shard refuses writes, and after the repair the delete comes first.

**Test.** `TestCorruptShardExportsItsUnexpiredRecords`.
