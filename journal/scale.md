# Large shards, accounts and clusters

## One large shard or account

Single runs of `go run ./internal/testing/storagecheck --dir DIR`, on a busy
machine with 32 vCPUs and incompressible values of 1 KiB.

One shard: `--shards 1 --memory-limit 1GiB --cache-limit 400MiB --accounts 10000 --records 50` or `1000`, with the steps `fill settle reads failover-reads`.

| | 0.55 GB | 10.7 GB | 500 GB, calculated |
|---|---|---|---|
| Heads | 107 MB | 107 MB | 107 MB |
| Metadata of history, on disk | 5 MB | 49 MB | 2.3 GB |
| The owner's peak RSS while written; while read | 826; 546 MiB | 927; 572 MiB | 2 MB more, with 64 MiB tables |
| A dormant account's newest 10: p50, p99 | 1.4, 5.7 ms | 1.5, 6.1 ms | the same |
| Any record: p50, p99 | 198, 500 ms | 272, 502 ms | the same if the metadata is on disk, else three rounds |
| After SIGKILL, writable after | 0.16 s | 0.09 s | the same |
| and lists under 20 ms after | 2 s | 2 s | the same, plus the transfer of a 2 MB manifest |

An account of a million records, or 1 GB: `--shards 256 --cache-limit 32MiB --bucket-in-memory large-account`. A scan reads ahead by up to three quarters
of the memory cache, and at most 128 MiB.

| Memory limit | List | Export | HTTP export |
|---|---|---|---|
| 512 MiB | 25 s | 24 s | 23 s |
| 2 GiB | 20 s | 19 s | 11 s |

The first list after a million deletes took 0.5 s with the tables on disk, 4 s with only their metadata there, and about 20 s with no disk cache.
Later lists took 0.8 ms, against 0.7 ms before the deletes.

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
