# The cost of many tables

**Problem.** The main benchmark holds 30 minutes of the brief's writes, so nothing measured what years of tables cost. The target has 100,000 for each node, and 500,000 are 34 TB.

**The benchmark.** `qshard-check count` runs the capacity benchmark's cluster on a small aged data set, from which it checks every answer, and adds placeholders below that: tables of 64 MiB that
the manifests name, the stand-in lists, and the caches have as hard links to a few files. Each holds one account that the load never uses. The caches hold a third of their bytes. The nodes
are unmodified, so any release can be measured. It shows the cost of the count, and not that of reading old data. The bucket's latency is fixed, since a failover is one PUT.

| Option | Why not |
|---|---|
| Real tables of a few kilobytes | Merges and estimates of garbage would treat them as a small shard, and they have no chunks to track |
| Placeholders that no cache has | The fill would download them for ever, ahead of the real data. The prototype patched the node against that |

**Results.** `--accounts-per-node 5000 --hold 10s`: 9,000 requests a second, 4 GiB, a bucket latency of 275 ms. Other work ran on the machine at a lower priority. Versions alternated, and a cell
has each run. No answer was wrong, and no call failed. "Now" is `57978d5a` with a faster parser of file names. Each count ran as its own command.

| Version | Tables | Read p99, ms | Write p99, ms | After the kill: read p99, ms | Longest write, ms | Longest read, ms | Owner's peak memory, GiB |
|---|---|---|---|---|---|---|---|
| `b8152a39` | none added | 10 | 10 | 379 | 537 | 541 | 0.6 |
| | 100,000 | 65 | 51 | 1,360 | 2,032 | 2,179 | 1.5 |
| | 500,000 | 483, 537, 651 | 281, 545, 537 | 6,914, 11,796, 7,373 | 6,586, 12,648, 7,569 | 9,175, 14,287, 9,896 | 3.1, 3.2, 3.2 |
| With the [catalog](../decisions/cache-catalog.md), `f0d38deb` | 500,000 | 17 | 18 | 655 | 1,130 | 1,245 | 2.8 |
| Now, at cluster version 4: cheaper listings, indexed runs, and no ranking of keys | 500,000 | 6.4 | 7.1 | 295 | 430 | 436 | 2.2 |
| Now, with [table lists](../decisions/table-lists.md) | 500,000 | 5.4, 4.5, 5.7 | 6.0, 4.9, 6.2 | 295, 301, 309 | 426, 414, 549 | 545, 430, 684 | 2.4, 2.5, 2.4 |
| | 100,000 | 5.3 | 5.9 | 254 | 379 | 387 | 1.0 |
| | none added | 4.4, 6.4, 5.0 | 5.0, 7.2, 5.3 | 253, 255, 248 | 373, 389, 383 | 377, 391, 387 | 0.9, 0.8, 0.8 |

The rows between the versions also have the other changes of their time. Lists mainly cut the uploads, from 5.9 to about 2.2 MB/s, which is what a cluster without placeholders stores.

The longest read is up to 1.8 times the baseline's, and the benchmark at first compared that. In the run that was examined, 0.05% of the reads after the kill waited for the bucket, and none in the baseline, whose disks hold everything.
So it now compares the read p99 through the kill, and the longest read less the latency of one GET. In another run, 57 ms passed between the kill and the first suspicion, probably while the kernel freed 2.4 GiB.

Peak memory is mostly garbage, for which the limit has room: the live heap is 0.6 GB. With a limit of 1.5 GiB, the peak was 1.3. A start takes 12 s instead of 6.

**Listings remain.** A takeover, an erasure and the 6-hourly audit still list a shard's tables, with one request for each 1,000. The first profile showed 14 µs for each table in the SDK's XML decoder and 5 µs
in the audit. Plain entries are now cut out before the SDK sees them, in 1.7 µs, and the audit formats no key. With 7,350 tables a shard's first commit after a takeover waits for 8 pages; reads and writes do not.

A listing of only the recent keys would need keys in the order of time, and the pending deletions in the manifest, since a replaced table of any age can be an orphan. That changes the argument for erasure. By
calculation, with 10 erasures a day for each shard, it would save about $2 a month of the $770 that such a node's tables cost. It was not built.
