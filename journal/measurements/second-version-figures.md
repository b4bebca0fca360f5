# Figures of the second version

These were measured on `423436e` or on commits shortly before it, with that version's commands. [The manual](../../docs/performance.md) has
the current figures. The sections on changes, overload and large shards have not been repeated as a whole since.

Unless noted, a figure is for 60 nodes and 4,096 shards with default flags, and new incompressible 1 KiB records with Zipf 0.99 over
40 million accounts. The load is open-loop, latency counts from the scheduled send time, a failed request is infinitely slow, and
answers are checked. The bucket is the stand-in, with its default 50 to 500 ms and request limits.

## Reads and writes on aged data

A cluster that is seconds old answers every read from memory, so the main benchmark starts with all records in tables.

```sh
make build
go run ./internal/testing/aged                                                  # builds 30 GB once, then about 10 minutes
go run ./internal/testing/aged --accounts-per-node 33000 --warm-up 30s spike    # a rehearsal on 1 GB
```

| | |
|---|---|
| For each of 6 nodes | 667,000 accounts, 68 shards, 92 GETs a second, 1 GiB of memory, and disk cache for a third of its stored bytes |
| Data | 50 records an account on average (log-normal, σ = 2), of 250 B of AT Protocol JSON: 28.2 GB, of which 6.1 GB are heads. The real storage engine builds it, under `dist/aged`; delete that after a change to the table format or the compaction policy |
| Load | `steady` is 1,000 writes and 2,000 reads a second for each node, `spike` three times that, and `uniform` the spike on uniformly drawn accounts |
| Reads | Half list the newest 10 records of a collection, and half get one of those. 0.3% instead read anywhere in the data set |
| Machine | 32 AMD EPYC vCPUs. Its page cache holds the disk caches, so the figures exclude a disk's latency |

The first four rows are three runs on the idle machine, with `--warm-up 14s --duration 14s`. The others are one or two earlier runs on half of it, with the other half busy.
There, the read p99 of `spike` is 7 to 9 ms and that of `uniform` 12 to 49 ms. GETs include those of merges and cache warming. No request failed.

| Phase | Read p99 | Write p99 | GETs for 100 reads |
|---|---|---|---|
| `spike` | 3.3 to 3.6 ms | 3.0 to 3.3 ms | 0.35 |
| `uniform` | 3.4 to 4.0 ms | 2.9 to 3.2 ms | 0.28 |
| `cold-start`, ready after 6 to 7 s | up to 6 s at first; under 20 ms after 4 to 5 s | 2.8 to 3.7 ms | 3.5 |
| `rolling-restart` | 3.3 to 3.7 ms | 2.7 to 3.1 ms | 1.0 |
| `drain` | 5.6, 7.6 ms | 4.6, 6.1 ms | 2.0 |
| `kill` | 1.5 s on the moved shards; under 20 ms after 2 to 2.8 s in five runs | 5.5, 8.1 ms | 2.2 |
| `history-lists` | 500 ms, which is one round | | 158 |
| `history-gets` | 498 ms | | 71 |

After an upgrade from format version 1, a node reads all its data once to build the heads, at about 50 MB/s, and many reads go to the bucket until then.
With 24 shards of this size on six nodes, that took 5 s.

## One machine

A virtual machine with 32 vCPUs and touched memory runs everything. Its host's other tenants can change the tail severalfold.

```sh
scripts/benchmark writes:60000:6 writes:180000:6 kill-owner:180000:6    # --help lists the cases
NODES=6 scripts/benchmark writes:180000:10
NODES=12 RACKS=3 PREALLOCATE=28GiB scripts/benchmark writes:600000:20
```

| Nodes | Writes/s | p99 of three runs, ms; median CPU a write, µs | Release `4fab224` | Valkey 9.1 |
|---|---|---|---|---|
| 60 | 60,000 | 1.3, 4.2, 5.3; 223 | 3.0, 1.6, 2.0; 196\* | |
| 60 | 180,000 | 4.7, 12, 13; 107 | 10, 9.7, 8.3; 106\* | |
| 6 | 180,000 | 4.5, 62, 4.9; 27 | 16, 26, 8.7; 25 | 19, 13, 11; 42 |
| 12 | 600,000 | 18, 122, 11; 18 | 17, 24, 35; 18 | 44, 23, 6.8; 22\* |

\* From another series. The other cells of a row alternated, on a host that was often busy, so they do not rank the systems: on a quiet one Valkey has 3 to 5 ms in the third row.

Valkey has 8 or 10 primaries with two replicas each, `WAIT 1`, and no persistence. `PIN=1` lowers the third row to 2.1 to 2.5 ms.
The last row is at the limit: 0.07%, 0.18% and none of its writes failed, and 18% on a busier host, which can also raise the first two to 11 and 31 ms.
Untouched memory raises the p99 twofold or more, unless nodes `--preallocate`.
After `kill -9` of one of 60 nodes, no write failed, and the longest took 0.3 to 0.4 s.

## Separate machines

Virtual machines of 4 vCPUs ran the nodes, with TLS, and others the stand-in and the load. Their network is tunnelled in user space, and their processors
differ up to twofold: forwarding a write to two followers alone has a p99 of 12 to 19 ms.

| 60 nodes; median of 16 generators | Write p99, ms | Longest write, ms | |
|---|---|---|---|
| 60,000 writes/s, three runs of 5 s | 16 to 17 | 100 | 220 to 232 µs of CPU a write; `quorum` has 13, 14 and 108 ms |
| 180,000 writes/s, likewise | 21 to 24 | 108 | 112 to 117 µs; `quorum` has 19 to 23 ms |
| 188,000 writes/s for 400 s | 24 to 42; once 406 | 774 | 0.004% were refused |
| 60,000 writes/s on an older cluster | 21 to 22 | 135 | |
| With three consumers of all changes | 22 to 25 | 81 | Delay p99 1.8 s |
| With a drain; with three restarts | 22; 21 | 85; 242 | |

HTTP to the owners sustains 60,000 writes/s at 24 ms, but not 180,000.

| An hour of the aged load on 20 nodes and 94 GB; no request failed | Write p99, ms | Read p99, ms |
|---|---|---|
| `steady` | 25 | 26 |
| `spike`; `uniform` | 56; 185 | 61; 440 |
| A rolling restart, at five sixths of `steady` | 54 | 89 |
| Five nodes die: the first 10 s; after 25 s | 1,800; 30 | 5,800; 31 |

**Failovers.** Five of 60 nodes were cut off ten times at the spike, and no shard waited. The longest write took 1.7 to 4.8 s in seven trials, and 5.8 to 9.9 s in three.
That was not repeated with the [faster backfill and ordered retries](../decisions/storms.md). On one busy machine at 40,000 writes/s (`scripts/benchmark storm:40000:13`), 19 of 20 such failures
took 1.2 to 2.3 s, and one 4.3 s. With untouched memory that machine stalled, and they took up to 20 s, or 32 s at 180,000 writes/s.

**Three deaths.** On one machine, with 15 nodes at 45,000 writes/s, a shard's replicas died 2 to 20 s apart, also after a feed's loss
(`qshard-check run successive-deaths`). The longest outage of [14 trials](../decisions/segment-directories.md#real-processes) was 3.4 s.
In [100 trials](../decisions/recovered-tail.md#results) of `lagging-survivor` (12 nodes, 2,000 writes/s), a third of which lose all three within a second, it was 4.2 s, and every write was flushed within 2.6 s.

**Very hot accounts.** The hottest account takes 5% of this load. When its node is saturated, the account is refused first, and its requests can
time out. In one of the ten failovers on 60 machines, its outage was 15 s. If a successor serves under half of its rate, a fail-fast client's writes wait 5 to 7 s in a scripted replay. With two reads for each write at the spike, other accounts have a write p99 of 62 to 66 ms with 250 B values, and 855 ms with 1 KiB.

## Changes, rollback and backup

Six nodes with 68 shards, 92 GETs a second and 1 GiB each, on 16 cores. The stream is measured with `qshard bench` and `qshard bench-changes`, and
the others on the full aged data set, with `aged rollback` and `aged compare`.

| Case | Result |
|---|---|
| Three consumers of 6,000 writes/s, three runs | Delay p99 1.5 s, and no GET. Write p99 1.0 to 1.6 ms, against 1.1 to 1.2 without them |
| Eight partitions at 180,000 writes/s | Delay p99 1.1 s |
| Six partitions catch up from tables, beside 6,000 writes/s | 96,000 changes/s |
| Rollback of 10,000 accounts, two runs | 25 s, bound by GETs. Other requests had a p99 of 2 to 7 ms |
| Backup of 27 GiB under load and faults, on busy cores; a second one; restore | 134 s; 11 s; 92 s |

## Overload

One machine, with each node in a network namespace, and links limited by `tc tbf`. The other accounts are uniformly drawn, and had no failed write. One to three runs each.

| Cause | It gets | Other accounts' write p99, ms |
|---|---|---|
| 12 accounts offer 64 MB/s to six nodes of 256 MiB, and PUTs take 2 s | 28% | 1.1 |
| One account asks for 200,000 lists of 50 KB a second | 16,000 a second | 12 |
| A tenth of that, on 1 Gbit/s | 96% of the link | 6 |
| One account offers 64 MB/s, on 1 Gbit/s | 30 MB/s, each byte sent four times | 50 to 60 |
| One account offers 9,000 writes/s on 400 Mbit/s, and its owner is cut off for 14 s | 76%; the longest outage is 2.9 to 4.4 s | 120 to 140 |

| Three nodes on two cores, 250 B, three pairs of simultaneous runs | Go client | HTTP to owners |
|---|---|---|
| Writes/s acknowledged, of 350,000 or 28,000 offered | 137,000 to 248,000 | 16,000 to 23,000 |
| Of 900,000 or 70,000 | 184,000 to 236,000 | 17,000 to 20,000 |
| Last failure after that load ends | 0.3 to 1.6 s | 0.1 to 0.4 s |

The Go client refuses the excess at once. An HTTP refusal costs two thirds of a write, so callers need a bounded pool of connections.

## Each interface

At 3,000 writes/s for each node, a write costs the nodes 130 to 150 µs from the Go client, 400 to 420 over HTTP to its owner, and 400 to 480 to any node.
At 15,000 HTTPS writes/s on four processors, each garbage collection delays requests by 20 to 80 ms, for a p99 of 10 to 19 ms. A cached
point read costs half of a write at 150,000 a second for each node, and 0.7 to 0.9 of one at 60,000.

Means of one run with one caller, on six nodes with 72,000 aged accounts. `go test -bench . ./internal/cli/bench/features` times these and more on the
cluster in `QSHARD_ENDPOINT`. `QSHARD_AGED=1` adds the aged cases, which delete accounts.

| Milliseconds | Go | HTTP | CLI |
|---|---|---|---|
| Put of 250 B; of 1 MiB; a batch of 1,000 | 0.5; 5.6; 3.7 | 1.5; 6.5; 12 | |
| Get of 250 B; of 1 MiB; a list of 1,000 | 0.5; 2.3; 2.3 | 1.6; 5.6; 8.1 | |
| Newest 10 records of 1, 50 and 1,000 aged accounts | 1.3; 1.3; 12 | 2.1; 2.4; 15 | 20; 25; 55 |
| An aged account's export; its deletion | 137; 0.6 | 96; 1.3 | 145; 20 |
| Export of 300,000 new records of 250 B; their import | 1,200 | 1,100 | 1,130; 2,600 |

On a busy machine, `export --all` of 332,000 new accounts took 18 s, and 100,000 deletions raised the p99 of their collection's lists from 4 to 7 ms.

## The bucket's bill

At 60,000 writes/s with two reads each, at S3 Standard's prices for 730 hours. The measured rows are three times the counts of 20 separate machines under the aged
load at a third of that rate, in minutes 16 to 36. The model is `go test -bench Bill ./internal/storage`, plus the log.

| | Amount | Basis | A month |
|---|---|---|---|
| Write-class requests, of which the log takes 60 a second at any load | 86 a second | measured | $1,130 |
| The same after hours of 1 KB records; with a `--memory-limit` of 1 GiB | 87; 135 a second | a model | $1,140; $1,770 |
| GETs, half for old records and a third to check manifests | 480 a second, or 0.4 for 100 reads | measured | $500 |
| Storage, for each month of the aged load that is kept | 38 TB | measured growth | $810 |
| The same for incompressible 1 KB records | 161 TB, before metadata and heads | calculated | $3,450 |
| History | 72 hours of those | calculated | $340 |

## Large shards and clusters

`go run ./internal/testing/storagecheck` with one shard of 10,000 accounts, and `go run ./cmd/qshard-sim scale`; one run each. The
[journal](scale.md) has the flags and further figures.

| Shard size | 0.55 GB | 10.7 GB |
|---|---|---|
| The owner's peak RSS | 844 MiB | 955 MiB |
| p99 of a dormant account's newest 10; of any record | 2.4; 499 ms | 2.9; 502 ms |
| Writable after SIGKILL | 0.13 s | 0.20 s |

A failover during a merge of 12.8 GB discarded under 20 s of work, and an erasure at the same time took 108 s with `--erasure-delay 4m`.
A cold export of a million records of 1 KiB takes 11 s from a node of 2 GiB, and 27 s from one of 512 MiB. `verify` takes 7 s for 4,096 small shards.

| Simulated cluster | 60 nodes | 600 nodes |
|---|---|---|
| Control traffic of the median node; of the controller | 11; 172 KB/s | 11; 571 KB/s |
| Failover after an owner's silent death | 1.00 s | 1.14 s |
