# Many versions made a past read time out

Case `many-versions-time-out-past-read`, found by an independent model tester of the history. **It is fixed in part.**

**Symptom.** After 25 million overwrites of an account's 1,000 records, `export --at` and `rollback` failed with `unavailable` at any timeout.

**Cause.** A page could end only after 1,024 keys, however many versions those had, and each attempt has 10 s. Within one key, the scan neither yielded nor noticed its cancellation.

**Fix.** Versions count as work, and a page with a row ends after 262,144 of them. The case's export now takes 14 s. Its script still fails, since its HTTP requests wait at most 12 s.

**What remains.** A page cannot end within one key, or among keys that it skips. About 20 million versions of those still exceed the timeout.

**Failed: seeking.** After 2,048 versions of one key, the scan sought the two around the past index, and the oldest. **That omitted records** from exports and differences, so a rollback would have been wrong.
Version rows are sorted by their replacement, which is only an upper bound. A merge gives a run's last row of a key the revision of the next run's *last* row, not of its first. So the past version can lie among any later ones,
and no metadata has a block's lowest revision. A seek is sound only if the version that it finds precedes the index, which is not so if the overwrites began after the next checkpoint.
A fix needs a new table format, or a cursor within one key in the protocol and both clients. Neither was built.

**Cost.** More pages for such an account, each of which reads its cursor's versions again.

**Tests.** `TestPastExportReportsProgressThroughManyVersions`, and `TestPastExportMatchesLogAmongManyVersions`, which fails with that seek. `TestPastReadSkipsLaterVersionsOfOneKey` is expected to fail.
