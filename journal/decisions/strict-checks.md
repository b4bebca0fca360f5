# Checks that exempt only what the guarantees name

## Problem

Each rare failure of a seed or a fault run had been answered with an exemption. Together they hid real defects:

| Exemption | What it hid | Now |
|---|---|---|
| P5 got 60 s more if the owner answered `buffer_full` | Request IDs alone could fill the memtable limit, and the node refused writes until they expired | The engine evicts IDs. The bound is 15 s |
| The same | Nothing: the probe used an account that the load flooded | The probe has its own account |
| A silent pair was restarted if its shard had just lost its witnesses | With five nodes left, a map took all witnesses away | Four or five nodes keep one witness. Nothing is restarted |
| Small download windows were not drawn with a slow bucket | Recoveries read streams several times | They are drawn. Their bound was 30 s until [ranged reads](segment-directories.md), and is 15 s |
| No cache | All of the cache | Three seeds in four have one, most with a disk that outlives processes and is damaged |
| The checker's test ignored time bounds, and `random` exempted all shards once two faults overlapped | Any slow failover | Only shards that may wait, or on which no holder can flush |
| A history that overlapped a permitted loss could fail in any way | Stale reads and further losses | It is checked again without the results that depend on the loss |

One function, in `internal/testing/guarantee`, says for both tools which shards may wait.

## Exemptions that remain

A model that did not write them reviewed each.

- **A planned move in flight.** Under the quorum policy both followers fell silent, and 180 ms later a map made one of them the
  owner. The controller now needs recent reports for a planned epoch, but a death can always fall between a report and the PUT. So each
  configuration that is stored before the first silent node is marked down counts for who may wait.
- **A recovering owner dies too.** Rolling kills 2.8 s apart hit four successive owners of a shard whose followers had evicted its log,
  each before its recovery ended. P5 counts from each owner's death, so the shard was unwritable for over 15 s in all.
- **Balance with two feeds**, if one has a single rack or node. Placement then permits owners on only one feed.
- **A process that starts on a just emptied bucket** finds no evidence of the cluster, so that is not drawn.
- **Erasure of late objects.** An object is exempt if its PUT applied after the sender had stopped waiting, or had been replaced. Only a later
  sweep finds it, and a seed is shorter than their interval. Stored answers were at first left out of the sweep; now it deletes those of a stopped process,
  and a running one repeats its own deletion. Overwriting them with empty answers would need no timer, but equal contents have equal ETags.

## What the stricter checks found

| Symptom | Rate | Cause |
|---|---|---|
| A deleted account exists again, with no records | 1 seed in 15,000 | A table of heads held the account's row outside its bounds, so the erasure skipped it |
| Hedges are resent at wire speed for ever | 1 seed in 2,500 | A full witness dropped one frame and rejected the next as a gap, and the owner rewound at once |
| One seed took 67 GiB | 1 in 5,000 | A recovery restarted without delay, and each restart queried every peer. The simulator now bounds events |
| An isolated minority blocks shards | 1 in 5 of those seeds | The old controller issued no epoch while all replicas were down |
| A cold start takes over 15 s | 1 in 1,700 | Recoveries could use only the followers' memory while the memtables were empty |
| 1.63 MB of entries under limits of 1.3 MB | a script | Followers evicted only once a tick. 1.34 MB remain if the buffer limit is lowered too, from inherited unflushed entries |
| Checkpoints stop for ever | 1 in 100,000 | A manifest conflict cancelled the retry of a failed first load |
| A planned move never ends | 1 in 60,000 | Each checkpoint made the next owner's cache count as cold again |
| A newly added survivor takes up to 6 s | 3 of 10 trials on real processes | Shards that asked for a stream milliseconds late waited for a second pass, and tails were read in sequence. Fixing both cut the median from 3.9 to 3.0 s |

## Wrong guesses

- *A lost write can be treated as one with an unknown outcome.* A few seconds of them made the linearizability search time out. It is
  now treated as refused, which is also stricter.
- *A PUT that applies is always the node's doing.* A late copy of the cluster's first map applied to an emptied bucket. Such a PUT now
  counts as part of the damage.
- *A seed can be made cheap again.* It rose from 50 to about 85 ms on a busy machine, with a flat profile. Profile-guided optimization
  gained nothing (18.1 against 18.5 s for 200 seeds), and one processor for each process about 5%.

## Can the change stream's checks fail?

Four defects were planted. Skipping an entry, omitting a loss report and emitting before the flush failed seeds 4, 1 and 3. A reply
without the followers' confirmation passed 25 s of seeds on four cores, so it has a script, `StaleOwnerEmitsNoChangeOfDeletedAccount`.

## Results

About 470,000 seeds ran on a dozen successive commits, as fixes landed. None broke P1 to P4. Fifteen failed other checks:

| Seeds | Cause | State |
|---|---|---|
| 3472, 5164 | The checks required more than the guarantees | Corrected |
| 80858 | A recovery inherited a count of stream reads that included a cancelled one, and never ended | Fixed |
| 187566, 338422 | With `--declare-dead-after`, a cut-off process counted time before its map was stored, and then declared running nodes dead | Fixed |
| 252989, 355304 | With `--declare-dead-after 500ms`, the two sides of a lasting partition declare each other dead in turn | [Fixed](automatic-declaration.md) |
| 444193, 446607 | With `--declare-dead-after`, a minority declared the running majority dead. Status was still ready, and writes were lost under a report | [Fixed](automatic-declaration.md) |
| 416680 | In a cluster of three, an owner whose links carried 1,000 bytes a second was not evicted within 15 s | [Fixed](slow-links.md#a-quarantined-follower) |
| 94983, 108345, 229360, 262587, 266214 | Serial downloads, through a window of at most 3,000 bytes at 500 ms, miss their bound | [Ranged reads](segment-directories.md) |

On real processes, on a busy 32-core machine:

| Scenario | Result |
|---|---|
| `lagging-survivor`, 100 trials | All passed. The longest outages were 2.8 s (slowed), 4.4 s (newly added) and 3.2 s (paused) |
| `isolated-minority`, 21 trials | All passed, in at most 8.7 s |
| `successive-deaths`, 15 nodes at 3,000 writes/s each, 1 GiB each, gaps of 2 and 20 s | 4 trials passed, in at most 5.8 s |
| The same with 4 GiB and 280 s of logs, gaps of 2 s, two runs | 7.9 and **17.3 s**; after a feed's loss, 13.4 and 11.3 s |
| The same with a [shorter stream span](stream-span.md), gaps of 2 to 20 s | 10 trials passed, in at most 1.5 s |

## Past states, erasure and floods

Seeds now compare exports at a past time and a rollback's differences with the model, search the bucket's bytes for the values of deleted
accounts, and flood one account. `--declare-dead-after` excuses a death only if the process was paused or had bucket faults while it was down.
About 110,000 ordinary and 130,000 [biased](simulation.md#cost-of-a-seed) seeds ran on successive commits. They found these defects, all fixed:

| Seed | Symptom | Cause |
|---|---|---|
| 1000028223, 1000036274 | Flushed entries are deleted after an emptied bucket is restored | A node sealed the empty stream, and then took the restored segments for garbage beyond the seal |
| 1000058640 | Kills 2.3 s apart lose acknowledged writes | The last holder became the recovering owner before it suspected anyone, so it flushed only by age |
| 2088595 | A rollback skips a record | After a loss had removed the cursor's key, the next key was taken for it |
| 76 | A past export has too old a revision | The last write before the time had left no row |
| 1000059627 | P5 is missed after an owner loses the bucket | The stall timeout and the eviction delay ran in series |
| 1000099643 | P5 is missed in a recovery | The seal passed 21 unlisted segments at two requests each |
| 1000021556 | A clean stop ends with an error | A learner's entries became due after its seal |
| 1000016065 | A deleted account stays in the bucket | A failed DELETE of stored answers was not retried |
| 1000002748, 1000059182, 1000090644 | `--wait-erased` returns early | A returned node did not know its relocated logs; stale routes omitted a node; a restarted process answered for its predecessor |

Ten of these twelve seeds are biased ones. These failures were the checks' own, and a second reader confirmed the first four corrections:

| Seed | The check had assumed |
|---|---|
| 6437 | That restoring the missing objects repairs an emptied bucket. A seal that raced with the removal must be overwritten too |
| 1000044598 | That a removed seal can be put back after a late segment has taken its slot |
| 1000058315 | That a rolled-back manifest is always detectable. If later versions only dropped tables, it equals the loss of those tables |
| 1000117829 | That no owner may start from a removed manifest, although it had recovered the whole log |
| 1000024807 | That an erasure takes 40 sequential requests, however many 1,000-byte tables it rewrites |
| 1000068837, 3171 | That a deletion, or the last row of a page, survives a reported loss |

The first flood never reached the admission window: a 1 MiB buffer refused it sooner, and a planted leak of half the window passed 200 biased seeds.
With 8 MiB, a leak of a tenth fails 10 of 30 floods.

All 30 scenarios of the black-box checker ran at `b36473d` with default flags, `random` for 10 minutes, on cores with a load of about 100. Only
`follower-fault` failed, on its p99.9 of 20 ms, with up to 102 ms. On quiet cores it passed, with 2.1 to 3.1 ms.

## A new follower as the only survivor

These repeats ran on 12 nodes and a busy machine. None lost a write.

| Scenario | Commit | Result |
|---|---|---|
| `isolated-minority`, 21 trials | `db11c9d` | Passed, in at most 8.8 s |
| `lagging-survivor`, 100 trials | `db11c9d` | **Failed.** One trial took 5.6 s, and left a write unflushed for 6.2 s. The others took at most 4.3 s |
| The same, two runs of 51 trials | `c65dea1` | Every shard was writable within 2.0 s (slowed), 3.4 s (paused) and 4.7 s (newly added). **Both runs failed**, because a write stayed unflushed for 5.02 and 5.31 s |

The slow trials are all "newly added": three replicas fail within 0.9 s, so the survivor has a gap and reads the owner's stream. That is five rounds of requests.
The 4.3 s of the first failure's recovery need more. The logs did not show why, but the code had two ways to a second pass, and `c65dea1` removes both: a recovery that just missed a
pass waited for its end, and the followers' streams were read before the manifest. 102 trials cannot prove that a failure of 1 in 100 is gone.

The late writes were on two paused replicas and on witnesses, which do not flush, so they reach the bucket only after the recovery. The guarantees allow that, but the checker does not, and we
left it strict. The new owner now [flushes the witnesses' entries](recovered-tail.md) while it reads the gap.

## A million seeds with these checks

Seeds 1 to 1,000,000 ran once, at 82 ms of CPU each, on successive commits as fixes landed. Nine failed.

| Seeds | Product code of |
|---|---|
| 1 to 378,500 | `c65dea1` |
| 378,501 to 438,800 | `345552e` |
| 438,801 to 651,900 | `a2259a4` |
| 651,901 to 660,700 | `0c0220d` |
| 660,701 to 1,000,000, then 1 to 185,400 again | `ec2b8f9` |

| Seed | Cause | State |
|---|---|---|
| 630461 | A node died silently with a hung PUT and a stored segment after it. While it is only down, no trim passes the gap, so that segment outlives the erasure's deadline | [Fixed](erasure-invariants.md#a-gap-in-a-silent-processs-stream) |
| 598802 | A full witness refused the start of the next epoch, which broke P5 | Fixed |
| 464373 | Erasure queries compared indexes, and overlooked an unacknowledged write on an abandoned branch of the log | Fixed by comparing positions |
| 140863 | The bucket was emptied while a process was joining, and its successor created a new cluster | The phase waits until all have joined |
| 201873 | The check's deadline left out the controller's 4 s between trims, and was missed by 0.17 s | It counts them |
| 458965 | The check of the change stream counted a deletion that was lost under a report | Corrected |
| 588467 | The simulated repair undid a manifest swap that its owner had built on | The swap is checked like any other |
| 757043 | Damage to a clean seal made the check take a stopping process for a running one | Corrected |
| 987624 | A paused former controller stored a relocated log in a collected stream | Exempt, like other late objects |

A model that did not write them reviewed the six changes to checks.

## A million seeds on one commit

Seeds 1 to 1,000,000 pass on the product code of `58ac960`. They took 35 minutes of 32 cores, at 61 ms of CPU each. Seed 256029 first failed, by a defect of the check: it
judged an erasure by its last poll, and the segment went after that, 47 ms before the deadline. `aef708a` searches at the deadline, and a model that did not write it reviewed that.
The seeds before that change ran again, so all million have passed with the same checks.

Before that, 1.6 million runs of those seeds and 98,500 biased ones, on 13 successive versions of the product, had seven new failures. Most changes give each
seed another path, so these were new samples. Three of them were ordinary seeds, so expect about two failures in the million after any such change.

| Seed | Commit | Cause | State |
|---|---|---|---|
| 903247 | `1fb2a0f` | A reload of the manifest overtook the reply to an erasure's swap, so `--wait-erased` returned before the replaced tables were queued for deletion | Fixed |
| 351430 | `794ef19` | A stream read that met a trim claimed memory for both a collected run and its relocated log. A recovery was queued again after its wait, and missed P5 | Fixed |
| 1000141867, 1000192707 | `530106c`, `17b9ed7` | An erasure that a stale owner's commit had superseded rewrote all its tables before it was rejected | Fixed |
| 1000220432 | `0a25df9` | A trim created a lower bound in a just emptied bucket. After the restore, collected segments counted as lost | Fixed by checking the map first |
| 1000232251 | `6c62e5f` | With early activation of an epoch, queued recoveries restarted or could not move, and missed P5 | [Reverted](recovered-tail.md) |
| 640570 | `530106c` | A simulated throttle outlived the repair on a closed socket, so a machine without power was heard for 15 s | Simulator corrected |

Seed 1000192707 also changed two checks, which a model that did not write them reviewed:

- The erasure's deadline is **looser** for seeds with little memory. It assumed one request for each table, but 10 KB of merge memory admit two tables at a time, and a deletion
  may wait for a running rewrite. It now allows two passes of an owner's tables through that memory.
- A cursor that passes erased writes counts as progress. One advanced 670 entries in a minute without a change.

`TestSeeds` once panicked in a seed that passed alone. The check of memory had followed a stale pointer into a pooled table builder that a concurrent seed was using. The race
detector confirmed that, and the check now skips builders, which hold no log entries.

P5 has the least margin when one node recovers many shards with little memory and a slow bucket. Seed 351430 recovered its last shard after 14.5 s even with the fix.

## Checks that changed after `423436e`

A model that wrote none of these changes compared them with the earlier checks, up to `6b2620e`.

| Change | Verdict |
|---|---|
| A difference after a deletion is `not_found`, in the storage model and the simulator | As strict: it is required, not only allowed |
| The simulator allows `cursor_expired` before the creation time | Nothing checked that time. It now must not move once a shard is placed |
| The simulator's erasure deadlines | Stricter for tables. That of the log counted the flush twice, and now does so once |
| HTTP helpers send `Idempotency-Key` only to writes | As strict: other tests require its refusal |
| The partial rollback's timeouts count as a fault | That hides refusals for 15 s, but the test retries no rollback and counts the records |
| A draining node may follow a shard that has no third replica; registrations of ended processes may be deleted | Both are the new behaviour, and no wider |
| A read of a damaged cache file may make two GETs | Keys and values are now apart |
| The hot account's backlog ran only against nodes with credits | Its rows without a cause run on the previous protocol again |
| Parking's tests, and most of the client window's | Ported with their bounds. Those of slow commits, of fair retries and of `top` among many accounts had no successor, and are back |
| The heap guard's test | Gone with the guard. The tests check only that the reservations add up; `qshard-check` compares resident memory with the limit |
| The merged harness, compared by its violations and limits | Each has a successor. A rejected write may now apply after all, but only with an unknown retry and a permitted loss |
| The admission window's tests | Deleted, and three failed on a fixed bound, as below. They are back in `link_test.go` with their bounds, and [the bound grows](flow-control.md#a-fixed-bound-in-flight) |

| One hot account on a modelled link | Adaptive window | Fixed cost |
|---|---|---|
| Another account's p99 at 100 MB/s | At most 20 ms | 21 ms, and in proportion on slower links |
| 20 MB/s, 0.7 s after a pause of 300 ms | No queue at a round trip of 30 ms | A delay of 242 ms there; no queue at 20 ms |
| 9,000 writes/s of 1 KB at a round trip of 150 ms | A backlog of 2 s drains in 12 s | It never drains: 2 MiB in flight allow about 3,600 writes/s. It does at 25 ms |

## The loosened checks, compared with the promises

A model that wrote none of the checks made each one strict, ran it with its phase forced, and kept an exception only if a promise names it or a known bug needs it.

| Check | Verdict | Now |
|---|---|---|
| P5's clock restarted at each owner's death in rolling kills | **The promise does not allow it.** It hid [a bug](../bugs/rolling-kills-restart-recovery.md) | Strict, except on the 500 ms bucket, until that bug is fixed |
| The log's erasure deadline counts the checkpoint age and the trims (seed 201873) | Not allowed with settings that a node accepts unchanged and without a warning | Those get `--erasure-delay` and no more. Shorter delays and longer ages keep the log's own bound |
| More time for many tables and little merge memory (seed 1000192707) | Allowed: the delay holds only if a node can rewrite the tables in a quarter of it, and the allowance is 0 below that | Unchanged |
| 15 s more for an erasure if a replica ends | Allowed: the shard must serve, and a move starts its erasure again | Unchanged |
| Late PUTs, at the deadline | Allowed: the guarantees give them bounds of 10 minutes to 6 hours. Scripts check the sweeps | Unchanged |
| Late PUTs, at a reported erasure | Too wide: `--wait-erased` lists the bucket for them | Exempt only if they apply after the query, or are segments of a process that has left the map. An owner that started later does not list its stream: 8 of 4,200 seeds with rolling kills. The promise exempts that, and the guarantees now say so |
| Results after a false declaration | Allowed: it voids P2, and P1 for unflushed writes, under a loss report. Both tools need an operator's declaration, and the checker also the report | Unchanged |
| A deleted account's changes from a dead process | Too wide: it included deaths by `--declare-dead-after` and by restart | Only after an operator's declaration |
| `--discount-stalls` | Too wide: nodes that occupy the CPUs or the stand-in cause stalls too | The CPU time of the cluster's processes, divided by the number of CPUs, is not discounted. A stall from their disk or memory use still is |

A new phase keeps a fault for up to five probes of P5, and kills an owner meanwhile: the controller's bucket requests fail, the cluster is split in halves, or a restarted
node cannot join. It found that [an owner without a lease kept its shards](../bugs/expired-lease-keeps-shards.md). Its first version also killed an owner just after an isolated
restart, and shards waited in 5 of 5,000 seeds. The guarantees allow that: the proof of the first death reaches nobody, so two replicas are silent.
With these checks 10,000 ordinary seeds passed, and 8,000 with the new phase or rolling kills forced. Random combinations of faults still need P5 only after their repair.

## Tests that were replaced after `e3f0aab`

The same model compared them with their predecessors, up to `e817f7b`, and a few later ones. Most only turn an expected failure into an assertion, or add one. These changed more:

| Test | Verdict |
|---|---|
| A resumed import after an unanswered account deletion | **Weaker, as the promise allows.** It required the later lines, and now requires a failure that names the account. A write in flight at a `kill -9` counts as a user's |
| An import after a loss report | Stricter: it no longer accepts `outcome_unknown`, and requires the line to resume from |
| Erasure queries share listings (`core/history_test.go`) | As strict. It no longer counts the owner's other tasks, but an unshared listing would answer early and fail the count of replies |
| Many reads over HTTP, with a timeout of 2 s in place of 1 s | As strict: both tests fail with the fix reverted |
| A sparsely polled cluster is ready | As strict. The predecessor failed with and without the bug, and its settings pass in the new test |
| A bad segment keeps no later one | Stricter, with two bad segments and a repair, but only for cluster version 4, as the guarantees say |
| A lost table beside an orphan; a cursor beyond a copy; a late table; a start on a copy with wrong clocks | Each was split into a fixed case and an expected failure. No case was dropped |
| Generations of an earlier release survive the catalog's loss | As strict. It also restores one, which needs `--allow-skipped-shards` |
| Small pages of changes need no slot | As strict, with changes that fill such a page, and a new bound on the time |
| `TestExportsCountSharedMemtableOnce` | As strict for clients that release a snapshot. It no longer shows that an earlier client's is freed in 10 s: that now takes the minute that the documents allow |
| `TestLoneStalledExportReadsEachPageOnce` | As strict: it still counts every page's query exactly, and leaves out only the release |
| `TestColdStartOnEarlierCopyExceedsRapidEpochs` | Stricter: it offers a real controller 10 moves a second in place of computing 3, and compares the epochs after each |
| `replica/pastreads_test.go` | Stricter: a past read must now also wait for its entry to commit |
| The golden peer frames | As strict for the decompressed map, and those of versions 2 and 3 are unchanged. The skippable frame is not compared; other tests cover it |
| TypeScript's `changes.test.ts` | Only helpers were extracted; no assertion changed |
| The real-process script for [an empty account's past export](../bugs/past-export-of-empty-account-changes.md) | As strict on stability: it requires 404 twice in place of 200 twice. But the behaviour is **narrower**: an account that existed without records now counts as absent. No promise required 200 |
| The real-process script for a lost segment after a trim | As strict, by reading it. Its final assertion is unchanged, and a second earlier segment lets the trim that it awaits happen. Its author saw it fail without the fix |
| The fuzzing of a backup's inventory | Gone with that format |

## Tests that were replaced after `93d0435`

Independent model testers of the fixes compared these with their predecessors, by reading.

| Test | Verdict |
|---|---|
| A flushed write in an epoch without a copy of the map | **Weaker**: it accepted a reported loss. [Proposals](../bugs/map-rolled-back-to-copy.md) now keep the write, and the rest is an expected failure |
| `planLosses` | As strict: its assertions and times are unchanged |
| The erasure exemption for segments of removed members | Allowed. It now follows the owner that reported the erasure, as the guarantees do; seed 10004439 at `1ba34404` had judged by its successor |
| The checker's audit of `has_more` | Stricter: it also reads one shard alone, which catches the mutation in every run |
| The controller's tests, `freezeMap` and `observeMap`, for proposals | Acceptable: they keep their assertions. `checkObjectVersion` exempts all proposals, but checks the map itself |
| Cursors for now on a stalled shard | Stricter for this release's cursors. The expected failures for earlier clients were dropped, and had to return |
| TypeScript's `restart.test.ts` | As strict: only a scripted reply changed |
| A cursor beyond a bucket copy; a resumed import behind its unanswered writes | Stricter: both require the right result in place of a failure |
| The rebuild test declares its lost manifest as a fault; `TestColdStartWaitsLongerForMoreAbsentNodes` sets another field | Accepted: no assertion changed |
| The rollback of a map after a clean stop drops manifests | Allowed, but narrower. With a manifest the documented result is `data_corrupt`, which another variant asserts |
| The model of quorums counts a stopped witness as answered | Weaker, as the new rule requires. No recovery gives a witness that status |
| `serveLowerBound` | As strict for cluster version 4. Before it, the clock faults are a known issue again |
| `TestCursorOfEarlierReleaseWithinCopyContinues`, whose nodes announce version 3 | As strict for valid cursors. It caught three planted faults |
| `TestSweepDeletesAnswersOnlyOfSealedStreamThatNoShardNeeds`; the simulator's erasure check | Stricter: two more assertions, and one exemption fewer |
| `TestDecodedMapHoldsEachConfigOnce`; the map of `TestPeerFramesMatchGolden` | As strict: the limits and the golden files are unchanged |
| The restarts with slow PUTs, which share a helper | As strict: the same seeds, latencies and 15 s |
| `TestShardIsWritableAfterWitnessesDrainBesideSilentPair` under another bug's name | As strict, but that row hid the cause, so its own row returned |
| `TestChangeOmitsMarkerOfBackfill` | Weaker at 56b584bf, where it asserted a bug. As strict since 40779a32 |
| The account file and the runbook's rebuild, with names that start with U+FEFF | Each had lost its earlier input, and now runs with both |
| Two tests of the client's declarations, whose node first answers a dry run | As strict: the same timing and assertions |
