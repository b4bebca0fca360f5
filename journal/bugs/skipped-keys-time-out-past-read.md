# A past read timed out among keys that it skips

Known from the fix of [many versions](many-versions-time-out-past-read.md).

**Symptom.** With 150,000 long keys that were created after the past time, a small cache and a slow bucket, every attempt at a past export timed out. So did a rollback's difference among as many unchanged keys.

**Cause.** A page names its successor by its last row, so it cannot end before its first. It also went on through any number of skipped keys after its last row.

**Options.** A row without a result could name the next page. But the next page proves that the account was not deleted by finding its cursor's record again, which a skipped key does not allow,
and an export without any record must be `not_found`. That needs a change of protocol, and was not built.

**Fix.** A page with a row ends among skipped keys. An attempt that fails before its first row leaves the last skipped key in the node's memory, and a repeat of the page starts there.
The past at a log index cannot change within an epoch, so that suffices for an export. A later write can add a key to a difference, so its repeat first scans the memtables and runs that are newer than the attempt.
The history's model tests and 200 seeds also passed with a build that saved the range after every page.

**Three cases remained**, and were fixed later:

- The changed keys that a backfill or a rebuild asks for. Their pages begin with the cursor's own key, so neither an early end nor a range before the first row made progress. Both now apply from the key after the cursor on.
- One key with very many versions from before `finalize-upgrade` to cluster version 5, which allow no seek. An attempt now leaves what it has learned of the key, and its position among the versions.
  That holds while the runs that it has read are unchanged, so a merge of those makes the key begin again. The result also serves the next page, which reads its cursor's key.
- A difference began again if the account was written since, and a merge had put that write into the oldest run. The repeat now looks for later writes in the history's tables, which no merge joins with the old keys.

The model tests and 400 seeds also passed with a build that saved progress after every page, and from a key's second version on.

**Cost.** Each kind of progress takes up to a sixteenth of the reads' memory limit, for one to two minutes. The attempts still time out, so the caller must repeat them, as the clients do until their own deadline.

**Tests.** `TestPastExportResumesAmongLaterKeys`, `TestDifferenceResumesAmongUnchangedKeys`, `TestDifferenceResumesAfterMerges`, `TestChangedKeysResumeAmongUnchangedKeys` and `TestPastExportResumesAmongVersionsFromBeforeUpgrade`.
