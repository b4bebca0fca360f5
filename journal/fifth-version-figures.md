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
  [saturated rates](workers.md#where-it-stands) come from steps of a few seconds. The load adds data throughout a run, but that was not isolated as the cause.

Uniform load and 20 reads for each write were not measured.

## Fixed rates

The fifth version has the changes of [fixed rates](fixed-rates.md), at `3d5fe695` or, with an asterisk, shortly before `2f9b3d7a`. Both versions ran in turn under its checker, with `--rate` or `--pending`.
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

Three holds of 110,000 a second by Zipf, in which [variants](fixed-rates.md#placing-threads-did-not-help) took turns, had a write p99 of 28, 32 and 22 ms and no failure.
