# Storing history

**Problem.** A change stream needs each shard's log for 72 hours, and a rollback needs an account as of any time in them. Segments and checkpoints
already take about 90 of the 100 write-class requests a second, and erasure must cover whatever is kept. Only the chosen options were built; the
figures of the others are calculated.

## The log

| Option | Cost | Verdict |
|---|---|---|
| Keep the segments | no PUT | They hold uncommitted and stale entries, and one erasure would rewrite all of them. |
| A log object for each checkpoint | 9 to 18 PUTs a second | The simplest reader, but over the budget. |
| A log section in the checkpoint's table | twice the compression and upload, and a third copy for 72 hours | |
| **Keep the checkpoint's tables, with every version** | a few bytes an entry for times | A reader must load a whole checkpoint and sort it by index. |

`BenchmarkBill` with commit times and a retention of 72 hours gives 50.6 write-class requests a second at 192 MiB of memtables and 23.6 at 512 MiB.
Without history it gives 53.1 and 23.6.

Commit times are rows in the key space of requests, with the timestamp 0. Tables needed no change, and the first merge drops them. They are in microseconds,
because a script can write, note the time and write again within one millisecond.

The first interface loaded one checkpoint at a time for a caller. A node of a development cluster has 683 shards, so catching up would have taken nine minutes of
round trips. `ReadChanges` now never blocks: it starts a load if there is room, and a checkpoint that a consumer is within is not evicted.

## An account at a past time

The retained checkpoints do not suffice: the value that a bad deploy overwrote may be years old, and an account is spread over hundreds of them.

| Option | Verdict |
|---|---|
| Keep old manifests and their tables | Up to 240 more tables to read for each account. |
| Old versions next to their record | A list would have to skip a million of them after a mass delete, which is the tombstone problem again. |
| A separate table of old versions for each step of a merge | About 8 more PUTs a second. |
| **Old versions as rows at the end of their account** | No read meets them, and erasure removes them with the account. |

A step can end within a large account, before the keys of its versions, or meet more of them than it can buffer. Those go to an overflow run, which later merges
treat like any other.

## What the model test found

- The version of a tombstone was itself stored as a tombstone. It counted as garbage that no merge could drop, so an idle shard merged for ever.
- An account that was deleted and created again gave "not found" for a time before the deletion, but only until its erasure, which leaves no trace. It now always looks as if it
  had first been created after that time.
- A merge dropped the delete of a record that was already absent, so a rollback could miss that it had raced.
- An erasure rewrote a table of the heads in the ordinary layout, whose summaries cannot describe a floor row. Old records of some other accounts were then "not found".
  One seed in 900 showed it, so it now has a test of its own.

## An audit of every manifest

A second reader went through erasure, heads and merges, and added a model test that decodes the tables of each committed manifest. It requires that no row precedes
an erased deletion of its account, and that the intervals hold each retained write once. Both hold in 250 seeds. One leak was found: the next key of an
unfinished merge or refresh kept a record name of an erased account in the manifest.

| Fix | Verdict |
|---|---|
| Discard that merge | It can lose far more than a minute of work |
| Go back to the end of its last output table | The keys between may already have versions in the overflow run |
| **Go back to the start of the account, and discard only if the output still has it** | That needs an account that was written again within the merge's input |

The simulator found that a past export's revision, the highest among its rows, was too old if the last write had left no row. Such an export now has a
revision only if the account has not changed since.

## A rollback stalled other reads

In the promise check, reads from tables took up to 20 s while a rollback ran during restarts. Memory for reads and the bucket's rate limit were blamed in
turn. A goroutine dump showed 160 reads that waited for a processor. The two holders were loading commit times with the code of merges, which did not give up its
processor for a GET. The benchmark had missed it, because its damage was still in memtables.

That code now waits like any read, and the reads of one shard and time share one load. On nine nodes with a restart every 3 s, one run each, a rollback of 2,000 accounts
failed after 20 s before, and takes 4.1 s now. The longest other read went from 20 s to 1.8 s. The two changes were measured only together.
