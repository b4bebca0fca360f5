# The load generator's pacing and cost

## Problem

Latency counts from the scheduled send time, so any lateness of the generator is reported as the cluster's. The
generator must be punctual at 2,000 writes/s and keep up at a million.

All figures: one shared 32-core VM, loopback, 1 KiB values, 1 s of warm-up and 2 s measured, against six listeners
that only acknowledge. Variants ran alternately, three times each; ranges are over those runs.

## How to wait

| Wait, GOMAXPROCS=6 | Send delay at 2,000/s: p50, p99 (ms) | At 60,000/s: p99 (ms) | Cores at 60,000/s |
|---|---|---|---|
| `time.Sleep` | 0.36-0.40, 1.13 | 0.78-0.89 | 2.1 |
| `nanosleep` | 0.10-0.11, 0.20-0.24 | 0.27-0.29 | 2.2-2.3 |
| timerfd in the network poller | 0.08, 0.21-0.24 | 0.26-0.28 | 2.7-2.8 |

`time.Sleep` doubled the reported p99 (1.54 ms against 0.62-0.73 at 2,000/s). The timerfd was chosen because it gave the
lowest reported median (0.33-0.34 ms against 0.39-0.42 for `nanosleep`) and holds no P while it waits. Wrong guess: it was
expected to be the cheapest too, and it costs half a core more than `nanosleep` at 60,000/s.

## How often to wake

| Least interval, at 180,000/s | Reported p50, p99 (ms) | Cores |
|---|---|---|
| 100 µs | 0.28-0.29, 0.62-0.64 | 3.5-3.6 |
| 250 µs | 0.33-0.34, 0.70-0.80 | 3.4-3.5 |
| 500 µs | 0.43-0.44, 0.95-1.13 | 3.2 |

Longer intervals were expected to save much CPU through larger batches. They saved a tenth, so 100 µs stays.

## A million writes a second

Drawing an account and building its names and value takes 0.5 µs alone (`BenchmarkPrepareWrite`). Under load a request
costs its generator goroutine 2.3 to 3.5 µs, two thirds of it inside the client, where pooled calls were last touched by
another core.

| GOMAXPROCS, generators | Writes/s | Send delay p99 | Cores |
|---|---|---|---|
| 6, 2 | fell behind | 1.4 s | 6 |
| 6, 3 (eight runs) | 863,000 to 1,000,000 | 7 to 309 ms | 6 |
| 10, 5 (two runs) | 1,000,000 | 3.1-4.3 ms | 9.7 |
| 32, 4 (two runs) | 933,000-985,000 | 32-148 ms | 17-18 |

So the goal of a million on six cores is missed: it takes about ten. With 32 Ps a third of the CPU went to `write`
calls. One generator for each 200,000 requests a second is the default, because 250,000 fell behind. Replacing two
shared atomic counters by a sender-side count on its own cache line made no difference beyond the noise
(865,000-966,000 against 863,000-1,000,000).

The run with two generators exposed a reporting error: it showed 1,000,611 writes/s although it finished 1.4 s late.
The rate is now taken over the time to the last acknowledgement.

## One thread for each generator

At 8 to 9 µs a write, a million writes a second took more than a quarter of the machine from the nodes. Each generator now
generates, sends and receives on one thread, through the client's [manual polling](client-batching.md). It sleeps on a
blocking timerfd, so it keeps its thread. The sections above describe the earlier design.

Against nine scripted nodes, with 10 processors, for 3 s. The first two rows of each rate ran within one minute on a busy machine, and
the third on a quieter one:

| Writes/s | Design | CPU a write, µs | Latency p50, p99 (ms) |
|---|---|---|---|
| 1,000,000 | goroutines (1 run) | 8.9 | 0.60, 3.4 |
| | polling (2 runs) | 4.2 | 1.2, 5.5 |
| | polling (4 runs) | 3.3 to 3.7 | 0.96 to 1.02, 1.8 to 2.2 |
| 180,000 | goroutines (1 run) | 22.7 | 0.39, 1.5 |
| | polling (1 run) | 5.6 | 0.51, 3.9 |
| | polling (2 runs) | 5.2 | 0.37, 0.66 to 0.72 |

The price is the send interval, 1 ms at a million writes a second, which doubles the median there. `send_delay_ms` now ends
when the sockets have taken the request. Before, it ended when the request was queued, and hid the client's batching. Its p99 in the last row
was 0.43 to 0.46 ms.

| Further change, by itself | Result | Kept |
|---|---|---|
| Two wake-ups for each send instead of four | 3.65 to 3.3 µs; median 0.2 ms higher | yes |
| Values in unrolled blocks of 64 bytes | `BenchmarkPrepareWrite` 0.40 to 0.35 µs; not visible under load | yes |
| 32 MiB of ballast, and no second hash of the account | no change in CPU; a collection every 3 to 5 s at 700,000 writes/s | yes |
| 3 generators instead of 5 at a million | 4.2 to 3.0 µs, but p99 5.5 to 12.6 ms | no |
| Pinning the process to one core | no change | no |
| A touched heap of huge pages | 3.4 to 3.25 µs | no |

The aim of 3 µs is missed. Two thirds of what remains is in user space, and much of that is cache misses on the
request, its callback, the chunk and the table of owners, although one thread touches them all. Migration was the wrong guess, since pinning gained nothing.

Beside real nodes it costs more: 4.9 to 5.9 µs on 6 nodes at 300,000 writes/s, and 5.0 µs on 15 at 700,000. There the generators'
threads spent 11% of their running time waiting for a core, and the send delay's p99 was 7 ms. On 60 nodes at 180,000
writes/s nearly every write is its own system call, and costs 22 µs. Giving each generator only some of the nodes would enlarge
the batches, but each would have to draw and hash all accounts to find its own. That was not built.

## Outages

With 40 million accounts, a failed account is rarely written again, so "until its next success" would last to the end of
the run, and "until its shard's next success" would hide one account being refused and overstate outages at low rates.
A failed write therefore starts a probe that rewrites its account until it succeeds, one for each shard at a time.
