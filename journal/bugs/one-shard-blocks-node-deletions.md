# One shard's failing request stopped all table deletions of its node

**Found by** an independent model tester, in the change that added [version markers](lost-table-beside-orphan.md).

**Symptom.** GETs of one shard's manifest, or PUTs under its prefix, kept failing. With an erasure delay of 20 s, the deleted accounts of the owner's three other shards were still in tables after 60 s.

**Cause.** The node had one queue and one request at a time. Any guard's error canceled the shared DELETE, and the retry took the same tables. A key that the store refused to delete had the same effect in `82685606`, once the first 1,000 tables were gone.

| Option | Result |
|---|---|
| Ignore a failed guard, and send the rest | A guard that hangs takes over a minute for its attempts, and would delay every DELETE by that |
| A DELETE for each shard | It multiplies the requests of a healthy node |
| **Tables, guard and retries for each owner** | Owners share a DELETE if their guards end within 1 s of each other. One that has failed retries alone |

**A bucket that refuses PUTs.** Tables that no manifest has named need no marker, and go. So do those that the last stored marker covers; a marker is now remembered even if its DELETE fails.
Other replaced tables stay until a PUT of a few bytes succeeds. Deleting them would bring back [the loss after a rollback](former-owner-deletes-rolled-back-tables.md).

**Cost.** After a shared DELETE fails, each of its owners sends one of its own. 64 guards that hang at once still delay the others' first attempts, until they time out.

**Tests.** `TestFaultOfOneShardDelaysNoDeletionOfAnother`, `TestStoredMarkerPermitsDeletionWhilePutsFail`, `TestQueueDeletesExactlyThePermittedTables` and `TestOwnersShareOneDelete`.
