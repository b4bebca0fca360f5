# A benchmark on aged data

## Problem

Every headline figure came from a cluster that was seconds old, whose reads never left memory. Six nodes' share of the brief is 200 million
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
