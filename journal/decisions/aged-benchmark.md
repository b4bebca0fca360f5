# A benchmark on aged data

## Problem

Every headline figure came from a cluster that was seconds old, whose reads never left memory. Six nodes' share of the target network is 200 million
records, or nine hours of traffic.

## Building the data set

| Option | Result |
|---|---|
| Write it through a cluster in time order | By calculation 19 minutes at 180,000 writes a second, with checkpoints of the wrong size |
| Import each account in batches | Faster, but an account then lies in one run, which hides the cost of a list |
| Write tables directly | Duplicates the compaction policy, and goes stale with it |
| **One storage engine for each shard, under a virtual clock** | With `4fab224`'s engine: 21.4 GB and 4.6 runs a shard, in 444 s on about 6 cores of an overloaded machine |

The map names three decommissioned members with clean seals, so real nodes take the shards over by the ordinary cold start.

## The load

History reads choose a record, not an account. The median account has 7 records, so a random record of a random account is nearly always among its
newest 10, and would have measured the heads again.

The first version did not report its own send delay. On `4fab224` writes took seconds, and that run cannot tell the nodes from the generator.

## Long runs

An hour has 216 million writes. The ledger kept each, behind a pointer for each collection. It now keeps a collection's newest page in a map without pointers, and a read takes
its expectation when it is sent. Writes that are acknowledged meanwhile are in a list of generations that only pending reads keep alive; expiring them by time would report a paused generator as a wrong answer.

The median of the generators' p99 hid the one with the hottest account. Each interval is now written with its histograms, and `aged report` merges those.

## The machine decides the tail

| Read p99, ms | `spike` | `uniform` |
|---|---|---|
| 32 idle vCPUs | 4.2, 5.6, 3.2 | 4.6, 4.4, 4.7 |
| 16 vCPUs, with the other 16 busy | 9.3, 8.5, 8.1, 7.1 | 48.6, 14.5, 15.2, 12.4 |
| The same on `2d26d93`, to rule out a regression | 8.0 | 17.8 |

**Wrong guess.** Reads once stalled for up to 20 s during rolling kills on separate machines. I blamed the stand-in's bandwidth, since the kills alone did not reproduce it.
The cause was a rollback in the same minute, whose reads held the read processors while they waited for the bucket.

## An application's mix

The load above read only the newest 10 records of small collections with time keys, which is exactly what the heads held. The main case now has 500 records an
account, subject keys, pages of 10 to 100, old and absent keys, and conditions. The earlier one remains as `--mix newest --records 50 --time-keys`, with other keys.

| Problem | Rejected | Chosen |
|---|---|---|
| Checking a page of subject keys without a copy of the data | Sorting an account's hashed keys for each list | One key in each equal stride of the key space, so rank and key convert in constant time. A hash of the key gives its time |
| The revision for a conditional delete | Reading it first warms the cache that is measured. A sparse log index that follows from the record would change the tables' size | Repeating the builder's sort when the load starts: 4 bytes a record. Every read now checks revisions too |
| Pages of 100 with deletions | The newest page of each collection, as above, cannot say what follows a deletion | A B-tree of all writes for each shard, an estimated 120 bytes a write. An hour of 216 million writes so needs about 26 GB over all generators. It also lets an audit read every write back |
| Whether a call waited for the bucket, in either release | Latency over 50 ms also counts failovers and a busy machine. The new metric does not exist in `423436e` | The reply's own timing, from 20 ms on, since it includes the disk. That needs synchronous calls, so each has a goroutine. A failed call is counted apart |
| Which shards have moved | A list of the killed node's shards fits only a kill on one machine | Those whose owner, as the client sees it, changed within the phase |
| Data far beyond the page cache | A memory cgroup needs privileges | Dropping the cache files' pages five times a second. Hot pages still hit in between |

One run each, on 12 cores of a shared machine:

| | Reads that wait for the bucket | Conditional writes that do | Read p99 |
|---|---|---|---|
| `423436e`, 2,000 accounts a node, disk for all, 5 s of the spike after 8 s of load | 1.4% | 0.2% | 274 ms |
| The moved shards in the 5 s after a kill; in their first second | 17%; 40% | | 1,343 ms |
| The newest-10 mix on the same data and storage engine, at the normal rate | 0.24% | | 1.9 ms |
| `87d28e1`, 30,000 accounts a node, disk for a third, 10 s at the normal rate after 20 s | 12%, and 13% failed | 0.05% | 20 s |

The rehearsal size flatters a cache: a node's memory holds most of its 110 MB, and Zipf touches all 12,000 accounts within seconds. The full size, 91 million records
and 10.5 GB, built in 134 s.

## That mix on 12 machines

Nodes of 4 vCPUs and 7 GiB with 100,000 accounts each, 70 GB in all; 12 generators and 12 stand-in machines. The network is tunnelled in user space, and processors
differ. One run each, from empty disks, with the new client for both releases. No answer was wrong.

| Disk for everything, 92 GETs/s a node | `df8b505` | `423436e` |
|---|---|---|
| The start | 105 MB/s a node for 120 s, with a write p99 of 85 to 217 ms. 7.6% of the reads of the first 20 s failed, and none waited for the bucket after 40 s | 13% of the reads of 90 s failed |
| The normal rate, once filled | Write and read p99 of 37 to 50 ms in each 20 s; 0.03 to 0.2 GETs for 100 reads | |
| The spike | No failure; 0.075 GETs for 100 reads; write p99 187 ms, **read p99 11 s**, or 391 ms for all calls of ordinary accounts | 13% of the reads failed |
| The uniform spike, directly after it | Write and read p99 1.4 and 1.5 s | |
| Moved shards' reads after a kill | None waited for the bucket, and the longest took 453 ms | 14% waited, and 11% failed |

The spike's slow reads were on four generators, presumably those with the hottest accounts. I did not separate the link from the shard's bound on bytes in flight, which
changed afterwards. The uniform phase inherited that backlog, and probably a placement made for Zipf: one node ended with 4 shards and others with 92.

| Disk for a third, normal rate, no GET limit, seconds 90 to 109 | `cd4372c` | `423436e` |
|---|---|---|
| GETs for 100 reads; MB/s | **10.8; 582** | 8.7; 61 |
| Reads; conditional writes that waited for the bucket | 7.9%; 0.06% | 5.5%; 0.46% |
| Write p99 | 87 ms | 43 ms |

Both were still improving. With the limit turned on for the next 30 s, 1.8% of the new release's reads failed.
