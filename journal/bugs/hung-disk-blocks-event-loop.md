# A read that must not wait blocks on a hung disk

A lead from an independent model review: the event loop reads cache files with a raw `preadv2(RWF_NOWAIT)`, and the whole process would stall if that blocked.

It can. On ext4 over a loop device whose backing file system was frozen, with 600 writes filling the queue, the call on an uncached page returned `EAGAIN` only after the thaw, 3.1 s later.
A miss starts the page's read, and that waits for a free request. The cache stops such reads once a task's call has hung for 2 s, which is too late. This was shown with the system call alone, not with a node.

Telling the Go scheduler of the call would not help, since the event loop itself waits. The loop now asks `cachestat` first, which returned at once in the same experiment, and reads only pages that are present.
`TestTryReadAtStartsNoDiskRequest` shows that a miss starts no I/O.

The cost is one more system call for each read of the page cache, which was within the noise of `BenchmarkDiskRead` on a busy machine. What remains: a page can be evicted between the two calls, and kernels before 6.5 lack `cachestat`.
There, `mincore` would need a mapping of every cache file.
