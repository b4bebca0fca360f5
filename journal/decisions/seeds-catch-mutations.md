# Making random seeds catch the removal of a rule

## Problem

With 20 safety and liveness rules off, 1,500 seeds still passed. [Scripts catch most mutations](mutation-testing.md), but each was written for its rule, and says nothing about unknown bugs.

`mutate --seeds` runs only seeds. It builds the simulator with each mutation, and compares each seed's outcome and trace hash with those of the unchanged code. A survivor that changes no
seed lacks a fault. One that changes many lacks a check, or another rule covers for it. At first, 250 seeds caught 90 of the 157 mutations of simulated code, of both classes.

## What helped

The counts are the seeds until the first failure. Each of these had survived at least 250.

| Change | Examples |
|---|---|
| **Invariants** for each step of the safety argument. A wrong answer needs several more faults after a broken rule; the step fails at once | `read_without_seal` 1, `supersede_on_commit` 1, `rule_02_base_from_one_follower` 3, `rule_10_answer_omits_runs` 3 |
| Checks of P3's refusals, and of a read from its client's side | `append_without_reachable_follower` 4, `no_buffer_limit` 16, `shared_read_takes_earlier_reply` 33 |
| The lease's argument, from the true times at which processes adopted maps | `lease_never_expires` 13, `minority_declares_dead` 113 |
| **Epochs that the controller would not choose.** Its policy prefers the replica with the whole log, which hides most recoveries | `rule_09_owner_continues_across_other_epoch` 16 |
| **Lasting conditions**, such as a partial network for each epoch. The cluster repairs an independent fault within a second | `follower_ignores_predecessor_epoch` 260, `delete_table_of_unknown_swap` 297 |
| Every fifth seed has one busy shard whose replicas keep ending | `rule_14_loss_ignores_stored_answers` 91, `rule_08_fall_back_to_lower_end` 424 |
| A start on a copy. The checkers follow one history, so a second run of the seed provides the discarded one | `accept-cursor-without-branch-epoch` 274 |

The changes were measured together, so the table names the one that the failure's message points to. Invariants gave most of the gain, and cost little time. Their price is that they restate the
protocol: a change to a rule must change its invariant.

## Result

Seeds caught 154 of the 210 safety mutations of simulated code. That is the union of runs with 250 to 1,000 seeds while the code was changing, and not one run. The next sections deal with the other 56.
Two of them were caught once, after 458 and 514 seeds, and then missed. 17 are rules of erasure. Most of those change many seeds without a failure, probably because its waits overlap and cover for each other.

The new seeds found six bugs: [a dead follower counted as reachable](../bugs/dead-follower-counts-as-reachable.md), [a brief ownership delayed a flush](../bugs/brief-ownership-delays-flush.md),
[timelines that did not rise](../bugs/unplaced-timelines-do-not-rise.md), an owner of cluster version 4 that kept its shards without a permit for PUTs, a survivor that skipped its check of a rolled-back map
after adopting one later version, and a foreign root of the map that was reported as a wrong shard count.

## The map, timelines and settings

23 of those survivors needed a cluster that no phase can give: one with other flags or an earlier map, or one that the checkers cannot follow afterwards. So 12 of every 53 seeds end with an **auxiliary
run** of a new cluster, mostly without load. It has its own random source, changes no other phase, and takes 15 to 70 ms of one core. Seeds now catch all 23, and none of the rules was redundant.
Each fails within the first 800 seeds.

| Run | Check | Mutations |
|---|---|---|
| A fork before the placement, beside a paused process, or with all clocks reset | No epoch of both histories has matching revisions. That fails before a write repeats one | `trust-paused-participant`, `place-copy-without-timeline`, `begin-first-timeline-at-next-epoch` |
| A node with the record of the discarded history, or of other clusters | It starts exactly when it may | `node_accepts_*` |
| A cursor at a time, or of version 2 | It expires, or returns the unseen write | `start-cursor-for-now-at-time`, `accept-cursor-of-version-2` |
| One process gets all frames but the maps | Its lower bound has passed the losses and cold starts before its entry | `give-lower-bound-beyond-map` |
| A rollback right after a commit | It is noticed in 3 s, and no tombstone replaces what is now the newest version | `poll_trusts_absent_number`, `root_hides_rollback` |
| A rollback with bad segments, or to a copy; a late commit of a lost number | One content for each version, and no refusal where a proposal has it | `cold_start_ignores_omitted_process`, `start_ignores_proposal`, `late_map_commit_is_trusted` |
| Differing flags, days of downtime, and a finalization under faults | No history is dropped, and the stored settings are as safe as each node's | `finalize-without-*`, `default-unknown-retention`, `expire-history-by-default-setting` |
| The retention changes during slow checkpoints | Each retained state matches the model | `retain-checkpoint-without-versions` |
| A backfill's deletions and queries, also at version 4 | A model of the changed keys; the released formats | `deletion-marker-*` |
| The store is reported as unsafe | No acknowledgement, swap or deletion | `store_violation_refuses_nothing` |

Most of these runs are narrower than the random faults: they fix the order of the steps, and draw the cluster, targets and times. `finalize-without-all-flags` took 218 runs with pauses and crashes, and 12 once one node's reports were dropped.

They found three gaps in the product. Each needs damage to the bucket or a copy, and all are fixed:

- **A pause between the GETs of one poll.** The poll reads `map` before the pause, and after it a lost number that the process's own late commit has created again. The process adopts that content. 4 of 1,481 runs. Fixed: a read that took 6 s reads `map` again before its result counts, and the run draws this again. Discarding such a result also passed, but no node would then learn of an update while all GETs take 6 s.
- **A bad segment hides its stream's bound.** If a rolled-back map omits a process whose only segments are below its bound, and the last is damaged or unreadable, the summary drops the bound's floors too, and the start goes on. 4 of 1,147 runs. Fixed: the summary keeps them, and the run draws this again.
- **A copy that is put back within about 2 s of the controller's pause.** Its reports have not expired, so it takes the ended processes for running, and begins no timeline. 2 of 500 runs. [Fixed](timelines.md#reports-from-before-a-pause).

## Erasure

Its 17 survivors did cover for each other, but none was redundant. Under an erasure delay of seconds, every wait ends before that for the expiry of PUTs. One seed of 25 now has phases of its own
(`erasureseeds.go`), and the others keep their traces. All 17 fail within the first 1,000 seeds. The numbers are the first seed that was seen to fail.

| Change | Mutations, without the prefix `erasure_` |
|---|---|
| **A PUT that the bucket would still accept counts as stored** at a final report, so no late delivery has to meet the right moment. Failing PUTs move the last expiry beyond the other waits | `precedes_expiry_of_tables` 87, `ignores_departed_holder` 87, `precedes_expiry_of_segment` 237 |
| The same, while the start of the next epoch cannot be flushed | `ignores_down_holder` 87 |
| The same in a bucket that ignores expiries, and for a while denies such PUTs | `denial_counts_as_expiry` 712 |
| In every seed: no PUT expires over a lifetime after the commit of a map that its sender lacks | `permit_precedes_its_map` 2 |
| **An erasure delay of 4 minutes**, under which a cache outlasts the PUTs. Caches cannot read the manifest, or a node returns with an old disk. Queries go on after the first report | `ignores_watermarks` 12, `failed_load_confirms_cache` 187, `keeps_unclaimed_files` 262, `ignores_successor` 512, `watermark_omits_unclaimed_files` 512 |
| DELETEs that are confirmed and not applied | `trusts_deletion` 137, `ignores_late_table` 212 |
| No read of the map succeeds, and each acknowledged write must still be flushed | `write_outlasts_permit` 12 |
| A late table, and then a pause of all processes, so that hours cost few events | `ignores_puts_of_previous_release` 262, `late_table_never_listed` 862 |
| Continual deletions at the shortest erasure delay | `availability_erasure_postponed` 487 |

Drawing each of six faults independently caught 13. The other four followed several changes together: more specific faults, and only one to three at a time, since each further one can delay the report until the missing wait has passed.
`availability_erasure_postponed`, `keeps_unclaimed_files` and `ignores_departed_holder` each failed in only 2 of 60 such seeds, so a change of the traces can move them beyond seed 1,000.

At cluster version 4 a process that is down repeats its PUT for ever. A report was wrongly blamed for an object that it had stored again during the query, which `late_puts` excludes.

**A bug.** The owner tested the expiry with an expired PUT and then a valid one. If a denial of both ends between them, a bucket that ignores expiries counts as enforcing them until the process ends,
and the reply omits `late_puts`. A second expired PUT now follows the valid one.

## Wrong guesses

Most first failures of an invariant were its own errors:

- A checkpoint can end at an inherited entry, which only a later epoch's start has committed.
- The checker may first see a start entry seconds later, in a late segment. It must keep every answer until then.
- Entries that a loss report names can return from a learner's log after a second loss. Only a witness is barred from bringing them back.
- With a duplicated address, the earlier process also displaces the later one.

Withholding PUTs throughout an erasure, and not only before it, caught none of seven further mutations in 300 seeds.

## Fault sequences

The survivors of replication, recovery and the lease each needed three to six faults in one order. A quarter of the seeds now begin with a sequence of `sequences.go`, which fixes the order and draws
the targets, the delays and the variant. The random faults follow in the state that it leaves. The choice has its own random source, so the other seeds kept their traces.
A sequence is closer to a script than a drawn fault is: it shows that the checks notice a broken rule under many settings and loads, but it finds an unknown bug only near that rule.

| Sequence | Mutation, and the first seed with that sequence that fails | Check |
|---|---|---|
| An unheard epoch replaces a replica's uncommitted entries | `durable_point_without_epoch` 2, `takeover_index_keeps_replaced_entries` 191 | New: a rejection names a durable entry of its sender's log. P2 |
| An entry is inherited across a stale owner's epoch, and becomes a witness's base | `rule_07_stale_end_links` 26, `rule_07_follower_does_not_link` 712 | P5. Enough answers |
| All replicas end after a hedge. The witnesses answer late, only after a loss report, or are never asked | `rule_07_loss_ignores_running_witness` 11, `rule_07_reported_loss_returns` 327, `witness_stores_no_overdue_entries` 140 | Existing ones, the first with a later deadline |
| A process goes down, up and down while most nodes miss the maps | `controller_trusts_relayed_fence` 46, `skipped_version_keeps_delay` 541 | A dead process holds no lease, now even if no shard needs it |
| A majority with a drained voter is cut off | `obsolete_voter_counts_as_dead` 18 | New: without earlier quorums, no majority can renew the lease of a process that is down |
| An owner that a majority confirms resumes dead, or reads an eviction that it cannot adopt | `paused_majority_revalidates_itself` 285, `unadopted_eviction_keeps_lease` 17, `divergent_map_keeps_lease` 99 | It gives no result |
| The map cannot be updated for over 30 s | `operator_request_never_expires` 4 | Every request has a reply |
| The results of tasks stall for longer than a checkpoint takes | `batched_condition_outlasts_checkpoint` 62 | P2 |

The sequences found no bug.

Two wrong guesses. A successor of the controller was expected to skip the maps that it had missed, but each refused PUT shows it the next one, so it skips only while its PUTs fail.
And the check of rejections failed for former owners that had never sent their start entry, whose base the checker cannot know.

## The last survivors

| Fault | Mutation, and the first seed that failed |
|---|---|
| The witnesses end after a new owner has fetched their entries, and its read of the gap fails | `rule_12_tail_not_flushed` 58. It had looked [redundant](recovered-tail.md) |
| In one seed of seven, a seal takes the slot of each collected segment of a sealed stream | `void_seal_accepted` 336 |
| A voter of a cut-off majority never learns that its clean seal is stored | `sealing_process_revalidates_map` 68, `sealing_process_counts_own_vote` 285 |
| Only a process that stops before it has joined runs at the creation or the finalization | `record-settings-without-member` 12, `finalize-without-member` 65 |
| A pause follows the listings of a check of the streams | `stream_check_covers_later_pause` 13, `rolled_back_map_keeps_lease` 13 |
| The bucket loses a number during a poll, or after it has refused a commit | `late_map_read_is_trusted` 7, `refused_commit_is_repeated` 14 |
| Streams are trimmed while DELETEs fail, and then damaged | `bad_segment_hides_bound` 5 |
| All other nodes restart during a pause of the controller | `trust-report-before-pause` 15 |

The pause in the check first caught nothing: with frequent checkpoints, a later bound showed the rollback even after an old listing. The first void seals also took slots beyond the real seal, which no recovery can.
`batched_condition_outlasts_checkpoint` needed no change, and failed seed 332.

One full run at f102a461, with 1,000 seeds, caught 238 of the 252 safety mutations of simulated code. Two of the others, both of timelines, have been caught since, and `successor_never_indexes` only costs time.
That left 11, and the later `preview_ignores_clean_seal`. All but two were rules of storage, which the workload's few short records never reach. Seven more auxiliary runs give them the data.
The counts are the failures in 12 runs.

| Run | Mutations |
|---|---|
| An account of 400 documents of equal length, with deleted ranges of about a block, overlapping reads, and a new owner | `loop_caches_partly_decoded_block` 10, `task_caches_partly_decoded_block` 9, `copied_block_has_values_of_next_block` 5, `batched_read_shares_older_view` 4 |
| An erasure is held while the account's later records merge | `erasure_rewinds_later_merge` 12 |
| A start on a manifest with heads | `commit_keeps_heads` 12 |
| A table list is replaced and lost, or has its predecessor's content | `table_list_is_never_deleted`, `table_list_is_not_repaired`, `table_list_is_not_verified`, 12 each |
| A clean seal takes a previewed slot while the witnesses are paused | `preview_ignores_clean_seal` 12 |
| An owner keeps asking for the activation of a replaced epoch, whose successor is paused | `activate_after_later_epoch` 12 |

`erasure_rewinds_later_merge` at first survived its own run: the validation of manifests stopped the damage, and only logged it. Every seed now fails on that log line, and on a PUT of a table or list without an expiry.

## A review of the checks

| Check | Finding |
|---|---|
| `mayServeWhenDead` | Any false statement, about any process, exempted a majority, even one whose voters had long ended. It now has to name a running voter of that majority |
| `findUnerased` | Its exemption for a process that is not up matches `late_puts`, but outlasted a later PUT of that key. And a report at cluster version 5 counted as final only if the client had the newest map. Both are stricter now |
| `RequireBalance` with unequal weights | Its limit of 1.75 shares and one shard is looser than the 1.3 for equal weights, and near the twice that the architecture states |

New seeds also showed five checks to be wrong. Each now exempts only the case that it misjudged:

| Seed | The check rejected |
|---|---|
| 51005377 | The death of a third process at a duplicated endpoint, which is as falsely stated as the first two |
| 51023244 | Four random bytes of a table that equalled the magic number of a packed block |
| 51028695 | An expired cursor from a falsely dead majority, which is one of the stale reads that P2 permits |
| 51037912 | The second deletion of a collected slot, which a late PUT had filled without its redactions |
| 197 | The creation of a first manifest after its rival was removed, as if the absent one were foreign |

[Previews](../bugs/seal-previews.md) moved two more. A witness's offer must now precede the preview, not the seal, and a loss report that a stored entry passes bars no witness.

An independent model review then went through these changes:

- Any process's preview had moved the deadline for offers, and had excused a report beside a clean seal. Now only that of the epoch's owner does.
- `RequireBalance` now allows 1.75 shares, rounded up, without the further shard. At cluster version 4, which ignores weights, it requires the 1.3 of equal nodes.
- That check can still fail. In 7 of 120 rolling kills with weights, all on four to six nodes with two or three feeds, the smallest node owned 4 to 7 times its share, and the largest nothing. The earlier limit rejects those too.
  That was the placement's way to give small nodes fewer replicas, and is [fixed](weights.md#spread-against-balance).
- Two tests of slow PUTs had gone from up to 48 seeds to 12, which [hid a miss of P5](../bugs/slow-puts-majority-restarts.md). They run 48 again.

## A full run

At `dd246352`, seeds caught 316 of the 341 safety mutations of simulated code. 254 of them had 1,000 seeds, 86 newer ones had 265, and `seek-beyond-cursor-version` was left out.
`batched_read_before_confirmation` failed seed 2. A later change to [brownouts](brownouts.md) added two survivors. No rule was redundant or reclassified.

| Auxiliary run | Mutations, and the first seed that failed |
|---|---|
| A record with 1,100 versions of both formats; a check of version 4's tables | `seek-skips-unseekable-versions` 35, `seek-beyond-past-version` 35, `seek-beyond-cursor-version` 141, `seekable-versions-before-upgrade` 8 |
| Records at the keys of future appends, without a cache | `append_overwrites_record`, `append_trusts_outdated_lookup`, `append_lookup_passes_found_key`, all 36 |
| A retried add after its checkpoint must get its sum | `checkpoint_drops_results` 37 |
| A log beyond the memory, which ends with uncommitted entries or a stop | `memory_part_ends_beyond_durable_point` 38, `memory_part_covers_stop_entry` 39 |
| The only node of a feed is starved. Each write must be on two feeds | `degraded_owner_hands_off_to_one_feed` 40 |
| A move right after the loss of a table list | `table_list_is_not_checked_for_move`, `table_list_repair_is_not_awaited`, both 41 |
| A shard's manifest and streams are lost | `preview_ignores_table_beyond_log` 42 |
| A divergent log, a new owner that loses its sources, and a stream that is collected during a recovery | `takeover_index_keeps_replaced_entries` 149, `rule_08_fall_back_to_lower_end` 44, `seal_without_bound_recheck` 45 |
| Two handovers that only a test had run, and slow flushes in a switchover | `handover_later_promotion_unchecked` 46, `handover_stop_needs_lease` 47, `handover_unforced_takes_unflushed` 27 |
| None; it needed more than 265 seeds | `handover_end_precedes_commit` 452 |

Six more were measured only with their new auxiliary run alone, where each failed within two runs: `standby_3_ignores_discarded_history`, `handover_timeline_ignores_source`,
`declaration_ignores_renewals`, `backup_trusts_late_heartbeat`, `fleet_follower_awaits_unheld_entries` and `fleet_follower_awaits_overdue_entries`. One seed of 53 has that run. All 53 are now taken, so a further run needs a longer period.

A second run, at `73366973` with 2,000 seeds, was stopped with 105 of the 389 safety mutations left. It caught 251, skipped 32 of code that is not simulated, and missed only `fleet_follower_awaits_unheld_entries`, before its run existed.
So no single run has caught them all. Catches by the random faults move with every change: `erasure_ignores_departed_holder` went from 312 seeds to 1,887, and `node_accepts_other_timeline` took 1,484.

Wrong guesses:

- An uncommitted end in one segment never splits a log, since a read keeps the newest fragment.
- Dropping all of a source's frames does not cut it off, because each reconnection clears the suspicion. That takes a partition.
- A lost table list was at first found by the owner's periodic check, which hid the check for a move.
- Seed 1000000735 had a superseded owner refuse a logged write with `invalid_argument`. The check was relaxed for it, since the client keeps the outcome unknown. That was reverted, because the owner can confirm its ownership first.

**Since [fixed](../bugs/lost-table-list-corrupts-shard.md).** An owner checks its table list when the shard gets a new successor or next owner, not at each move. If the successor's GETs of the list have kept failing, it counts as warm. A loss of the list and a clean stop then
leave the shard marked corrupt, in 24 of 24 runs.

**`precedesDamage`.** An independent model review found its last change to be stricter than before. But the function compared a PUT with the last damage of any object, and so exempted one whose sender had seen the damage of its own. It now takes that object's time.

## A further soak

One failure in the later seeds was a leak, which the fourth version has too. In seed 53017912 a node stopped following shard 0 as it began to follow shard 1. The new entry had no ID yet, so the search for
shard 0 found it, and the old claim was never released. `TestShardZeroIsReleasedWhenAnotherReplacesIt` covers the fix. These seeds had other causes:

| Seed | Commit | Cause |
|---|---|---|
| 52016785; 53004529 | `60b92e39`; `5e658c35` | A [check of the streams](../bugs/new-addresses-delay-recovery.md#the-fix) that had begun in an outage delayed the first map. Fixed |
| 53015265 | `5e658c35` | A healthy node of three was [degraded](degraded-nodes.md#two-errors-that-the-simulator-found) beside a restarting one. Fixed |
| 53017622 | `5e658c35` | The check was wrong. It accepted the diagnosis of a process that could not start only before its core existed, but a cold start is refused later. It now does until the process has joined. That error now also names the damaged bound |

[Later soaks](../measurements/soaks.md) have their own page.

## A full run with named tests

`go run ./internal/testing/mutate` at `a6c6a797` caught 450 of 453 mutations, in about an hour on 12 shared CPUs. Each of the other three named a test that no longer noticed it, and now has one that does.

| Mutation | Why it survived |
|---|---|
| `append_trusts_outdated_lookup` | The test's log grew before the lookup ran, and the lookup now follows that. The new test lets it grow afterwards |
| `stored_filter_hides_deletion` | The test's random data did not show it. The cause was not traced |
| `table_list_repair_is_not_awaited` | The test checked only the end of the move. The new one checks that the next owner waits |
