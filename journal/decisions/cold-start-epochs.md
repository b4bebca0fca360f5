# Epochs after a cold start

## Problem

Stop a cluster, copy its bucket, run and write, stop, put the copy back, and start. Both runs began with the same map, so both issued the
same epochs and indexes: 32 of 32 writes with a stale `If-Match` succeeded. Nothing in the bucket tells the two starts apart. Only the time does.

## Options

| Option | Verdict |
|---|---|
| A random epoch at each cold start | Revisions would not repeat, but the second run's could sort below the first's |
| Every new epoch follows the clock | It needs no test for a cold start, but exposes every failover to a wrong clock |
| A floor in the map, raised when the whole cluster is down | Shards get their first epochs in several updates, and a copy of a live bucket still shows members as up |
| A shard skips epochs when none of its participants reports | Chosen. A participant that reports either refused an older map, or got its role from an epoch that already skipped |

The new epoch is the map's highest, plus 1, plus 2 for each second of the nodes' median clock since `Map.EpochTimeMs`, which then moves to the present.
It is relative to the map, so it also holds after `restore`, whose epochs can be ahead of any clock. A jump over half of the unused epochs is refused and logged.
A map of version 2 has no such field. There the epoch is at least twice the seconds since 2026, as in `restore`. That covers the copy that
an operator takes before an upgrade.

[That formula overtook earlier copies](../bugs/bucket-copy-epochs-go-back.md), and has been replaced.

A wrong clock costs only this protection, for copies from before it. It never affects the running cluster's answers.

## What went wrong

- The jump hid a fault that the simulator plants: a manifest from an epoch that the map never issued, as after a rollback of the map and all its copies.
  The check compared it with the recovery's own epoch, which was now higher. Only an active epoch writes a manifest, so it now compares with the last active one.
- The simulator kept its epochs in an array by number, which 63 million skipped epochs would have filled.

## Cursors from the discarded history

A change cursor has only indexes. Once a shard of the copy had passed one again, the consumer skipped the writes before it, with no error.

| Option | Verdict |
|---|---|
| Each position's epoch in the cursor | It triples the cursor, needs new clients, and a node does not know the epoch at an old index |
| Refuse a cursor that was issued while this history was stopped | A right answer would depend on clocks, and the time of a stop is not stored |
| A generation in the cursor's loss epoch | Chosen. Every released client keeps that field, and equal values take a few bytes for all shards |

The map lists the last 256 ranges of skipped epochs, and no shard ever uses an epoch in one. The last epoch of a range is that cold start's generation.
A discarded history began earlier with the same map, so its generation lies inside the range, and gives `cursor_expired`. A copy of a live bucket needs none of
this: its start reports a loss on every shard, which moves the cursor back. The cost is that an export of a past state which spans a skip must start again.

Its test then failed once, on a bucket without latency, where a cluster restarts within half a second. Such a start skipped no epoch and so had no generation, and two starts
could share one. Every cold start now skips at least one epoch, and a node's start takes at least half a second, which a real bucket's checks take anyway.
