# A stalled HTTP export that yielded its slot could fail

Left by the fix of [snapshot-resume-fails](snapshot-resume-fails.md), whose author noted it.

**Symptom.** The reader of an export paused within its last two pages, another export took its slot, and the account was written.
The first export ended with `unavailable`. It never mixed revisions.

**Cause.** The gateway drops the pages to free their memory. The owner had already sent the last page, and released the snapshot: at once for
a single page, and otherwise after 5 s.

**Fix.** A snapshot outlives its last page like any other, until the client releases it or a minute has passed. Both clients release it at the end.
An export of one page of up to 32 KiB still keeps none, so that `export --all` of small accounts needs no second request. Its page says so with
a snapshot of 0, and `DropPages` keeps that page. A flag in the query was not chosen, because it would need a version gate.

**Cost.** One more request for each export over 32 KiB, and for every export from a node of an earlier release. Earlier clients release no
finished snapshot, which then lasts a minute instead of 5 s. It is evicted before that of any running export.

**Tests.** `TestSnapshotOutlastsWriteAfterItsLastPageIsDropped`, `TestLastPageOfExportCanBeReadAgainUntilRelease`,
`TestFinishedExportReleasesItsSnapshot` and `TestFinishedExportsEvictNoRunningOne`. `TestExportsCountSharedMemtableOnce` now releases its
snapshots as a client does.
