# Read latency with disk for everything

**Problem.** The spike's read p99 missed its 5 ms, and reached seconds when the data was not in the page cache.

Unless noted, figures are from `qshard-check benchmark --accounts-per-node 8000 --gets-per-node 0`, with six nodes on 32 quiet vCPUs and one virtual disk.

## The parts of the p99

Six clusters each ran these settings in this order, for 1.8 s each at the Zipf spike. Phases that short give good medians, but rough tails. The first also had the end of the cache's fill.

| Generator's collections | Client's batch | Node's delay | Read median, ms | p99 | Nodes' CPU for a write, µs |
|---|---|---|---|---|---|
| Default | 1 ms | 0.5 ms | 2.9 to 3.2 | 7.4 to 9.2 | 153 to 181 |
| Rare | 1 ms | 0.5 ms | 2.8 to 3.1 | 5.1 to 10.2 | 147 to 162 |
| Rare | 0.25 ms | 0.5 ms | 2.2 to 2.3 | 5.5 to 13.7 | 151 to 176 |
| Rare | 0.25 ms | None | 1.1 to 1.2 | 3.1 to 4.7 | 223 to 247 |
| Rare | 1 ms | None | 1.8 to 2.0 | 5.0 to 16.9 | 184 to 228 |

So the two batches were two thirds of the median. Lists had nearly the p99 of absent gets, so a page's own decompression is a small part. We did not isolate checkpoints.

**Wrong guess: that the generator's collector explained its send delay.** With a ballast of 1 GiB, the send delay's p99 stayed at 3.3 to 4.5 ms for Zipf accounts. One goroutine
started all 54,000 requests a second, and shared the hottest shard's ledger with the checks of replies. Six senders brought it under 1 ms. Latency still counts from the scheduled time.

Three alternating runs with `--warm-up 14s --duration 7s spike uniform` and that generator. The very first run also built the data.

| Client's batch; node's delay | Zipf: read p99, ms | Write p99 | CPU, µs | Uniform: read p99 | CPU |
|---|---|---|---|---|---|
| 1; 0.5 ms | 10.4, 5.0, 5.2 | 12.0, 5.2, 5.3 | 166, 157, 167 | 19.7, 6.6, 6.8 | 223, 195, 209 |
| **0.25; 0.25 ms** | 3.2, 3.6, 3.3 | 3.3, 3.7, 3.5 | 195, 204, 199 | 4.4, 5.2, 4.6 | 225, 240, 237 |

Latency ranks above CPU, so we took the short batches. Both still grow with the network's round trip. `--batch-delay 500us` restores the node's earlier delay.

## Data beyond the page cache

**Roofline.** The disk serves random reads of 8 KiB in 60 to 90 µs, and 58,000 to 97,000 a second with 32 in flight. With pages evicted every 200 ms, the uniform spike
needs 50,000 a second, or 8,000 to 9,000 for each node. So six nodes take over half of this one disk, whose own p99 rises to 2 to 4 ms.

Traces of one node on a shared machine showed two limits of our own:

- In 2 s, reads waited 92 s for one of the pool's two processors, and 2.2 s for the disk. A read gave up its processor for each block and queued for it again,
  and a processor is idle until the next goroutine is scheduled. A read within the event loop's budget of bytes now goes on without one.
- The event loop waited for the mailbox's mutex, which a task held while it woke the loop. That was only 11 ms in 3 s, but getting a processor back took 173 ms. The mailbox's receiver now takes no lock.

A page also takes its adjacent value blocks in one request. That saved only 7% of the disk's requests.

| Uniform spike with eviction | Read median, ms | Read p99 | CPU, µs |
|---|---|---|---|
| Before, six phases of 1.8 s | 3.7 to 4.2 | 32 to 100 | 599 to 633 |
| No queue for processors, and shared requests | 3.6 to 3.7 | 18 to 63 | 546 to 573 |
| Before, three phases of 5 s | 4.2, 4.0, 4.3 | 41, 31, 37 | 607, 567, 574 |
| All changes, with the short batches | 2.4, 4.2, 2.2 | 27, **627**, 26 | 595, 610, 571 |

**Missed: 5 ms.** In the run of 627 ms the host was busy, and the disk's requests took twice as long. The remaining tail is probably the disk's queue after each eviction,
when all six nodes miss at once. We have not confirmed that with a disk for each node. A read that misses still repeats its work in a task.

## GETs without a waiting read

The uniform phase makes 0.17 GETs for 100 reads. In short phases the rate was under 15 a second, except for 216 to 219 in the one with the 25th second: 408 GETs, one for each shard.
They are the owners' checks of their manifests, which report a lost one within 30 s, so they stay. By calculation they average 0.045 for 100 reads at the spike, and 0.14 at the normal rate.

## Merges of small tables

Two of the model test's first 1,500 seeds still merged at its deadline. They have tables of 700 bytes with a block for each row, which format 3 makes larger.
Each step of a merge took one round of GETs for the metadata, and another for the blocks. A table with up to 128 KiB of blocks now takes one GET, and all 1,500 seeds pass.
