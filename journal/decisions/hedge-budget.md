# A budget for hedges

## Problem

On one machine, `92ecf50` [was slower](transport.md) than `4fab224`: more CPU at 180,000 writes/s, and a longer tail with failed writes
at 600,000. It hedged a fifth of all bytes with no fault, and we guessed that this caused all of it. The guess was mostly wrong.

A follower is late beyond the round trip that one reply in 32 exceeds, which should hedge about 3% of entries. But a pause is one
slow sample, however many entries it delays, and each of those goes to two witnesses.

## Change

Hedges may add 1/32 to the recent bytes of appends. Beyond that, only a follower that exceeds three times the median peer's estimate,
or is suspected, is hedged. Those hedges have no limit, so the total is 5 to 8%.

## Each cause by itself

32 vCPUs, two or three runs of each variant, interleaved. The rows below the third have the budget too.

| | 15 nodes, 600,000 writes/s: p99, ms | CPU, µs | Hedged | 6 nodes, 180,000: p99, ms | CPU, µs | Hedged |
|---|---|---|---|---|---|---|
| `4fab224` | 17.8 | 24.1 | | 7.8, 9.2, 9.5 | 20.3-22.1 | |
| No budget | 28.0, 25.2 | 23.1-23.8 | 23-24% | 11.7, 10.7 | 26.1-26.4 | 18-19% |
| **Budget** | 23.1, 23.4 | 23.6-24.0 | 6-7% | 20.3, 12.1 | 26.4-27.6 | 5-6% |
| `--commit-policy quorum` | 17.3, 15.8 | 23.3-23.7 | 0 | 7.1, 5.1 | 25.1-26.1 | 0 |
| No prefaulting of the heap | 24.2, 24.4 | 23.1-23.4 | 7-8% | 9.3, 11.2 | 25.8-26.6 | 5-6% |
| `--cache-dir none` | 23.8, 23.5 | 23.0-23.4 | 7% | | | |
| `--history-retention 0` | 25.4, 23.8 | 23.3-23.6 | 6-8% | | | |

Each series began with one more run of `4fab224`, on untouched memory: it failed 5% of 600,000 writes/s, and had 54 ms at 180,000.
The 20.3 ms came right after that.

- **The budget** removes 70% of the hedged bytes. It saves no measurable CPU. It gains about 3 ms of p99 on 15 nodes, and on 6
  nodes nothing or less.
- **Most of the added CPU came from the benchmark.** `fc9439e` raised the default at 180,000 writes/s from one generator to two, so
  requests arrive in smaller batches. With two for both versions, `4fab224` takes 25.0 to 26.3 µs and `e33890d` 25.8 to 27.8.
- **Writes failed only on a busy host or untouched memory,** with either version. None failed in the table's runs. In a later pair,
  whose vCPUs waited 107 and 46 s for the host, `4fab224` failed 10% and `e33890d` 0.6%. We did not record which refusal that was.
- **The tail is still 1.3 to 1.5 times that of `4fab224`.** Only the commit policy changes it clearly. The likely reason is that a mark
  let a shard commit on two nodes after 9 ms, whereas a hedge waits for two witnesses that are as busy as the follower.
  Marks [left shards waiting](commit-policy.md) after two deaths, so they do not return.

## Against the quorum policy

The aim is an in-sync p99 within 1.1 times the quorum policy's. On one machine it is missed. 60 nodes, three interleaved runs of 3 s, on a host that was at times busy:

| | 60,000 writes/s: p99, ms | Hedged | 180,000 writes/s: p99, ms | Hedged |
|---|---|---|---|---|
| Quorum | 1.25, 1.02, 1.10 | 0 | 7.5, 4.3, 5.1 | 0 |
| **In-sync** | 1.64, 1.44, 1.41 | 2% | 10.5, 9.9, 7.4 | 3-4% |
| Late beyond one reply in 12, with a budget of 1/9 | 2.44, 1.52, 1.58 | 4-5% | 17.0, 8.7, 10.2 | 11% |

More hedges gain nothing. Quorum waits for the faster follower. In-sync waits for the slower one, or for a delay and then the slower of two witnesses,
which wait for a CPU as often as followers do. Even its median is 1.15 to 1.5 times as high.

[loop-stalls.md](loop-stalls.md) has the cause of the tail on six nodes, and the cost of the tick and of `checkHedges`.
