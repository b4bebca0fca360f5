# Expiry

## Problem

Sessions, reset codes and rate limits need records that end by themselves. An application that stores a time and filters on it must also run a job that deletes them,
and gets no help from conditions. A rollback brought back whatever that job had removed.

## Decision

**A record is absent only once the log has its delete.** `expires_at` says when the owner must log that delete, and is never a reason to hide a row that is still there.

1. The owner resolves `expires_in` into an absolute `expires_at`, by the median of the clocks that it hears. The entry, memtable, table, history and backup keep it.
2. A read or a condition that meets a record whose time has passed gives no result. The owner logs the deletes and runs it again, by the time of its arrival, so that ends.
3. A delete names only a record that is the present one of its key at the end of the log, and has expired. The check and the append are in one turn of the event loop.
4. The entry's commit time is at least the highest `expires_at` in it. That is the **shard time**: it never falls, and checkpoints and restores keep it.
5. A put whose `expires_at` has passed becomes a delete, and a rollback's difference omits such a record. If only the shard time has reached it, the put is refused.
6. A sweep finds the records that nobody reads, and hands their keys to step 3.

## Safety argument

**Nothing revives.** Suppose a reply depends on the expiry of record r. By step 2 the log then has a delete of r, and every reply waits until the log has committed as far as it has read.
Each later owner inherits that entry, and no clock is consulted to apply it. r could only return by a put. A client's own put is a new record. A rollback or an import carries r's `expires_at`,
which by step 4 the shard time has reached, so by step 5 it stores nothing. Two events remove a committed entry: a reported loss, and a restore of an earlier backup. r then still has its `expires_at`, and step 2 applies again.
That is the one case in which clocks matter a second time, and it needs a majority of slow ones.

**One wrong clock destroys nothing.** Only the median decides that a record may be deleted, never the owner's own clock or the shard time. A node that has not heard a second clock has no median.
It deletes nothing, resolves no `expires_in`, and refuses to answer for any expiring record. The median is also capped at 15 minutes ahead of the bucket's clock, for the day when all nodes share one bad time server. That cap [became 15 s](../bugs/fast-clocks-expire-early.md).
Of two middle clocks, the previous median or the bucket's clock selects one, and otherwise the slower wins. Between the two times, either answer could be wrong, so the reply is `unavailable`.

**No live record is deleted.** Step 3 reads the present record, so a put that has renewed the key wins, whenever it arrived. That implies a condition on the revision, and needs no more than the key from whoever found it.
So a stale scan, a repeat after a failover, or a row that a newer run hides costs only a lookup.

**An export** reads a snapshot, which cannot see later deletes. Its first page follows step 2 with a new snapshot. A later page uses the time of the first, logs the deletes of the expired records that it meets,
and only then omits them. The page is a function of the snapshot, so the last of their keys says which ones those are.

**A revision** depends on every record of its account, so step 2 applies to all of them. See [the bug](../bugs/revision-precedes-expiry.md).

| Known limit | Why it stays |
|---|---|
| A shard time that fast clocks have pushed ahead refuses imports and rollbacks of records that expire before it. `expires_in` does not depend on it | It cannot be told from slow clocks afterwards, where the same rule prevents a revival |
| A bucket whose clock is over 15 minutes slow makes expired records `unavailable` for that long | S3 refuses ordinary signatures at that skew |
| A shard that refuses writes cannot answer for an expired record | Any design that commits before it answers shares that |

## Options

| Option | Why not |
|---|---|
| Filter rows by a logged shard time, and delete later. This was the plan | One small entry would serve any number of records. But a revision would no longer determine an account's content. Resumed exports, `if_account_revision`, atomic reads, waiting reads, ranges known to be empty and a standby all rely on that. The price of the choice is that a list over many expired records first deletes them, and [may end early](../bugs/mass-expiry-blocks-list.md) |
| Use the commit time to decide what is due | It is the owner's own clock within a second of the median, and anything while that is unconfirmed |
| Drop expired rows in merges | Consumers and a standby would hear nothing, and a sealed run is never merged |
| An index of rows by time | It doubles the rows of each put, and holds account names outside the range that an erasure rewrites |
| A stored watermark, so that a new owner repeats no lookup | The repeat is bounded by the garbage that merges allow, and runs in the background |

The first version turned a put into a delete as soon as the shard time had reached its expiry. A review noted that one fast clock can give a commit time before it is confirmed, and would then make imports drop live records for as long as it was ahead.

A table stores the time in the column that marked tombstones, so a block without expiry has no further byte. The manifest has each table's first expiry, and the owner remembers the next one after each scan.
A memtable's row location was a full cache line already. The time therefore follows the key in the entry, and one bit of the value's length says so.

## Numbers

Six nodes on one 32-core machine with a load average of about 50 from other work, in single runs. Checkpoints came every 5 s.

| Case | Result |
|---|---|
| One caller's put of 250 B, without and with `expires_in`, p50 | Go 0.19 and 0.21 ms; TypeScript 0.29 and 0.23 ms; HTTP 0.25 and 0.25 ms |
| 200,000 unread records of as many accounts, in tables, expire in one millisecond | All deleted within 2.7 s, none early. Another caller's puts had a p99 of 1.9 ms, and 1.3 ms before |
| A list over 100,000 records that have just expired | 0.5 s |

The storage benchmarks ran four times before and after, alternately, on builds that differ only by this change and the reads that wait. Writes took 1,920 to 2,770 ns before, and 1,940 to 2,480 after.
Lists from memtables took 3,880 to 5,600 ns before, and 4,240 to 5,150 after. Lists from tables took 8.1 to 13.3 µs before and 8.6 to 13.2 after, in twelve runs, with medians of 10.8 and 11.1.
Checkpoints and merges also stayed within their noise of about 20%.

## Wrong guesses

- Two more fields in an operation looked free. In `BenchmarkWritePath`, a conditional write cost its owner 5.23 times the follower's time before, and 5.39 times after, as medians of ten alternating runs.
  Fewer copies of the evaluation's state changed nothing. A write's operations were decoded seven times, four of them only to test a flag. Reading that flag in place gave 5.27, against 5.34 for the old build in the same runs.
- A worker gave one page to all equal reads of the same log position. With expiry a page also has a last time, and a read that had waited for late followers could pass it to one that arrived after that.
- Four of fourteen mutations survived the first tests. The simulator gives no commit time from a node's own clock, a merge or a takeover restarts a scan and so hid a forgotten expiry, and the one waiting client
  took its routes from another node. Storage tests now cover the first three, and 24 clients the last. An auxiliary run gives the owner a wrong clock of its own, so that seeds catch the rules of clocks too.
- A read that found expired records in the bucket counted as a failure of the bucket, so status could report a failing job (seed 1000001479 at `1967b6a0`).
- The simulator dated an expiry by the first frame that showed it. After a partition that made it look admitted too late. It now takes the time from the request ID.
- The first heartbeat of a connection counted as fresh. But its sender can have connected seconds earlier, and on links of 300 B/s the cluster's time fell 2.6 s behind, so records expired that much early (seed 60058672 at `fa8951f0`).
  Once a node has a confirmed time, it now reads a clock only from a heartbeat with an echo.
