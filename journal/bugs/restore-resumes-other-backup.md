# A restore resumed that of another backup

An independent model tester of the backup tools found `restore-resumes-other-backup`. The restore of one backup failed, and that of a second
backup of the cluster went to the same prefix. It exited with 0 and passed `verify`, without 33 of 40 records.

**Cause.** The marker named a generation by cluster ID and run number, and each backup numbers its runs from 1. The second restore kept the first one's manifests and segments.

**Fix.** The marker holds a SHA-256 of the generation's start time and snapshots. Any other marker, including one of an earlier release, causes a
[takeover](superseded-restore-deletes.md). The start time alone would not do, since one scheduler can start two backups in the same millisecond. An ID in
the catalog would have changed its format, and existing backups have none.

A takeover also verifies the tables that it keeps, because two backups can hold two histories of a cluster. It refuses other content under a table's key.

**Cost.** A restore reads each snapshot twice. An earlier release cannot resume a restore that this one began.

**Tests.** `TestRestoreReplacesTheUnfinishedRestoreOfAnotherBackup`, `TestRestoreRefusesOtherContentUnderTheKeyOfATable`.
