# A backup reuses an object whose damage keeps its size and ETag

Case `backup-reuses-damaged-object`. Recorded by the project when it designed the [inventories](../decisions/backup.md).

**Symptom.** One bit of a table in the backup flips, and the store lists the old size and ETag. The next run succeeds, but the restore of its
generation fails with `data_corrupt`. That lasts for up to `--keep` runs.

**Cause.** A run trusted the listing for what it reused, and reread only one shard in `--keep`.

**Fix.** Only a read finds such damage, so each run reads all that it reuses. The inventories are gone, and a run deletes those of earlier releases, which work without them.

**Cost.** A run downloads about one generation from its destination. When the inventories were designed, that took 60 s against 11 s; it was not measured again.

**Test.** `TestBackupRepairsDamageThatKeepsSizeAndETag` in `internal/cli/backup`.

**Later.** That cost outgrew a day, so the reads [rotate again](../decisions/backup-rotation.md), and the guide states the delay. The test now allows `--keep` runs.
