# Many versions made a past read time out

Case `many-versions-time-out-past-read`, found by an independent model tester of the history. **It is fixed in part.**

**Symptom.** After 25 million overwrites of an account's 1,000 records, `export --at` and `rollback` failed with `unavailable` at any timeout.

**Cause.** A page could end only after 1,024 keys, however many versions those had, and each attempt has 10 s. Within one key, the scan neither yielded nor noticed its cancellation.

**Fix.** Versions count as work, and a page with a row ends after 262,144 of them. The case's export now takes 14 s. Its script still fails, since its HTTP requests wait at most 12 s.

**What remains.** A page cannot end within one key, or among keys that it skips. About 20 million versions of those still exceed the timeout.
Not tried: seeking to the past version and to the oldest one, which the order of version rows allows.

**Cost.** More pages for such an account, each of which reads its cursor's versions again.

**Tests.** `TestPastExportReportsProgressThroughManyVersions`. `TestPastReadSkipsLaterVersionsOfOneKey` is expected to fail.
