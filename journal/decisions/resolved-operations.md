# Adds, appends and checks

## Problem

A counter needed a read and a conditional write. One busy counter reached 587 increments a second, at 60 round trips each. A reader that polled keys made
from the clients' clocks missed 161 of 12,097 messages, because commit order was not key order. Real AT Protocol commits exceed 1,000 operations.

## Decision

The owner resolves a request into plain puts and deletes, in the same turn of the event loop in which it appends the entry. Followers, tables, history, backups
and the change stream see nothing new. The alternative, an `add` in the log that readers and merges fold, cannot return the sum or enforce a bound without
reading the old value anyway, and would have touched every reader. It was not built.

| Question | Choice | Rejected, and why |
|---|---|---|
| How a retry is recognized | The entry has an origin: the request's digest and its sums | The resolved write has another digest than its request |
| Where the sums wait for a retry | In the entry, and after a checkpoint in a results row of the account. The index of request IDs gives the position, and stays at 32 bytes a request, without pointers. Memtables already charge the entry | A slice in the index costs every plain write 24 bytes and a pointer to scan, and needs a bound of its own, since one request can have 100 KB of sums. A retry after a checkpoint now costs a lookup instead |
| Appended keys in the reply | The client derives them from the revision | 10,000 keys are up to 5 MB, and the revision determines them |
| A write of only checks | An entry of its own kind, which changes no account | A write without operations would create the account. No entry at all would let a retry fail after the first attempt succeeded |
| Two operations on one key | Any number of adds and checks, but still one put or delete | Two puts were an error that programs rely on, and the first could have no effect |
| The size of 10,000 operations | 5 MiB with their names, which is about the earlier maximum | The names alone could take 10 MiB, and a frame has 8 |
| The arguments of an add | Encoded as the operation's value | Three more fields would be copied for each plain operation |
| Workers | Computed operations are looked up on the loop, or in a task if that would block | A busy counter is in the memtable, and an appended key is unknown until the append |

An appended key must [follow those of its prefix](../bugs/copied-account-appends-sort-first.md), because an import can hold keys that this log has yet to reach. That is the one condition whose key changes
while its lookup waits for the bucket. Looking it up again could starve on a busy shard. So the lookup returns the prefix's first record at or after the key, and any
key below that is absent. Only a key that has passed it needs another lookup.

Flag 64 of an operation and flag 128 of both a write and an operation are free, for expiry. A resolved write has its request's ID, digest and results, and no
conditions, so another cluster can append it as it is.

## Numbers

Six nodes on one 32-core machine with a load average of about 65 from other work. Every sum was checked to be unique, and the final value to be exact.

| One counter | Result |
|---|---|
| Go, 30,000 adds/s offered for 3 s, three runs | All applied; p50 1.3 to 1.4 ms, p99 6.6 to 9.0 ms |
| Go, 100,000 adds/s | All applied; p50 7 ms, p99 90 ms |
| Go, 30,000 adds/s for 6 s, and the owner is killed | All 180,000 applied once; p99 183 ms, at most 237 ms |
| TypeScript, 256 callers | 29,900 adds/s |
| HTTP, 32 callers | 5,800 adds/s |

| One caller, mean ms | Go | HTTP | TypeScript | CLI |
|---|---|---|---|---|
| Put | 0.58 | 1.3 | 0.36 | 25 |
| Add | 0.27 | 1.2 | 0.42 | 24 |
| Append | 0.26 | 0.66 | 0.34 | 24 |
| Check | 0.26 | 0.55 | | |
| Batch of 10,000 puts of 250 B | 48 | 157 | | |

These are single runs, and their differences are within the machine's noise.

## A write of 10,000 appends

`BenchmarkLargestWrite` in `internal/storage`, three alternating runs. As many puts take 6.4 to 8.2 ms on the loop, and no lookup.

| ms | Before | Now | Change |
|---|---|---|---|
| On the event loop | 17.3 to 21.6 | 14.4 to 15.7 | Keys are formatted without `fmt`, which took about 2 ms. A write of only appends needs no map of its keys |
| The lookup, in tasks | 32 to 37 | 3.9 to 5.6 | The first existing name from one key on also serves the later keys up to it, so there are 16 searches in place of 10,000 |

What remains on the loop is a search of the memtable for each key, and a second encoding of the write.

## Wrong guesses

- The sums were first stored in the request's row. That belongs to no account, so an erasure left them until a merge, and in the history for up to 72 hours.
  They now have a row in the account's key range, which every deletion rule already covers, and which merges drop at the request's horizon. It costs a checkpoint
  a row for each write with adds, and a retry after a checkpoint a second lookup. The request's row stays, so a retry cannot create the account again.
  Two options were not built. Stripping sums from request rows needs each merge to know its deletions before its first row, and each erasure to rewrite more tables.
  Waiting for the requests to expire would break an `--erasure-delay` under two minutes.
- `qshard add` used the flag parser's integers, so `010` added 8, where HTTP adds 10. An independent model review found it.
- The first version cost every plain write an allocation of 144 bytes: the resolution kept a pointer to the write, which moved the write to the heap. `BenchmarkWritePath`
  showed 1,264,667 allocations in place of 1,104,599. It now has the earlier count.

`BenchmarkWritePath` ran four times before and after, alternately. The machine's noise exceeded any difference: the owner took 4,260 to 4,890 ns a write before, and 3,490 to
4,590 after. Relative to the follower of the same run, whose code hardly changed, it took 5.82 to 5.87 times as long before, and 5.86 to 6.07 after.
So a conditional write may cost its owner up to 2% more.
