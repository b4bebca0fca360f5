# What an erasure must find

## A deleted account returned

Two simulator seeds in 24,000 exported a deleted account, with no records and an old revision. The first guess, that an older run kept
the account row, was wrong. A table of heads had the row of a continued account whose records there were all tombstones, which heads drop.
The row was then before the table's first key. The erasure selects tables by their bounds, and the next refresh read the row again.

The builder now writes a continued account only with one of its rows. Making the erasure read every table would have hidden the cause.

The model test had passed 2,500 seeds, because it needed the stray row, a deletion, an erasure, a refresh and a read in that order. It now
checks the account rows of every committed manifest. Without the fix, 6 of its 60 default seeds fail; with it, 3,000 pass.

## An erasure was never reported

With a restart every 15 s, 32 of 32 deletions were still pending after 102 s at an `--erasure-delay` of 90 s. Any segment of any stopped process counted.

| Option | Verdict |
|---|---|
| Skip a stream whose floor has passed the deletion | wrong: a floor rises before the segments are deleted |
| Skip processes that joined later | a rolling restart stops only earlier ones |
| Read all segments | exact, but a whole stream for each poll |
| Each segment lists each shard's lowest stored index | chosen: about 5 bytes for each shard of the node, and two more GETs for each stopped stream in a poll |

## Moves postponed erasure from the log

On 60 machines under faults, with a `--checkpoint-age` of 90 s, erasure took up to 382 s. Each new owner restarted the checkpoint's age, and
one old entry of any shard keeps a segment. The age now counts from the commit time.

## One shard kept the others' bytes

Erasure still took 296 s. A stopped process's stream was deleted only once its newest entry was checkpointed, which doubles the time of its oldest. And a shard that waits, or
has lost its manifest, kept every later segment of the stream without a bound.

| Option | Verdict |
|---|---|
| Checkpoint every shard soon after one of its replicas stops | about 400 PUTs for each restart, just when the cluster is busy; no help for a shard that waits |
| Trim a stopped stream by prefix, as far as the map shows checkpoints | built, but not enough. The map has only epochs, and the last segment misses the checkpoints of the last second, which are those of the oldest entries |
| Owners report their checkpoints to the controller | closes that gap, but is no help for a shard that waits |
| Overwrite segments without their checkpointed runs | a PUT for each segment, and P4 relies on their never changing |
| Segments expire. The trim reads the manifests of the shards in its way, and copies what those lack to an object for each shard | chosen: one rule for moves, stops, damage and missed checkpoints, and no request while checkpoints are on time |

A cut-off writer and the controller can trim one stream at once. Their bounds merge: the higher sequence, the higher floors, and all relocated logs that no floor covers.
A relocated log's key has its digest and its end, so two trims cannot conflict, and a listing suffices to delete one that no bound names.

Three traps, all found by reading:

- A floor can end an abandoned branch of the log, with a higher index than the entries that replace it. The first draft skipped runs by the floor's index, and would have lost them while the manifest was damaged.
- After a long stop of the cluster every segment has expired, and the controller would copy all logs beside their recoveries. It waits one margin after its own start.
- A lost bound used to cost only floors. It could now hide entries, so readers also take the relocated logs from the listing.

The simulator's erasure check found two more leaks: a PUT that lands after its stream's last trim, and stored answers whose deletion had failed. The controller now sweeps all streams every 10 minutes, and the deletion is retried.

Segments of format version 1 and those of a restore have no time, and do not expire. A damaged segment is not passed either, since putting it back must still repair its shards.
The sweep also deletes a stopped process's stored answers that a late PUT has created again.

## What the simulator found in the new trims

| Symptom | Cause | Change |
|---|---|---|
| Flushed entries were deleted after an emptied bucket was restored | A trim sealed the stream that looked empty, and took the restored segments as lying beyond the seal | A seal's PUT checks the map first, and a seal that another follows is damage. Guarding only slot 0 was not enough, because a late PUT can restore the bound |
| An erasure was reported while a relocated log had the account | The controller had stored it while the writer was down | A process that was down lists its relocated logs for each query |
| The same, with a segment | The client and the owner disagreed on which members were up, so nobody looked at one stream | The query carries the map's version |

## Confirmation on 60 nodes

In a promise check of `489150d` with a fault every 20 to 30 s, the bytes were gone after 182 s, but `IsErased` had confirmed only 33 of 128 deletions after 445 s.
On 15 nodes it had confirmed all in time. The causes were found by reading. A node that was ever down lists its relocated logs for each query, and answered "pending"
while two listings ran, so a caller needed a free slot on about 25 nodes in a row. The client asked them in turn, and discarded the pass at any new map version.

Now the waiting queries share the next listing. The client asks the owner, then all others at once, and repeats the pass only if the nodes have changed.
On one machine with 30 nodes, of which 20 had been paused for 5 s, 128 callers waited with `--erasure-delay 30s`. The last was answered after 94 s before
the change, and 26 s after it, in one run each.

Queries at first compared log indexes. Seed 464373 showed that an abandoned entry of an earlier epoch can have a higher index than the deletion, so queries,
segment headers, directories and relocated logs now carry positions.

With a new owner every 20 s and an `--erasure-delay` of 180 s, 4 of 48 erasures were confirmed only after 194 to 219 s, although their bytes were gone. A new owner confirms nothing before it has
listed its tables, and each takeover restarted that listing's delay. Making it due at a query was not enough, because the orphans that it finds then wait a minute for
a batch of deletions. A query now ends both delays.

At most 4,096 queries wait for a listing, and the rest get "pending". The owner's queries join them after its check of the absent members.

## A gap in a silent process's stream

Seed 630461: a node lost power with one PUT hung and the next stored. Trims stop at a gap, and only death permits a seal, so the later segment stayed for as long as the
node was merely down. The process may be paused, however. When it resumes, it counts both segments as flushed once its PUT succeeds.

| Option | Verdict |
|---|---|
| Delete the later segment when it expires | wrong: the writer then closes the gap, and has a new one that it never sees |
| Raise the bound past the gap | can void a seal that was stored there meanwhile, and reopen a stream that a recovery has read |
| Overwrite the later segment without its checkpointed runs | changes the offsets that later directories give, and the writer's audit reports it as damage |
| Fence the gap, and let the writer renumber its pending segments | needs no checkpoint, but the writer must keep its batches and rewrite their extents, for a case of 1 seed in a million |
| Create an empty filler in the gap, once checkpoints cover the extents that span it | chosen. The conditional PUT decides the races with the writer and a seal, and the ordinary trim does the rest |

The next header's extents bound what the gap can hold, so the writer may count a filler as its own segment. A shard in the gap that cannot checkpoint still keeps the later segments.
Three traps, found by reading: a filler as the last header would hide the earlier extents, so the bound must reach it first; a filler without a time would stop the expiry at the end of a group;
and a stream without a seal that once counted as collected was never trimmed again, although a late PUT can extend it.

A second reading showed that the bound is not enough. A recovery that had listed the stream before the trim could seal it between two fillers,
and then saw neither extents nor relocated logs, so it missed flushed entries. Fillers are now created from the gap's last slot, and none ever ends the prefix.

## Damage

| Symptom, found by reading | Change |
|---|---|
| A damaged run of a shard without a checkpoint failed the expiry of its whole stream. Earlier segments stayed too, and so did the relocated logs of shards that had their checkpoint since | The expiry is repeated up to the damaged segment |
| An erasure that failed on a damaged table stayed due, and a due erasure stops its shard's merges. For a table of the history that could last 72 hours | Merges run between its attempts |

The expiry of history reads no table, so damage does not block it. A test now shows that.

Passing a damaged segment was designed and not built. The bound would name it as a relocated log, so that putting it back still repairs its shard. But that segment has
a second of every shard of the node, so `IsErased` would stay false for nearly all of them, and a missing segment would still end the stream's layout.

## A purge

By calculation, for 1% of 40 million accounts: 98 on each of a node's 68 shards, with tables of 64 MiB and the [measured](../measurements/scale.md) 55 MB/s. The history is 72 hours
at 60,000 writes/s of 1 KB, uncompressed. All records count as one run, so these are lower bounds.

| Shard | Records to rewrite | History to rewrite | For a node | Time |
|---|---|---|---|---|
| 10 GB | 4.8 GB | 3.8 GB | 585 GB | 3.0 h |
| 500 GB | 11.5 GB | 3.8 GB | 1,040 GB | 5.3 h |

Keeping 30 minutes would take 430 to 770 MB/s from each node, so no tuning helps. It needs a key for each account, whose deletion erases it, and that rules out
blocks that compress several accounts. Instead, status reports `erasure_overdue`. A deletion's age counts from its commit time. A new owner dates those in
the tables by the end of their checkpoint, so it can report up to a quarter of the delay late. If that interval is not retained, it uses the last checkpoint.

## The deadline itself

The simulator added 5 s and 40 requests to `--erasure-delay`, which its seeds drew as 2 or 10 s. So it passed erasures that waited for 1.5 times their limit.
Without a fault, 85 of 482 were late.

| Cause | Change |
|---|---|
| A quarter of the delay went to gathering deletions and more to batching, however little time that left | The phases divide what remains after a reserve of 20 s. At a delay of 10 s, the median fell from 3.2 to 1.8 s |
| Each due deletion raised the index that a checkpoint had to cover, so a series of them postponed the first | The index rises only once it is covered |
| A delay of 2 s cannot be kept when a flush takes 1 s and a request up to 500 ms | Seeds draw at least 5 s and 40 requests, and the guarantees say so |

The deadline is now the delay itself, which is earlier than the old one. Only a failover adds to it, or more tables than the owner can rewrite in a quarter of the delay.
Of 735 erasures without a fault, 7 had that much data, and one of those exceeded the delay. The planted delay fails 7 of 1,000 seeds, and a script that CI runs against it.
