# A hung cache disk fails reads

Case `stalled-cache-disk-blocks-reads`, found by an independent model tester who worked from other systems' bug reports.

**Symptom.** Writes to one node's cache directory blocked. Soon every read of its uncached records failed, although the bucket was healthy. Status did not name the disk.

**Cause.** The cache handled a disk's errors, but waited without bound for its calls. A read stores what it has fetched, so each miss blocked, and kept one of the 32 slots for the disk. Reads of the disk, merges
that take their input from it, and the fill could block in the same way.

**Fix.** Each call on the directory runs in a goroutine, and its caller gives up after 2 s. Writes go in pieces of 1 MiB, so that only a lack of progress counts. Until all abandoned calls have returned, the disk
counts as empty, no other call starts, and status reports `disk_cache`. Only the files that were being changed are discarded. No removal succeeds meanwhile, so an erasure is not confirmed before a late write
that would create its file again. Moving only the reads' writes to the background would have left the other callers blocked.

**Cost.** A goroutine and a timer for each call outside the event loop, and a copy of each written byte; not measured. The reads that meet the start of a stall take 2 s longer. Erasures of the node's shards
still wait for the disk, which may hold their bytes.

**Tests.** `TestStalledReadMissesAndKeepsItsFile` and `TestStalledWriteReturnsAndDelaysPurge`.
