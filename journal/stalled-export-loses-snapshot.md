# A stalled HTTP export that yields its slot can fail

**Open.** Left by the fix of [snapshot-resume-fails](snapshot-resume-fails.md), whose author noted it.

**Symptom.** The reader of an export pauses within its last two pages, another export takes its slot, and the account is written.
The first export ends with `unavailable`. It never mixes revisions.

**Cause.** The gateway drops the pages to free their memory. The owner has already sent the last page, and released the snapshot.

**Why it stays.** The owner would have to keep every finished export's snapshot for a minute, or until the client releases it. That was not attempted.

**Test.** `TestSnapshotOutlastsWriteAfterItsLastPageIsDropped` in `client`, expected to fail. It makes the gateway's calls on real nodes, without HTTP.
