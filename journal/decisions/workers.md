# Workers

**Problem.** With [batched lookups](batched-lookups.md), the event loop still took about 12 µs a request: 3.5 in system calls, 1.5 to 2.5 to copy a reply and compute its
checksum, and 2 in the admission queue. A rate of 200,000 a second allows 5 µs.

## Design

**The loop holds a read's view, and not its result.** It waits until the log has committed through the view and a round that began after the request is confirmed.
Only then does a worker get it, look it up, and reply. The rule is the one for results, and the same code applies it. A waiting read holds no page, the loop never touches one, and the worker
sends a page while that is in its cache. A lookup that fails or needs the bucket returns to the loop, and is confirmed again. Since a reply's size is unknown at admission, a read
is charged the mean of its account's recent ones.

**Connections move.** They start on the loop, go to workers when it is busy, and return when it is quiet or they need much memory. So a lone request takes the path that it took before, and the
rules for large frames and slow readers stay on one thread, which sees every client that they concern. A move takes two steps, so that no frame passes an earlier one of the loop.

**Lookups are not tied to a connection's worker.** Eight clients on seven workers would give one of them a quarter of the load, and the HTTP API is one client. A batch goes to
another worker once its own is 32 lookups behind, and its replies then pass through the connection's.

| Option | Why not |
|---|---|
| The lookup during the confirmation, as before | Two more hand-offs, and each page is held for a round trip. At 133,000 reads a second, the batches' memory would last 4.5 ms |
| Workers read memtables themselves | Every write would pay for a lock or for copy-on-write |
| Connections always on workers | Two wake-ups more for a lone request, and turns for large frames across threads |
| A lock on each connection, so that any worker can send | The loop could wait for a system call of another thread |
| HTTP requests reach the workers without a socket | The socket is under 3% of such a request |

None of these was built. The simulator runs a batch as a task, in its seeded order, on a third of the seeds. Mutations that release a view before its confirmation or its commit fail
seeds 2 and 26. Sockets and moves are outside the simulator, and have a randomized test under the race detector.

## Steps

`qshard-check capacity` with the Zipf mix and 8 CPUs, on an otherwise idle machine of 32 vCPUs, in three alternating runs with steps of 3 or 4 s.

The first version (`1b493e77`) against its parent, with merges running:

| | Before | Workers |
|---|---|---|
| Requests a second, with 600 pending | 103,000, 132,000, 122,000 | 120,000, 137,000, 132,000 |
| The owner's CPU, µs a request | 43, 36, 36 | 50, 44, 46 |
| Neighbours' p99 beside 100,000 pages a second of one account from 800 clients, ms | 54, 47, 52 | 28, 26, 15 |

**Wrong guess: that the loop would be left with 2 µs for a read.** It was still saturated, at 8 µs a request. Each wake-up of a worker cost it about 6 µs, the first access to a request missed its
cache, and a window of 600 lookups sent most requests through the admission queue.

The second version (`9e3b8388`) has batches of 32, prefetches what another processor has written, lets busy workers poll every 0.25 ms, and uses only as many as the load needs.
Each row removes one part. These runs did not wait for the first merge, and the first row also lacks that hour's changes of storage.

| | Requests a second, with 1,000 pending | The owner's CPU at 40,000, µs | Lone requests a second |
|---|---|---|---|
| Before workers | 122,000, 122,000, 112,000 | 48, 49, 49 | 2,867, 2,808, 2,666 |
| The second version | 168,000, 173,000, 169,000 | 59, 58, 62 | 2,652, 2,822, 2,898 |
| Workers wait for events and never poll | 150,000, 157,000, 147,000 | 65, 64, 59 | 2,621, 2,958, 2,806 |
| All workers hold connections at any load | 164,000, 176,000, 170,000 | 75, 69, 74 | 2,528, 2,911, 2,701 |
| Connections stay on the loop | 131,000, 120,000, 120,000 | 44, 44, 45 | 3,001, 2,952, 2,919 |

The larger batches, the prefetches and the sharing of equal reads were not timed apart. The last row is cheapest at 40,000 a second, where the loop keeps up. So connections now
move when the loop is 85% busy, and no longer when the node uses half of a processor.

## Light load

**A mistake:** the loop did a lookup itself only while workers had none. A read that waits for followers counts, so one burst sent all later lookups to workers, which then polled.
Now the loop does four in each iteration until 16 are pending, and workers poll only while they hold connections. In one pair of runs at 9,000 requests a second, the owner went from 112 to 98 µs a request.

The owner's CPU time in µs a request, with 3,000 accounts. The versions of a series ran at once on a busy machine, three times.

| Requests a second | `b8152a39` | With workers | With `--processors 1` | Next series: `b8152a39` | With workers | With 16 lookups an iteration on the loop |
|---|---|---|---|---|---|---|
| 3,000 | 144, 154, 133 | 146, 181, 166 | 117, 131, 131 | 145, 125, 154 | 185, 166, 155 | 155, 155, 172 |
| 9,000 | 61, 69, 77 | 75, 81, 90 | 54, 63, 71 | 75, 79, 81 | 88, 92, 84 | 83, 86, 86 |

So a lightly loaded node of 8 cores still takes about 15% more than the fourth version, which is 0.1 core. The last column is within the noise, and was not kept.

## Three processes in place of one

Three clusters ran at once, each with a third of the accounts, shards, memory and rate, and their owners shared the 8 CPUs. Three alternating runs with steps of 4 s,
before workers. The p99 is that of writes, in the worst of the three clusters.

| Requests a second | One process: p99, ms | CPU a request, µs | Three: p99, ms | CPU a request, µs |
|---|---|---|---|---|
| 45,000 | 82, 16, 69 | 57 to 65 | 10, 9, 6 | 103 to 116 |
| 60,000 | 25, 21, 13 | 50 to 54 | 12, 26, 59 | 93 to 106 |
| 90,000 | 229, 221, 18 | 49 to 51 | 95, 82, 66 | 76 to 80 |
| 120,000 | 2,867, 152, 922 | 42 to 46 | 2,228, 791, 528 | 62 to 67 |

So they hold no higher rate, and take half as much CPU again. They also triple the PUTs, members and connections, and leave a hot account on one loop.

## Where it stands

Single runs of `ce39810e`, of 3 to 8 s. Only the first three rows waited for a merge. The vCPU wait is the time for which all vCPUs together waited for the host during the run.

| Load | Requests a second | Write p99, ms | Read p99, ms | All nodes' CPU, µs | vCPU wait, s |
|---|---|---|---|---|---|
| Zipf | 80,000 | 11.7 | 9.5 | 54 | 29 |
| | 100,000 | 305 | 688 | 59 | |
| | 120,000, of which 87,000 were sent | 3,654 | 4,424 | 54 | |
| 20 reads a write | 126,000 | 22.9 | 23.8 | 44 | 11 |
| The same through a kill, with no failure | 126,000 | 440 | 643 | | |
| One account's page from 800 clients, with the generator 32 ms late | 100,000 | 58 | 79 | 40 | 29 |
| Uniform, with 1,000 pending | 160,000 | 16.9 | 14.3 | 40 | 0.1 |
| 2 cores, with 200 pending | 44,000 | 9.6 | 10.0 | 46 | 1.2 |

**Missed: 200,000 a second, 20 µs, and 20 ms for a hot account's neighbours.** No run held 140,000 at a fixed rate, and none was held for 60 s.

**Roofline.** At 140,000 a second the loop took 4 to 5 µs a request, over a third of it for writes, which allows about 200,000. The owner's 40 µs allow as much on 8 cores with no idle time, and about half of
them are lookups. So the next gain must come from cheaper lookups and merges.

We did not find why fixed rates stall well below the rate with 1,000 pending requests. A trace on a busy machine showed the collector holding workers for at most 13 ms. The untested guess is that
bursts of checkpoints and merges take half of the cores. [It was wrong](fixed-rates.md).

HTTP saturated at 58,000 to 66,000 requests a second with workers, and at 70,000 to 77,000 in an earlier run without. The two did not alternate. Each worker adds a processor of the Go runtime, so HTTP's goroutines can
now occupy more threads than there are cores, which may be the cause.
