# A hung cache disk prevents an exit

Case `stalled-cache-disk-blocks-exit`, found by an independent model tester who followed the others' leads.

**Symptom.** After SIGTERM, a node whose cache writes blocked handed over its shards, and never exited.

**Cause.** A stopping node waits for its tasks, and those in `AddTable` and `Download.Finish` waited for the disk.

**Fix and cost.** Those of [stalled-cache-disk-blocks-reads](stalled-cache-disk-blocks-reads.md): a task abandons a call after 2 s, and nothing waits for an abandoned call. A thread in a wait that no
signal ends still delays the kernel's teardown of the process.

**Test.** `TestStalledWriteReturnsAndDelaysPurge`.
