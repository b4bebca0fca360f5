# Independent promise check

I am a model, and wrote none of the product. I checked commit `2871f1b` on separate virtual machines. The recorder and checker come from
the previous check, with my additions. They use only package `client` and HTTP, and are not in this repository.

**Result: no violation of P1 to P4, or of P5 as the guarantees limit it.** The previous check's two violations did not recur: the hottest
shard's outage at the spike was at most 1.8 s, and the longest after a feed's death 7.4 s. **The brief's P5, which has no exceptions, is
missed** by shards that [wait for silent nodes](#shards-that-waited): 25 whose one survivor was marked, and 51 that lost all replicas.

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
- **Audit.** Every run ends with a power cut of all nodes under load (run D, with a clean stop), a restart with empty caches, and an export of each account.
- **Order.** No operation may return a lower revision than one that ended before it began: exactly within a recorder, and with 10 ms of
  tolerance between them. Their clock offset is measured every second, and drifted by at most 2.9 ms in a run.
- **Loss** is accepted only under a loss report, and within 5 s of the final cut, or of the death or false declaration of the shard's owner and a follower.
- **Outage** is a shard's longest gap between acknowledgements to one recorder, which is 0.7 to 1.3 s with no fault. Another client may
  have had a write accepted within a gap.
- **Self-test.** After each run, the checker must report 14 corruptions of the recorded history, such as a lost write, a reapplied write,
  an applied refusal and a stale read. It always did.

## Schedules

Each ran once on `2871f1b`. A silent death is a partition followed by a power cut. A and B are the previous check's schedules.

| A: two feeds | Longest outage |
|---|---|
| PUTs take 2 s, for 20 s | 1.4 s. No `buffer_full`; unflushed age at most 3.0 s; 108 PUT/s |
| The bucket fails, and later hangs, for 12 s | Acknowledgements stopped after 4.0 s, and all shards resumed 2.3 and 4.3 s after its return |
| One node cannot send and another cannot receive, for 18 s | 2.9 s |
| 13 nodes and a recorder are cut off for 18 s, but reach the bucket | 4.0 s, but **13 shards waited** until the partition ended (19.2 s) |
| At 180,000 writes/s the hottest shard's owner loses power, and 8 s later one of its followers pauses for 8 s | At most 1.8 s for that shard; 2.3 s for others |
| One feed (30 nodes) dies silently, the controller among them, which leaves 29 | Median 5.2 s for the 2,149 shards that lost their owner, longest 7.4 s for any. Three replicas after 12.5 s |
| PUTs take 2 s again, until the final cut | 1.2 s |

| B: three feeds | Longest outage |
|---|---|
| An owner pauses for 8 s, and the bucket is limited to 300 writes and 500 reads a second | 2.1 s |
| Storm: five nodes die silently, among them the controller, the hottest shard's owner and one whole replica set; the paused owner wakes | 3.0 s, but **12 shards with one survivor waited** for the restart (47.8 s). Three replicas after 4.1 s; unflushed age at most 1.6 s |
| The replica set is declared dead after 27 s; 15 s later all five restart | Its **51 shards had waited**, and served 6.4 s after the declaration (33.4 s) |
| Two racks of one feed (20 nodes) die silently, the controller among them | Median 2.2 s for the 1,391 shards that lost their owner, longest 3.4 s |
| Then each node of a third rack gets 40 Mbit/s to the rest, for 26 s | 5.2 s |

| C: three feeds | Result |
|---|---|
| Last holder: two replicas lose the bucket and die. The third reaches only the bucket, and dies 4.5 s later. All restart | Nothing lost; 13.8 s |
| A replica set and a recorder are cut off, but reach the bucket, and the three are falsely declared dead | They exited within 1 s. Nothing lost and no stale read; 10.3 s |
| 5% each of bucket errors, lost replies and late PUTs, and 3% each of conflicts and truncated GETs. The controller and the hottest shard's first owner die, and the next controller pauses | 3.1 s; unflushed age at most 3.8 s |
| Clocks jump by +1 h on ten nodes, -1 h on three and +90 s on two. One of them dies and restarts; the clocks jump back | 1.7 s; no `request_expired` |
| A busy node is drained; the controller and another node stop cleanly and restart | 1.5 s. The drain took 1.8 s, and the stops 3.1 and 3.3 s |
| An owner cannot reach the bucket for 20 s | 6.8 s; its shards moved |
| 48,000 more writes/s go to a hot account, for 15 s | 1.6 s for the recorders' accounts |

| D: three feeds, `quorum` | Result |
|---|---|
| An owner and a follower die silently, and restart 10 s later | 2.2 s; the 35 shards that they shared waited, as documented (15.5 s). One write was lost, under a report |
| 13 nodes and a recorder are cut off for 10 s | 2.4 s; 201 shards with an owner and a follower among them waited (14.0 s) |
| Two racks die silently | 2.7 s |
| SIGTERM to all nodes, under load | All exited with status 0 within 7.1 s. No loss and no loss report |

| E: two feeds | Result |
|---|---|
| No fault for 188 s | 61 PUT/s and 5 GET/s. The recorder's writes took 18 ms at the median and 66 ms at p99 |
| One feed dies silently at 180,000 writes/s, the controller among them, which leaves 30 | Median 2.9 s, longest 4.8 s; unflushed age at most 2.2 s |

A and B also ran on `e95f9ef`, which differs only in the check of one flag. They found no violation of P1 to P4 in 4.2 million writes.
The hottest shard took at most 1.5 s after its owner's death, the feed 7.3 s, the storm 2.7 s, the racks 3.7 s and the slow links 7.7 s; 5 and 3 shards waited with a marked survivor.
Ten seconds after that feed's death, **the unflushed age was 5.002 s on one running node**, and about 4.5 s on two more, with no fault injected
into the bucket. Nodes refused 186 recorded writes with `buffer_full`. 31 requests to the stand-in failed in those seconds, among them six segment PUTs
of those nodes, whose connections were reset. It may have been saturated; I did not establish that. On `2871f1b` a feed's death brought the age to 2.4 s.

## Promises

The five runs recorded 10,382,602 acknowledged writes (438,396 by HTTP), 9,044,237 reads and 42,771 exports.

| Promise (brief, README, guarantees, API) | Result |
|---|---|
| P1: an acknowledged write survives while one acknowledging replica does | Kept. Before the final cuts, 13 writes were lost with all three replicas, and one with two under `quorum`; all were from their last second |
| P1: it is flushed within 5 s, and then survives anything | Kept: the cuts lost 17,279 writes, the oldest acknowledged 1.31 s before. The age passed 5 s only on nodes that were paused or had no bucket, and once on `e95f9ef` (above) |
| The last holder flushes alone; a clean stop loses nothing | Kept |
| A loss is recorded | Kept: each lost write had a report. A cold start reports every shard, which proves little |
| P2: reads see acknowledged writes, in one order; revisions are not reused | Kept |
| Batches are atomic, and an export is one revision | Kept |
| Conditions hold | Kept: 1,270,207 conditional writes applied, each directly after its revision; 1,335,881 failed, and none without a conflict was found |
| A retry applies once, and returns its first result, with any clocks | Kept: 494,413 writes were acknowledged after a retry, and 660,807 repeated |
| P3: a refused write never appears | Kept: 82,261 `buffer_full`, 61,502 `unavailable` and all failed conditions are absent. Of 216,019 unknown outcomes, 152,831 applied |
| While the bucket is down, writes are refused within 5 s; 2 s PUTs refuse nothing | Kept |
| P4: a stale owner overwrites nothing | Kept, as far as the audit shows, with paused owners, minorities that reached the bucket, late PUTs and a false declaration |
| P5: a shard whose owner dies accepts writes within 15 s | Kept by every shard that did not wait: at most 7.4 s. [Missed](#shards-that-waited) by those that did, as the guarantees allow and the brief does not |
| A waiting shard says for whom, and resumes when they return or are dead | Kept, except that up to 247 shards named no node while the whole cluster stopped cleanly |
| A falsely declared process exits; a node stops within 30 s | Kept |
| Each acknowledged write is on two feeds, if there are two | No write was lost with a feed, and no shard waited for one |
| Limits of a value, a batch, a page and a request ID; a deleted account is invisible | Kept, in 14 probes of a cluster with no load |
| A node stays within `--memory-limit` | Kept: the highest sampled RSS was 4.7 of 5.9 GiB |
| Brief: a dead node's shards serve again in seconds | Medians of 1.2 to 2.9 s; 5.2 s when fewer than half of the nodes were left |
| Brief: a post is saved in under 20 ms | **Not met on these machines**: with no fault, 14 to 21 ms at the median and 66 to 88 ms at p99 |

The previous check measured 9 to 10 ms and 33 to 38 ms on another set of machines. I did not run its commit on these, so I cannot say how
much of the difference is the code's. A cold start was ready after 18 to 46 s. After run E it was not ready within 70 s: every account could be
read, but 2,051 shards were still misplaced.

**An error in the checker.** It first reported D's lost write as a violation, because it required a second report on the shard, which a final
power cut adds and a clean stop does not. The write was acknowledged as its owner and a follower were cut off, and the report names the revision
before it. I corrected the count and checked the same history again. From outside, I cannot tell whether the third replica held that write.

### Shards that waited

Under `in-sync`, a shard that loses its owner and a follower waits if the survivor is marked. Status showed that mark in every such case.

| Fault | `e95f9ef` | `2871f1b` | `c373c5b`, on other machines |
|---|---|---|---|
| Minority partition | 5 of 268 | 13 of 229 | 0 of 161 |
| Storm | 3 of 103 | 12 of 91 | 0 of 68 |

On these machines, marks are common and can be long. With no fault, status showed a median of 218 marked shards in run C and 35 in run E, and
the same shard in every sample for up to 78 and 30 s. The 9 ms that earn a mark are half of the median write latency here.

## The P5 violation

Two earlier checks found P5 violated by shards that did not wait. Neither found a violation of P1 to P4.

**`7c9d459`**, with another recorder and `--memory-limit 2GiB`: 15 shards with the same replicas stalled for 15 to 17.9 s after two racks died,
while status called them `serving`. The diagnosis was that a busy shard starved the others on a saturated link, and that a slow node was never
evicted. Bandwidth caps reproduced stalls of 10 to 15 s, but none longer. The first fix brought those to 9 s, but evicted healthy nodes until it
changed whom it blames ([slow links](slow-links.md)).

**`c373c5b`**: in schedule A, the hottest shard took 20.4 s at the spike, and 98 shards took 15 to 29.7 s after the feed's death. A ran once on each of:

| Commit | What it added | Hottest shard | Shards over 15 s after the feed's death | Longest |
|---|---|---|---|---|
| `d8afbfb` | eviction of slow nodes | 34 s, then 47 s* | 184 | 41 s* |
| `1fc3bf6` | a shard's log is bounded at 48 MiB; paced checkpoints | 68 s | 117 | 32 s; 3 waited* |
| `63b403a` | a retry budget in the client | 7.8 s, then 49 s* | 9 | 41 s* |
| `fc669e0` | busy owners are not evicted; shorter stream reads | 12 s, then 50 s* | 16 | 41 s* |
| `c373c5b` | bounded compaction, delayed after a takeover | 20 s | 98 | 30 s |
| `2871f1b` | [bounds on an overloaded node](overload.md); owners alone on their feed | 1.8 s | 0 | 7.4 s |

\* Still unwritable at the final cut. A gap that began before the feed's death is not in the count, which includes waiting shards.

That check blamed, in turn, the new follower's gap, a retry storm, evictions with whole-stream reads, compaction, and uploads that crowd out
replication. Each was an inference from logs and counters, and none of those fixes removed the violation; the [causes](overload.md#causes) were
limits on each iteration of the event loop, and unbounded stream reads. On `1fc3bf6` and `fc669e0`, rebalancing had also put the owner and a follower
of 27 shards on the feed that died.

## Not checked

A further death within 20 s of a feed's, where the guarantees say that P5 can be missed; partitions between only some peers; erasure; TLS and tokens;
damaged objects and disks; a small `--buffer-limit` or `--memory-limit`; `--declare-dead-after`; a full rolling restart; 40 million stored accounts;
the one-machine figures; and a real S3. Runs last 2 to 5 minutes, so checkpoints by age and garbage collection were barely exercised, and the
fault-free PUT rate omits them. The unflushed age is the nodes' own figure, sampled; only the final cuts and the last holder test it from outside.
The background's records are not audited.
