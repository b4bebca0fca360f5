# A standby follows its source

## Problem

A bucket outage stops all writes. The bucket's loss costs everything since the last backup, and a restore takes days at full size.

## Design

A standby is a second cluster with its own bucket. Its map names the source's cluster ID. Its shard count is a multiple of the source's, so shard `s` has
the one source shard `s mod n`. Each owner sends its shards' **source positions** to the source's owners. They keep no state, and reply with the next flushed entries of
that shard's accounts. The owner appends those to its own log, under its own positions.

| A source position has | For |
|---|---|
| The next log index, loss epoch and timeline | The cursor of the change stream, with its checks for expiry and for discarded histories |
| The highest epoch that has answered | An earlier owner refuses the position. A promotion begins above it |
| The highest index that the shard relies on | A copy and an early deletion use entries beyond the cursor |
| A horizon of request IDs | Tables keep no request ID with a write |
| A phase, and the last copied key | The initial copy |
| The time of the last loss report that it has passed | The status |

Each entry that comes from the source has the position after it. A range without an entry for this shard becomes an entry with only a position. A checkpoint stores the last position in the manifest.

| In the source's log | In the standby's |
|---|---|
| A write | The same bytes and commit time, so the same request ID, digest and results |
| A rejection, or passed checks | The same |
| A write that a later deletion of its account hides | A deletion of the account, with that write's request ID and digest. Further ones in a reply keep only the request |
| A write from the history's tables | Its puts and deletes. The horizon rises above all request IDs of the source's checkpoint |
| A loss report | A position with its epoch and time |

**A new shard copies first.** It takes the checkpoint `P` of the source's manifest, and pages through the source's tables. A page has the records whose revision is at most `P`, from a
manifest at some `C >= P`. The shard then replays the log after `P`. It is **complete** once it has passed the highest `C`, and its own manifest says so. Until then it serves no read, cannot be
promoted, and keeps no history. An empty source is the same with no page. `restore --as-standby` restores only the backup's checkpoints, which are committed, and stores each as the position.

**Revisions are not kept.** A row's index orders deletions, versions, snapshots and history, so it must be the index of the shard's own log, and a second revision would enter every table. A standby instead
begins its own timeline, far above the source's epochs, as a restore does. So a condition with a source's revision fails, and never holds by accident. The reply to an append has the revision of its keys.

## Safety argument

1. **Position and data are saved or lost together.** Both are in one entry, and a log loses only a suffix. A checkpoint stores the position of its last such entry with its tables. So no
   failover, power cut, backup or restore of the standby separates them.
2. **No range is skipped or applied twice.** Only the owner appends, on its event loop, and only if the shard's position still equals that of the request. A late or repeated reply fails that test, or is
   a valid continuation. A stale owner's entries do not commit.
3. **The standby holds only what the source keeps.** A reply has durable entries, or rows of a checkpoint. Only a bucket that loses objects, or an earlier copy, takes those back. The first gives a loss report
   below the index that the shard relies on, and the second fails the cursor's checks. Either stops the shard, with a critical problem. It never copies again by itself, because it may hold the only good data.
4. **Each account of a complete shard is at a prefix of its writes.** Entries come in log order. A write is omitted only for a durable deletion `d`, and then so are all of the account's entries up to `d`: every
   owner from that epoch on has `d`, and an earlier one refuses the position. The account is deleted at the first omission, which is its state at `d`. If the source has already erased the write, it cannot name the
   account. That then keeps its earlier prefix until `d` arrives.
5. **A copy converges.** Each copied record has its value at `P`, and each record at `P` that was not copied was changed in `(P, C]`. Replaying that range gives the source's state. Pages may repeat.
   An erasure can take a write of that range, so a replay that reads tables is complete only beyond their checkpoint, and so beyond the deletion.
6. **No retry applies twice.** Each request through the position has its entry in the standby's log, or an ID below the horizon, and then gets `request_expired`. The horizon is part of the position.
7. **Erasure.** A deletion is an ordinary entry there, and the source's history keeps it for the retention. A shard that is later than that stops.
8. **Nothing else writes.** An owner whose map says standby refuses clients' writes and reads of the past, which would log a time, and expires no record.

A reply needs no confirmation of the owner: by 3 and 4, a stale one can only be behind. Its lease bounds how long it can understate the lag.

The first argument missed the last sentence of 5, since it considered the copy and erasures separately. In 6 of 800 seeds a complete shard had a part of an account, until its deletion arrived.
`deleteAccountDuringCopy` now provokes that.

**Not covered.** A position has the timeline of its cursor, not that of its highest epoch. Suppose that the source starts on an earlier copy of its bucket, during a replay or an early deletion, and
that wrong clocks repeat an epoch. If only the index that the shard relies on is beyond the copy, the shard does not notice.

## Options

| Option | Verdict |
|---|---|
| Mirroring the bucket's objects | A plain copy of a live bucket, with cold caches and the same shard count |
| A process that consumes the public stream and writes with a client | It needs a stored cursor beside the data, loses request IDs and commit times, and can fail by itself |
| One entry for each reply | Every reader of logs and memtables assumes one account for an entry |
| One position after each reply | A lost suffix would repeat part of a reply, and take accounts backward meanwhile |
| Replaying a young source's whole history in place of a copy | A second way to start, and slower |
| Copying from memtables too | A record could be skipped for a write that the source then loses |

## Measurements

`qshard-check standby` sent 60,000 writes of 1 KiB a second for 10 or 12 s, to six nodes with 4,096 shards. Proxies added a round trip of 80 ms. Each cluster had 16 of 32 vCPUs, which also ran other
work at a lower priority. The aims were a lag with a p99 under 5 s, and a rise of the source's p99 by under 10%.

| Each run | The source's write p99, ms | The lag's p99, s |
|---|---|---|
| No second cluster | 5.6, 4.8, 5.7, 5.6, 6.2 | |
| An unrelated cluster under the same load | 5.8, 6.5, 6.3, 7.9, 7.1 | |
| 16 requests in flight for each node, answered at once or refused | 8.1, 9.1 | 2.3, 2.2 |
| 96 requests, which wait in a paced queue | 7.8, 6.5, 8.2, 7.0 | 2.1, 2.1, 2.1 |
| The same, with one allocation for a reply | 8.2, 8.3, 5.9 | 2.0, 2.1, 2.1 |
| The same, with twice the shards on the standby | 6.4 | 2.1 |

The lag meets its aim. The p99 does not: the medians of the paced runs and of those beside an unrelated cluster are 7.8 and 6.5 ms. The runs of either kind differ by more than that, so only separate
machines can settle it.

The first guess was that replies of 1 MiB caused all of the rise, since a flush makes a second of writes available at once. Pacing smaller ones removed only a part. In a profile of a source's node,
pulls then took 6% of the CPU, and the loop had 419 iterations over 0.5 ms in 7 s, against 262. Encoding replies on a worker was not tried.

A standby that started after 14 s of that load, which then continued, was following with a lag under 5 s after 9.4 s. With 408 shards and `--checkpoint-age=10s`, so that it began with a copy, that took 8.8 s. An empty one needs 8 s, and
15 s with 8,192 shards. A copy of more than about 1 GB was not measured.
