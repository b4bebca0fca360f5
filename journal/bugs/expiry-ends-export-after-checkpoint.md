# An export failed after a checkpoint if it met an expired record

Found by an independent model tester, from other systems' reports.

**Symptom.** The export ended with "the owner no longer holds the snapshot", though the owner did.

**Cause.** A page that meets expired records deletes them and is read again. Any second attempt on a detached snapshot was taken for a table that another owner had deleted.
The export's own deletes detach its snapshot at the next checkpoint.

**Fix.** Only a 404 ends the snapshot. The omitted records also count as tombstones now, so a page records them as an empty range, and no longer reads them again for each thousand.

**A second cause.** On nodes of 128 MiB, an export after 300,000 expiries still lost its snapshot. Its own deletes detached it, and it then pinned more memtables than a node allows.
A snapshot now follows checkpoints whose only writes to its account delete records that it omits anyway. It keeps its first page's revision.

**Test.** `TestExportOutlastsCheckpointsWhileRecordsExpire` and `TestExportPinsNoMemtableForRecordsThatItOmits`.
