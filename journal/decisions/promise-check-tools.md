# Faults of the promise check's own tools

[Run L](../measurements/promise-check.md#run-l) gave no complete verdict, and four of the reasons were in the tools. Figures are from a shared machine unless noted.

## The stand-in's router ran out of file descriptors

The limit was 20,000. A listing calls all 12 upstreams, each on a connection of its own, without a bound, and up to 12,288 of those stayed idle. In the cold start one node alone made 177
listings. Other tenants took half of the router's processor time from 15 s before the first error, so the listings piled up. It was no leak, and a node's connections are bounded.

Listings and batch deletes now share 64 connections to each upstream, and 2,048 proxy connections may be idle in all. They need no more, since the router injects their delay before it calls.
The check's own downloads of recorded segments also went through the router, from the second of the first error. They now follow the cold start, and are redirected.
How much of the 81 s was due to the descriptors, and how much to the stolen time, is unknown.

## A history was undecided

Porcupine tries each pending operation as early as it can. Across a power cut it therefore visits all subsets of the unknown writes before the right order, in which none has an effect.

| Option | Result |
|---|---|
| Resolve unknown writes from the change stream | Not built. The verdict would rest on the system under test, and an account's deletion erases the evidence |
| Drop unknown writes that no read saw | Wrong: an unseen deletion, or a put that fails a later condition, has an effect |
| Let 0, 1, 2, 3, 4, 6, ... unknown writes take effect, and finally all | Chosen. Run L's history takes 13 ms instead of over 60 s |

That history is linearizable given a loss report after its last surviving write, which I reconstructed, and is rejected without one. Only the unlimited search can reject, and each order that a limited one
finds is legal, so the verdicts are the same. A test compares both on 2,000 random histories. An illegal history with dozens of unknown writes can still time out, which is a violation too.

## The generator fell behind

Its send delay reached 17 s, which counts as an outage. Each list and recent get scanned the collection's pending and failed writes under the shard's lock, which the sender needed too. So a backlog fed itself.

| `BenchmarkCheckPage`, 40 hot posts, median of 3 | Before | After | Change |
|---|---|---|---|
| No backlog | 63 µs | 6 µs | A cache of the hot accounts' expected values |
| 10,000 pending writes | 327 µs | 6 µs | Also: unacknowledged creations stay out of the scanned tree |

A cache for all accounts gained nothing (2.9 s of 10 s in the check of records, before and after): processor cache misses cost as much as generating the values.

The last measurement is from a quiet machine, with all changes together. The part with the hottest account sent the spike from 3 cores for 15 s, and all six nodes were paused for 1 s.

| Three runs | Before | After |
|---|---|---|
| Median send delay, ms | 457, 112, 110 | 2, 3, 2 |
| Its p99 | 1,614, 1,065, 1,270 | 168, 692, 169 |
| Failed reads | 17%, 0%, 1% | 2%, 16%, 3% |
| CPU seconds for each million calls of the spike, with the start-up | 56, 55, 59 | 52, 52, 51 |

So 70,000 calls a second still fill three cores. The remaining cost is spread over goroutines, timers, the client and the collector.

### On the check's own machines

There the hottest part still fell behind, by up to 15 s. One lock served its whole shard. And the first touch of memory costs those virtual machines 5.5 s a GiB, so a backlog that grows the heap slows
the generator further. Each row is a spike of 30 s from 8 cores to 12 nodes; the changes have one run each.

| Change | Send delay p99; longest, ms | Waits for locks in the first 21 s, s |
|---|---|---|
| None, three runs | 762, 101, 5,145; 2,490, 444, 14,942 | 43,355 in the last |
| A ledger for each collection of the ten hottest accounts (kept), and a cache of values 8 times as large (dropped: generating values took as long) | 196; 410 | 314 |
| Those, and growing each stack before it takes the lock (dropped: the runtime's pool of stacks has a lock too) | 2,834; 2,982 | 502 |
| The ledgers, and `GOGC=off GOMEMLIMIT=6GiB` with 50 s instead of 10 before the spike, so that the heap is touched by then (kept) | 15; 124 | |

## The read-back did not finish

It began after the search that timed out, and read one shard at a time, waiting for each one's cold reads. The searches now run beside it, and it reads four shards at a time, the largest first.
The replay of the hottest shard's changes, 135 s in both runs, still bounds the audit. Splitting it would no longer test one cursor through the whole history.
