# Mutation testing and scripted scenarios

## Problem

Thousands of passing seeds prove nothing unless a broken protocol would fail them. The protocol's abstract model has a
counterexample for each rule, but the production code enforces some rules twice and others in another form.

## Choice

`go run ./internal/testing/mutate [PATTERN]` removes one rule at a time by a text edit in a build overlay. Switches in the
production code would have put dead branches into the protocol. A generic operator mutator was not tried: it cannot remove
a rule that takes two edits. Quoted text goes stale, so `go test ./internal/testing/mutate` checks in under a second that every
edit still applies; it has already noticed a moved epoch check.

Each mutant meets the 46 scenarios (`internal/testing/sim/scenario_*_test.go`, one seed), then 800 random seeds, then the unit tests,
until one fails. A full run takes about 8 minutes on four shared cores.

A scenario drives the production core, under the simulator's checkers. It asserts that it reached its situation, and ends
by reading every acknowledged write from the survivors and again from the bucket alone. Where it needs a particular
configuration it writes the map itself, because any map must be safe. `go test` runs each with 4 seeds, and all passed with
25 (`-scenario-seeds 25`; `-scenario-trace` prints the events). Names below lack the prefix `TestScenario`.

## What the first run missed

With only the scripts for public reports, for the model's counterexamples and for witnesses, 85 of 94 mutants were caught.
I had expected random seeds to cover the basic log rules. They did not: **a follower that never truncates, and one that
ignores its predecessor's epoch, both passed 800 seeds.** The damage shows only if that follower then becomes the last holder.

| Passed the scenarios and 800 seeds | What was added |
|---|---|
| `follower_ignores_predecessor_epoch`, `follower_never_truncates`\*, `replaced_entries_not_flushed`\* | `FollowerReplacesDivergentEntries` |
| `durable_point_without_epoch` | `DivergentFollowerSkipsToDurablePoint` |
| `owner_continues_across_other_epoch`, `highest_index_wins` | `OwnerReturnsAfterEpochThatItMissed` |
| `supersede_on_commit` | `EpochWithoutDurablePointSupersedesNothing` |
| `delete_table_of_unknown_swap` | `TableOfAppliedThenReplacedManifestIsKept` |
| `append_without_reachable_follower` | `OwnerWithoutFollowersRefusesWrites` |
| `epoch_check_admits_older`\* | `ReplyOfEarlierEpochDoesNotConfirmMark` |
| `manifest_read_after_first_stream_only` | A repair of its script: the survivor had learned the durable point, which hid the loss |
| `delete_table_of_later_epoch`\*, `activate_after_later_epoch`\* | Nothing |
| `epoch_check_admits_newer` | Removed from the table: see below |

\* A unit test caught it.

One more script passed for a wrong reason. Replies leave in order, so the duplicate in `RepliesWaitForUncommittedWrite` waited
behind its original whatever the rule was. It is now sent after the original has timed out.

Rules that are redundant or structural here, by reading and not by proof:

- **Frames of a newer epoch.** A reply carries the receiver's own epoch, so the new owner drops it. `answer_without_adoption`
  removes both fences.
- **Serving before the start entry commits.** Every reply waits for the end of the log, which includes the start entry.
  `read_before_commit`, `no_start_entry` and `durable_before_start_entry` remove the parts.
- **Activation after a later epoch.** An owner starts only on a map in which its own configuration is current and active, so
  the mutant merely activates the later epoch early. That costs availability, and only a unit test sees it.
- **Deleting segments out of order.** The bound is one number, and a deletion takes everything below it.

## Result

All 93 mutants are caught: 78 by scenarios, 12 by seeds and 3 by unit tests alone. The table names the most
specific failing test. The last column is the promise that the simulator's checker saw broken in one of the failing tests,
or "assertion" where only a test's own expectation failed. Seed numbers change with the code.

| Mutation | Caught by | As |
|---|---|---|
| `commit_without_follower` | `IdleShardSurvivesRestartOfEachFollower` and 34 more | P3 |
| `commit_counts_rejection` | `DryRunNamesRiskOfEarlierOwner` and 37 more | P5 |
| `epoch_check_admits_older` | `ReplyOfEarlierEpochDoesNotConfirmMark` | P3 |
| `follower_accepts_older_epoch` | `OwnerIsPausedDuringRead` and 1 more | P1 |
| `follower_acknowledges_gap` | `RepliesWaitForUncommittedWrite` and 9 more | P1 |
| `follower_ignores_predecessor_epoch` | `DivergentFollowerSkipsToDurablePoint` and 1 more | P2 |
| `follower_never_truncates` | `FollowerReplacesDivergentEntries` | P1 |
| `follower_truncates_matching_suffix` | seed 78 | P1 |
| `follower_accepts_after_stop` | seed 21 | exit |
| `no_start_entry` | `DeleteIsRepeatedAfterLaterOwnersWrite` and 45 more | P2 |
| `owner_continues_across_other_epoch` | `OwnerReturnsAfterEpochThatItMissed` | P1 |
| `read_without_confirmation` | `DeleteIsRepeatedAfterLaterOwnersWrite` and 44 more | P2 |
| `read_reuses_earlier_round` | `OwnerIsPausedDuringRead` and 1 more | P2 |
| `read_before_commit` | `RepliesWaitForUncommittedWrite` and 7 more | P2 |
| `duplicate_reply_before_commit` | `RepliesWaitForUncommittedWrite` | P3 |
| `duplicate_reply_without_confirmation` | `replica.TestDuplicateOfCommittedWriteWaitsForFreshConfirmation`; seed 724 did until the seeds changed, and then nothing | P2 |
| `no_rejection_entry` | seed 1 | P3 |
| `rejection_forgotten` | seed 4 | P2 |
| `request_id_ignored` | seed 4 | P2 |
| `request_id_not_read_from_tables` | seed 7 | P2 |
| `request_id_never_expires` | seed 11 | P2 |
| `appended_write_reported_as_refused` | `RepliesWaitForUncommittedWrite` and 11 more | P3 |
| `append_without_reachable_follower` | `OwnerWithoutFollowersRefusesWrites` | assertion |
| `no_buffer_limit` | `BacklogStaysBoundedAndDrains` | assertion |
| `no_unflushed_age_limit` | `BacklogStaysBoundedAndDrains` | assertion |
| `answer_without_adoption` | `UnfencedFollowerDoesNotAnswerRecovery` and 2 more | P2 |
| `one_follower_sufficient` | `SegmentIsDeletedBeforeRecoveryReadsIt` and 9 more | P1 |
| `skip_earlier_configurations` | `ReplicaRestartsBeforeMapAddsIt` and 1 more | P1 |
| `one_sealed_stream_sufficient` | `DryRunNamesRiskOfEarlierOwner` and 22 more | P4 |
| `skip_follower_stream` | `IdleShardSurvivesRestartOfEachFollower` and 19 more | P1 |
| `read_without_seal` | `FalselyDeclaredPairServesStaleRead` and 2 more | P1 |
| `highest_index_wins` | `OwnerReturnsAfterEpochThatItMissed` | P1 |
| `chain_ignores_epoch` | `OwnerReturnsAfterEpochThatItMissed` | P1 |
| `fall_back_to_lower_chain` | `RevisionsRiseAcrossRestoresFromBucket` and 3 more | assertion |
| `manifest_not_read_after_streams` | `DeleteIsRepeatedAfterLaterOwnersWrite` and 27 more | P1 |
| `manifest_read_after_first_stream_only` | `SegmentIsDeletedBeforeRecoveryReadsIt` | P1 |
| `start_without_activation` | `DryRunNamesRiskOfEarlierOwner` and 6 more | P1 |
| `no_loss_report` | `SegmentIsDeletedBeforeRecoveryReadsIt` and 2 more | P1 |
| `drop_log_on_removal` | `UnfencedFollowerDoesNotAnswerRecovery` and 11 more | P1 |
| `witness_commit_without_mark` | `IdleShardSurvivesRestartOfEachFollower` and 24 more | P3 |
| `witness_mark_effective_when_sent` | `ReplyOfEarlierEpochDoesNotConfirmMark` and 5 more | P3 |
| `witness_mark_on_one` | `ReplyOfEarlierEpochDoesNotConfirmMark` and 10 more | P3 |
| `witness_reply_ignores_counter` | `LateReplyDoesNotConfirmNewerMark` | P3 |
| `witness_ignores_counter` | `LateClearDoesNotEraseNewerMark` | P1 |
| `witness_accepts_older_epoch` | `ReplacedPairCannotMarkSurvivor` | P2 |
| `witness_drops_marks_on_adoption` | `MarkStaysUntilFollowerCatchesUp` and 4 more | P1 |
| `witness_drops_marks_on_removal` | `MarkStaysUntilFollowerCatchesUp` and 3 more | P1 |
| `witness_marks_of_any_epoch` | `MarksBelongToOneEpoch` | P1 |
| `witness_clear_early` | `ReplyOfEarlierEpochDoesNotConfirmMark` and 6 more | assertion |
| `witness_clear_without_requiring` | `FollowerIsRequiredWhileClearIsInFlight` and 1 more | P3 |
| `witness_mark_before_clear_stored` | `FollowerIsRequiredWhileClearIsInFlight` and 1 more | assertion |
| `witness_read_ignores_in_sync` | `ReplacedPairCannotMarkSurvivor` | P2 |
| `witness_not_asked` | `MarkStaysUntilFollowerCatchesUp` and 5 more | P1 |
| `witness_marks_ignored` | `MarkStaysUntilFollowerCatchesUp` and 4 more | P1 |
| `witness_one_sufficient` | `RestartedWitnessesDoNotAnswer` and 1 more | P1 |
| `witness_lowest_counter_wins` | `HalfStoredClearPrecedesNoNewMark` and 1 more | P1 |
| `witness_recovery_disabled` | `MarkOnOneWitnessCommitsNothing` and 6 more | assertion |
| `durable_without_commit` | `UncommittedFlushIsNotAnnounced` and 6 more | assertion |
| `durable_without_flush` | `DeleteIsRepeatedAfterLaterOwnersWrite` and 43 more | P1 |
| `durable_before_start_entry` | seed 3 | P3 |
| `durable_point_without_epoch` | `DivergentFollowerSkipsToDurablePoint` | assertion |
| `inherited_entries_not_flushed` | `OwnerWithShortLogDoesNotEraseFollowers` and 5 more | P1 |
| `replaced_entries_not_flushed` | `FollowerReplacesDivergentEntries` | P1 |
| `follower_never_flushes` | `LastHolderFlushesAlone` and 5 more | P1 |
| `follower_flushes_only_on_suspicion` | `UncommittedFlushIsNotAnnounced` and 4 more | P1 |
| `clean_seal_before_flush` | seed 21 | P1 |
| `supersede_on_commit` | `EpochWithoutDurablePointSupersedesNothing` | assertion |
| `supersede_on_flush` | `EpochWithoutDurablePointSupersedesNothing` | assertion |
| `flush_counts_past_gap` | `OwnerRestartsWithGapInItsStream` | assertion |
| `writer_ignores_seal` | `FalselyDeclaredPairServesStaleRead` | assertion |
| `seal_after_highest` | `OwnerRestartsWithGapInItsStream` | P1 |
| `seal_without_bound_recheck` | `RecoveryContinuesFromRaisedBound` and 1 more | P1 |
| `void_seal_accepted` | `RecoveryContinuesFromRaisedBound` and 1 more | P1 |
| `seal_deleted` | `DeleteIsRepeatedAfterLaterOwnersWrite` and 40 more | P4 |
| `delete_without_bound` | `ExhaustedRetriesAreNotSuccess` and 18 more | P1 |
| `delete_uncheckpointed_own_segment` | `DeleteIsRepeatedAfterLaterOwnersWrite` and 45 more | P4 |
| `delete_uncheckpointed_dead_segment` | `OwnerIsKilledDuringFlushAndCheckpoint` and 15 more | P4 |
| `lost_reply_is_conflict` | `EveryConditionalPutLosesItsReply` | exit |
| `failed_put_is_success` | `ExhaustedRetriesAreNotSuccess` and 23 more | P1 |
| `checkpoint_uncommitted` | seed 3 | P4 |
| `checkpoint_unflushed` | `StaleFlushLandsOnCollectedSlot` and 3 more | assertion |
| `manifest_epoch_ignored` | `StaleCheckpointMeetsNewerManifest` | P4 |
| `delete_live_table` | `DeleteIsRepeatedAfterLaterOwnersWrite` and 11 more | P4 |
| `delete_table_of_later_epoch` | `storage.TestMatchesModel` | assertion |
| `delete_uncommitted_table` | seed 3 | P4 |
| `delete_orphan_before_fencing` | `StaleCheckpointMeetsNewerManifest` | assertion |
| `delete_table_of_unknown_swap` | `TableOfAppliedThenReplacedManifestIsKept` | P4 |
| `suspicion_is_death` | `DryRunNamesRiskOfEarlierOwner` and 13 more | P1 |
| `node_id_proves_death` | seed 3 | P1 |
| `drop_configuration_early` | `IdleShardSurvivesRestartOfEachFollower` and 24 more | P4 |
| `activate_after_later_epoch` | `controller.TestOnlyCurrentOwnerReportsOnShard` | assertion |
| `inactive_configuration_kept` | `UnstartedEpochDoesNotBlockRecovery` | P5 |
| `epoch_number_reused` | `UnstartedEpochDoesNotBlockRecovery` | P4 |

## Hedged replication

The `witness_*` mutations above went with marks, and so did their scripts. 31 `rule_*` mutations remove the 13 rules of
[hedged replication](../../internal/core/quorum/doc.go). The first run caught 30: 21 by scenarios, 4 by seeds and 5 by unit tests alone.

It missed `rule_02_base_uncommitted`, which the model's random search had missed too. The script for it dropped the owner's probes along with the start
entry, so the survivor never held the inherited entry. `RunSurvivesTruncationOfInheritedEntry` now asserts that it did, and catches the mutant.
At `df727ed` all 31 were caught: 23 by scenarios, 1 by seeds and 7 by unit tests alone.
No mutation keeps read confirmations across epochs, because [that is now safe](recovery.md#read-confirmations).

## The black-box checker

`go run ./internal/testing/mutate --binary FILE NAME` builds a mutant for `qshard-check --binary`.

### Simultaneous faults: 1 of 4

Each row is one run of 3 trials with 9 nodes, 64 shards and 1,000 writes/s, on four shared cores.

| Binary | Scenario | Result |
|---|---|---|
| no mutation | `pair-return` | passes |
| `witness_commit_without_mark` | `pair-return` | **caught**: 10 safety violations, among them histories that are not linearizable |
| `witness_commit_without_mark` | `pair-death` | missed |
| `witness_not_asked` | `pair-death` | missed |
| `witness_accepts_older_epoch` | `pair-return` | missed |
| `witness_read_ignores_in_sync` | `pair-return` | missed |

The survivor does not lag when the pair dies, and a stale owner's reads queue behind writes that cannot commit.

### Faults in sequence: 16 of 18

Eleven scenarios now cut one owner's links in steps, with a write in each, before the pair fails. They use only signals, the
proxies and the stand-in's faults, and judge by replies and public status. The runs had 9 nodes, 32 shards, 500 writes/s and
a bucket latency of 5 to 20 ms, on six shared cores. The real code passed all 50 trials, at least 4 of each scenario.

Each scenario was written with its mutants in view, and each mutant met only the scenario in its row. So this shows that the
checker exercises these rules, not that it would find an unknown bug. Names lack the prefix `witness_`.

| Mutation | Scenario | Trials that caught it | As |
|---|---|---|---|
| `commit_without_mark`, `not_asked`, `marks_ignored`, `drops_marks_on_adoption` | `mark-on-three` | 2 of 2 each | lost write |
| `one_sufficient`, `lowest_counter_wins` | `mark-on-two` | 2 of 2 each | lost write |
| `mark_on_one` | `mark-on-one` | 2 of 2 | lost write |
| `mark_effective_when_sent` | `mark-on-none` | 2 of 2 | lost write |
| `recovery_disabled` | `mark-on-none` | 2 of 2 | a shard waits |
| `drops_marks_on_removal` | `replaced-witness` | 6 of 7 | lost write |
| `clear_without_requiring` | `clear-in-flight` | 2 of 2 | lost write |
| `mark_before_clear_stored` | `clear-on-one` | 4 of 4 | a shard waits |
| `reply_ignores_counter` | `late-mark-reply` | 2 of 2 | lost write |
| `clear_early` | `late-follower-reply` | 4 of 6 | lost write |
| `marks_of_any_epoch` | `mark-in-next-epoch` | 3 of 4 | lost write |
| `read_ignores_in_sync` | `stale-pair` | 6 of 7 | stale read |
| `accepts_older_epoch` | `stale-pair` | **0 of 7** | |
| `ignores_counter` | `late-mark-reply`, `clear-in-flight` | **0 of 2** | |

**These scenarios miss the last two.** The reasons come from reading the code:

- `accepts_older_epoch`. I had expected a path to the witnesses that opens after the takeover to expose it. But a witness
  sends its new map on a connection before any later frame, so the stale owner steps down before it reads the reply. The
  simulator drops the map's frame, which a proxy that keeps bytes in order cannot do.
- `ignores_counter` needs a clear to arrive after a later mark, and so two connections that deliver out of order. The proxies
  have one rule for all connections between two nodes.

The miss of `marks_of_any_epoch` was a fault of the scenario: the owner that it cut off from the bucket was the controller,
so no new epoch came for 6 s. It now chooses another shard. `clear_early` probably escapes when a read falls between two steps,
because the confirmation round then blocks the clear too. The other two single misses were not diagnosed.

### Dropped and repeated frames: 18 of 18

Links may lose, repeat and reorder frames across reconnections. In two further scenarios the proxies therefore parse the frames
between nodes, and drop or replay those of one type. They do so on a live connection, which is more than TCP does, and no real
reconnection is provoked. The other scenarios still copy bytes. The sizes are as above, with `--rebalance-wait 2s`, on four
shared cores. These scenarios too were written for their mutants.

| Mutation | Scenario | Runs that failed | Trials that caught it | As | Real code |
|---|---|---|---|---|---|
| `accepts_older_epoch` | `stale-pair-without-map` | 2 of 2 | 5 of 8 | stale read; a stale owner's acknowledgement | 5 of 5 trials pass |
| `ignores_counter` | `late-clear` | 1 of 1 | 5 of 5, one only on other shards than the target | lost write | 10 of 10 trials pass |

The first `late-clear` replayed the clears right after the target's write, and caught the mutant on the target in 1 of 3 trials. It now
replays them at the end of the step, when the owner's other shards have marked the survivor too. The three misses of
`stale-pair-without-map` were not diagnosed, so a run needs several trials.

## Public bug reports

Each test's comment has the report's URL.

| Report | Test |
|---|---|
| SlateDB 1622: a stale PUT lands on a freed name | `StaleFlushLandsOnCollectedSlot` |
| SlateDB 1682: a fence lands on a collected slot | `SealLandsOnCollectedSlot` |
| Neon 5878: a late DELETE | `DeleteIsRepeatedAfterLaterOwnersWrite`. Keys are never reused, so the DELETE can meet nothing new |
| celld 173: a restart leaves a hole | `OwnerRestartsWithGapInItsStream` |
| Litestream 781: numbering restarts | `RevisionsRiseAcrossRestoresFromBucket` |
| Litestream 1270: a deletion between plan and GET | `SegmentIsDeletedBeforeRecoveryReadsIt` |
| NATS 7038: an empty and a lagging replica take over | `EmptyAndLaggingReplicasCannotTakeOver` |
| BookKeeper BP-46: a restart forgets the fence | `RestartedFollowerDoesNotAcknowledgeStaleOwner` |
| BookKeeper 2614: an unfenced replica answers | `UnfencedFollowerDoesNotAnswerRecovery` |
| BookKeeper 4701: a fence between check and insertion | Cannot occur on one event loop. `AppendArrivesAfterFollowersAreFenced` is the nearest race |
| KAFKA-14139: a replica restarts before it is added | `ReplicaRestartsBeforeMapAddsIt` |
| Icechunk 2099, AWS SDK 6580: a retry gets 412 | `EveryConditionalPutLosesItsReply` |
| MinIO 21603, mountx 19: conditions are ignored | No protocol survives that. A node refuses such a bucket at its start: `s3store.TestCheckRequirementsRefusesAnUnsafeBucket` |
| Netlify 741: exhausted retries count as success | `ExhaustedRetriesAreNotSuccess` |
| etcd 20418: a stale read after a pause | `OwnerIsPausedDuringRead` |
| etcd 7331: a read before the inherited tail commits | `ReadWaitsForInheritedEntriesToCommit` |
| celld 193: a paused owner is not replaced | `PausedOwnerIsReplacedInTime` |
| AtlasDB 1504: followers restart on an idle shard | `IdleShardSurvivesRestartOfEachFollower` |
| AutoMQ 205: out of memory during a flush | `OwnerIsKilledDuringFlushAndCheckpoint`. In Go that ends the process |
| Loki 5267: a backlog never drains | `BacklogStaysBoundedAndDrains` |
| Jepsen, NATS 2.12.1: a damaged replica leads | `OwnerWithShortLogDoesNotEraseFollowers`. For damaged segments, `logstream.TestDamageIsReportedAndNeverSealedOver` |

| The model's counterexample | Test |
|---|---|
| A duplicate's reply before the commit | `RepliesWaitForUncommittedWrite` |
| A flush announced before the commit | `UncommittedFlushIsNotAnnounced` |
| A checkpoint of an inherited entry | `InheritedEntryIsNotCheckpointedEarly` |
| A read after a false declaration | `FalselyDeclaredPairServesStaleRead`, which asserts this documented limit |
| An unstarted configuration | `UnstartedEpochDoesNotBlockRecovery` |
| A seal in a deleted range | `RecoveryContinuesFromRaisedBound` |
| Half-stored marks | `HalfStoredClearPrecedesNoNewMark`, `MarkOnOneWitnessCommitsNothing` |

None of them found a bug in the protocol.

## Changed tests

- **`TestDeclareDeadReleasesWaitingShards`** had been narrowed to dry-run only a node that status names, which hid a bug. For a
  silent owner that only an earlier configuration named, `declare-dead --dry-run` said that no write was at risk. It now
  counts every unsuperseded configuration, and the test requires the risk for all three replicas.
  `DryRunNamesRiskOfEarlierOwner` failed before the fix.
- **The bucket scheduler's starvation bound** had gone from an eighth of the busiest node's count to a tenth of an equal share,
  less than half as strict. The final design meets the first bound, which is restored.
- **Placement's limits** on balance with two feeds (20%), witness duty (1.6 times the mean) and peers (10.5) follow the measured
  values. No promise depends on the first two. The last stands for the risk of losing all three replicas, which only a new
  cluster's test asserted. Long histories now assert it too: 3.0% with three feeds and 3.6% with two, against a measured 2.8%
  and 3.3%. That is above a new cluster's 2.3%, and these bounds too were chosen after measuring.
- **`TestDamageIsReportedAndNeverSealedOver`** had come to accept either a failed read or a log with `Damage`, and did not look
  at the entries of that log. Each kind of damage now has one expected outcome, and a damaged log must hold exactly the
  intact entries.
- **The cold start's audit** demands a write on every shard within 15 s and gives reads 60 s. That is P5, which bounds no read,
  and every reply is still compared with the committed log. It had also come to accept `condition_failed` for an export,
  which it refuses again.

## A named test for every safety rule

148 of the 405 safety mutations named no test. CI samples only those that do, so nothing noticed when a rule lost its test.

A compilation for each mutant would have taken an hour of processor time before any test ran. A throwaway overlay put all of them into one build instead: each mutated function begins with its mutated body,
behind an environment variable. The unit tests then took seconds for each mutant, and the scenarios about half a minute.

| Caught by | Mutations |
|---|---|
| An existing unit test or scenario | 139 |
| Only random seeds or chance, so they got a new test | `duplicate_reply_before_commit`, `no_rejection_entry`, `checkpoint_uncommitted`, `manifest_read_after_first_stream_only`, `standby_3_ignores_discarded_history`, `standby_5_omits_empty_account`, and the three of the change filter |

The scenario of `manifest_read_after_first_stream_only` had stopped catching it, because a relocated log now supplies the deleted entry. A variant without one catches it in 40 of 40 seeds.
Three mutations of a standby's position were caught by only 2 or 3 of their test's 12 seeds, and one of them by none after half an hour of other changes. They have unit tests now.
`supersede_on_flush` is caught by 2 of 4 seeds, so a change of the traces can hide it.

Of six mutations that seeds had missed at `82685606`, four are caught by their tests; `standby_keeps_replaced_entries` is now `takeover_index_keeps_replaced_entries`. The two `fleet_delivery_*` went with their rule,
and the mutations of held acknowledgements, which replaced it, are caught.
