# Figures of the first version

These were its pages on performance. They describe `4fab224` and earlier commits, and their commands and links may no longer apply.
[docs/performance.md](../../docs/performance.md) has the current figures.

## Performance

Unless noted, a figure is for 60 nodes and 4,096 shards with default flags, and new incompressible 1 KiB records with Zipf 0.99 over
40 million accounts. The load is open-loop, latency counts from the scheduled send time, a failed request is infinitely slow, and
answers are checked. The stand-in has its default 50 to 500 ms and request limits.

**One machine** is a virtual machine with 32 AMD EPYC vCPUs and 125 GiB, which runs the nodes, the in-memory stand-in and the load.
Its memory was touched once beforehand, because a first touch is slow there. Its host has other tenants, which change the tail
severalfold, so the tables cover all runs, on a **quiet** host and on a **busy** one. The figures are from commits `e95f9ef` and
`2871f1b`, which differ only in the check of a flag, unless they are marked as earlier.

```sh
scripts/benchmark writes:60000:10 writes:180000:12 kill-owner:180000:8    # --help lists the cases
```

Memory, cold reads and space are in [storage figures](#storage-figures), each feature and interface in
[interface figures](#performance-of-each-feature), and clusters of 600 nodes in [simulation](../../docs/internals/testing.md).

### Writes on one machine

Each row has three runs, of 10 s at 60,000 writes/s and of 12 s at 180,000. The busy runs alternated with the tag `baseline`.

| Writes/s | Host and version | p50, ms | p99, ms | p99.9, ms | CPU a write, µs |
|---|---|---|---|---|---|
| 60,000 | quiet | 0.6 | 2.5, 2.7, 2.7 | 5.4 to 5.8 | 166 to 176 |
| | busy | 0.7 to 1.0 | 5.5, 3.5, 3.6 | 7.0 to 12 | 185 to 207 |
| | busy, `baseline` | 0.8 to 2.3 | 11.0, 4.6, 2.9 | 8.0 to 20 | 208 to 224 |
| 180,000 | quiet | 1.0 to 1.2 | 5.1, 6.0, 6.1 | 12 to 13 | 111 to 113 |
| | busy | 1.7 to 4.3 | 17.8, 9.4, 9.4 | 17 to 28 | 101 to 114 |
| | busy, `baseline` | 1.4 to 7.6 | 59.7, 11.4, 9.8 | 21 to 79 | 90 to 111 |

The stand-in takes 1 to 2 µs more. The generator's own delay is included: on the quiet host its p99 was 1.1 to 1.3 ms and 2.1 to 2.7 ms.
The host was busiest in the first pair. `baseline` speaks an older protocol, so it ran with its own generator; the
[journal](../decisions/transport.md#against-the-baseline) has an earlier comparison with one generator for both.

| Other loads, three runs each | Result |
|---|---|
| 20,000 more writes/s to one account, on top of 60,000 (quiet) | other accounts' p99 2.5 to 2.8 ms; 3.2 to 3.7 ms if the account changes every 2 s |
| 10,000 writes/s with 20 reads each, half of them lists (quiet) | p99 6.2, 5.7 and 6.5 ms for reads; 6.0, 5.6 and 6.9 ms for writes |
| HTTP on six nodes, 60,000 writes/s (busy) | p99 8.6 to 16 ms, 231 to 240 µs a write |
| HTTP, 20,000 writes/s (busy) | p99 2.8 to 5.8 ms, 690 to 740 µs a write |
| HTTP, 40,000 writes/s (busy) | p99 10 and 12 ms, about 520 µs a write; overloaded in one run, where 15% failed |
| HTTP, 60,000 writes/s (both hosts, six runs) | overloaded: 12,000 to 31,000 a second were acknowledged, and the rest failed |

At 520 µs a write, 60,000 HTTP writes a second need all 32 vCPUs before the generator has any. The generator had 20 processors instead of 10
in one of the busy runs on 60 nodes.

A point read waits for both followers, like a write. It took 94 µs of CPU at 200,000 a second, and 22 µs at 180,000 on six nodes with `PIN=1` and
`--memory-limit 3GiB --preallocate`, against 23 µs for a write. So the aim of half a write's CPU is missed. These are single runs from before `fc669e0`.

### Failover on one machine

![Write latency through a spike and a node's death](spike-and-failover.svg)

The plot is of the first of three runs of `scripts/benchmark spike`. Each fault below was the first in its cluster.

| At 180,000 writes/s | Longest outage of any account | p99 of the other shards in that run |
|---|---|---|
| `kill -9` of an owner (9 quiet runs and 3 busy) | 0.10 to 0.58 s, median 0.21 s | 4.8 to 6.8 ms; busy, 8.8 to 13 ms |
| `kill -9` of the controller (3 quiet runs) | 0.12, 0.26 and 0.42 s | 5.7 to 6.8 ms |
| SIGSTOP of an owner (3 quiet runs) | 1.25 to 1.32 s | 5.8 to 6.3 ms |
| `baseline`, `kill -9` of an owner (3 busy runs) | 0.62 to 0.83 s, and 7,600 to 9,300 writes failed | 14 to 42 ms |

Except in `baseline`, no write failed. Every acknowledged write was read back, or a sample of 10,000 in the three `spike` runs, and none was lost.
Most of an outage after a kill is the PUT of the map. The [journal](../decisions/failover-time.md) has worse runs of earlier commits: on
a shared machine, with several deaths in a row, and on six nodes.

These [scenarios](../../docs/internals/testing.md) ran once each at 60,000 writes/s and 30,000 reads/s, with `--preallocate --memory-limit 700MiB`, on a machine
that takes free memory back within seconds:

| Scenario | Result |
|---|---|
| 2 s PUTs | no write refused; 112 PUT/s against 59 |
| The bucket hangs, or fails | acknowledgements stop after 4.0 s, and resume 3.7 or 2.2 s after it returns |
| Two racks die silently, with three feeds or two | every shard writable after 1.4 or 1.3 s |
| Five nodes die with the controller, under 300 writes and 500 reads a second | writable after 1.4 s; three replicas after 24 s |
| An owner loses only the bucket, only its followers, or only the controller | longest outage 6.4, 4.2 or 0.1 s |
| A corrupt, full or unwritable cache | longest outage 0.2 s |
| All nodes are killed, and restart with empty disks | ready after 15 to 51 s, which includes preallocating the memory again |

These are from an earlier commit, with default flags and memory that was not touched beforehand, and at 10,000 writes/s unless noted:

| Scenario | Result |
|---|---|
| An owner and a follower die silently, 20 trials | writable after 1.3 to 2.0 s; no shard waited; healthy followers marked 0.04% of the time |
| Five random nodes die silently, 20 trials | writable after 1.5 to 2.7 s; in one trial 29 shards also lost two witnesses, and waited |
| A follower is paused or killed, 4 trials at 30,000 writes/s | its shards' p99.9 was 11 to 14 ms with `--preallocate --memory-limit 600MiB` and the bucket in RAM; 42 to 57 ms with defaults, and up to 129 ms beside two other clusters |
| All nodes are killed, and restart with empty disks, after 60,000 writes/s | ready after 11 to 17 s; once 24 s |

Planned changes, on that machine and at an earlier commit, at 60,000 writes/s over 3 million keys. Nothing was lost.

| Change | Refused | Write p99 | Longest stall |
|---|---|---|---|
| Drain of 1 node (1.5 s), then of 11 more (3.8 s); 2 runs | none | 25 and 41 ms | 109 and 287 ms |
| Growth from 48 to 60 nodes; 2 runs | none | 29 and 34 ms | 252 and 218 ms |
| Rolling restart of all 60 nodes (375 s), by 100 s | none | 9 to 32 ms | 119 to 474 ms |

The second runs, and the start of the restart, shared the machine with a build and its tests. With `--preallocate
--memory-limit 700MiB` and the stand-in in touched memory, the drains had a p99 of 3.0 ms and a longest stall of 47 ms, and the first
27 s of the growth 3.2 and 33 ms.

### Highest rate, against Valkey

Valkey 9.1 ran with two replicas for each primary, with pipelined `SET` and `WAIT 1`, alternately with qshard on the same machine. It
writes to no bucket and keeps everything in memory. Only qshard's tuned runs pinned threads:

```sh
export NODES=15 RACKS=3 BENCH_FLAGS="--generators 6"
PREALLOCATE=40GiB scripts/benchmark writes:700000:30
PIN=1 PREALLOCATE=46GiB NODE_FLAGS="--memory-limit 4GiB --preallocate --processors 8" scripts/benchmark writes:850000:30
```

The quiet runs are from `f89481b`, before the last changes to the downloads of recoveries. Each host grew quieter from the first run to the third.

| Writes/s | System | p99 on the quiet host, ms | p99 on the busy host, ms | CPU a write, µs |
|---|---|---|---|---|
| 700,000 for 30 s | qshard, 15 nodes | 515, 23.1, 18.3 | 37, 86, 47 | 20 to 23 |
| | Valkey, 10 primaries | 172, 32.0, 16.0 | 3,834, 84, 69 | 21 to 23 |
| 800,000 for 30 s | Valkey, 12 primaries | not sustained, 201, 62 | | 21 |
| 850,000 for 30 s | qshard, 15 nodes, tuned | 14.4, 16.0, 11.8 | 265, 39, 27 | 15 to 17; busy, 18 to 21 |
| 180,000 for 10 s | qshard, 6 nodes | 6.0, 6.0, 5.0 | 7.8, 6.8, 6.4 | 19 to 21 |
| | Valkey, 8 primaries | 2.9, 2.9, 2.8 | 6.0, 3.9, 4.0 | 40 to 43 |

No write to qshard failed. At the high rates the stand-in takes 2 µs more, and the nodes make 780 to 790 write-class requests a second, or 465 to 480
when tuned. With p99 under 20 ms, 700,000 writes/s is the limit of both systems, and only in the quietest run. Tuned, qshard reaches 1.2 times
that at three quarters of Valkey's CPU a write. So the aim of twice the rate at half the CPU is missed, and so is that of no higher a p99 at 180,000
writes/s. The [journal](../decisions/transport.md) has the profile.

### Separate machines

60 virtual machines with 4 vCPUs ran the nodes, 15 the stand-in, and 20 the load. Their network is tunnelled in user space, on the
same vCPUs, and the processors differ. Each figure is one run of 15 s at commit `7ffd020`, on memory that was not touched beforehand.
No write failed.

| Load | Write p50 | p99 | p99.9 |
|---|---|---|---|
| 1,000 writes/s | 6.1 ms | 18 ms | 255 ms, with the first connections |
| 60,000 writes/s | 4.7 ms | 17 ms | 25 ms |
| 60,000 writes/s with 2 reads each | 7.1 ms | 27 ms | 39 ms |
| 180,000 writes/s | 7.2 ms | 29 ms | 44 ms |
| 180,000 writes/s with 2 point reads each | 17 ms | 48 ms | 70 ms |
| 180,000 writes/s with 2 reads each, half of them lists of 10 | 22 ms | 885 ms | 3.7 s |

The aim there, a p99 of 10 ms, is below what that network gives an almost idle cluster.

| Nodes | Highest rate held for 20 s with no failed write | Its p99 | Next step |
|---|---|---|---|
| 6 | 130,000/s | 356 ms | 170,000/s: overloaded |
| 15 | 320,000/s | 233 ms | 400,000/s: 8% failed |
| 30 | 400,000/s | 96 ms | 500,000/s: 1.7% failed |
| 60 | 600,000/s | 99 ms | 700,000/s: 7% failed |

Few checkpoints came due in those steps, so a rate held for minutes may be lower. The [promise check](promise-check.md) has
the faults on separate machines of 2 vCPUs, whose write p99 at 60,000 writes/s with reads was 66 to 88 ms.

### The bucket's bill

In a run of 14 minutes at 60,000 writes/s on separate machines, with `--memory-limit 2GiB`, the nodes made 69 write-class requests and 0.8 GETs a second. About 58 of them are
log segments, whatever the load. The rate was 105 a second while the first checkpoints came due together; they are now spread over
twice as long, and that was not measured again. The run was too short for most shards to compact. By
[simulation](../decisions/compaction-policy.md), staying under 100 a second takes a memory limit of about 1.5 GiB.

That run predates the [stream span](../../docs/internals/overload.md), which adds checkpoints on nodes with few processors or a high rate. With it, 60 nodes of 2
processors averaged 94 a second over 8 minutes at 70,000 writes/s, which included a spike and the loss of a feed.

| At 60,000 writes/s, S3 Standard, 730 hours | Measured | Price | A month |
|---|---|---|---|
| Write-class requests | 69 a second | $0.005 per 1,000 | $910 |
| GETs for compaction and recovery | 0.8 a second | $0.0004 per 1,000 | $1 |
| GETs for each 1,000 uncached point reads a second | 1.00 a read | $0.0004 per 1,000 | $1,050 |
| Storage, for each month of incompressible writes that is kept | 1.07 times 161 TB | $0.023 per GiB | $3,700 |

## Storage figures

Six nodes, the stand-in and the load ran together on one virtual machine with 8 AMD EPYC cores and 32 GiB. The stand-in had its
default 50 to 500 ms and request limits. Values are 1 KiB and incompressible unless noted. Each figure is one run, and such
machines differ in speed. All predate the [stream span](../../docs/internals/overload.md), and the bounds on merges and on downloads of streams. [The journal](storage-targets.md) has the runs that failed.

To repeat a figure, build `bin/qshard` and pass the arguments below to this command. It checks every answer, and fails if a node's
peak RSS exceeds its limit.

```sh
go run ./internal/testing/storagecheck --dir /tmp/check --bucket-in-memory ARGUMENTS
```

### Memory

`--records 1 --shards S --memory-limit M --cache-limit C --duration D fill bench` writes new keys at 20,000 a second.

| Shards | Memory, disk cache | Length | Data, and its ratio to all memory and cache | Peak RSS | Refused | Write p99 | Bucket writes/s |
|---|---|---|---|---|---|---|---|
| 4,096 | 256 MiB, 16 MiB | 15 min | 18.4 GB, 10.8 | 223 MiB | none | 32.7 ms | 1,134 |
| 4,096 | 384 MiB, 16 MiB | 10 min | 12.3 GB, 4.9 | 342 MiB | 0.006% | 14.1 ms | 418 |
| 1,024 | 256 MiB, 16 MiB | 15 min | 18.4 GB, 10.8 | 222 MiB | 29 writes | 13.7 ms | 316 |
| 512 | 256 MiB, 16 MiB | 15 min | 18.4 GB, 10.8 | 221 MiB | none | 3.9 ms | 174 |
| 256 | 192 MiB, 4 MiB | 10 min | 12.3 GB, 10.0 | 162 MiB | 0.5% | 8.7 ms | 465 |

The last three rows omit `fill` and add `--rate 20100`. A refused write counts as infinitely slow.
Small nodes pay with checkpoints, which cost bucket requests and processor time. A node that cannot keep up refuses writes.

`--memory-limit M --duration 6s overload` sends 13 loads that exceed every limit: 4 MiB writes and pages through HTTP and the Go
client, exports, listings, and floods from up to 8,000 connections. The highest RSS was 238 of 256 MiB with 4,096 shards. With 256
shards it was 114 of 128 MiB, and 86 of 96 MiB.

The limit does not cover two things:

- A node loads all of its shards' log that has no checkpoint. After a restart that lowered the limit from 2 GiB to 128 MiB, a node
  reached 451 MiB. Let the cluster idle for two minutes before lowering the limit that far, or lower it in steps.
- Every table's bounds stay in memory, and tables are smaller on a small node. Nodes of 128 MiB were run with 5,000 tables each, and
  no further.

### Writes to dormant accounts

`--memory-limit 3GiB --cache-limit 1GiB --accounts 40000000 --records 1 --value-size 16 --rate 200000 fill settle dormant restart
settle dormant`, with 2,000 writes of each kind. The table is from after the restart, so the owners had loaded all revisions from
the bucket.

| Write | GETs | p99, dormant account | p99, active account |
|---|---|---|---|
| unconditional | 0 | 1.4 ms | 1.3 ms |
| with a condition on the account's revision | 0 | 1.5 ms | 1.5 ms |

### Reads

`--shards 256 --accounts 1000000 --records 12 --cache-limit 64MiB`, without `--bucket-in-memory`: first `--memory-limit 128MiB
--rate 22000 fill`, then `--memory-limit 3GiB settle`, then `--memory-limit 128MiB idle reads takeover-reads`.
The 12.3 GB are 10.2 times all memory and cache. Lists take an
account's newest 10 records. To count rounds, every GET is given 400 ms.

| Read | GETs | Rounds | p50 | p99 |
|---|---|---|---|---|
| cached point read | 0 | 0 | 0.4 ms | 2.5 ms |
| cached list | 0 | 0 | 0.9 ms | 5.7 ms |
| cold point read | 1.00 | at most 1 in 99.9% | 272 ms | 499 ms |
| cold list | 3.55 | at most 1 in 99.3% | 424 ms | 503 ms |
| first read of each shard, at the instant of a takeover | | 3 to 5 | | |

The first read after a takeover needs the manifest, the tables' metadata and the data, and waits for memory if many shards are read
at once.

These figures need the metadata to fit in three quarters of the caches, and merges that keep up. On 128 MiB nodes that had just
been written faster than they could merge, cold point reads took 5.7 s at the median.

### Failover and cold start

`--records 1 --cache-limit 16MiB --duration D fill bench crash failover`, with 4,096 shards and 256 MiB nodes.

| | 1.9 GB (`90s`) | 18.5 GB (`15m`) |
|---|---|---|
| after SIGKILL of one node, all its shards take writes | 0.46, 0.78 and 3.4 s | 0.39 and 0.32 s |
| after SIGKILL of all nodes and their start, every shard takes a write | 8.4 s | 9.4 s |
| and every shard has also answered a cold read | 16.1 s | 22.4 s |

A failover takes seconds if the successor has just restarted and must fetch the log. A paused or cut-off node is noticed later than
a killed one. The last row is 4,096 cold reads at once, which small nodes admit gradually. It took 9.9 s in the run with 40 million
accounts, and 27.7 s at 1.9 GB straight after the three failovers.

### Space, erasure and idle cost

`--shards 64 --memory-limit 128MiB --accounts 30000 --rate 10000 churn erase idle`. The data set is only 0.3 GB.

| | |
|---|---|
| bucket size over live values, after writing every record four times | 1.07 |
| the same, after deleting a quarter of the accounts and half of the other records | 1.05 |
| from the last write until the last bucket request | 93 s at most |
| from an account's deletion on an idle cluster until no object holds its name, keys or values, compressed or not | 80 s |
| bucket requests of the idle cluster | only the controller's GET of the map, every 2 to 4 s |

[Guarantees](../../docs/applications/erasure.md) has the bounds for a busy cluster.

### An account of a million records

`--shards 256 --memory-limit M --cache-limit C large-account`. Each cell has the duration, and the p99 of 500 writes a second to
other accounts of the same shard. `qshard import` itself took 94 MiB.

| Memory, disk cache | Import | List | Export | Peak RSS |
|---|---|---|---|---|
| 512 MiB, 8 GiB | 40 s, 5.1 ms | 296 s, 2.6 ms | 128 s, 1.5 ms | 458 MiB |
| 128 MiB, 32 MiB | 251 s, 6.3 ms | 761 s, 4.5 ms | 646 s, 2.1 ms | 101 MiB |

Pages of 1,000 records are read one after another, so the bucket's latency decides how long a list or an export takes.

## Performance of each feature

Six nodes, the in-memory stand-in and the callers share one virtual machine with 32 AMD EPYC vCPUs. Values are JSON with random text.
Each range covers three runs on a new cluster, while other jobs ran (load average 16 to 42). The loops are closed and the data is in
memory or the cache, so these compare the interfaces. [Performance](#performance) has the cluster's limits.

```sh
qshard dev --bucket-in-memory --bucket-flag=--preallocate=8GiB -- --preallocate --memory-limit 2GiB &
# Once it prints "ready":
export QSHARD_ENDPOINT=$(jq -r '[.nodes[].http_url] | join(",")' .qshard/cluster.json)
go test ./internal/cli/bench/features -cpu 8 -bench Bulk -benchtime 1x
go test ./internal/cli/bench/features -cpu 8 -bench 'Calls|Commands' -benchtime 200ms
```

### Calls

The HTTP figures include the caller's own JSON encoding and decoding, with `encoding/json`.

| Call | Go, mean ms for one caller | HTTP, the same | Go, 1,000 records/s for 32 callers | HTTP, the same |
|---|---|---|---|---|
| Put, 250 B | 0.39 to 0.44 | 0.92 to 1.2 | 39 to 95 | 15 to 36 |
| Put, 5 KB | 0.36 to 0.53 | 0.94 to 1.3 | 39 to 85 | 12 to 33 |
| Put, 1 MiB | 3.5 to 5.2 | 3.8 to 6.8 | 0.74 to 1.2 | 0.68 to 1.0 |
| Put if the revision matches, 250 B | 0.29 to 0.36 | 0.82 to 1.2 | 49 to 110 | 17 to 38 |
| Batch of 10 × 250 B | 0.39 to 0.57 | 1.2 to 1.5 | 280 to 660 | 94 to 210 |
| Batch of 1,000 × 250 B | 2.7 to 3.6 | 8.5 to 11 | 1,500 to 2,800 | 900 to 1,800 |
| Batch of 100 × 5 KB | 2.2 to 3.2 | 6.6 to 8.4 | 110 to 230 | 76 to 170 |
| Get, 250 B | 0.27 to 0.36 | 0.74 to 1.1 | 57 to 110 | 17 to 43 |
| Get, 5 KB | 0.28 to 0.37 | 0.83 to 1.2 | 65 to 85 | 18 to 26 |
| Get, 1 MiB | 1.7 to 3.2 | 4.2 to 7.8 | 1.4 to 2.1 | 1.8 to 3.6 |
| List, newest 10 × 250 B | 0.28 to 0.38 | 1.0 to 1.3 | 730 to 890 | 240 to 290 |
| List, newest 1,000 × 250 B | 1.8 to 2.9 | 8.8 to 10 | 2,800 to 4,000 | 870 to 940 |

`qshard put` and `qshard get` take 24 to 29 ms, of which about 21 ms is the start of the process.

### A whole account

| | 100 × 250 B, ms | 300,000 × 250 B, 1,000 records/s | 30,000 × 5 KB, 1,000 records/s |
|---|---|---|---|
| `qshard import` | 30 to 46 | 100 to 150 | 9.6 to 35 |
| Export, Go client | 4.3 to 12 | 200 to 310 | 54 to 130 |
| Export, HTTP | 2.3 to 7.4 | 280 to 420 | 51 to 110 |
| `qshard export` | 24 to 34 | 210 to 330 | 14 to 67 |
| `qshard list` | 26 to 47 | 140 to 230 | 8.1 to 19 |

An import into one account has one write in flight, which keeps its order. 300,000 records of 250 B went into as many accounts at
88,000 to 140,000 a second, and into 1,000 accounts at 136,000 to 141,000 (two runs).

The lowest figures for `qshard export` and `qshard list` of 5 KB records are single passes that took seconds longer, soon after the import.
Without `--preallocate`, on memory that this virtual machine had never touched, a put of 1 MiB took 27 to 30 ms. The
[journal](interfaces.md) has both.

## The stand-in's throughput

`go test ./internal/cli/bucketserver -run '^$' -bench . -cpu 4 -benchtime 0.7s`, on an AMD EPYC virtual machine. The node's client and the
server share the four cores, no latency is injected, and the disk mode stays within the page cache.

| Storage | PUT 8 MiB | GET 8 MiB | PUT 4 KiB | GET 4 KiB |
|---|---|---|---|---|
| Memory | 4.0 GB/s | 3.5 GB/s | 9,800/s | 9,800/s |
| Disk | 3.0 GB/s | 3.6 GB/s | 6,000/s | 9,700/s |
| Router and two upstreams in memory | 3.3 GB/s | 3.1 GB/s | 5,500/s | 7,400/s |

## The cost of TLS

| | Plaintext | TLS |
|---|---|---|
| Cluster CPU for each write | 182 to 190 µs | 206 to 218 µs (10 to 15% more) |
| Write latency, p50 | 0.57 to 0.66 ms | 0.59 to 0.77 ms |
| Write latency, p99 | 8.0 to 10.3 ms | 6.9 to 9.8 ms |

These are three alternating runs each of `qshard bench --rate 10000 --duration 8s` against
`qshard dev --shards 256 -- --memory-limit 1GiB`. The machine's 32 AMD EPYC cores were busy with other work, which
dominates p99.
