# Disks that hold a third of the data

**Problem.** The target was a third of `423436e`'s GETs. On 12 machines, each with 6 GB of tables, 2.1 GB of cache and 7 GiB of memory, seconds 90 to 109 after a start
with empty disks had 10.8 GETs for 100 reads against 8.7, at 582 MB/s against 61. All other figures here are counts from one shared machine.

## Where the bytes went

**Wrong guess: churn.** Three real nodes logged every download for 75 s. Their fill ended within 15 s, and never resumed. It had three costs:

| Cost | Size | Change |
|---|---|---|
| First pages are scattered, so the fill reads most values once | 926 MB to keep 286 | None. The bucket bills requests, and smaller ranges would need more |
| Successors filled the free space while the owned tables' keys were being inspected, and were then evicted | 609 MB of the fill's 2,047 | They wait for that |
| A miss took up to 128 KiB on each side, which a full disk does not keep | About 65 KB a GET | 32 KiB for values |

The 12 machines' rate fell from 1,650 MB/s to 400 by the 50th second. Misses of that size explain half of the 400. The rest was probably the fill of larger nodes and
of moved shards, but that run did not record it.

## The bound

`BenchmarkIdealCache` knows each account's popularity, samples its reads, and keeps the most probable pages of 4 KiB. A read costs one GET for each table of which it lacks a page.
It makes **0.95** GETs for 100 reads with 8,000 accounts, and 0.94 with 30,000. With 42% of the data instead of a third it makes 0.29 and 0.35. Sampling leaves
about 0.29 at any size, so the true bounds are somewhat lower. The curve is steep, so a quarter more room is worth more than any policy.

## Options

`go test ./internal/testing/dataset -run none -bench SmallDisk -benchtime 1x -accounts-per-node 8000 -read-rate 160 -fill-mb 12 -cache-memory-mib 62` has about the
12 machines' ratios. With 20 MiB nearly all of the memory cache is metadata, as on a node with many times more tables than memory. GETs for 100 reads in the fourth minute;
each row adds to the last:

| | 62 MiB | 20 MiB |
|---|---|---|
| Before | 4.9 | 4.8 |
| Chunks overflow into memory | 1.9 | 4.4 |
| Values through rank 100 get one of three priorities, by the sum of `10 / (10 + rank)` over a chunk's collections | 1.0 | 3.7 |
| Neighbours of 32 KiB, which halves the misses' bytes | 1.0 | 3.5 |
| Four priorities, and a lower threshold for the highest | 0.8 | 3.2 |
| 400 keys of a collection always stay, instead of 200, and the others outrank the lowest of the four | **1.0** | **3.5** |

Decoded blocks were copies of the disk at three times its size, so three times the memory had prevented no GET. The overflow shares the disk's priorities and its fill.
A cache of evicted chunks was not built: it would need a read before each eviction, and would fill only by misses.

The last row trades reads for conditional writes. On real nodes 0.076% of those waited without it, close to the limit of 0.1%.

| Rejected, each against the third row | 62 MiB | 20 MiB |
|---|---|---|
| First pages that were fetched beside a miss get the highest of those priorities | 1.2 | 5.2 |
| The same for deep keys | 1.2 | 3.8 |
| Neighbours of 8 KiB. The first minute has 3 to 4% more GETs | 1.1 | 3.4 |

One GET already covers all of a small account's collections in a table.

## Real nodes

`qshard-check benchmark --disk third --nodes 3 --racks 3 --shards 48 --accounts-per-node 12000 --memory-limit 900MiB --writes-per-node 250 --gets-per-node 0
--warm-up 45s --duration 30s steady`. The releases ran side by side, three times each, and "before" once.

| | `423436e` | Before | Now |
|---|---|---|---|
| GETs for 100 reads, first 45 s | 15.6 to 15.9 | 13.4 | 5.5 to 6.3 |
| The next 30 s | 9.2 to 9.5 | 8.3 | **2.7 to 2.8** |
| MB/s in those | 2 | 8 | 3 |
| Conditional writes that waited, first 45 s | 0.78 to 0.87% | 0.089% | 0.080 to 0.095% |
| The next 30 s | 0.46 to 0.54% | 0.062% | 0.049 to 0.062% |

With the GET limit and the normal rate, `--gets-per-node 92 --writes-per-node 1000`, no request failed in one run, also from the empty disks. It settled at 1.8 GETs for 100 reads.

**Still missed.** Without spare memory, GETs are 3.7 times the bound. Most accounts have yet to be read after four minutes, and the ranks do not tell which
collections an application reads. The fill of 6 GB also takes nine times as long as in these runs. Until it has the keys, a miss costs up to two GETs for each run, so the
first 20 s on 12 machines had about twice the GETs of `423436e`. Nothing here changes that.

## A failover that doubles a node's tables

With `--nodes 4 --racks 4 --accounts-per-node 3000 --memory-limit 256MiB --warm-up 15s --duration 15s kill`, one survivor was left with room for 14% of its tables, because placement
follows requests. Its keys exceeded that and displaced every value. Some tables' keys are now demoted in that case, until the rest takes 55% of the room.

| `BenchmarkSmallDisk`, `-cache-memory-mib 28 -fill-mb 20` | No limit | 75% | **55%** | 45% |
|---|---|---|---|---|
| `-disk-share 0.12` | 64 | 36 | **32** | 29 |
| `-disk-share 0.18` | 23 | 22 | **19** | 19 |

A limit of 75% that applied to every disk was rejected: it also catches a third's keys before they are inspected, and 0.12% of the first conditional writes waited.

| The 15 s after the kill, one run each | `423436e` | Before | With the overflow and ranks | Also with demotion |
|---|---|---|---|---|
| GETs for 100 reads | 17 | 43 | 42 | 39 |
| Reads that waited for the bucket | 11% | 31% | 29% | 19% |
| Read p99 | 0.6 s | 17 s | 16 s | 13 s |
| Failed reads of 31,000; the same with `--checkpoint-age 10s` | 0 | 37; 1,206 | 26; 1,959 | 1; 63 |

**This is still worse than `423436e`.** The survivor made about 480 GETs a second, all that the 128 connections of such a node allow. The old release always has heads, which need 4% of the data,
and its misses cost one GET for each run instead of two. Here heads are written only once the disk is found to be too small. Keeping them on every small disk cost half as many
GETs again without a failure; see [keys-and-values.md](keys-and-values.md#heads).

The overflow, the ranks and the demotion of keys were replaced; see [working-set.md](working-set.md).
