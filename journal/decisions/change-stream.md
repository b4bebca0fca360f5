# The change stream and rollback

## Problem

The only way to find changes was to scan 40 million revisions, and nothing undid a bad deploy. The stream must be exact across
failovers, and must not let a consumer or a waiting shard hold up anything else.

## The cursor

| Option | Size for 4,096 shards | Why not |
|---|---|---|
| One commit time | 8 bytes | An idle shard would have to promise that no later write gets an earlier time, and its next owner keep that promise. That rests on clocks. A waiting shard also stops the time for all |
| Positions kept by the nodes | a name | It needs replicated state for each consumer, and cannot be stored atomically with the consumer's results |
| Epoch and index of each shard | 64 KB in base64 | Indexes through a durable point are never reused, so the epoch adds nothing |
| **The index, as the difference from the previous shard's** | 6.3 KB after 240,000 writes; under 22 KB for a modelled year at 60,000/s | |

Only the last was built. It also has the epoch of the last loss report that was delivered, which is nearly always 0. If the bucket
loses entries that a consumer had, their indexes are reused, so delivering the report also moves the cursor back to the gap.

"Now" was first meant to be a time. A write just after the call could then get an earlier commit time from another node's clock,
and be missed. So a new cursor takes each owner's commit index, and only the shards that do not answer start by time.

## Fan-out

The client sends one request to each owner for an equal share of the page, and further rounds to those that have more. Only an empty
page turns into long polls. The cursor moves only for what the page takes, so a late or surplus reply is dropped at no cost.

- The client's monitor takes 50 ms of silence for a sign of a failover, and polls for routes. Long polls had to be exempt.
- Catching up one shard after another was the first plan. At about 0.8 s of GETs each, 683 shards on a node would take 9 minutes by
  calculation. Reading history therefore never blocks: a miss starts a load if the cache has room, and the next tick asks again.
- Durable entries need no confirmation of the owner to be true. But a stale owner does not know that an account has been deleted
  since, so a reply with items waits for one, like a read. The first version did not confirm the commit index of a new cursor,
  so a stale owner could end a catch-up early and hide accounts from `rollback --all`. A review found it.

## Rollback

| Guard against a racing write | Flaw |
|---|---|
| The account's revision, as read | One new post fails the whole account, and a write between the start of a long rollback and the account's turn is undone silently |
| Each record's current revision | An absent record has none, so a racing delete is undone, and a racing deletion of the account too |
| **Each key's last write, deletes included, against the shard's commit position at the start** | A difference with an absent key still needs the account's revision, and is read again if that has moved |

The owner returns only the keys that differ from their past state. A second run therefore writes only what the first did not, and
resuming needs no state.

### Defects

| Symptom | Cause | Fix |
|---|---|---|
| A rollback of several pages reported success for an account that was deleted and written again between two of them | Each page was independent, and an erasure removes the deletion itself | A later page requires the write that ended the previous one |
| A racing write was overwritten after a loss | The start was an index, and a loss reuses indexes | The start is a position. Found by reading |
| 5 of 384 rollbacks on 60 machines failed with "not serving when the rollback began" | The first reply ended a cursor's opening. After a change of routes the other shards were asked for changes, with no room for any, until the timeout | The opening lasts for the whole call |
| An account that was deleted more often than the log is flushed stalled its shard's changes | A write waited for the last deletion of its account to be durable | It waits for the next one |

**Wrong guesses about the third.** A longer wait for the shard changed nothing. The first reproduction used SIGKILL on an idle cluster, and all 370
rollbacks passed without the fix: it needs a silent node, so that the routes change within the call, and recent writes. With 1,000 writes/s and a node paused
and restarted every 4 s, 2 of 20 rollbacks failed without the fix, and none of 199 with it in the same minute.

## A consumer that misses a loss report

The map kept four reports for a shard. A consumer that was away for five got no `loss` change for the first. If its cursor was opened within the
unflushed second before that loss, it also skipped the writes that reused those indexes. Only the last option was built.

| Option | Verdict |
|---|---|
| Merge the oldest report into the next, with the lower index | A consumer between the two would be moved back, and get writes twice |
| Put each shard's epoch into the cursor | It detects a reused index, but not where the gap began, and adds about a byte for each shard |
| Keep reports for the retention | A crash loop adds 4,096 for each start, without a bound. A cursor can also be recent while one of its shards is far behind |
| **One limit for the whole map, and a flag on the successor of a dropped report** | A single shard can have thousands of losses. A cursor before a flagged report gives `cursor_expired` |

The limit of 32,768 doubles the worst case for 4,096 shards: by calculation 0.8 MB of the map before compression, and 4 MB of status. The flag is
conservative by one report, which saves storing the dropped one's epoch and time.

Other users of old reports, and of indexes across a loss:

| User | Result |
|---|---|
| Recovery, acknowledgement and the alert | They need only a shard's last report, which is never dropped |
| `rollback --all` | It would have failed on the new error, so its cursors start after all reports |
| Backup | It reads no report |
| An export with `--at` | **Wrong.** Later pages used only the first page's index, so after a loss they showed later writes that had reused it. The simulator's model had the same rule, and so agreed. Each page now also applies the time |

A loss between two pages of a past export can also take a write before its time, which only the earlier pages then have.

| Option | Verdict |
|---|---|
| Read the newest exported row again at the end | misses a lost deletion |
| Compare the pages' revisions or indexes | a past revision can be unknown, and a new start entry can restore the index |
| Begin only at a durable index | a time near the present on a busy shard might never begin |
| Put the shard's last loss epoch into the snapshot number | needs no further request, but takes bits from the index |
| The client reads that epoch before the first page and after the last | chosen: the change stream's opening already returns it. It costs one round trip, or two with several pages, which was not timed |

A scripted owner tests this; no test makes a real cluster lose writes between two pages.

## Do the checks find a wrong stream?

Seven mutations break one rule each: durability, deletions in memory, deletions in tables, the start of a stored page, the end of a full page, loss
changes and confirmation. The simulator's default seeds caught six, and a scenario the last. The black-box checker was run on the fourth, with
random faults, and reported 510 violations; without it, none.

## Measurements

Six nodes with 408 shards, 1 GiB each, no disk cache and 552 GETs a second, on 16 quiet cores, with values of 1 KiB. The first two rows alternated, for 8 s each.

| Writes/s | Consumers | Write p99, ms | CPU a write, µs | Delay p99, s | GETs in the run |
|---|---|---|---|---|---|
| 6,000 | none | 1.20, 1.20, 1.13 | 221, 224, 221 | | 7, 13, 10 |
| 6,000 | 3 | 0.98, 1.08, 1.61 | 222, 238, 256 | 1.51, 1.48, 1.50 | 9, 7, 6 |
| 18,000 | 3, in 4 partitions | 0.71 | 127 | 1.52 | 8 |
| 60,000 | 3 | 3.2 | 81 | 1.58 | 12, beside about 350 checkpoints |
| 180,000 | 1, in 8 partitions | 22 | 31 | 1.12 | 2,129, with merges running; not attributed |

With `--checkpoint-age 20s` the first two rows had a write p99 of 1.82, 1.40 and 2.71 ms, against 1.39, 1.57 and 1.21.

Catching up from tables gave 117,000 changes/s in one partition and 96,000 in six, the latter also beside 6,000 writes/s, whose p99 was 1.4 ms. With
`--checkpoint-age 20s` it gave only 24,000 and 35,000, while the cluster made 450 to 550 GETs a second: each checkpoint costs its GETs however small it is.

`aged rollback` on the full aged data set, with three damaged records in each of 10,000 accounts, and a load of two reads for each write on the other half of the
shards. The bucket was at its 552 GETs a second, and every account then equalled the data set.

| The damage is in | Rollback | Other writes a second | Their p99 | Read p99 |
|---|---|---|---|---|
| Memtables | 24.9 s | 5,400 | 2.6 and 6.1 ms, for 10 s each | 3.3 and 7.1 ms |
| Tables | 25.2 s | 6,000 | 2.4 ms | 3.5 ms |

**Open.** Past reads have no smaller share of a node's read processors and memory than others. A rollback of 300 accounts with 300 MB of bad records took 1.4 s, and
other reads had a p99 of 261 ms over the 8 s around it. That was one run on busy cores, beside an export of those changes, so the cause was not isolated.

### Earlier runs

Each is one run on six nodes of a machine with 32 vCPUs that was busy with other jobs, with the stand-in's default latency.

| Case | Result |
|---|---|
| 20,000 writes/s of 250 B on 4,096 shards, three consumers, checkpoints every 10 s | Each got all 239,692 changes, in order. Delay p50 0.93 s, p99 1.6 s. The whole cluster made 0.8 GET/s |
| One consumer catches up on those 20 s later | 182,000 changes/s |
| `qshard changes` over 694 MB of recent imports | 2.9 s |
| Rollback of 10,000 accounts, 31,257 records, on aged data with 30,000 accounts a node and 552 GET/s | 17 s and one GET for each account, so the bucket's limit decides. 6,000 other writes/s had p99 7.1 ms. A sample of 3,000 equalled its export at that time |
