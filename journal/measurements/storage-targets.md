# Meeting the storage targets on running clusters

All runs are `internal/testing/storagecheck` or `qshard bench` against six nodes, the stand-in and the load on one virtual machine
(8 AMD EPYC cores, 32 GiB), with the stand-in's default latency and limits. Each is a single run. Today's figures are in
[the figures of the first version](first-version-figures.md#storage-figures); this entry has what failed on the way.

## The memory limit did not hold

Steady 1 KiB writes stayed within `--memory-limit` from the first run. Nothing else did. `storage-check overload` on 256 MiB
nodes with 4,096 shards, highest RSS of any node:

| Load | At first | Cause | Fix |
|---|---|---|---|
| 4 MiB pages, Go client | 346 MiB | the read budget counted blocks, but not pages built from memtables | pages count until the loop has taken them |
| 4 MiB pages and 1 MiB values, HTTP | 475 MiB | 64 MiB of replies, whatever the limit | 1/32 of the limit |
| shard lists | 423 MiB | 256 lists built at once | one at a time, in a queue |
| account lists, HTTP | 627 MiB | no limit; each queries many shards at once | slots, like exports |
| 8,000 HTTP connections | 741 MiB | 8,192 connections, whatever the limit | one for each 512 KiB |
| 10,000 cold reads at once (160 MiB nodes) | 173 MiB | probably 4,096 waiting reads and 32 MiB of blocks | both follow the limit |

That first run did not reset the peak between loads, so its figures are cumulative. Shard lists queue instead of being refused,
because a refused client asks another node, which knows less than the controller. The gateway's `MaxPendingBytes` was a wrong
guess: it applies only to asynchronous calls, and the HTTP API makes none. But an HTTP client that disconnected released its
budget while the gateway still held its body, so such a request now runs until its timeout.

The loop read all clients' large frames round-robin, so four 4 MiB writes exceeded the clients' memory together, and healthy
connections were closed. Large frames now wait for their turn in the socket. A header alone takes no turn, and a turn ends after
5 s if others wait. With 64 connections, 35 such writes finished in 4 s before, and 86 after.

### Separate limits are not enough

With those fixes, 4 MiB writes still took 128 MiB nodes to 147 MiB. The heap profile had no culprit: 28 MB of followers'
entries, 20 of the owner's, 17 of incoming frames, 14 of send buffers, 12 of table builders and 4 of a segment. One such write
exists five times on its owner, and most limits let one item through whatever its size. Shares that add up to 100% in the worst
case would leave a small node almost nothing for memtables. So the shares stay, and a guard goes by the real heap:

| Change, cumulative | 128 MiB nodes, 4 MiB writes | 256 MiB nodes, floods of 1 KiB and then 16 KiB writes |
|---|---|---|
| separate limits only | 147 MiB | 255 MiB in 4 s loads |
| refuse a write unless the live heap has room for five copies; a smaller disk-cache queue | 134 MiB | 274 MiB in 12 s loads |
| 12 MiB more between the runtime's limit and the process's | 119 MiB | 289 MiB in two rounds of 15 s |
| also refuse while the runtime is over its limit, halve the followers' logs then, scale bucket connections, shrink the shares by 8 MB | 114 MiB | 246 MiB in two rounds of 15 s |

The floods showed that the live heap is the wrong measure by itself. It was 175 to 198 MiB while RSS reached 289 MiB. The likely
rest is fragmentation, since entries of one size outlive their neighbours when the load changes to another, and stacks.
The four changes of the last row were not measured apart.

The gateway of an 8,000-connection flood then still reached 257 MiB once, since refusing writes does not stop it from receiving
them. With a budget for small bodies and 1 ms between refused connections it reached 236 MiB, and the two rounds of floods 244 MiB.

## How little memory 20,000 writes/s needs

Each node owns 3.5 MB/s of writes. A checkpoint takes 2 to 3 s, and request IDs take 11 MB of the memtable limit.

| Memory, shards | Length | Result | Bucket writes/s |
|---|---|---|---|
| 160 MiB, 4,096 | stopped at 3.5 min | four fifths of the writes refused by then; all cores busy | 1,300 to 2,500 |
| 160 MiB, 256 | 10 min | 0.6% refused, all after 490 s; p99 13.8 ms | 721 |
| 160 MiB, 64 | 10 min | 1.3% refused, so p99 is infinite | 201 |
| 256 MiB, 4,096 | 15 min | none refused; p99 18.9 ms | 976 |
| 256 MiB, 4,096, with the memory fixes | 15 min | none refused; p99 32.7 ms | 1,134 |
| 512 MiB, 4,096 | stopped at 3.5 min | none refused | about 300 |
| 2 GiB, 4,096 | 150 s | none refused; p99 9.5 ms | 28 |

The fixes above took 12 MiB from the heap, and the 256 MiB run went from just under the 20 ms target to well over it. The nodes
alone used five of the eight cores, and the load generator's own send delay had a p99 of 4.8 ms. Other changes landed between the
two runs, so the heap is only the likely cause. The limit was kept and the latency given up.

At 160 MiB and 4,096 shards, 14 MB of memtables means checkpoints of about 20 KB, each with two PUTs. The processors ran out
before the bucket's 3,500 requests a second did. With fewer shards the limit is probably merging: a node merges a third of its
memtable limit at a time, which is 8 MB in each 0.8 s, and needs about as much once shards have several levels. When a shard
reaches 96 runs, its checkpoints wait and memory fills. This was calculated, not traced. Either way the node refuses writes and
keeps its limit.

## Bursts of cold reads

After a restart, one read of each of 4,096 shards took 37 s and 12 GETs a read. Reads reserved memory GET by GET, so under a burst
they could all get part of their round, fail, and start again. A round is now reserved before its first GET, and new reads may use
only three quarters of the budget. With the lower limits on bucket connections, which
came at the same time, the same data took 13 s and 7.6 GETs a read after a crash, against 7.7 s and 7.0 before both changes. So
this shows no gain: the 37 s was a second restart after three failovers, which probably left the shards on few nodes. That case
was repeated only with a tenth of the data, at 19 s.

## Cold start

A cold start of 128 shards was reported to take 9 to 24 s in the fault checker. Three runs here took 6.2 to 7.8 s. In the logs of a
4,096-shard start, a node needs 1.5 to 2.5 s for the bucket probe and the map, the new processes join in 1 s, and recovery takes
3 to 4 s. Nearly all of it is sequential bucket requests of 50 to 500 ms. The 24 s was not reproduced.

## Not fixed

- The first read after a takeover takes three rounds instead of two, because a killed owner is replaced in 0.3 s and the manifest
  is requested only then. Followers could hold the manifest.
- A page of 1,000 records plans only its first table in each run, and continues with GETs of 256 KiB. With the 1.5 MB tables of a
  128 MiB node it took 0.76 s, between two and three rounds.
- Recovery has no memory limit of its own. It relies on the log after the checkpoints having fitted into the previous owner.
