# Independent promise check

I am a model, and wrote none of the product. I listed the promises of the brief and the documents, and checked them on separate virtual
machines with `internal/testing/promisecheck`. Run A was on `9ec7ae0`, and run B on `475e580`. Run C repeated A's schedule on `0cc7c75`, after the fixes for A's findings.

**Result: no violation of P1 to P4, of P5 as the guarantees limit it, of the change stream or of backups.** The longest outage without an exemption was 10.7 s.
**Two [findings](#findings) remain on `0cc7c75`**, both under repeated restarts: erasure from the log took up to 296 s with `--erasure-delay 3m`, and 3 of 128 rollbacks failed with an explicit error.

## Method

60 nodes of 4 cores in six racks, 4,096 shards, TLS and tokens, and the stand-in with its default latency on 17 more machines. Flags were the
defaults but for `--erasure-delay 3m` and `--checkpoint-age 90s`, so that checkpoints, merges and collection happen in a run of 8.5 minutes.
Traffic crosses user-space tunnels on the same cores, and processors differ by up to a factor of two.

- **Data.** A and B began with 1.5 million [aged](../docs/performance.md#reads-and-writes-on-aged-data) accounts, about 11 GB. C began with a restore of B's backup.
- **Background.** `qshard bench` offers 60,000 writes/s of 1 KiB and 30,000 reads/s. For the first 6 minutes, `aged load` adds 3,600 checked requests a
  second, and for 5.5 minutes `qshard-check record` adds concurrent histories for Porcupine.
- **Recorders.** Eight machines have one sequential client for each shard. A write is a batch of a unique log record and two registers, so the final
  export lists every applied write with its revision. A quarter are conditional, an eighth use HTTP, and one attempt in 16 has a timeout of 1 ms. Most unknown outcomes
  are retried, and some results are requested again later. A read follows each write. Each machine also consumes an eighth of the whole change stream.
- **Audit.** Each run ends with a power cut of all nodes under load. Three restart with empty caches, and the rest 6 s later.
- **Exemptions** follow from the injected faults and the placement before each, never from what status claims. A loss needs the death of its holders within 5 s, and a loss report.
- **Outage** is a shard's longest gap between acknowledgements. It is an upper bound: it includes the client's pauses, its failed conditions, and its
  2 s timeouts at dead HTTP endpoints. Without a fault it is 2.1 to 2.5 s.
- **Self-test.** `go test ./internal/testing/promisecheck` corrupts a correct recording in 25 ways, and each must be reported under the right promise.

```sh
promisecheck record --endpoint $NODES --partition $I --partition-count 8 --duration 9m recorded    # inject faults meanwhile
promisecheck audit --endpoint $RESTORED_NODES --backup-start $TIME recorded restored               # optional
promisecheck audit --endpoint $NODES restored audited
promisecheck check audited faults.json --erasure-deadline 3m                                       # faults.go defines the file
```

## Schedules

A silent death is SIGSTOP, followed after about 20 s by SIGKILL and a restart. A backup, its restore and `verify` run beside the faults, and three further machines serve the copy.

| Three feeds: longest outage | A | C |
|---|---|---|
| Two racks cannot reach each other | 7.0 s | 6.7 s |
| Three nodes cannot send to 25 others | 8.8 s | 8.7 s |
| 13 nodes, among them two whole replica sets, reach only the bucket and the clients | 10.7 s | 8.9 s |
| Storm: five nodes die, with two pairs of replicas; a paused owner wakes; 300 bucket writes and 500 reads a second | 6.8 s | 6.2 s |
| A shard's three replicas die 4 s apart | 5.6 s | 6.8 s |
| An owner and a follower die while the other follower is paused for 0.6 s | 4.8 s | 5.7 s |
| 20 nodes are killed and restarted, 3 s apart, during the rollbacks | 3.1 s | 2.9 s |
| Four clean restarts, each once `/readyz` passes | 2.5 s | 2.6 s |
| One shard's manifest is deleted and all tables of another are overwritten, for 40 s. After the repair | 4.2 s | 6.2 s |
| A replica set pauses for 18 s. Its shards wait (69 and 67), and status advises resuming it. Outside that wait | 4.8 s | 4.8 s |
| The bucket hangs for 12 s. After its return | 3.9 s | 4.1 s |
| PUTs take 2 s, until the power cut | 2.6 s | 2.1 s |

| B: two feeds | Longest outage |
|---|---|
| A shard's three replicas die 2 s apart | 5.3 s |
| 5% each of bucket errors, lost replies and late PUTs, and 3% of conflicts and truncated GETs; an owner and a follower die | 5.2 s |
| One node gets 20 Mbit/s; later one loses 30% of its packets | 6.7 s; 4.4 s |
| A paused replica set is falsely declared dead, and resumes 20 s later | 8.1 s, outside the wait for the declaration. All three exited within 1.5 s. Their last 0.8 s were lost, under reports |
| One feed (30 nodes) dies at 180,000 writes/s; 8 s later another node does | 9.7 s; 10.7 s |
| A node, at first the controller, restarts 12 times, 3 s apart; a node is drained | 2.5 s; 2.1 s |
| The damage of A, and both owners restart with empty caches | 2.6 s after the repair |
| The map is deleted, and 36 s later the copy that status names is put back | Writes were refused, and resumed within 2.9 s |

## Promises

The three runs recorded 12,814,027 acknowledged writes, 13,969,829 reads, 2,069,728 repeated attempts, 846,252 failed conditions, 116,811 refused writes and 13,026,773 changes.

| Promise | Result |
|---|---|
| P1: an acknowledged write survives while one of its holders does | Kept. Writes were lost only in the power cuts and under the false declaration |
| P1: it is flushed within 5 s, and then survives anything | Kept as far as clients can see: no lost write was acknowledged over 0.9 s before its fault. The reported age passed 5 s on paused nodes, while the bucket hung, and on the node with 20 Mbit/s |
| Every loss has a report | Kept. A cold start reports every shard, which proves little |
| P2: reads see acknowledged writes, in one order; revisions are not reused | Kept |
| Batches are atomic, an export is one revision, and conditions hold | Kept |
| A retry applies once, and returns its first result | Kept |
| P3: a refused write never appears | Kept |
| P4: a stale owner overwrites nothing | Kept, as far as the audit shows |
| P5: a shard is writable within 15 s | Kept, but for shards with three silent replicas or a damaged object, and while the map was missing. The guarantees name these; the brief's P5 has no exceptions |
| The change stream has each stored write once, whole and in order, and no other | Kept, live, across the power cut, and in a replay of 128 shards from history |
| A deleted account is invisible at once, and only its deletion stays in the history | Kept for 128 accounts a run |
| Its bytes leave the tables within `--erasure-delay` | Kept: a search of all objects for a marker, in the 18 s after the deadline, found it in no table. It did find the control accounts' |
| They leave the log after `--checkpoint-age` and about a minute | **Missed** under restarts; see [below](#findings) |
| A rollback restores the past state, a dry run changes nothing, and a racing write stays | Kept by all that ran. **5 of 384 failed** with `unavailable`, and changed nothing |
| A backup holds a prefix of each account, with all that was flushed at its start | Kept for all 4,096 recorded accounts. Each copy passed `verify`, had no loss report, refused the source's cursor and gave higher revisions |
| Damage gives `data_corrupt` and no wrong answer, is named within 30 s, stops no other shard, and ends with the repair | Kept. `verify` named every damaged object. In A, status showed the tables' damage after 3 s and the manifest's after 19 s |
| A cold start in any order serves within 30 s; a node stays within `--memory-limit` | Kept: ready at most 20 s after the last start, and at most 7.3 of 11.8 GiB |
| Brief: a post is saved in under 20 ms | **Missed at the tail** on these machines: during A's faults, 8 ms at the median and 34 ms at p99, with 5.6% over 20 ms |

The other tools permit no loss. In B they reported missing writes, and every example that they printed was from the last 0.8 s of the falsely declared nodes.
In A `qshard bench` read across the power cut, and its examples were from the last 0.6 s. Porcupine passed in A and C, and C's `bench` found no wrong answer.

## Findings

1. **Erasure from the log was late.** With a documented bound of about 150 s, 100 of A's 128 deletions took over 180 s, and the longest 382 s; in B, 107 and 378 s. The
   bytes really were in log segments. Each takeover restarted a shard's checkpoint age, which `1417071` corrects, and a dead process's stream is collected only whole.
   In C, 14 took over 180 s, and the longest 296 s. The guarantees now say that a stop can double the time, which covers that figure but does not remove the cause.
2. **A rollback gave up on a failover.** Two of A's 128 failed with an explicit `unavailable`, "not serving when the rollback began". I blamed the start's wait of 3 s for a shard,
   which `5e8c721` raised to 15 s. That was wrong or incomplete: three of C's failed in the same way, although no shard's outage then exceeded 2.9 s. The cause is unknown. In both runs
   16 calls of `BeginRollback` and a consumer shared one client, while a node was killed every 3 s.
3. **`IsErased` waited for every stopped process's stream**, even one without the account. A rehearsal on one machine led to that; `9ec7ae0` corrects it.

**An error in the checker.** It first reported nine violations of order, one of a condition and outages of up to 20 s around B's declaration. It assumed that writes apply in the order of their first
attempts, but a lost write that is repeated under its ID applies later. It now orders replies by time, and the same recording has none of these; a reviewer checked the change.
The first checks of B and C also used incomplete lists of the faults, and reported the deleted map, the damage and the paused replica set as violations.

## The P5 violation

Three earlier checks ran for 2 to 5 minutes on empty clusters of 2-core machines. None found a violation of P1 to P4.

- `7c9d459`: 15 shards stalled for up to 17.9 s after two racks died, while status called them `serving` ([slow links](slow-links.md)).
- `c373c5b`: the hottest shard took 20 s at the spike, and 98 shards up to 30 s after a feed's death. That check blamed, in turn, the new follower's gap, a retry storm,
  evictions, compaction and uploads. Each was an inference from logs, and none of those fixes removed the violation; see the [causes](overload.md#causes).
- `2871f1b`: at most 7.4 s, except that up to 13% of the shards that lost an owner and a follower waited, because the survivor was marked. [Hedges](commit-policy.md)
  replaced marks, and no such shard waited now. Writes took 14 to 21 ms at the median and 66 to 88 ms at p99.

## Not checked

Commits after `0cc7c75`; the default erasure delay and checkpoint age, and the expiry of history; 40 million stored accounts; `quorum`; clock jumps; `--declare-dead-after`;
a clean stop of the whole cluster; small memory limits; damaged segments, foreign objects and copied buckets; erasure from disk caches; large or interrupted rollbacks;
a second backup, or one into another store; and a real S3. The background's records and the aged data are only sampled. Each schedule ran once on each commit.
