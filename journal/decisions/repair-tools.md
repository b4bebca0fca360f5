# Rollback and backfill without data loss

**Problem.** Tried as an operator would, the tools that rewrite accounts lost data in five ways.

| Fault | Cause |
|---|---|
| `rollback --all` to last year deleted 105 records, and then said `cursor_expired` | Each shard judged the time alone, when it was first read. One that had never dropped a write accepted any time |
| A repeated rollback with one `Idempotency-Key` deleted a newer record | The header was parsed and ignored. So it was on drain, declare-dead and the acknowledgement of losses |
| A re-created account lost its new records | Merges and erasures remove a deletion from the runs, so the account looked new |
| 429 after 26,000 of 150,000 records, and starvation by unrelated writes | The last step's error was the call's. An absent key has no revision, so the account's protected it |
| `import` beside live traffic undid an edit and a delete | It had no conditions |

## Times

A shard now reports four times: after which it has every write, the retention's start, the cluster's creation and its present.
A client merges those of all shards concerned before it does anything. It leaves out a shard that is silent a second after the
others, because a stalled shard must hold up no other; that shard checks the time again when it is read.

| Option for the creation time | Verdict |
|---|---|
| When a shard was first opened, in its manifest | Lost in a failover before the first checkpoint |
| **A field of the map** | Needs cluster version 3. Upgraded and restored clusters lack it |
| The time of finalization, or the oldest object's | The first refuses a rollback across the upgrade, when one is most likely needed. The oldest objects are collected |
| **Without that field, the first write in any shard's change stream** | Needs no new format, so it also works with owners of the previous release. A valid time stops at the first shard that proves it; a refusal reads every shard |

`changes --since` still accepts any early time while nothing was dropped, since its answer is complete. The margin for the future
is 2 s on the cluster's clock. The rollback's former 60 s on the client's would let a `since` skip a minute of writes silently.

A change cursor holds only log indexes, which a bucket that is replaced by an earlier copy reuses. `changes` then skipped new writes and
exited with 0. A confirmed owner now answers `cursor_expired` for a position beyond its commit point. That needs no clock, but misses a
consumer that returns only after every shard of its partition has passed it. An epoch for each position would close that, in a new cursor format.

## Repeats

Applying a rollback once would need its start stored under the request ID, or taken from the ID's timestamp, which makes the result
depend on a client's clock. The header is refused instead.

## Protecting an absent key

| Option | Verdict |
|---|---|
| `if_absent` | Misses a user's delete of the absent record, which is then brought back |
| The account's revision | Any other write fails it, and an absent account has none |
| Compare with tombstones and versions in tables | A GET in the write path, and merges turn tombstones into versions that no filter covers |
| **"Unchanged after this log position", answered from the memtables alone** | Fails spuriously after a checkpoint or a new epoch, and the caller reads again |

The race test at first lost one round of 600: the end of an empty log is the zero position, which meant no condition.

## Backfill

A batch reads which of its keys have changed since the time, and writes the others under that condition. The hard part is that
the import's own writes are such changes, and a later line must still win. Only the chosen options were built.

| Option | Verdict |
|---|---|
| Remember the written keys | Memory grows with the input |
| Write only each key's last line | Two passes and an external sort; no streaming input |
| Take a record with a line's value for the import's own | Overwrites a user who wrote that value, or deleted it too |
| **Remember the written log positions** | A bit for each log entry. A file of them lets a later run continue, and a missing one errs towards keeping |

On six nodes of a shared machine, one run each with 400,000 lines of 300 bytes, a plain import wrote 223,000 lines a second and a
backfill 150,000. Shuffled, they wrote 146,000 and 133,000. One account of 150,000 shuffled keys at first got only 1,700 a second, because the
query covers a range of keys and the import's own fill it. A query with a list of keys would fix that; sorting the input avoids it.

## Unsorted backfills

A batch read all changed keys between its first and last one. For shuffled keys of one account those are nearly all that the backfill has
written, so the time was quadratic: 1,430 lines/s for 150,000. Once a page covers under 32 of the batch's keys, each remaining key now gets
its own query, which gives 10,000 lines/s. That is one run each, side by side on four nodes of a shared machine.
