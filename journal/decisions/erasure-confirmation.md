# What a confirmed erasure covers

`--wait-erased` asked only about the bucket. After a drain it returned while the former owner's disk had the value for two more minutes, or for good
if that node was then stopped.

**Caches.** Waiting out the cache's retention would have relied on a clock, and would not cover a successor that has missed a manifest. Instead each node
answers for its own disk. It removes the shard's tables that its manifest does not name, and confirms only if that manifest is erased through the
deletion and no file is still being written or removed. A successor with an older manifest reloads it. The simulator searches the disks of all nodes that
confirmed. Its first failure was two live processes with one directory, each unaware of the other's files. That is no supported setup, and a process that
starts elsewhere now gets a copy of the disk.

**Late PUTs.** A stopping node could exit with a table's PUT in flight, which then landed after the next owner's listing. A clean stop now starts no such PUT,
and waits up to 5 s for those in flight. Listing again whenever a member leaves would still have missed a PUT that had timed out. So the owner lists the
shard's tables for each query that it would confirm, and sweeps the streams of departed members. Only a PUT that the bucket applies after the answer escapes.

**Side effects.** `GetErasedIndex` used to advance the index and to cut delays short. The index now advances with the shard's other work, by counting the tables
that enter and leave the garbage queue, and `ExpediteErasure` does the rest.
