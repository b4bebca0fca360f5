# The cost of many tables

**Problem.** The main benchmark holds 30 minutes of the brief's writes, so nothing measured what years of tables cost. The target has 100,000 for each node, and 500,000 are 34 TB.

**The benchmark.** `qshard-check count` runs the capacity benchmark's cluster on a small aged data set, from which it checks every answer, and adds placeholders below that: tables of 64 MiB that
the manifests name, the stand-in lists, and the caches have as hard links to a few files. Each holds one account that the load never uses. The caches hold a third of their bytes. The nodes
are unmodified, so any release can be measured. It shows the cost of the count, and not that of reading old data. The bucket's latency is fixed, since a failover is one PUT.

| Option | Why not |
|---|---|
| Real tables of a few kilobytes | Merges and estimates of garbage would treat them as a small shard, and they have no chunks to track |
| Placeholders that no cache has | The fill would download them for ever, ahead of the real data. The prototype patched the node against that |

**Listings remain.** A takeover, an erasure and the 6-hourly audit still list a shard's tables, with one request for each 1,000. The first profile showed 14 µs for each table in the SDK's XML decoder and 5 µs
in the audit. Plain entries are now cut out before the SDK sees them, in 1.7 µs, and the audit formats no key. With 7,350 tables a shard's first commit after a takeover waits for 8 pages; reads and writes do not.

A listing of only the recent keys would need keys in the order of time, and the pending deletions in the manifest, since a replaced table of any age can be an orphan. That changes the argument for erasure. By
calculation, with 10 erasures a day for each shard, it would save about $2 a month of the $770 that such a node's tables cost. It was not built.
