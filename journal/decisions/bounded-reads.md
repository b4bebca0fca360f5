# Bounded reads and tombstones

**Problem.** After 100,000 records of one collection were deleted, each list of 10 passed over all of their tombstones and old values. The
scans outlived their callers, and queued ahead of the event loop at the cache's mutex.

`storagecheck` with the steps `fill-collection delete-collection list-collection`: six nodes on 8 cores of a busy machine, 200 lists a second in
alternating directions, and 200 writes a second to other accounts. One run each.

| | Lists: p50, p99 | Failed | Other accounts' writes: p99 |
|---|---|---|---|
| No deletes | 0.7 ms, 3 to 4 ms | 0 | 3 to 4 ms |
| Before, 100,000 deleted | 5 s, 5 s | 5,665 of 6,000 | 19.7 s |
| After, 100,000 | 0.75 ms, 7 ms | 0 | 4.5 ms |
| After, a million: the first 8 s | 0.75 ms, 446 ms | 0 | 4.1 ms |
| the next 8 s | 0.8 ms, 3.3 ms | 0 | 3.2 ms |
| A million after a restart, with only metadata on disk: the first 15 s | 1.0 ms, 3.8 s | 0 | 4.3 ms |
| The same with no disk cache: the first 15 s | 5 s, 5 s | 2,927 of 3,000 | 4.5 ms |
| from 20 s on | 0.9 ms, 4.3 ms | 0 | 4.0 ms |

## Options

| | Why not |
|---|---|
| End a page early, with a cursor | An empty page with more to come breaks clients, and the caller still pays for every tombstone. |
| Merge when a list meets many tombstones | It rewrites the whole shard, and does nothing for tombstones in the memtable. |
| Range tombstones, written at the checkpoint | Only a read of all older runs shows that no record lies between two deletes. |
| **Remember the empty ranges that a list has found** | The first list pays in full, and again after a move. |

A gap is a fact about the account and not about its tables, so only a put has to know of it.

**Wrong guess.** With a million tombstones and no disk cache, lists first failed for 30 s. When a recording read timed out, the waiter with the least time left
took over, but letting the newest do so gained nothing. The cause was that the scan fetched metadata one partition at a time. It now fetches a table's at once.

## Bounds

The event loop reads the cache without a lock. Reads in tasks hold one of a few processors while they compute, and give it up for the disk, for the bucket and every 2,048
rows. A limit on tasks alone would not do: thousands may wait for the bucket, but only a few may run.

A fixed number of cold reads would be wrong for some bucket: 100 fill a limit of 92 GETs a second, while one node alone can use 1,500. So they are refused by their time in
the bucket's queue.
