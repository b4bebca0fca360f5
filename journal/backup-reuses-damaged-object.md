# A backup reuses an object whose damage keeps its size and ETag

**Open.** Recorded by the project when it designed the [inventories](backup.md).

**Symptom.** One bit of a table in the backup flips, and the store lists the old size and ETag. The next run succeeds, but the restore of its
generation fails with `data_corrupt`. That lasts for up to `--keep` runs.

**Cause.** A run trusts the listing for what it reuses, and rereads only one shard in `--keep`.

**Why it stays.** Only a read finds such damage. Rereading everything took 60 s where the run took 11 s, and damage just after a run would remain.
`qshard verify` on the backup does that read.

**Test.** `TestBackupRepairsDamageThatKeepsSizeAndETag` in `internal/cli/backup`, expected to fail. It also checks the repair within `--keep` runs.
