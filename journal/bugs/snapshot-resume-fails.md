# A write during an export made it fail

Case `snapshot-resume-fails`, found by an independent model tester of the Go client and HTTP.

**Symptom.** A Go iteration that stopped and resumed, and an HTTP export whose reader paused for 7 s near the end, failed if the account
had had one write.

**Cause.** A stopped iteration dropped its pages and read them again. But the owner keeps no snapshot of a single page, and any other for only
5 s after its last page. The gateway stopped the iteration whenever all export slots were in use, even if no export waited.

**Fix.** A `Snapshot` keeps its page and its read-ahead between iterations. The gateway drops them, with `DropPages`, only for an export
that waits for the slot. That is memory pressure, under which an export may still fail, and says so.

**Cost.** A stopped `Snapshot` holds up to two pages until `Close`.

**Tests.** `TestResumedSnapshotReadsEachPageOnce` and `TestLoneStalledExportReadsEachPageOnce`.
