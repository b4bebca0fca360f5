# Backups succeeded with generations that could not be restored

A documented limit of the [rotation](../decisions/backup-rotation.md), which an independent model review listed as a bug.

**Symptom.** After damage that kept an object's size and ETag, up to `--keep` - 1 runs succeeded whose generations needed that object. The source could merge the table away meanwhile, and with it the repair.

**Cause.** A run read only one `--keep`th of what it reused.

**Fix.** Each run reads all of it, and compares the CRC-32. Asking the store for its checksum would not do: that is metadata from the upload, like the ETag.

**Cost.** A run downloads its whole generation, which is 7 times as many reused bytes with the default `--keep`. In the rotation's measurement that was 1,707 MB instead of 213. The rows of a known table are still not checked again.

**Tests.** `TestBackupRepairsDamageThatKeepsSizeAndETag` now requires the repair in the next run. `TestEachRunReadsEachReusedTableOnce` replaces the two tests of the rotation.
