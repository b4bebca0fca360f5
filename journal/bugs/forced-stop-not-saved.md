# A forced switchover relied on a stop that no disk had

A lead from an independent model review.

**Symptom.** With the source's bucket down and its cache disks full, `switchover --force` succeeded. A restart of the source's nodes then resumed it beside the new primary, although none had an empty cache directory.

**Cause.** An owner gave its end once the write of `qshard-stop.json` had returned, whatever its result.

**Fix.** It gives the end only after a write that has succeeded, and tries again each second. A node reserves the file's space at its start, and overwrites it in place, so a disk that the cache has filled still takes it.
A promotion does not wait for a failing disk, since it goes on in any case and would only lose more.

With `--cache-dir none` nothing is written, and the switchover still goes on. Every start of such a node is one with an empty cache directory, which the operator's statement excludes.

**Cost.** A forced switchover waits while an owner's disk fails and the bucket is down. One more file of 4 KiB in each cache directory. A copy-on-write file system may not honor the reservation, and then waits too.

**Tests.** `TestHandover/full-disk`, `TestStopFileUsesItsReservedSpace`.
