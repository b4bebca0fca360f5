# Absent, old and foreign objects

**Problem.** An outside test deleted a shard's manifest while the cluster was stopped. The shard then answered "not found", took
writes, and deleted its intact tables as orphans. The log had been trimmed, so a missing manifest looked exactly like a shard that was
never written. An older manifest was believed in the same way.

## Where the evidence goes

| Option | Extra write-class requests for 60 nodes | Verdict |
|---|---|---|
| Each manifest's sequence in the map | a map update every 10 s, for ever | Built as a map field, and removed unused. Every deletion would wait for the controller, and the map would never be quiet. |
| A marker object for each shard | one a checkpoint, about 9 a second | Over the budget, and `rm -r shards/7/` takes the marker too. |
| Only the tables: an unreferenced one must not go beyond the log | one LIST a recovery | Misses a shard whose tables are gone too. Kept for format version 1, which has nothing else. |
| **Floors in the stream's bound** | none | The bound is already stored before each deletion, so the evidence cannot lag it. |

Segments carry floors too. We first put them only in the bound, but a segment omits the extent of a checkpointed shard, which hides its
entries up to a minute before any trim.

A floor cannot catch the manifest from just before a merge, whose checkpoint is the same. Its tables can: some are missing, and the
merge's output is unreferenced. A takeover already cost one LIST for orphans, so that LIST now precedes the first commit. Otherwise the owner
would build on the old version, and putting the newest back would no longer repair the shard. A lost table beside real orphans looks the same,
and stops the shard's writes needlessly; that was [narrowed later](../bugs/lost-table-beside-orphan.md).

## Running nodes

A swap finds a lost manifest only at the next checkpoint, up to ten minutes later. An owner therefore compares its ETag every 25 s while the shard
takes writes: by calculation at most 164 GETs a second for 4,096 shards, about $170 a month, and none when idle. A node lists its own stream as
often, about 2 more write-class requests a second for 60 nodes. Sizes alone missed a segment from a twin cluster with the same workload, so the
listing compares ETags.

An owner could write its manifest again from memory. It does not: whatever removed the object may have removed more. A node does heal its own
stream, because a checkpoint and a trim do that anyway.

## What still leaves no evidence

The aim was two cases: the end of a dead process's stream, and a whole bucket that is emptied or rolled back while the cluster is stopped. Two more remained, and the [first](../bugs/lost-bound-hides-old-manifest.md) was fixed later.

| Case | What it can cost | Why it stays |
|---|---|---|
| The bound of a stream with no other object left | No entry, since all are in checkpoints. A manifest that is also rolled back has one floor less against it | It is the last object of that stream. Only the map could record it, at an update for each process's first trim |
| A map rolled back to its newest copy, after all nodes died within one PUT of an update | That second's writes, which the cold start's loss reports cover. Its epochs can be issued again, unless a recovery meets them in a stream, which fails it | The copy would have to precede the map's use, which adds a PUT of 50 to 500 ms to every failover. It cannot precede the swap, which may lose |

## Results

Six nodes with 4,096 shards on a busy machine, on a bucket that `4fab224` wrote; one run each.

| A manifest is deleted | Named, and writes refused, after | Serving after its return |
|---|---|---|
| while the cluster is stopped | 7 s from the start | 2 s |
| under running nodes | 25 s | 3 s |

`TestScenarioDamagedObjectIsReportedUntilRestored` has 34 combinations of object, fault and state of the nodes.

## Mistakes

- The commit that fences an earlier owner waited for the listing, and the listing for that commit, when the earlier owner's late swap won.
  The simulator hit it in 6 of 8,000 seeds.
- A shard that its tables had quarantined never read the manifest again, so it missed the repair.

## Verification

`verify` made three or more GETs a table, for 64 shards at a time. On 4,096 shards with 8,192 tables and 153 MiB, at 50 to 500 ms a request and on a busy machine:

| | Seconds |
|---|---|
| `4fab224` | 96.2, 96.4, 94.9 |
| one GET a table, 512 at once, and 100 listings in parallel | 14.8, 14.5, 15.1 |
| also one batch for all tables under 1 MiB | 11.8, 11.7, 11.3 |

That is 8.3 times, against an aim of ten. The S3 client allows 512 requests at once, so the 12,288 GETs alone take 6.6 s.
