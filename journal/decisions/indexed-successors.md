# Indexed successors, and a log limit that stays

The aim was a longest write of 150 ms after `kill -9` under heavy writes, from 422 ms, with half the PUTs. **Neither is met.** The longest write fell to 156 to 225 ms, and the PUTs are unchanged.
All timings are from a shared machine with a load average of 50 to 110 on 32 cores. They show directions, and overstate every duration.

## The takeover

In one run of `qshard-check capacity --kill`, the new map was stored 75 ms after the kill, and the longest write took 483 ms. The new owners were indexing their logs.
They began early only for a [silent owner](failover-time.md#silent-nodes), whose timeout leaves time for it. A closed connection leaves none.

`BenchmarkTakeover` times one node from the map until it can serve 68 shards with 250,000 writes of 250 B.

| Step | Time, ms |
|---|---|
| Before | 383, 445 |
| The successor indexes its log all the time. It loads the request IDs at the takeover | 114, 144 |
| It loads only the IDs of the log's last 2 s, and keeps its durable entries in place | 13, 13, 19 |
| A follower that is not the successor, with the kept entries | 241, 282, 291 |

The two parts of the third step were not timed apart. In a profile of the second, the IDs took 60% and appending the log again 30%. That benchmark gave all IDs one timestamp,
which made them dearer than real ones. A retry of an older write costs one lookup in the memtables, as it does after an eviction from the index.

**Processor time.** `BenchmarkFollowedWrite` with 3 million writes took 7.2, 7.6 and 7.8 s of processor time on a follower, and 11.5, 13.3 and 12.1 s on a successor.
That is 1.5 to 1.9 µs for each write, on one of its three nodes. It includes the collection of entries, whose buffers a successor cannot reuse, and the
indexing of the log's tail after each checkpoint. On real processes the difference was below the noise.

**Memory.** A prototype charged the indexes and their request IDs to the memtables' limit, as planned moves did. That would start checkpoints earlier and evict the
owners' IDs, on every node and for good. Now an index takes only memory that neither limit uses, and is dropped first. Planned moves and late owners precede other successors.
A node without free memory takes over as slowly as before.

**Real processes**, old and new in turn. The bucket takes exactly 100 ms, so that the draw of the PUT hides nothing.

```sh
qshard-check throughput --nodes 4 --racks 4 --shards 272 --memory-limit 4GiB --bucket-latency-ms 100,100 writes:30000:25 kill-owner:30000:8
```

| Longest outage, ms | Before | After |
|---|---|---|
| That command | 403, 742 (with failed writes), 457 | 225, 188, 156 |
| `capacity --kill` at 10,000 requests/s on a small data set, with the usual bucket | 393, 692, 553 | 578, 406, 344 |
| Of that, after the map was stored | 292, 583, 409 | 314, 192, 175 |

In the second benchmark the p99 was near 100 ms before the kill, and two nodes with cold block caches took the backlog. What remained after the map was not divided further.
The floor is the fastest of five PUTs: 108 ms in the median and 216 ms at p90, by calculation. So 150 ms can be a median, and never a bound, with this bucket.
With 12 nodes at the spike, the generator itself was seconds late, so those runs say nothing.

## The log limit stays at 4 windows

The [lower limit](../bugs/saturated-rolling-kills.md#the-log-limit-assumed-one-stream) costs 2 to 2.7 times the PUTs. The plan was to restore 16 windows, and to checkpoint a shard as soon as fewer than two processes hold
its whole log. The commit "Try a log limit of 16 windows with checkpoints of exposed logs" has it.

The simulator killed and restarted six nodes in turn at the log limit, with a bucket of 500 ms and no backfill. Each figure is the range over three seeds of the longest time from any kill
until all shards had accepted a write, in seconds. It includes later kills of the new owners, so it can exceed 15 s without a violation.

| Limit; checkpoint | Kills 3 s apart | 2 s | 1 s | 0.5 s |
|---|---|---|---|---|
| **4 windows; none** | 1.5 | 3.8 to 4.3 | 11.7 to 15.9 | 11.7 to 13.1 |
| 16; none | 7.2 to 8.1 | 8.0 to 8.6 | 14.0 to 20.2 | 15.9 to 21.3 |
| 16; below two copies | 1.4 to 5.3 | 5.0 to 6.8 | 13.6 to 20.2 | 15.9 to 21.0 |
| 16; below two copies, not paced | 1.5 to 5.8 | 5.9 to 7.7 | 13.2 to 20.2 | 15.9 to 21.0 |
| 16; below three copies, not paced | 1.5 | 1.5 to 3.3 | 14.5 to 20.2 | 15.9 to 21.0 |
| 8; below two copies, not paced | 1.5 to 4.3 | 3.9 to 4.4 | 14.1 to 17.9 | 13.0 to 15.6 |

**No reaction can replace the limit.** A checkpoint needs a durable epoch, a table and a manifest, which is about 2 s. Three replicas can die faster, and their successors then read whatever the limit has allowed.
The design passed the existing scenario, whose kills are 3 s apart. `TestScenarioKillsFasterThanCheckpointsKeepFailoverDeadline` now rejects it: a shard was not writable 15 s after the last kill.

**Backfill is unchanged.** With backfill on and no bound on bandwidth, the worst figures of the last two columns stayed at 19 and 20 s. A faster one would therefore not permit the higher limit.

Not tried, and still able to halve the PUTs: a takeover that serves before it has the whole log, and one object for the checkpoints of several shards. [The log limit](log-limit.md) weighs both.

## Reads that waited for the bucket after a kill

On a small data set, reads waited for the bucket although the disks seemed to have room for everything. They had not. `capacity` sized each cache at three times the aged data, here 0.03 GB,
and its warm-up then wrote 0.3 GB. In one run each, 5.0% of the first second's reads waited with that cache, and 0.7% with `--cache-limit 2GiB`. None did on 1.7 GB of data.
The rest are probably tables of the last checkpoints, which the successor had yet to download; that was not checked.

Wrong guess: that the limit on a node's share sent shards to the follower without a cache. That would also have shown on the large data set.
