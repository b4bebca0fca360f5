# A past read timed out among keys that it skips

Known from the fix of [many versions](many-versions-time-out-past-read.md). Partly fixed.

**Symptom.** With 150,000 long keys that were created after the past time, a small cache and a slow bucket, every attempt at a past export timed out. So did a rollback's difference among as many unchanged keys.

**Cause.** A page names its successor by its last row, so it cannot end before its first. It also went on through any number of skipped keys after its last row.

**Options.** A row without a result could name the next page. But the next page proves that the account was not deleted by finding its cursor's record again, which a skipped key does not allow,
and an export without any record must be `not_found`. That needs a change of protocol, and was not built.

**Fix.** A page with a row ends among skipped keys. An attempt that fails before its first row leaves the last skipped key in the node's memory, and a repeat of the page starts there.
The past at a log index cannot change within an epoch, so that suffices for an export. A later write can add a key to a difference, so its repeat first scans the memtables and runs that are newer than the attempt.
The history's model tests and 200 seeds also passed with a build that saved the range after every page.

**Cost.** At most 256 keys in each node's memory. The attempts still time out, so the caller must repeat them, as the clients do until their own deadline.

**What remains.**

- One key with very many versions from before `finalize-upgrade` to cluster version 5. Merges reorder those rows, so a position among them does not outlast the tables. They expire with the retention.
- The changed keys that a backfill or a rebuild asks for. Their pages begin with the cursor's own key, so neither an early end nor a range before the first row makes progress as it is.
- A difference starts again if the account was written since, and all runs that it scans have such a write, as after a merge.

**Tests.** `TestPastExportResumesAmongLaterKeys` and `TestDifferenceResumesAmongUnchangedKeys`.
`TestPastExportResumesAmongVersionsFromBeforeUpgrade` and `TestChangedKeysResumeAmongUnchangedKeys` are expected to fail.
