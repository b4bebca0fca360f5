# Every run of the fifth version

## Holds of 30 s, at `d59cec1b`

`qshard-check capacity --hold 30s --kill` ran the fourth version (`b8152a39`, `--format 4 --first-rate 12000`) and the fifth (`d59cec1b`, `--format 5 --first-rate 60000`)
in turn, with the checker of `d59cec1b`, on a virtual machine with 32 AMD EPYC vCPUs and 128 GiB. The load is the default Zipf mix. No request failed in these holds or kills.
Times are in milliseconds. The vCPU wait is the time for which all vCPUs together waited for the host during the run.

| Version | Requests a second | Write p99 | Read p99 | Kill: write p99 | Kill: read p99 | Kill: longest write | Kill: CPU, µs a request | vCPU wait, s |
|---|---|---|---|---|---|---|---|---|
| Fourth | 4,305 | 14.3 | 14.0 | 86.5 | 55.0 | 485 | 191.6 | 92.0 |
| Fifth | 57,456 | 12.7 | 11.7 | 16.1 | 15.6 | 745 | 62.5 | 52.1 |
| Fourth | 15,538 | 12.7 | 12.4 | 294.9 | 280.6 | 709 | 89.0 | 0.5 |
| Fifth | 71,352 | 18.7 | 18.0 | 415.7 | 510.0 | 1,196 | 58.3 | 2.1 |
| Fourth | 16,251 | 9.7 | 9.7 | 230.4 | 208.9 | 864 | 90.8 | 0.6 |
| Fifth | 57,456 | 10.0 | 9.2 | 52.5 | 60.4 | 434 | 61.8 | 1.8 |

The host was noisy during the first two runs. The checker failed both, because the generator was late at the limiting step.

Both results of 57,456 follow two missed probes at the first rate, 60,000, above which the search then does not go. They may understate the capacity.

The CPU time of the hold without a kill was not recorded. Uniform load and a lone request were not measured.

## Holds of 60 s, at `60b92e39`

`qshard-check capacity --probe 3s --kill` ran the fourth version (`b8152a39`, `--format 4 --first-rate 12000`) and the fifth (`60b92e39`, `--first-rate 55000`)
in turn, with the checker of `60b92e39`, on the same kind of machine. The data sets were built and 80 GiB of memory touched beforehand. Each run had a timeout of 320 s, and the last one of 203 s.

The table has every completed hold, in order. A hold ends early once 2% of its planned calls are slow. Bold rates met the target. No request failed in these holds or in the kills.

| Version and run | vCPU wait, s | Requests a second | Seconds | Write p99 | Read p99 | Longest write | CPU, µs a request | The owner's part | PUTs a second | Checkpoints, merges |
|---|---|---|---|---|---|---|---|---|---|---|
| Fourth, 1 | 1.0 | 15,562 | 60 | 30.6 | 29.7 | 96 | 73.9 | 62.4 | | |
| | | 14,681 | 26 | 46.6 | 46.3 | 99 | 78.7 | 67.4 | | |
| | | **13,066** | 60 | 14.5 | 14.6 | 43 | 86.3 | 72.4 | 2.7 | 32, 10 |
| Fifth, 1 | 2.9 | 81,225 | 60 | 22.9 | 20.4 | 67 | 64.7 | 59.4 | | |
| | | 76,628 | 39 | 32.8 | 35.8 | 146 | 77.2 | 71.7 | | |
| | | 68,198 | 60 | 28.2 | 25.1 | 169 | 81.6 | 75.5 | | |
| | | **57,261** | 60 | 17.7 | 14.4 | 51 | 81.1 | 73.7 | 14.1 | 268, 93 |
| Fourth, 2 | 1.9 | 16,251 | 32 | 36.4 | 36.9 | 71 | 70.9 | 61.4 | | |
| | | 15,331 | 47 | 30.5 | 30.1 | 80 | 75.3 | 65.7 | | |
| | | 13,645 | 18 | 43.3 | 43.3 | 90 | 84.1 | 75.8 | | |
| | | **11,456** | 60 | 13.2 | 13.3 | 47 | 101.2 | 86.2 | 2.3 | 29, 8 |
| Fifth, 2 | 1.2 | **74,484** | 60 | 18.9 | 16.1 | 55 | 63.1 | 57.7 | 20.7 | 465, 111 |
| Fourth, 3 | 68.6 | 19,326 | 21 | 48.4 | 49.2 | 114 | 61.3 | 54.3 | | |
| | | 18,232 | 38 | 35.6 | 35.3 | 74 | 62.9 | 55.1 | | |
| | | 16,226 | 27 | 44.5 | 43.8 | 102 | 71.2 | 62.0 | | |
| | | 13,624 | 49 | 40.2 | 39.4 | 102 | 82.9 | 71.6 | | |
| | | **10,791** | 60 | 19.1 | 18.8 | 102 | 104.3 | 89.7 | 2.1 | 26, 4 |
| Fifth, 3 | 339.1 | 57,435 | 60 | 21.1 | 17.2 | 68 | 74.9 | 67.1 | | |
| | | 54,184 | 60 | 20.6 | 16.9 | 71 | 84.8 | 76.4 | | |

The timeout ended the fifth version's first run and the fourth's third during the kill, and the fifth's third during its search, which so has no result. The other three kills:

| Version and run | Requests a second | Write p99 | Read p99 | Longest write | CPU, µs a request | PUTs a second |
|---|---|---|---|---|---|---|
| Fourth, 1 | 13,066 | 73.2 | 72.2 | 717 | 101.6 | 4.8 |
| Fourth, 2 | 11,456 | 18.6 | 13.5 | 614 | 110.7 | 4.8 |
| Fifth, 2 | 74,484 | 53.0 | 50.4 | 836 | 62.8 | 8.9 |

**The search is coarse after missed holds.** Its steps grow, so the first run of the fifth version tried nothing between 68,198 and 57,261, and the fourth's results are 11 to 21% below a rate that it missed.

**Why fixed rates fail below the saturated rate is still unknown.** No timeline was recorded. The holds show two things:

- The fifth version missed without a long stall. No write took over 169 ms, and on a quiet host the generator's p99 delay was at most 1.2 ms.
- A request cost more later in a run. The owner took 57.7 µs at 74,484 a second in a first hold, and 71.7 at 76,628 in a second one. That is 5.5 of its 8 CPUs, and the
  [saturated rates](../decisions/workers.md#where-it-stands) come from steps of a few seconds. The load adds data throughout a run, but that was not isolated as the cause.

Uniform load and 20 reads for each write were not measured.

## Fixed rates

The fifth version has the changes of [fixed rates](../decisions/fixed-rates.md), at `3d5fe695` or, with an asterisk, shortly before `2f9b3d7a`. Both versions ran in turn under its checker, with `--rate` or `--pending`.
Only the fifth version's Zipf rows waited for a merge. **The host withheld processors in two of the runs,** whose rows have the vCPU wait of the whole run. Times are in ms, and CPU in µs a request.

| Load | Version | Requests a second | Seconds | Write p99 | Read p99 | Failed | CPU | Loop; workers | vCPU wait, s |
|---|---|---|---|---|---|---|---|---|---|
| Zipf | Fourth | 13,000 | 30 | 2.8 | 2.9 | 0 | 78 | | 4 |
| | Fifth | 100,000 | 60 | 20,054 | 20,054 | 3,064,220 | | | **1,868** |
| | Fourth | 13,000 | 30 | 14.3 | 14.5 | 0 | 81 | | 40 |
| | Fifth | 90,000 | 60 | 2,261 | 20,054 | 85,212 | 50 | 9.7; 33 | **430** |
| | Fourth | 13,000 | 30 | 3.2 | 3.2 | 0 | 77 | | 0.1 |
| | Fifth | 80,000 | 60 | 16.8 | 14.0 | 0 | 51 | 7.9; 29 | 7 |
| | Fifth\* | 95,000 | 60 | 19.1 | 16.8 | 0 | 46 | 6.7; 26 | 2 |
| Uniform | Fifth | 70,000 | 60 | 15.2 | 12.0 | 0 | 58 | 7.5; 35 | **430** |
| Uniform, saturated | Fifth | 130,121, and 113,298 with merges | 5 | 30; 37 | 24; 30 | 0 | 40; 50 | 7.6; 26 | **430** |
| 20 reads a write | Fifth | 126,000 | 60 | 3,506 | 20,054 | 1,621,112 | | | **1,868** |
| The same through a kill | Fifth | 126,000 | 60 | 999 | 20,054 | 1,127,438 | | | **1,868** |
| | Fourth | 13,000 | 8 | 6.6 | 6.9 | 0 | 86 | | 4 |
| 20 reads a write | Fifth\* | 126,000 | 60 | 15.0 | 16.5 | 0 | 32 | 5.2; 21 | 2 |
| HTTP, saturated | Fourth | 22,284 | 8 | 46 | 51 | 0 | 145 | | 4 |
| | Fifth | 64,314 | 8 | 22 | 22 | 0 | 101 | 10; 18 | **1,868** |
| Light load | Fourth | 9,000 | 10 | 5.4 | 5.5 | 0 | 125 | | 4 |
| | Fifth | 9,000 | 10 | 4.8 | 4.4 | 0 | 141 | 54; 30 | **1,868** |

One account's page from 800 clients, for 10 s:

| Version | Pages a second | Neighbours' p99 | Generator's delay, p99 | vCPU wait, s |
|---|---|---|---|---|
| Fourth | 26,000 | 11,600 | 5.8 | 40 |
| Fifth | 100,000 | 37 | 12.5 | **430** |
| Fifth | 75,000 | 10 | 1.6 | 7 |

Three holds of 110,000 a second by Zipf, in which [variants](../decisions/fixed-rates.md#placing-threads-did-not-help) took turns, had a write p99 of 28, 32 and 22 ms and no failure.

The fourth version also held 11,900 uniform requests a second, and 14,800 with 20 reads for each write, each for 15 s.

## The main benchmark, at `4402f1cc`

`qshard-check benchmark --warm-up 55s --duration 10s steady spike kill` ran `b8152a39` (`--format 4`) and `4402f1cc` in turn, on the full data set, with 80 GiB touched beforehand.
The vCPU waits were 6.6, 60 and 1.1 s for the fourth version, and 0.6, 19 and 3.5 for the fifth. No request failed. The builder of data sets has no format of `9675e0e`.

| Phase | Version | Read p99, ms | Write p99, ms | Longest request, ms | GETs for 100 reads | CPU, µs |
|---|---|---|---|---|---|---|
| `cold-start` | Fourth | 6,914, 6,128, 6,947 | 31, 17, 29 | 10,945, 9,830, 11,272 | 1.44, 1.41, 1.46 | 596, 596, 582 |
| | Fifth | 4,817, 3,998, 3,670 | 2,736, 1,475, 1,319 | 9,110, 8,520, 8,126 | 1.55, 1.57, 1.53 | 554, 594, 588 |
| `steady` | Fourth | 2.08, 4.54, 2.29 | 2.04, 4.86, 2.27 | 13, 15, 13 | 0.032, 0.038, 0.035 | 457, 546, 486 |
| | Fifth | 1.80, 2.35, 1.82 | 1.81, 2.33, 1.81 | 18, 13, 15 | 0.034, 0.032, 0.037 | 444, 463, 444 |
| `spike` | Fourth | 3.42, 13.8, 3.54 | 3.57, 13.6, 3.65 | 15, 48, 24 | 0.118, 0.119, 0.119 | 214, 246, 211 |
| | Fifth | 3.38, 4.08, 5.02 | 3.34, 3.94, 5.02 | 17, 17, 16 | 0.123, 0.127, 0.135 | 208, 205, 231 |
| `kill` | Fourth | 3.39, 27.5, 3.65 | 3.85, 31.2, 4.06 | 311, 455, 208 | 0.131, 0.087, 0.090 | 396, 460, 391 |
| | Fifth | 2.62, 3.07, 2.81 | 2.77, 3.15, 2.85 | 110, 126, 114 | 0.224, 0.173, 0.159 | 420, 425, 428 |
| `return-after-kill` | Fourth | 2.33, 3.01, 2.85 | 2.32, 3.04, 2.83 | 105, 88, 89 | 0.359, 0.348, 0.352 | 465, 509, 485 |
| | Fifth | 2.32, 2.35, 2.45 | 2.35, 2.35, 2.50 | 500, 13, 13 | 0.386, 0.387, 0.367 | 488, 451, 488 |

| The cold start | Fourth | Fifth |
|---|---|---|
| Ready after, s | 8.1, 7.3, 7.0 | 7.3, 7.2, 7.5 |
| Read p99 under 20 ms after another, s | 10.5, 8.5, 9.7 | 7.8, 7.6, 6.1 |
| Fill, MB/s | 130, 130, 128 | 108, 100, 106 |
| Writes over 20 ms, % | 1.27, 0.86, 1.12 | 2.86, 1.89, 1.48 |
| Writes that waited for the bucket, % | 0.027, 0.029, 0.031 | 0.135, 0.179, 0.208 |

**The cold start's writes have regressed, and the cause was not traced.** The fourth version's slow writes are about 1%, so its p99 is just at their edge.

## A new cluster

Each version ran its own `dev --nodes 12 --bucket-in-memory` and `bench`, with [the manual's commands](../../docs/performance.md#a-new-cluster). The fifth version is `0fab83ae`, and
`4402f1cc` in the last pair, which ran on another virtual machine. No request failed. Times are in ms.

| Version, in order | vCPU wait, s | Lone write; read, median | Median write at 36,000/s | Write p99 | Read p99 | CPU, µs | Outage after `kill -9` |
|---|---|---|---|---|---|---|---|
| `9675e0e` | 0.5 | 0.54; 0.52 | 0.76 | 2.73 | 2.72 | 192 | 645 |
| Fourth | 0.6 | 0.66; 0.64 | 1.14 | 2.28 | 2.88 | 152 | 271 |
| Fifth | 0.2 | 0.60; 0.59 | 1.19 | 2.84 | 3.51 | 166 | 274 |
| `9675e0e` | 0.2 | 0.54; 0.52 | 0.71 | 2.52 | 2.45 | 189 | 479 |
| Fourth | 0.1 | 0.52; 0.50 | 1.07 | 2.11 | 2.55 | 138 | 147 |
| Fifth | 0.1 | 0.59; 0.58 | 1.15 | 2.56 | 3.21 | 162 | 337 |
| `9675e0e` | 0.2 | 0.67; 0.63 | 0.76 | 2.81 | 2.78 | 193 | 1,118 |
| Fourth | **112** | 0.55; 0.53 | 1,190 | 1,503 | 1,510 | 86 | 1,270 |
| Fifth | **197** | 1.30; 1.16 | 1,966 | 3,465 | 3,482 | 130 | 456 |
| Fourth | 0.1 | 0.46; 0.45 | 0.98 | 1.96 | 2.25 | 119 | 244 |
| Fifth | 15 | 0.78; 0.72 | 1.51 | 5.10 | 6.07 | 183 | 202 |

Three more pairs timed only a lone request, with vCPU waits under 1 s. The fifth version, `212165be`, was slower in two of them, so **it is not shown to be as fast.** The cause was not traced.

| Medians, ms | Write | Read |
|---|---|---|
| Fourth | 0.59, 0.59, 0.55 | 0.56, 0.59, 0.53 |
| Fifth | 0.69, 0.55, 0.66 | 0.64, 0.53, 0.57 |

## Holds of 60 s, at `0fab83ae`

`qshard-check capacity --rate` held each run's rates in order on one cluster, after the first merge. **The host withheld processors from the fourth run on,** so only one pair is a fair measure.
The fifth version's holds at 9,000 a second suggest that it needs about a fifth more CPU at a light load.

| Version | vCPU wait, s | Requests a second | Write p99, ms | Read p99, ms | Failed | CPU, µs a request | Loop; workers |
|---|---|---|---|---|---|---|---|
| Fourth | 1.7 | 9,000 | 3.2 | 3.3 | 0 | 119 | |
| | | 13,000 | 11.6 | 11.6 | 0 | 88 | |
| Fifth | 7.2 | 9,000 | 3.6 | 3.4 | 0 | 146 | 54; 28 |
| | | 80,000 | 12.2 | 9.5 | 0 | 46 | 7.2; 26 |
| | | 95,000 | 17.4 | 14.6 | 0 | 48 | 6.3; 29 |
| Fourth | 15 | 9,000 | 2.1 | 2.2 | 0 | 108 | |
| | | 13,000 | 41 | 41 | 0 | 86 | |
| Fifth | **1,736** | 9,000 | 48 | 43 | 0 | 139 | 68; 88 |
| | | 80,000 | 20,054 | 20,054 | 2,158,678 | 30 | 11; 27 |
| | | 95,000 | 20,054 | 20,054 | 2,600,116 | 40 | 9.5; 35 |
| Fourth | **404** | 9,000 | 129 | 140 | 0 | 101 | |
| | | 13,000 | 20,054 | 20,054 | 104,786 | 79 | |
| Fifth | **959** | 9,000 | 52 | 45 | 0 | 139 | 74; 112 |
| | | 80,000 | 20,054 | 20,054 | 573,016 | 46 | 10; 31 |
| | | 95,000 | 4,080 | 20,054 | 166,064 | 60 | 9.0; 42 |

## The fourth version against the third

```sh
qshard-check throughput --nodes 12 writes:36000:15 spike:36000:20 writes:600000:3     # the two versions in turn
```

| Writes of 1 KiB | Third version | Fourth version |
|---|---|---|
| 36,000 a second: CPU, µs | 137 (138) | 143 (149) |
| A spike to three times that, with `kill -9`: p99, ms | 5.2 (7.7) | 8.3 (9.0) |
| Longest outage, s | 0.23 (0.32) | 0.32 (0.35) |
| CPU, µs | 69 (71) | 82 (84) |
| Bucket writes a second | 13 (13) | 204 (218) |
| 600,000 a second: p99, ms | 34 (67) | 33 (60, and 0.05% refused) |
| CPU, µs | 21 (21) | 27 (27) |
| Bucket writes a second | 233 (255) | 2,030 (2,120) |

The fourth version's [log limit](../../docs/internals/overload.md#the-log-limit) is a quarter of the third version's, so a node that reaches it checkpoints sooner and up to four times as often. Here each node
has under three processors. Neither kept a p99 of 20 ms at 600,000 writes a second in these runs.
