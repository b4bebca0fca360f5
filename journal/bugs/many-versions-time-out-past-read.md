# Many versions made a past read time out

Case `many-versions-time-out-past-read`, found by an independent model tester of the history.

**Symptom.** After 25 million overwrites of an account's 1,000 records, `export --at` and `rollback` failed with `unavailable` at any timeout.

**Cause.** A page could end only after 1,024 keys, however many versions those had, and each attempt has 10 s. Within one key, the scan neither yielded nor noticed its cancellation.

**First fix.** Versions count as work, and a page with a row ends after 262,144 of them. The case's export now takes 14 s. Its script still fails, since its HTTP requests wait at most 12 s.

A page still could not end within one key, so about 20 million versions of one exceeded the timeout. A counter gets those in 11 minutes at 30,000 adds/s.

**Failed: seeking.** After 2,048 versions of one key, the scan sought the two around the past index, and the oldest. **That omitted records** from exports and differences, so a rollback would have been wrong.
Version rows were sorted by their replacement, which is only an upper bound. A merge gives a run's last row of a key the revision of the next run's *last* row, not of its first. So the past version can lie among any later ones,
and no metadata has a block's lowest revision. A seek is sound only if the version that it finds precedes the index, which is not so if the overwrites began after the next checkpoint.

**Second fix: sort by the version's own index.** From cluster version 5 on, a new version row's key has its own log index first, which is exact. The past version is then the first at or after
the past index, whatever the replacements are. A zero byte puts these rows before those with the earlier key, so each row says whether a seek may skip it, and no table needs a flag.
After 1,024 versions of a key, the scan seeks the past index, the cursor's revision, and the end of those rows. It then reads all rows with the earlier key. The cursor's revision replaces the seek for the oldest version,
so every seek is forward.

Two designs were not built. Sorting only the inexact versions apart needs a record of which tables are exact, through all merges. A lowest revision for each block enlarges all metadata, and a read still visits every partition.

| Versions of one key | Bytes that a difference allocates, without seeks | With seeks |
|---|---|---|
| 30,000 | 7.2 MB | 0.46 MB |
| 300,000 | 70 MB | 0.49 MB |

With 3 million versions in 30 checkpoints, a first read took 5 ms of real time in the storage fixture, whose bucket has simulated latency. 20 million were not run.

**Wrong guess: that the versions were all the work.** With seeks, the test still allocated 1.1 MB for 10,000 versions and 7.6 MB for 100,000. Most was the list of one checkpoint's commit times, of which a read now holds one row at a time.
That left 0.76 and 1.7 MB: that checkpoint's metadata, read once for each past time, and the 128 KiB that a GET takes on each side, which 10,000 versions do not fill.
So the test now resolves the time first, and compares 30,000 versions with 300,000, with the same limit of twice the bytes.

**Cost.** More pages for such an account, and one byte in each version's key. A seek reads ahead by the page's work so far, and its rounds of GETs count as work.

**What remains.** Versions that were stored before `finalize-upgrade` are read in full until they expire. A page cannot end among keys that it skips, each of which costs up to 1,024 versions and its seeks.

**Tests.** `TestPastReadSkipsLaterVersionsOfOneKey`, `TestPastExportReportsProgressThroughManyVersions`, `TestDifferenceContinuesAfterManyOverwritesOfItsCursor`, and `TestPastExportMatchesLogAmongManyVersions`,
which fails with the first seek. Seeds do not reach 1,024 versions of a key, so the history's model tests and 400 seeds were also run once with seeks from the second version on, and passed.
