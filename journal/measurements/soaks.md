# Soaks of the simulator

A soak runs new seeds on one commit. A quarter of them are biased, from 1000000000 on. A seed replays only on its commit, so each fix was also applied to that commit, or has a scripted test.

| Commit | Seeds | Failures |
|---|---|---|
| `fa8951f0` | 9,000 | 5 |
| `82685606` | 36,000 | 7 |
| `82685606` | 3,171, all biased | 3 |
| `5471e472` | 9,050, all biased | 4 |
| About `4276df47` | 3,667, all biased | 2 |
| `7fa1dbc0` | 3,000 | 1 |
| `ec86927d` | 12,000 | 2 |
| `9e0187ab` | 3,000 | 1 |
| `b56e7142` | 10,000 | 1 |
| `8a4c214c` | 62,327 | 15, of which [11 are open](#open-at-the-last-soak) |
| `0a2061be` | 3,164, all biased | 10. Eight came from two new fixes, of [lost map versions](../bugs/lost-map-versions-go-unnoticed.md) and [pinned memtables](../bugs/cold-lookup-pins-memtables.md), and pass since their corrections |
| `2d609c47` | 4,000, all biased | 3 |
| `0c9e5fb1` | 3,000 from 91000000, none biased | 0. But `TestSeeds` failed with seed 641, because [duplicate entries split a log](../bugs/duplicate-entries-split-log.md) |
| `ce418cd6` | 3,587 from 91003000, and 913 biased ones from 1091003000 | [2](#open-after-the-changes-of-batched-reads) |

## Faults of the product

| Seed | Commit | Cause | Fix |
|---|---|---|---|
| 1081000631; 1070019271, 70029604 | `5471e472`; `82685606` | A node that had missed the finalization gave a final `invalid_argument`, for needing cluster version 5, to a write that a later owner had applied | Only an owner refuses that, once its peers have confirmed it. `TestOwnerThatMissedFinalizationDoesNotRejectAppliedWrite` |
| 1080000254, 1080002441 | `82685606` | [The expiry of history restarted an erasure](../bugs/expiry-restarts-erasure.md), which never ended | Its input stays until it ends |
| 70030668 | `82685606` | The manifest was rolled back past the end of a merge whose last range had no output. No unreferenced table showed that, so the next owner built on the old manifest | The absence of all inputs of an unfinished merge marks the shard corrupt. `TestManifestIsOldIfAllInputsOfItsMergeAreMissing` |
| 1080000033 | `82685606` | Three running processes of one node each had a vote in the cluster's time, so that node's wrong clock decided when records expire | Only a node's newest member counts. A process outside the map counts only while no member is heard. `TestClusterTimeCountsOneProcessOfEachNode` |
| 60058672 | `fa8951f0` | A queued heartbeat made the [cluster's time slow](../decisions/expiry.md#wrong-guesses) | A clock is read only with an echo |
| 1060055028 | `fa8951f0` | A member that was down at the finalization never got its capacity and boot ID into the map, and so had the typical weight | It reports them until the map has them. `TestNodeThatMissedFinalizationGetsItsWeight` |
| 1060051688 | `05d5e7ae` | [A sample of the write rate never expired](../decisions/slow-links.md#a-sample-that-never-expired) | `1967b6a0`. With only that change, the seed's trace is the same until the earlier eviction, and it passes |
| 1081003286 | `5471e472` | P5 with requests of up to 2 s. After three failovers in 11 s the log was in four streams, whose read took eight requests in sequence, or 12 s. Its checkpoint then had to free memory | Open, as [full nodes with slow GETs](../bugs/full-node-slow-gets.md) |
| 1070031213 | `82685606` | P5 after a minute of faults under heavy load. The log of several owners exceeded the node's 50,000 bytes, and was recovered in parts. The first took 9 s | Open. The guarantees name that limit only for a smaller node |
| 73002251 | `ec86927d` | P1 with PUTs of about 3.5 s, a tenth of which hang. A takeover's first writes are [not held](../decisions/brownouts.md), and both remaining replicas had a gap in their streams | Open. Holding those writes would add a PUT to P5, which has no time for it at that latency |
| 1073007377 | `ec86927d` | A needless loss report. A recovery [previewed](../bugs/seal-previews.md) a follower's stream from a listing that preceded its clean stop. The slot after that listing had been filled and collected, and so looked free | The preview reads the stream's bound too. With only that change the seed passes. `TestPreviewDoesNotEndAtCollectedSlot` |
| 74000275 | `9e0187ab` | A witness that had been falsely declared dead stored its answer after a loss report, whose epoch never committed. The next recovery had a follower's log, so it took the witness's entries, and they returned | [Fixed later](../bugs/late-answer-undoes-loss-report.md) |

## Wrong checks

| Seed | Commit | What the trace shows | The check now |
|---|---|---|---|
| 1060055386 | `fa8951f0` | P5 on a slow bucket. The shard acknowledged three writes after 12.4 s, which filled its buffer of 3,000 bytes before the probe's retry | Counts another write that the owner has accepted in the probe's place |
| 1070007069 | `82685606` | The same without any failure. The node had 30,000 bytes of memory, and gave each freed byte to one of its other shards | The same, for a write to any shard after the probe has met the node's limit |
| 1060055714 | `fa8951f0` | A consumer advanced throughout, and was at index 455 of 512 after its 60 s | Requires progress in each 15 s, however long the history is |
| 1070003513 | `82685606` | A switchover was refused for 5 minutes. The standby flushed 3,000 bytes in 2.2 s, less than its source took, because the run had slowed its PUTs after calibrating the load | Goes on halving the load while that refusal lasts |
| 1082001341 | about `4276df47` | A node of 30,000 bytes had taken writes for 21 minutes, and still merged 5 minutes later. It was idle after 13 | Adds the time to rewrite its tables twice, as for an erasure |
| 1082002902 | about `4276df47` | Not ready after 60 s. A returning node of 30,000 bytes downloaded the tables of all 16 shards, and had them after 80 s | Adds the same time after a pause during an erasure |
| 72002027 | `7fa1dbc0` | An owner held its refusal for the cluster version, adopted the finalization, and logged a later attempt first | Judges a refusal by the log at the attempt's arrival. That still fails seed 1081000631 |
| 70016146 | `82685606` | An erased value seemed to return. It was a request ID that ended like a marker's prefix, followed by the zeros of an import's key | Markers have digits of their own |

The change of P5 applies only in the phase with a slow bucket. Elsewhere the probe must still win against a flooding account.

The first misses of P5 had looked like a regression from the bound on checkpoints or from recoveries in parts. No log was recovered in parts, and no checkpoint was postponed in seed 1060059321.
A real node has 1.5 times its memtables' limit for other logs. A new scenario with that proportion keeps P5 with slow PUTs, but [not with slow GETs](../bugs/full-node-slow-gets.md).

## Open with the smallest limits

The first three seeds were at first exempted. An independent model review found those exemptions weaker than the checks that they replaced: one hid the miss with slow GETs, one let about
one seed in 12 pass on a slow bucket without any acknowledgement, and one could extend its own limit to 5 minutes. They are removed, so such seeds fail again.

| Seed | Commit | What the trace shows |
|---|---|---|
| 1060059321 | `fa8951f0` | P5 on a slow bucket. The shard served after 9.3 s, but its node had 500 bytes for other logs, and so none for the inherited one until its checkpoint |
| 1081006670 | `5471e472` | P5 on a slow bucket. Successive merge steps of 32,000 to 48,000 bytes each exceeded the node's whole memory. A real node's tables take a twelfth of its memtables' limit, or 1 MiB |
| 1081007903 | `5471e472` | A forced switchover missed 15 s, because its backlog needed six flushes of the same buffer |
| 75080145 | `b56e7142` | A handover missed 15 s while all six shards of the standby were catching up. Not traced further |

## Open at the last soak

The seeds of `8a4c214c` replay at `0177c01b`. These are fixed.

| Seed | Commit | Failure |
|---|---|---|
| 76088275 | `8a4c214c` | P4. The manifest was rolled back by one version just as the shard moved. No table was missing yet, so the next owner built on it. [The former owner](../bugs/former-owner-deletes-rolled-back-tables.md) read the next one's manifest, and then deleted a table that only its own last version had replaced |
| 1076047016 | `8a4c214c` | An owner that was marked down began its epoch from its log as a learner, after a later epoch had reported that log's last entry as lost. The check exempted only a dead owner, and [was wrong](../bugs/superseded-start-follows-loss-report.md) |
| 1076031929 | `8a4c214c` | P5. [Running processes stayed down](../bugs/older-process-stays-down.md) after their successors had died |
| 76008494 | `8a4c214c` | A forced switchover was refused, because [shards that served counted as recovering](../bugs/serving-shard-shown-recovering.md) |
| 1090003127 | `2d609c47` | P5. A recovery [followed a running writer's stream](../bugs/recovery-follows-running-writer.md) |

These are traced, and open. None lost a write or gave a wrong answer. No check was changed for them.

| Seeds | Commit | What the trace shows |
|---|---|---|
| 1090002113 | `0a2061be` | An erasure was unfinished after 112 s. [Each move of its shard restarted it](../bugs/moves-restart-erasure.md). |
| 1076031453, 1076067070, 1076071363 | `8a4c214c` | A node owned one shard too many, because another was marked degraded. A twentieth of the frames was delayed on all links alike. Among four or five nodes, nine delays of one and none among the others can be chance. [Fixed later](../bugs/chance-degrades-small-cluster.md) |
| 1076007130, 1076087547 | `8a4c214c` | P5 after nearly all processes had ended, at cluster version 4, which has no previews. The operator's statements of death took 8 and 10 s of the 15. In the first the shard also moved once more |
| 1091002666, 76081994 | `2d609c47`, `8a4c214c` | P5 on a slow bucket, with 30,000 bytes for memtables and 500 for other logs. The log's fetch took 7.8 and 4.6 s, and the node was then [full until its checkpoint](../bugs/full-node-slow-gets.md) |
| 76066317 | `8a4c214c` | A forced switchover missed 15 s. The standby was still applying its backlog, about ten entries for each flush of its 3,000 bytes, as in seed 1081007903 |
| 1091000276 | `2d609c47` | A flood's calls were refused from 0.6 s after its start, by the rule for a lasting overload. Socket buffers of 2,000 bytes and a delay of 10 ms let the links carry about 150 entries a second, so the flood outlasted the burst that the queue accepts |
| 1076071931, 76089921 | `8a4c214c` | The same refusals, with the same delay and buffers of 100 and 2,000 bytes. Only those settings were compared |
| 1091000742 | `2d609c47` | An export timed out. With tables of 1,000 bytes its first page took up to 15 rounds of GETs, or 4.9 s of its 5, and each expired record repeats the attempt. Ending a late page at its next row did not make the seed pass |
| 1076083921, 1076087069 | `8a4c214c` | Exports that time out too, with the same tables and latency. Only those settings were compared |

## Open after the changes of batched reads

Both seeds fail at `0c9e5fb1` and `ce418cd6`. Neither lost a write or gave a wrong answer. An independent model review [found both checks wrong](../decisions/review-of-loosened-checks.md#two-seeds), and both seeds pass at `ce418cd6` with its corrections.

| Seed | What the trace shows |
|---|---|
| 91004897 | A forced switchover missed 15 s. The run allows for a standby that needs the source's tables, but decides that once, as the source's bucket fails. A manifest PUT that was in flight took effect 29 ms later, and its checkpoint at index 69 passed the standby's next index, 64 |
| 1091003060 | Status did not name a damaged segment, which its writer had deleted 0.2 s after the damage. A read failed instead, because the node's memory was too full to delete an expired record, as it had been before the damage. The check pauses the workload for a full node only if the code is `buffer_full`, and this one is `unavailable` |

## A path that no seed reached

At `6d5a4ee5`, `TestSeeds` failed with seed 1000001269. It goes on through biased seeds until it has reached every path, and none of 3,500 seeds had a stale owner serve after a false declaration.
That path had always rested on chance. The fault sequence `readFromDeclaredPair` now reaches it in 4 of the first 1,000 seeds, so the test no longer gets as far as that seed.

**The seed is still open.** It first failed on balance, after a [degradation by chance](../bugs/chance-degrades-small-cluster.md). With that fix, its cluster is not ready 60 s after a crash loop: the returning node
has 30,000 bytes of memory, and still fills its cache for the last shard, with two GETs of up to 500 ms at a time. All shards serve, and nothing is lost. The other 3,499 seeds passed with that fix.
