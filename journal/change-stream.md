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
| **Each key's last write, deletes included, against the shard's commit index at the start** | A difference with an absent key still needs the account's revision, and is read again if that has moved |

The owner returns only the keys that differ from their past state. A second run therefore writes only what the first did not, and
resuming needs no state.

## Measurements

Each is one run on six nodes of a machine with 32 vCPUs that was busy with other jobs, with the stand-in's default latency.

| Case | Result |
|---|---|
| 20,000 writes/s of 250 B on 4,096 shards, three consumers, checkpoints every 10 s | Each got all 239,692 changes, in order. Delay p50 0.93 s, p99 1.6 s. The whole cluster made 0.8 GET/s |
| One consumer catches up on those 20 s later | 182,000 changes/s |
| `qshard changes` over 694 MB of recent imports | 2.9 s |
| Rollback of 10,000 accounts, 31,257 records, on aged data with 30,000 accounts a node and 552 GET/s | 17 s and one GET for each account, so the bucket's limit decides. 6,000 other writes/s had p99 7.1 ms. A sample of 3,000 equalled its export at that time |
