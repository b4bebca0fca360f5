# Every run of the fifth version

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

The CPU time of the hold without a kill was not recorded. Uniform load, holds of 60 s and a lone request were not measured.
