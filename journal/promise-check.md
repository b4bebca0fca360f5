# Independent promise check

I am a model, and wrote none of the product. I checked commit `c373c5b` on separate virtual machines, with my own recorder and checker,
which use only package `client` and HTTP and are not in this repository.

**Result: no violation of P1 to P4. P5 is violated.** With two feeds, the death of one left 98 shards without an acknowledged write for
over 15 s, the longest for 29.7 s. The hottest shard also had a gap of 20.4 s after its owner died at 180,000 writes/s.
With three feeds, the recovery storm and the death of two racks stayed within their bounds.

## Method

60 nodes of 2 cores in six racks with default flags (so about 6 GiB), 4,096 shards, and the stand-in with its default latency on 15 more
machines. The network runs through user-space tunnels on the same cores, and processors differ by up to a factor of two. The machines
are nearly saturated once a third of them are gone.

- **Background.** `qshard bench` on 12 machines offers 60,000 writes/s of 1 KiB and 30,000 reads/s, with Zipf 0.99 and a 20 s timeout.
  The hottest account takes about 5% of them. It runs into the final power cut, so its own read-back is not used.
- **Recorders.** Two machines share one account in each shard, and add about 10,000 writes/s. A write is a batch of a unique log record
  and three registers, one of which is sometimes deleted; a quarter are conditional. Reads are gets, lists, account revisions and exports.
  Timeouts are 5 ms, 0.3 s or 2 s. Three quarters of the unknown outcomes are retried under their ID, and some acknowledged writes are
  repeated later. One recorder also uses HTTP; the other joins the minority in a partition.
- **Audit.** Every run ends with a power cut of all nodes under load, a restart with empty caches, and an export of each account.
- **Order.** No operation may return a lower revision than one that ended before it began: exactly within a recorder, and with 10 ms of
  tolerance between them. Their clock offset is measured every second, and drifted by at most 3.2 ms in a run.
- **Loss** is accepted only under a loss report, and within 5 s of the final cut or of the death of the shard's owner and a follower.
- **Outage** is a shard's longest gap between acknowledgements to one recorder, which is 0.7 to 1.2 s with no fault. Another client may
  have had a write accepted within a gap.
- **Self-test.** After each run, the checker must report 14 corruptions of the recorded history, such as a lost write, a reapplied write,
  an applied refusal and a stale read. It always did.

## Schedules

Each ran once on `c373c5b`, in this order. A silent death is a partition followed by a power cut.

| Three feeds | Longest outage |
|---|---|
| An owner pauses for 8 s, and the bucket is limited to 300 writes and 500 reads a second | 1.9 s |
| Storm: five nodes die silently, the controller and one whole replica set among them; the paused owner wakes | 2.9 s, also for the 68 shards that lost an owner and a follower. Three replicas after 3.8 s; unflushed age at most 1.6 s on running nodes |
| Three of them are declared dead after 27 s; then all five restart | The 51 shards that had lost all replicas waited, named those three, and served 6 s after the declaration |
| Two racks of one feed (20 nodes) die silently | Median 3.2 s for the 1,328 shards that lost their owner, longest 7.5 s |
| Then each node of a third rack gets 40 Mbit/s to the rest, for 25 s | 8.3 s; 103 shards over 5 s |

| Two feeds | Longest outage |
|---|---|
| PUTs take 2 s, for 20 s | 1.1 s. No `buffer_full`; unflushed age at most 3.0 s; 108 PUT/s |
| The bucket fails, and later hangs, for 12 s | Acknowledgements stopped after 4.0 s, and all shards resumed 2.2 and 3.6 s after its return |
| One node cannot send and another cannot receive, for 17 s | 2.6 s |
| 13 nodes and a recorder are cut off for 17 s, but reach the bucket | 3.5 s, also for the 161 shards that lost an owner and a follower |
| At 180,000 writes/s the hottest shard's owner loses power, and 8 s later one of its followers pauses for 8 s | **20.4 s for that shard**; 2.3 s for all others |
| One feed (30 nodes) dies silently, the controller among them | Median 8.0 s for the 2,106 shards that lost their owner. **98 over 15 s, longest 29.7 s.** None waited; three replicas after 16 s |
| PUTs take 2 s again, until the final cut | 3.9 s |

## Promises

The two runs recorded 3,993,087 acknowledged writes (167,820 by HTTP), 3,573,676 reads and 16,651 exports.

| Promise (brief, README, guarantees, API) | Result |
|---|---|
| P1: an acknowledged write survives while one acknowledging replica does | Kept. The only loss before the final cuts was 73 writes of shards whose three replicas died together, all from their last second |
| P1: it is flushed within 5 s, and then survives anything | Kept: the cuts lost 8,774 writes, the oldest acknowledged 1.09 s before. The age passed 5 s only on paused or cut-off nodes, and while the bucket was down |
| Such a loss is recorded | Kept: 51 reports for the 51 shards of the storm, and none for any other fault. A cold start reports every shard, which proves little |
| P2: reads see acknowledged writes, in one order; revisions are not reused | Kept |
| Batches are atomic, and an export is one revision | Kept |
| Conditions hold | Kept: 488,667 conditional writes applied, each directly after its revision; 511,518 failed, and none without a conflict was found |
| A retry applies once, and returns its first result | Kept: 179,102 writes were acknowledged after a retry, and 257,286 repeated |
| P3: a refused write never appears | Kept: 86,461 `buffer_full`, 13,324 `unavailable` and all failed conditions are absent. Of 80,668 unknown outcomes, 52,129 applied |
| While the bucket is down, writes are refused within 5 s; 2 s PUTs refuse nothing | Kept |
| P4: a stale owner overwrites nothing | Kept, as far as the audit shows, with paused owners and with a minority that reached the bucket |
| P5: a shard whose owner dies accepts writes within 15 s | **Violated**, [below](#the-p5-violation). Also missed by shards that lose all replicas, as the guarantees allow and the brief does not |
| A waiting shard says for whom, and resumes when they are declared dead | Kept |
| Each acknowledged write is on two feeds, if there are two | No write was lost with a feed, but see [below](#on-the-final-commit) |
| A node stays within `--memory-limit` | Kept: the highest sampled RSS was 4.8 of 5.9 GiB |
| Brief: a dead node's shards serve again in seconds | Medians of 1.6 to 3.2 s; 8.0 s after a feed's death. A cold start was ready after 12 and 26 s |
| Brief: a post is saved in under 20 ms | Met at the median (9 to 10 ms with no fault), not at p99 (33 to 38 ms), on this network |

## The P5 violation

### On the final commit

Both long outages of the two-feed run point to one node, which had inherited the hottest shard. It was never marked down. It sent up to
100 MB/s, up to 81 MB/s of that to the bucket, and refused up to 27,000 writes a second while it acknowledged 2,000 to
21,000. After the feed died it held 103 shards in `recovering`, and 16 of them still after 30 s. I infer that uploads and clients'
retries crowd out replication on its link; a node that acknowledges 1,000 writes a second is not evicted. The first 7 s of every shard's
outage passed before the new controller wrote a map.

The same two-feed schedule ran on five commits, once each. It found no violation of P1 to P4 on any.

| Commit | What it added | Hottest shard | Shards over 15 s after the feed's death | Longest |
|---|---|---|---|---|
| `d8afbfb` | eviction of slow nodes | 34 s, then 47 s* | 184 | 41 s* |
| `1fc3bf6` | a shard's log is bounded at 48 MiB; paced checkpoints | 68 s | 117 | 32 s; 3 waited* |
| `63b403a` | a retry budget in the client | 7.8 s, then 49 s* | 9 | 41 s* |
| `fc669e0` | busy owners are not evicted; shorter stream reads | 12 s, then 50 s* | 16 | 41 s* |
| `c373c5b` | bounded compaction, delayed after a takeover | 20 s | 98 | 30 s |

\* Still unwritable at the final cut. A gap that began before the feed's death is not in the count, which includes waiting shards.

Before the last commit, each new owner of the hottest shard was marked down within seconds, and the shard went through up to 14 epochs
without settling. That cascade is gone. I blamed, in turn, the new follower's gap, a retry storm, evictions with whole-stream reads, and
compaction. Each was an inference from logs and memory growth, and no fix removed the violation. Single runs cannot rank the commits.

On `1fc3bf6` and `fc669e0`, 27 shards had their owner and a follower on the feed when it died, after earlier failovers and rebalancing.
Three and one of them waited, because the survivor was marked. So for a while a write can be acknowledged on only one feed. No shard was
in that position in the final run, but nothing was changed to prevent it.

### The earlier violation

A previous check of `7c9d459`, with another recorder and `--memory-limit 2GiB`, saw 15 shards stall for 15 to 17.9 s after two racks died.
All had the same owner and followers, status called them `serving`, and no node was suspected. The diagnosis was that a busy shard
starved the others on a saturated link, and that a slow node was never evicted. I tried to reproduce it with bandwidth caps of 30 to 35 s,
under the load above and with that memory limit.

| Cap | Longest outage on `4bfab77` | On `240faff`, with the first fix |
|---|---|---|
| The hottest shard's owner, at 40 Mbit/s | 12.4 s | 3.9 s |
| The same node, at 10 Mbit/s | 4.2 s | 5.2 s |
| Two racks die, and one survivor gets 30 Mbit/s | 10.1 s | 8.7 s |
| Each node of two racks gets 20 Mbit/s to other racks | 14.9 s; 20 shards over 5 s | 8.6 s; 48 over 5 s |
| Two racks die, and a third gets 40 Mbit/s a node to the rest | 11.1 s; 257 over 5 s | 9.0 s; 51 over 5 s |

So caps gave stalls of 10 to 15 s, but none over 15 s, probably because they also delay heartbeats. The first three figures for `4bfab77`
have up to a second more of the recorder's pacing. In the fourth row the first fix evicted healthy nodes: ten were down at once, and eight
shards waited. `c2ad81d` changed whom it blames; I did not repeat that row.

## Not checked

False declarations of death, drains, clean stops, the `quorum` policy, clock jumps (the previous check covered them), the last holder's
flush, a bucket that loses replies or applies PUTs late, account deletion and erasure, size limits, TLS and tokens, damaged objects and
disks, `--buffer-limit` and a flooding account, 40 million stored accounts, the one-machine figures, and a real S3. Runs last 3 to 5 minutes,
so checkpoints by age and garbage collection were barely exercised. The unflushed age is the nodes' own figure, sampled; only the final
cuts test it from outside. The background's records are not audited.
