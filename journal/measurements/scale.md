# Large shards, accounts and clusters

## One large shard or account

Single runs of `go run ./internal/testing/storagecheck --dir DIR`, with incompressible values of 1 KiB. Reads and failovers had 16 vCPUs to themselves, and the rest ran on busy ones.

One shard: `--nodes 4 --shards 1 --memory-limit 1GiB --cache-limit 400MiB --rate 40000 --accounts 10000 --records 50` or `1000`, with the steps `fill settle reads failover-reads`.
The nodes had `--history-retention 30s`, for lack of space, and `--erasure-delay 4m`.

| | 0.55 GB | 10.7 GB | 500 GB, calculated |
|---|---|---|---|
| Heads | 106 MB | 106 MB | 106 MB |
| Metadata of history, on disk | 5 MB | 49 MB | 2.3 GB |
| The owner's peak RSS while written; while read | 844; 548 MiB | 955; 546 MiB | 13 MB more for each copy of the manifest |
| A dormant account's newest 10: p50, p99 | 1.3, 2.4 ms | 1.4, 2.9 ms | the same |
| Any record: p50, p99 | 215, 499 ms | 276, 502 ms | the same if the metadata is on disk, else three rounds |
| 100 cached records at 5,000 a second: p50, p99 | 0.4, 3.2 ms | 0.9, 11.6 ms | |
| After SIGKILL, writable after | 0.13 s | 0.20 s | the same |
| and lists under 20 ms after | 2 s | 2 s | the same, plus the transfer of a 5 MB manifest |

An earlier pair of failovers took 0.16 and 0.09 s: each is mostly one PUT of the map. The difference in cached reads was not traced; they visit 8 runs at most.
Nothing that a failover or a read of the newest records needs grows with the shard but the manifest. At 500 GB a commit makes two passes over it on the event loop,
of 0.8 ms each, or 3.8 ms with the tables of a 1 GiB node.

### Faults during the largest merge

The step `merge-faults` overwrites a fifth of the large shard, which starts a merge of all its 12.8 GB. That committed 0.95 GB every 15 to 20 s. After the first commit an account was deleted, and
the owner was killed and restarted. The shard was writable after 0.5 s, and the median list was back at 3 ms in the third second. The successor kept all 1.9 GB of committed output, and went on after its
delay of 30 s. `IsErased` was true 108 s after the deletion, of 240 permitted, with the merge half done. A search of every object and of all four caches, which had found the account in 7 files, found it in none.

An erasure's work does not follow the shard's size, but the tables that hold the account: one for each run, and each retained checkpoint with one of its writes. A node rewrites about 55 MB/s,
so by calculation it keeps a deadline of 30 minutes while the deletions of any 7.5 minutes touch under 25 GB of its tables.

### One large account

A million records, or 1 GB: `--nodes 3 --shards 256 large-account`. A scan reads ahead by up to three quarters of the memory cache, and at most 128 MiB.

| Memory limit, disk cache | List | Export | HTTP export |
|---|---|---|---|
| `4fab224`: 2 GiB, 32 MiB | 307 s | 166 s | 167 s |
| 2 GiB, 32 MiB, on quiet cores | 10 s | 11 s | 9 s |
| The same at a load average of 100 | 25 s | 24 s | 28 s |
| 512 MiB, 32 MiB | 25 s | 27 s | 25 s |
| 512 MiB, 8 GiB, which then holds the tables | 9 s | 9 s | 8 s |

A node of 512 MiB misses ten times: its window of 32 MB takes 32 rounds. Reading ahead into the disk cache would need the same memory for GETs in flight, and was not built.

The first list after a million deletes took 0.5 s with the tables on disk (1.1 s on busy cores), 4 s with only their metadata there, and about 20 s with no disk cache.
Later lists took 0.8 ms, against 0.7 ms before the deletes. It must read every deleted record, since nothing else shows that no live one lies between them; see [the options](../decisions/bounded-reads.md#options).

## Size of a manifest

Every commit stores the whole manifest, and the owner keeps it in memory. These figures are for AT Protocol keys and 720 retained checkpoints
(`go test -bench LargeManifest ./internal/storage/manifest`). Tables have 16 MiB at a `--memory-limit` of 1 GiB, and 64 MiB from 4 GiB.

| Shard | Stored and in memory, with 16 MiB tables | With 64 MiB tables |
|---|---|---|
| 500 MB | 0.13 and 0.38 MB | 0.13 and 0.37 MB |
| 10 GB | 0.22 and 0.63 MB | 0.15 and 0.44 MB |
| 500 GB | 4.9 and 13 MB | 1.3 and 3.6 MB |

## Large clusters

`qshard-sim scale` runs 4,096 shards under in-sync, with a bucket that takes 50 to 500 ms and one write a second to each
shard. Control frames are the heartbeats, reports and maps that a process sends or receives. CPU is the real time of a
process's events and tasks on a busy AMD EPYC, and includes the checkers but no system calls. Each figure is from one run
of seed 1. The 600-node run takes a few minutes and several GiB.

| Per second | 60 nodes | 600 nodes |
|---|---|---|
| Median node: frames, bytes, CPU | 222, 11 KB, 10 ms | 270, 11 KB, 5.3 ms |
| Controller: frames, bytes, CPU | 708, 172 KB, 28 ms | 6,290, 571 KB, 90 ms |
| Bytes, over the 10 s after a death: median node | 19 to 25 KB | 19 to 51 KB |
| Bytes, over the 10 s after a death: controller | 0.22 to 0.24 MB | 0.79 to 1.3 MB |

| Time until all its shards commit again | 60 nodes | 600 nodes |
|---|---|---|
| Crash of an owner | 0.15 s | 0.20 s |
| Silent death of an owner | 1.00 s | 1.14 s |
| Silent death of the controller | 1.13 s | 1.03 s |

An ordinary node's traffic and the failover time are flat. The controller's traffic grows with the node count, since it exchanges
heartbeats with every node.
