# Figures of the third version

These are the single runs behind [the manual](../../docs/performance.md), which has the method. Two idle machines of 32 vCPUs ran a series each: `1c758cf` alternated
with the first version, `9675e0e`, and `64ea919` with the second, `423436e`. Those two commits differ only in the client's retry budget. Later bug fixes,
such as `1290fab` in the client's queue, were not measured. No answer was wrong.

## A new cluster

Each version ran its own `dev --nodes 12` and `bench`, on this version's `bucket-server --in-memory --preallocate`. Each run had a new cluster. No request failed.

| 36,000 writes/s of 250 B with two reads each, for 6 s | Median write, ms | Write p99, ms | Read p99, ms | CPU, µs |
|---|---|---|---|---|
| `9675e0e` | 0.70 to 0.79 | 2.8, 3.2, 2.6, 2.9, 3.1 | 2.8, 3.2, 2.6, 2.8, 3.1 | 189, 195, 180, 189, 196 |
| `1c758cf` | 0.98 to 1.08 | 2.1, 2.0, 2.1, 2.2, 2.1 | 1.9, 1.9, 1.9, 2.1, 1.9 | 128, 131, 119, 140, 132 |
| `423436e` | 0.63 to 0.87 | 1.5, 1.4, 1.6, 1.4, 1.6 | 1.5, 1.4, 1.6, 1.4, 1.6 | 191, 179, 188, 184, 199 |
| `64ea919` | 1.01 to 1.05 | 2.2, 2.2, 2.1, 2.1, 2.3 | 2.0, 2.0, 2.0, 1.9, 2.1 | 134, 135, 128, 131, 129 |
| That with `--no-manual-polling`, for 3 s | 1.37 to 1.42 | 2.5, 2.5, 2.6 | 2.5, 2.5, 2.6 | 130, 138, 135 |

The aim was 0.6 of the second version's CPU, and the result is 0.70. A [longer batch delay](../decisions/coalescing.md#one-machine) meets it, but the least delay was
lowered to 0.25 ms [for the read p99](../decisions/read-latency.md).

| Milliseconds | Outage after `kill -9`, at that rate with 1 KiB | Median write at 20 writes/s | Median read there |
|---|---|---|---|
| `9675e0e` | 359, 732, 526 | | |
| `1c758cf` | 252, 262, 434 | | |
| `423436e` | 270, 170, 389 | 0.49, 0.47, 0.57 | 0.49, 0.45, 0.52 |
| `64ea919` | 242, 238, 256 | 0.47, 0.53, 0.47 | 0.48, 0.49, 0.51 |

## The highest rates

Each step ran for 3 s after 1 s of warm-up, on one cluster, until the write p99 passed 40 ms. A cell has the write p99 in ms; the median CPU in µs; and any failed
requests. With over 1% of writes failed, the p99 is infinite.

| Writes/s of 250 B with two reads each | `64ea919` | `423436e` |
|---|---|---|
| 200,000 | 7.3, 5.7, 7.7; 45 | 4.5, 4.3, 4.7; 49 |
| 300,000 | 9.2, 10, 9.2; 36 | 9.4, 7.1, 9.4; 33 |
| 400,000 | 32, 34, 24; 30; 81, 33 and 537 failed | 28, 43, 28; 28 |
| 500,000 | infinite; 25; 280,279, 188,194 and 83,999 failed | infinite, not run, 113; 24; 40,026 and 5,740 failed |

| Writes/s of 1 KiB alone | `64ea919` | `423436e` | Valkey 9.1 |
|---|---|---|---|
| 400,000 | 5.2, 5.1, 4.0; 23 | 3.8, 3.8, 3.0; 23 | 4.5, 3.7, 2.9; 30 |
| 600,000 | 9.9, 16, 11; 18 | 8.3, 7.5, 7.9; 15 | 4.9, 5.1, 5.0; 24 |
| 800,000 | 41, 29, 16; 19; 1,190 failed in the second | 147, 53, 74; 16; 12,749 failed in the first | 40, 38, 77; 20 |
| 1,000,000 | not run, then infinite twice; 20; 440,576 and 489,614 failed | not run | 672, 705, stopped by its driver; 18 |

The aim was twice the second version's highest rate with reads. At this resolution it is the same, and from 300,000 writes/s with reads or 600,000 without, a write costs up to 19% more CPU.
At 400,000 the generator's own delay has a p99 of 10 to 19 ms, against 7 to 14, so its ten threads may be part of the limit. That was not profiled.

## The main benchmark

`1c758cf` at the default size. No request failed.

| Phase | Read p99, ms | Write p99, ms | Longest request, ms | GETs for 100 reads | CPU, µs |
|---|---|---|---|---|---|
| `cold-start` | 7,143, 7,307, 6,717 | 145, 90, 48 | 10,879, 11,272, 11,469 | 1.42, 1.49, 1.44 | 587, 606, 579 |
| `steady` | 2.08, 2.24, 2.27 | 2.08, 2.21, 2.25 | 15, 10, 9 | 0.021, 0.010, 0.010 | 491, 520, 519 |
| `spike` | 3.95, 3.85, 5.05 | 4.06, 4.03, 5.34 | 19, 22, 28 | 0.114, 0.116, 0.114 | 218, 225, 234 |
| `kill` | 3.65, 6.05, 11.3 | 3.89, 7.97, 14.6 | 175, 203, 229 | 0.069, 0.072, 0.078 | 405, 408, 450 |
| `return-after-kill` | 2.43, 2.42, 2.42 | 2.43, 2.43, 2.42 | 80, 105, 112 | 0.32, 0.31, 0.31 | 483, 482, 510 |

In the cold start, 0.6% of the reads and 0.03 to 0.04% of the writes waited for the bucket. A node had 95% of its 3.3 GB after 26 to 27 s.

`25bdb16`, with shared reads, ran on another idle machine. No request failed.

| Phase | Read p99, ms | Write p99, ms | Longest request, ms | GETs for 100 reads | CPU, µs |
|---|---|---|---|---|---|
| `cold-start` | 6,914, 6,849, 7,274 | 13, 32, 61 | 11,010, 10,813, 11,010 | 1.45, 1.40, 1.49 | 557, 571, 563 |
| `steady` | 1.92, 2.14, 1.97 | 1.88, 2.13, 1.94 | 11, 17, 9 | 0.009, 0.020, 0.021 | 462, 468, 465 |
| `spike` | 3.81, 4.03, 3.69 | 3.95, 4.22, 3.87 | 17, 24, 19 | 0.114, 0.115, 0.115 | 216, 219, 220 |
| `kill` | 3.73, 3.57, 3.85 | 3.58, 3.39, 4.09 | 176, 206, 190 | 0.084, 0.073, 0.076 | 397, 385, 408 |
| `return-after-kill` | 2.24, 2.25, 2.22 | 2.25, 2.22, 2.21 | 88, 102, 99 | 0.34, 0.34, 0.32 | 473, 477, 484 |

`423436e` ran once, under the new generator and on the same records in its own format. In its cold start 7.7% of the reads failed. At the normal rate after that, 6.7% of
the reads waited for the bucket and 55 requests failed, with a read p99 of 13.6 s, a write p99 of 22 ms and 11 GETs for 100 reads. Its backlog lengthened
each phase, and the run reached its timeout before the spike had ended.

## Each interface

Means of 150 ms on `64ea919`, in ms.

| | Go | HTTP | CLI |
|---|---|---|---|
| Put | 0.32, 0.33, 0.35 | 0.69, 0.73, 1.70 | 13.2, 13.6, 13.5 |
| Get | 0.26, 0.28, 0.28 | 0.63, 0.64, 0.73 | 12.6, 13.6, 13.4 |
| Batch of 1,000 | 2.7, 2.9, 2.8 | 6.9, 8.3, 7.5 | |
| List of 1,000 | 1.2, 1.1, 1.2 | 6.7, 8.2, 6.2 | |

`BenchmarkBill` gave 47.9, 19.1 and 19.1 write-class requests a second for memtables of 200, 800 and 2,500 MiB.

## Sixty machines

`20ebdba` alternated with `423436e`, each under its own default Go client: 60 nodes of 4 vCPUs, 18 load machines of 8, 180,000 writes/s with two reads each, runs of 4 s.
The results of nine load machines were too large to copy, and we deleted them before we noticed. Larger files have more clients or wider histograms, so these tails are probably
too low, for both versions.

| Clients; value | Write p99, ms | Of `423436e` | Median's ratio: writes; reads; CPU | Failed calls; of `423436e` |
|---|---|---|---|---|
| 20; 250 B | 44, 37, 34, 36, 34 | 48, 43, 45, 39, 42 | 0.82; 0.82; 0.78 | 0; 0 |
| 20; 1 KiB | 53, 69, 44, 42, 35 | 62, 53, 48, 50, 40 | 0.87; 0.86; 0.83 | 0; 0 |
| 60; 250 B | 59, 50, 48, 51, 45 | 88, 219, 62, 67, 48 | 0.74; 0.74; 0.82 | 0; 0 |
| 60; 1 KiB | 103, 57, 63, 394, 104 | 248, 405, 122, 109, 110 | 0.84; 0.57; 0.88 | 2,015; 545 |

The aim for each ratio was 0.6. One run with paused nodes followed, at the first row's load:

| Paused | Longest ordinary wait, s | Aim | p99 within twice its normal | After the return |
|---|---|---|---|---|
| One node | 1.1 | 1 | after 1 s | at once |
| Five | 2.5 | 1.5 | after 2 s | at once |
| A feed, with the controller | 2.9 | 2 | after 2 s | not in the remaining 10 s; the client refused 3,304 writes |

An earlier build, on other machines, had 0.9, 2.4 and 1.8 s.

`6cdfd5e` ran that load for ten minutes without a fault. The write and read p99 were 42 ms, and no node failed over. The p99 of a second was mostly 35 to 40 ms at both ends,
and about 47 in the eighth minute. The client refused 458 of 324 million calls; the writes among them were all of the ten hottest accounts.
