# Independent promise check

I am a model, and wrote none of the product. I checked commit `7c9d459` on separate virtual machines, with my own recorder and checker,
which use only package `client` and HTTP and are not in this repository.

**Result: no violation of P1 to P4, and one of P5.** After two racks died, 15 shards that had lost only their owner accepted no write for
15 to 17.9 s. The cause is not found. The run was not repeated.

## Method

60 nodes of 2 cores in six racks, 4,096 shards, and the stand-in with its default latency on 13 more machines. The network runs through
user-space tunnels, and processors differ by up to a factor of two. Before the first fault, write p99 was 26 to 41 ms, over the 20 ms target.

- **Background.** `qshard bench` offers 60,000 writes/s of 1 KiB, and 12,000 reads/s. It reads back a sample of its writes.
- **Recorders.** Four machines share one account in each shard. Each writes and reads each account about once a second. A write is a batch
  of a unique log record and two registers; about a quarter are conditional. Timeouts are 0.3 or 2 s. Three quarters of the unknown outcomes
  are retried under their ID, and a tenth of the acknowledged writes are repeated. One recorder also uses HTTP, and joins the minority in partitions.
- **Audit.** Every run ends with a power cut of all nodes under the recorders' load, a restart with empty caches, and an export of each account.
- **Order.** No operation may return a lower revision than one that ended before it began: exactly within a recorder, and with 10 ms of
  tolerance between recorders, whose clock offsets are measured before and after the run.
- **Outage** is a shard's longest gap between acknowledgements to three recorders. Their pacing adds up to about 1 s.
- **Self-test.** I corrupted a history with a lost write, a reapplied write, an applied refusal and a stale read. Each was reported.

## Schedules

Run A has three feeds and the first six rows, in that order. Run B has two feeds and the last row. A silent death is a partition followed
by a power cut (the storm) or by `kill -9` (racks and feed).

| Fault | Longest outage |
|---|---|
| Storm: five nodes die silently, the controller among them; the bucket allows 300 writes and 500 reads a second; a paused owner wakes | 3.6 s, also for the 51 shards that lost an owner and a follower. Three replicas within 9 s; sampled unflushed age about 1.5 s |
| One node is slowed to 8 Mbit/s with 100 ms of delay. Then ten nodes of two feeds and a recorder are cut off from the rest and the bucket for about 19 s | Of 284 shards that lost an owner and a follower, one waited (20.5 s) and status said for whom; the others 5.3 s. Nothing was lost |
| The bucket fails every request for 10 s | Acknowledgements stopped after 4.0 s. The longest gap was 9.0 s, so service resumed within about 3 s |
| Clocks jump by an hour, three forward and two back, and return | 1.6 s; no refusal for a clock |
| Six nodes and a recorder are cut off for 16 s, but reach the bucket | 2.9 s |
| Two racks of one feed (20 nodes) die silently | Median 2.0 s for the 1,549 shards that lost their owner. **34 over 5 s, 15 over 15 s, longest 17.9 s** |
| One of two feeds (30 nodes) dies silently | Median 5.3 s, longest 9.3 s; no shard waited |

## Promises

Run A recorded 2,120,024 acknowledged writes and 2,774,769 reads. Run B recorded 424,137 and 527,049, with no violation; a first attempt
never started, because I emptied the bucket under running nodes. The figures below are from run A.

| Promise (brief, README, guarantees) | Result |
|---|---|
| P1: an acknowledged write survives while one acknowledging replica does | Kept: none lost in any fault before the final cut |
| P1: it is flushed within 5 s, and then survives anything | Kept: the final cut lost 7,468 writes, the oldest acknowledged 1.02 s before it |
| Such a loss is recorded | Kept. A cold start reports all 4,096 shards, so this check is weak |
| P2: reads see acknowledged writes, in one order; revisions are not reused | Kept |
| Batches are atomic, and conditions hold | Kept: 164,290 conditional writes applied, each directly after its revision; 381,764 failed, each with a conflict |
| A retry applies once, and returns its first result | Kept: 221,556 acknowledged writes were sent more than once |
| P3: a refused write never appears | Kept: 123,989 `buffer_full`, 8,145 `unavailable` and all failed conditions are absent. Of 17,308 unknown outcomes, 942 applied |
| While the bucket is down, writes are refused within 5 s | Kept: 4.0 s |
| P4: a stale owner overwrites nothing | Kept, as far as the audit shows, with a paused owner and with a minority that reached the bucket |
| P5: a shard whose owner dies accepts writes within 15 s | **Violated** once, below. Also missed by shards that wait, as the guarantees allow and the brief does not |
| A waiting shard says for whom, and resumes when they return | Kept |
| README: shards serve again in about a second, or 1.3 to 1.9 s after a pause | 1.9 s after one pause; medians of 1.6 to 3.1 s when many nodes fail |
| Brief: a post is saved in under 20 ms | Met at the median (8 ms), not at p99, on this network |

## The P5 violation

All 24 shards with a gap of 12 s or more had the same owner and the same two followers, one of them new. The map had changed within 2 s of
the fault, and status called the shards `serving` after at most 7 s. Yet reads and writes timed out from 5 s to 17.5 s, and then completed
together. The owner logged nothing and suspected no live peer meanwhile; peers briefly suspected it at 20 s. My guess is a backlog on that
node's connections or an overloaded machine, which neither failure detection nor status notices. I have no measurement that confirms it.

## Earlier rounds, on a build from half an hour before

- With three feeds (2.9 million writes) nothing was lost, and the two racks cost at most 3.4 s. In the storm, 8 of the 34 shards that lost an
  owner and a follower waited until those nodes returned (39.6 s). When a delayed follower's peers were killed, 2 of 262 waited. Under load,
  100 to 500 shards are exposed at most times on this network, so waiting is not rare.
- A clock jump refused 102 writes as `invalid_argument`. `cc79e43` fixed that.
- My wrong guess: that the recorders' clocks agreed within 100 ms. They differed by 190 ms, which gave 52,000 false reports. Subtracting
  offsets measured afterwards left 12, early and within the clocks' drift in the three that I read. Every later run calibrates the clocks.
- In that round `bench --verify-all` read back 11.1 million writes with no wrong answer. It could not read 946, and ran through the final
  power cut. Later runs use its sample, for time.
- With two feeds (1.5 million writes) there was no violation, and the death of one feed cost at most 10.6 s.

Write rates on that build, from one 8 s step each, with a 5 s timeout. These are bursts with long queues, not sustained rates:

| Nodes | Highest offered rate with no failed write | Its p99 | Next step, which had failures |
|---|---|---|---|
| 6 | 70,000/s | 0.86 s | 110,000/s |
| 15 | not measured: the endpoint's node was not running, and I kept no log | | |
| 30 | 160,000/s | 0.12 s | 240,000/s |
| 60 | 240,000/s | 2.9 s (0.27 s at 160,000/s) | 340,000/s |

## Not checked

Declarations of death, drains, clean stops, the `quorum` policy, erasure and deletes, exports during writes, size limits, TLS and tokens,
damaged objects, a slow or hanging bucket, `--buffer-limit` and a flooding account, one-way partitions, the 180,000/s spike under faults,
40 million stored accounts, the README's one-machine figures, and a real S3. Runs last minutes, so periodic checkpoints and garbage
collection were barely exercised. Each schedule ran once on the final commit.
