# What a read costs the event loop

**Problem.** The loop took 5 to 7 µs a request, and saturated while three or four of eight cores idled, on one machine and on [thirty](../measurements/where-the-time-goes.md). The aims were
twice `82685606` with 20 reads a write, twice PostgreSQL on the uniform mix, 3 µs of the loop, and 20 µs of the owner. **All are missed.** The gains are 1.5 and 1.1 to 1.6 times.

Three other entries have the workers' share: [metadata](staged-lookups.md), [blocks and pages](data-lookups.md), and [the count of runs](background-work.md).

## Where one node's time goes

`qshard-check capacity --pending 2000`, with 8 CPUs and 1 GiB. These are µs a request, from single profiles.

| | Uniform, `5766b77d` | 20 reads a write, `5766b77d` | The same at `0c9e5fb1`, with merges |
|---|---|---|---|
| The loop | 6.2 | 5.1 | 3.4 |
| Of which reads' views; the admission queue, with what it starts; writes to peers | 0.6; 2.3; 0.4 | 1.0; 1.7; 0.6 | 1.1; not in use; 0.5 |
| Workers' lookups | 19.4 | 15.0 | 12.7 |
| Workers' writes to sockets | 1.9 | 3.9 | 2.7 |
| The owner | 33 | 28 | 23 |

The calculated roofline is 4.7. A cache line takes 85 or 280 ns from one vCPU to another, depending on the pair. The host places the vCPUs and at times withholds them, so one build gave 149,000 and 231,000 requests a second.

## Design

**The loop still admits each read and fixes its view, but does less for it.** The rule for a result is unchanged, and so is the code that applies it.

| Option | Result |
|---|---|
| Workers read a view that the loop publishes | **Not built.** The active memtable's row orders change in place, so it needs copies at each write, or reads that race with the loop. It would save the loop at most 1.1 µs, and we estimate that it costs the workers more, since the rows are in the loop's cache. The owner now uses 7 of its 8 CPUs |
| A lock for each memtable | Not built. By calculation, preempted holders would stall the loop for 7% of its time |
| Several loops | Not built. [Three processes](workers.md#three-processes-in-place-of-one) took half as much CPU again |

## Each change

The runs have 20 reads a write and no merges, unless noted. A single run shows little on this machine, so the last rows change the variant every 150 ms within one run, about 22 times each.

| Change | Requests a second; the loop's µs | Runs |
|---|---|---|
| Together: the loop searches only the active memtable, and overlaps the misses of 32 reads or of a batch's writes. A worker writes to no read's lookup. The queue has integer keys. The lease reads the clocks once an iteration. Workers report between jobs. Twice the lookups may be pending | 216,000 to 251,000; 4.1 to 3.8. Uniform: 146,000 to 211,000; 6.7 to 4.4 | Medians of three alternating |
| Of those, reports between jobs | 174,000 to 198,000, with merges | Within one run |
| Of those, twice the lookups | 247,000 to 318,000; 3.8 to 2.9 | One pair, on top of the next row. A second was too noisy |
| A page that a worker reads is not charged to the loop's iteration, so reads no longer pass through the queue for it | 214,000 to 340,000; 4.2 to 2.7 | One each, minutes apart |
| A busy loop parses only the account, narrows a list with one search, and expects the node's mean page | 320,000 to 330,000; 2.9 to 2.5 | One pair, at the generator's limit |
| Twice the running batches | 206,000 to 238,000, with merges | Within one run |
| 72 running batches instead of 28, which `6dcec734` allows by charging replies at their real size | 208,000 to 280,000, with merges | Within one run |

| Not kept | Result |
|---|---|
| Profile-guided compilation | Uniform: 269,000, 266,000 and 259,000 against 260,000, 254,000 and 264,000. Tests would compile everything twice |
| A batch leaves its connection's worker only at 96 or 128 lookups of imbalance | 272,000, 252,000 and 250,000 in the same series; +1% within one run |
| A batch delay of 0.1, 0.5 or 0.9 ms | -1%, -9%, -16% |
| Socket writes of 88 KiB; workers that poll every 80 µs | -3%; -5% |
| One or four early batches for each group, instead of two | +5%; -9%, while the count of batches was the limit |
| Closing a batch at five eighths of its memory | +14% in one variant and +5% with the previous row's first. It lost its purpose with the limit |

**Wrong guesses.** That prefetches would bring a read to 1.5 µs: the 36 costliest instructions then had only a quarter of the loop's samples. And that the loop was the limit whenever it was over 80% busy. Much of that time was the
admission queue, which was in use because two limits were reached while the workers idled.

**The price.** Under overload another account can wait behind 2,688 lookups on seven workers, where it was 896 with 1 GiB and 1,344 with more. Beside one account's 100,000 pages a second the neighbours' p99 still fell, from 16 to 11 ms.
A node at 9,000 requests a second takes a tenth more CPU than `82685606`, which is not traced. An invalid get or list to a busy node is refused only after its confirmation.

## Result

Three alternating runs of `82685606` and `802dea65`, with merges running, on a separate machine of 32 vCPUs. In the last one the host withheld 750 s of the vCPUs from `802dea65`.

| | `82685606` | `802dea65` |
|---|---|---|
| 20 reads a write, saturated, 10 s | 187,668; 196,657; 205,592 | 319,372; 303,641; 286,662 |
| Its read p99, ms | 61; 60; 57 | 13; 15; 15 |
| The loop; the owner, µs | 5.0, 4.8, 4.6; 27, 27, 26 | 2.9, 3.1, 3.3; 22, 23, 24 |
| Uniform, saturated, 15 s | PostgreSQL: 120,737; 119,239; 137,630. In its first 10 s: 117,030; 170,569; 172,747 | 194,115; 209,116; 161,268 |
| The loop; the owner, µs | | 4.1, 3.8, 4.9; 37, 35, 39 |
| 200,000 a second with 20 reads, 10 s: read p99, ms | At 126,000, in an earlier series: 24; 21; 34 | 23; 23; 22 |
| The same through a kill: longest write, s; failed calls | | 0.33, 0.66, 1.2; 0, 0, 44,055 |
| The same for 60 s: read p99, ms; failed calls | | 31 and none; **1.9% failed**; 48% failed, on the withheld vCPUs |

Other loads, in three alternating runs of `82685606` and `6dcec734`, without merges:

| | `82685606` | `6dcec734` |
|---|---|---|
| Lone requests a second | 2,896; 2,925; 2,712 | 2,868; 2,772; 2,703 |
| HTTP, saturated | 65,039; 68,475; 69,391 | 66,397; 68,936; 68,875 |
| 2 cores, saturated | 66,690; 64,408; 64,892 | 66,925; 62,050; 73,471 |
| The owner's µs at 9,000 a second | 64; 64; 70 | 70; 76; 76 |
| 36,000 writes/s on twelve nodes: longest write, ms; CPU, µs | 11, 9.0, 6.1; 147, 146, 150 | 5.9, 6.1, 5.6; 149, 154, 147 |

## What stands in the way

1. **The owner's CPU.** It uses 7 of 8 CPUs in both mixes. Twice the rates need 20 µs with 20 reads, and 23 to 33 for the uniform mix. The workers alone take 19 and 28, and their profile is flat.
2. **Writes on the loop.** A conditional write takes about 3 µs before its replication, so the uniform mix keeps 3.3 µs before merges, and 4.1 with them.
3. **A backlog costs about 1 µs a request more,** in the admission queue: with 6,000 pending the loop took 3.4 µs instead of 2.5. So a node near its capacity recovers slowly from a stall. That may be the 1.9%, which was not traced.
4. **Fixed rates.** Their p99 passes 20 ms at two thirds of the saturated rate. The generator then has 65% of its 16 CPUs, and its sends are 2 ms late.
