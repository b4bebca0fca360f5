package main

import "slices"

// edit replaces the only occurrence of original in a file under internal.
type edit struct{ file, original, replacement string }

// mutation removes one rule. It has several edits where the code enforces the rule twice.
type mutation struct {
	name  string
	edits []edit
	// tests, unless nil, replaces the suites. Each has a package and a pattern, and must fail.
	tests [][2]string
}

func replace(name, file, original, replacement string) mutation {
	return mutation{name: name, edits: []edit{{file, original, replacement}}}
}

// disable makes a condition false. The condition stays in the text, so its variables stay in use.
func disable(name, file, condition string) mutation {
	return replace(name, file, condition, "(false && ("+condition+"))")
}

// andReplace returns m with one more edit.
func (m mutation) andReplace(file, original, replacement string) mutation {
	m.edits = append(slices.Clone(m.edits), edit{file, original, replacement})
	return m
}

// withTest returns m with one more test that must catch it. packagePath is under internal.
func (m mutation) withTest(packagePath, name string) mutation {
	m.tests = append(slices.Clone(m.tests), [2]string{"./internal/" + packagePath, "-run=^" + name + "$"})
	return m
}

func listMutations() []mutation {
	return slices.Concat(commitMutations, requestMutations, recoveryMutations, witnessMutations, flushMutations,
		streamMutations, storageMutations, changeMutations, timelineMutations,
		controllerMutations, mapMutations, availabilityMutations,
		backupMutations, erasureMutations, handoverMutations,
		leaseMutations, guardMutations, promiseMutations,
		previewMutations, tableListMutations,
		jobMutations, httpMutations, settingsMutations, storeMutations, fleetMutations, batchMutations,
		operationMutations, expiryMutations, standbyMutations, memoryMutations)
}

const (
	quorumFile       = "core/quorum/quorum.go"
	logEndFile       = "core/quorum/logend.go"
	admissionFile    = "core/admission/requestid.go"
	assemblyFile     = "core/recovery/assembly.go"
	responsesFile    = "core/recovery/responses.go"
	recoveryFile     = "core/recovery/recovery.go"
	confirmationFile = "core/replica/confirmation.go"
	flushFile        = "core/replica/flush.go"
	followerFile     = "core/replica/follower.go"
	framesFile       = "core/replica/frames.go"
	hedgeFile        = "core/replica/hedge.go"
	hostFile         = "core/replica/host.go"
	ownerFile        = "core/replica/owner.go"
	requestsFile     = "core/replica/requests.go"
	heldShardFile    = "core/replica/shard.go"
	witnessFile      = "core/replica/witness.go"

	// epochCheck is the fence against the frames of other epochs.
	epochCheck = "if header.Epoch != s.config.Epoch {"
)

// acceptOlderEpoch handles frames of one type as if the process had never left their epoch.
func acceptOlderEpoch(name, frameType string) mutation {
	return replace(name, framesFile, epochCheck, `
		for _, older := range h.current.Shards[header.Shard].Configs {
			if older.Epoch == header.Epoch && frameType == `+frameType+` && s.owner == nil {
				defer func(current clustermap.Config) { s.config = current }(s.config)
				s.config = older
			}
		}
		`+epochCheck).andReplace(framesFile, `"fmt"`, `"fmt"; "github.com/wuhollow/qshard/internal/control/clustermap"`)
}

var commitMutations = []mutation{
	replace("commit_without_follower", ownerFile,
		"index := o.applyCommitRule((*recipient).getMatchIndex)", "index := o.log.End().Index").
		withTest("core/replica", "TestLateFollowerIsReplacedByTwoWitnesses"),
	replace("commit_counts_rejection", "core/replica/replication.go", "case reply.IsAccepted:",
		"case reply.IsAccepted || reply.End.Index <= o.log.End().Index:").
		withTest("core/replica", "TestEmptyLearnerStartsAtDurablePoint"),
	replace("commit_counts_learner", ownerFile, "return quorum.Commit(", "if r := o.recipients[firstLearnerSlot]; "+
		"r != nil {\nvalues[0] = max(values[0], getValue(r))\n}\nreturn quorum.Commit(").
		withTest("core/replica", "TestLearnerCountsForNothingAndIsReportedWhenReady"),
	replace("epoch_check_admits_older", framesFile, "header.Epoch != s.config.Epoch", "header.Epoch > s.config.Epoch").
		withTest("core/replica", "TestFollowerAcceptsOnlyContiguousEntriesOfCurrentOwner"),
	acceptOlderEpoch("follower_accepts_older_epoch", "wire.FrameAppend").
		withTest("core/replica", "TestFollowerAcceptsOnlyContiguousEntriesOfCurrentOwner"),
	replace("follower_acknowledges_gap", followerFile, "from.Send(wire.FrameAppendReply,",
		"reply.IsAccepted, reply.End = true, fragment.End()\nfrom.Send(wire.FrameAppendReply,").
		withTest("core/replica", "TestFollowerAcceptsOnlyContiguousEntriesOfCurrentOwner"),
	replace("follower_ignores_predecessor_epoch", followerFile,
		"|| s.log.Contains(fragment.Previous) {", "|| fragment.Previous.Index <= s.log.End().Index {").
		withTest("testing/sim", "TestScenarioFollowerReplacesDivergentEntries"),
	replace("follower_never_truncates", followerFile, "|| s.log.Contains(position) {", "|| true {").
		withTest("core/replica", "TestFollowerTruncatesOnlyAtConflictAndFlushesReplacement"),
	replace("follower_truncates_matching_suffix", followerFile,
		"position.Index <= s.log.Base().Index || s.log.Contains(position)", "position.Index <= s.durable.Index").
		withTest("core/replica", "TestFollowerTruncatesOnlyAtConflictAndFlushesReplacement"),
	replace("follower_accepts_after_stop", followerFile, "if h.isStopped || from", "if from").
		withTest("core/replica", "TestStoppedFollowerFlushesAndOnlyAnswersNewOwners"),
	replace("no_start_entry", ownerFile, "o.appendEntry(record.EntryStart, nil)", "").
		withTest("core/replica", "TestNewOwnerServesOnlyAfterSufficientAnswersAndStartEntry"),
}

var requestMutations = []mutation{
	replace("shared_read_takes_earlier_reply", "dispatch/sharing.go",
		"waiting.sequence <= call.attempt.lastSequence", "true").
		withTest("dispatch", "TestSharedReadsAreNeverStaleAndFinishOnce").
		withTest("dispatch", "TestSharedReadTakesNoEarlierNotFound"),
	replace("read_without_confirmation", queriesFile,
		"Index, o.selectRound(&call)", "Index, 0\ndefer o.releaseWaiters()").
		withTest("core/replica", "TestReadIsConfirmedByCommitRule"),
	replace("read_reuses_earlier_round", queriesFile, "Index, o.selectRound(&call)",
		"Index, o.selectRound(&call)-1\ndefer o.releaseWaiters()").
		withTest("core/replica", "TestReadIsConfirmedByCommitRule"),
	replace("read_before_commit", queriesFile,
		"= o.log.End().Index, o.selectRound(&call)", "= 0, o.requestConfirmation()").
		withTest("core/replica", "TestNewOwnerServesOnlyAfterSufficientAnswersAndStartEntry"),
	replace("duplicate_reply_before_commit", requestsFile, "index: o.log.End().Index, round:", "round:").
		withTest("core/replica", "TestDuplicateWaitsForCommitAlthoughOwnerIsConfirmed"),
	replace("duplicate_reply_without_confirmation", requestsFile, ", round: o.requestConfirmation()", "").
		withTest("core/replica", "TestDuplicateOfCommittedWriteWaitsForFreshConfirmation"),
	replace("no_rejection_entry", requestsFile,
		"o.appendEntry(record.EntryRejection, record.EncodeRejection(write, verdict.OperationIndex))",
		"reply.round = o.requestConfirmation()").
		withTest("core/replica", "TestRejectionIsLoggedAndOutlastsItsCause"),
	replace("rejection_forgotten", "storage/shard.go", "s.addEntry(entry, position, &request, 0)",
		"_ = request\ns.addEntry(entry, position, nil, 0)").
		withTest("storage", "TestRetryGetsRejectionOfLastOperation"),
	replace("request_id_ignored", "storage/evaluation/evaluate.go", "case request.IsFound:", "case false:").
		withTest("storage", "TestRequestIDsLeaveMemoryForWrites"),
	replace("request_id_not_read_from_tables",
		"storage/evaluation/requests.go", "case !e.mayPrecedeBase(key):", "case true:").
		withTest("storage", "TestRetryMatchesRequestRowFromBeforeFinalization"),
	disable("request_id_never_expires", admissionFile, "age > record.RequestIDLifetime").
		andReplace("storage/evaluation/requests.go", "key.TimeMs() < requests.ForgottenBeforeMs()", "false").
		andReplace("storage/evaluation/requests.go", "key.TimeMs() < m.HorizonMs", "false").
		withTest("core/admission", "TestRequestIDWindow"),
	replace("appended_write_reported_as_refused",
		"core/replica/responder.go", "record.CodeOutcomeUnknown", "record.CodeUnavailable").
		withTest("core/replica", "TestAppendedWriteIsNeverReportedAsRefused"),
	disable("append_without_reachable_follower", requestsFile, "!s.owner.hasReachableFollower()").
		withTest("testing/sim", "TestScenarioOwnerWithDeadFollowersRefusesWrites"),
	replace("no_buffer_limit", requestsFile, "h.Limits.BufferBytes - h.flusher.unflushedBytes", "int64(1)<<50").
		withTest("core/replica", "TestFloodingAccountLeavesBufferForOthers"),
	disable("no_unflushed_age_limit", requestsFile, "h.flusher.isBucketSlow()").
		withTest("core/replica", "TestSlowBucketRefusesWritesUntilProbeSucceeds"),
}

var recoveryMutations = []mutation{
	replace("answer_without_adoption", framesFile, epochCheck, `
		if frameType == wire.FrameLogQuery {
			answer := s.DescribeLog()
			answer.Header = header
			from.Send(wire.FrameLogAnswer, answer.AppendTo)
			return nil
		}
		`+epochCheck).
		withTest("testing/sim", "TestScenarioReplacedPairCannotCommitOnWitnesses"),
	replace("one_follower_sufficient", quorumFile, "commitCount := CountCommitWitnesses(config)",
		"commitCount := CountCommitWitnesses(config)\nif hasFollower && commitCount == 0 {\nreturn Complete\n}").
		withTest("core/quorum", "TestEveryCommitSetIntersectsEverySufficientSet"),
	replace("skip_earlier_configurations", quorumFile, "if highestEpoch >= config.Epoch {", "if true {").
		withTest("core/quorum", "TestAssessEarlierStopsAtEpochOfHighestLog"),
	replace("one_sealed_stream_sufficient", quorumFile, "case low >= Sealed:", "case low >= Dead && high >= Sealed:").
		withTest("core/quorum", "TestEveryCommitSetIntersectsEverySufficientSet"),
	replace("skip_follower_stream", responsesFile, "log := contents.Logs[r.header.Shard]; log != nil",
		"log := contents.Logs[r.header.Shard]; log != nil && process == r.getShard().Configs[0].Owner()").
		withTest("core/replica", "TestColdStartReadsFollowerStreamOnlyIfItEndsBeyondOwnerStream"),
	replace("read_without_seal", "core/logstream/read.go", "s.open(ctx, request.ShouldSeal)", "s.open(ctx, false)").
		andReplace("core/logstream/read.go", "IsSealed: found.isSealed", "IsSealed: request.ShouldSeal").
		withTest("core/logstream", "TestFillerRacesWithWriterAndSeal"),
	replace("highest_index_wins", logEndFile, "end = record.MaxPosition(end, other)",
		"if other.Index > end.Index {\nend = other\n}").
		withTest("testing/sim", "TestScenarioOwnerReturnsAfterEpochThatItMissed"),
	replace("chain_ignores_epoch",
		"core/shardlog/chain.go", "fragment.Entries[count-1].Position() != c.missing", "false").
		withTest("core/shardlog", "TestChainFollowsPredecessorsAndSkipsStaleFragments"),
	replace("manifest_not_read_after_streams",
		"core/recovery/streams.go", "r.needsManifest || !confirmsPreview", "r.needsManifest && confirmsPreview").
		withTest("testing/sim", "TestScenarioSegmentIsDeletedBeforeRecoveryReadsIt"),
	replace("manifest_read_after_first_stream_only", "core/recovery/streams.go", "reader.onRead(contents)",
		"r.needsManifest = r.assembly == nil && !slices.ContainsFunc(r.deadStreams, "+
			"func(other deadStream) bool { return other.status > 1 })\nr.isManifestCurrent()\nreader.onRead(contents)").
		withTest("testing/sim", "TestScenarioCheckpointReplacesSegmentThatRecoveryReads"),
	replace("start_without_activation", recoveryFile, "r.getShard().Current().IsActive &&\n", "").
		withTest("core/replica", "TestStreamReadThatEndsDuringActivationCountsInNextEpoch"),
	replace("no_loss_report", responsesFile, "r.mayLose = coverage", "r.mayLose = false && coverage").
		withTest("core/replica", "TestRecoveryWithoutDeadPairWaitsForLossReport"),
	replace("drop_log_on_removal", heldShardFile, "if !wasReplica ||", "if true || !wasReplica ||").
		withTest("core/replica", "TestStoredAnswerFollowsFlushAndStaysUntilSuperseded"),
	replace("recovery_ignores_memory",
		"core/recovery/memory.go", "p.willLimitRise = limitBytes,", "p.willLimitRise = 1<<50,"),
}

// witnessMutations are named after the rules of hedged replication in package quorum.
var witnessMutations = []mutation{
	replace("rule_01_commit_on_one_follower", quorumFile,
		"switch CountCommitWitnesses(config) {", "switch 0 * CountCommitWitnesses(config) {").
		withTest("core/quorum", "TestEveryCommitSetIntersectsEverySufficientSet"),
	replace("rule_01_commit_on_one_witness", quorumFile,
		"findMedian(witnesses[0], witnesses[1], witnesses[2])", "max(witnesses[0], witnesses[1], witnesses[2])").
		withTest("core/quorum", "TestEveryCommitSetIntersectsEverySufficientSet"),
	replace("rule_01_commit_on_witnesses_alone", quorumFile,
		"findMedian(low, high, findMedian(", "max(low, findMedian(").
		withTest("core/quorum", "TestEveryCommitSetIntersectsEverySufficientSet"),
	replace("rule_01_inherited_entries_commit_by_count", ownerFile, "index >= o.startIndex && ", "").
		withTest("core/replica", "TestNewOwnerServesOnlyAfterSufficientAnswersAndStartEntry"),
	replace("rule_01_read_ignores_witnesses", confirmationFile, "o.applyCommitRule((*recipient).getConfirmedRound)",
		"o.applyCommitRule(func(r *recipient) uint64 {\nif r.isWitness() "+
			"{\nreturn 1 << 60\n}\nreturn r.getConfirmedRound()\n})").
		withTest("core/replica", "TestReadIsConfirmedByCommitRule"),
	replace("rule_02_base_from_one_follower", hedgeFile, "o.recipients[0].matchIndex, o.recipients[1].matchIndex,",
		"max(o.recipients[0].matchIndex, o.recipients[1].matchIndex),").
		withTest("core/replica", "TestLateFollowerIsReplacedByTwoWitnesses"),
	replace("rule_02_base_uncommitted", hedgeFile,
		"o.recipients[1].matchIndex, o.commitIndex)", "o.recipients[1].matchIndex)").
		withTest("testing/sim", "TestScenarioRunSurvivesTruncationOfInheritedEntry"),
	replace("rule_03_fragment_restarts_at_gap", witnessFile, "reply := protocol.AppendReply{",
		"if message.Fragment.Previous.Index > fragment.End().Index "+
			"{\nfragment.raiseBase(message.Fragment.Previous)\n}\nreply := protocol.AppendReply{").
		withTest("core/replica", "TestWitnessKeepsOneContiguousFragmentForEachEpoch"),
	replace("rule_03_last_hedge_wins", witnessFile, "reply.IsAccepted, reply.End =",
		"fragment.Truncate(max(sent.End().Index, fragment.Base().Index))\nreply.IsAccepted, reply.End =").
		withTest("core/replica", "TestWitnessKeepsOneContiguousFragmentForEachEpoch"),
	replace("rule_03_empty_fragment_dropped", witnessFile, "from.Send(wire.FrameHedgeReply,",
		"if fragment.SizeBytes() == 0 {\ns.witnessFragments = "+
			"s.witnessFragments[:len(s.witnessFragments)-1]\n}\nfrom.Send(wire.FrameHedgeReply,").
		withTest("core/replica", "TestWitnessKeepsOneContiguousFragmentForEachEpoch"),
	replace("rule_03_earlier_fragments_dropped", witnessFile,
		"append(s.witnessFragments, ", "append(s.witnessFragments[:0], ").
		withTest("core/replica", "TestWitnessKeepsOneContiguousFragmentForEachEpoch"),
	replace("rule_03_fragment_dropped_on_promotion", heldShardFile, "fragment.epoch < entry.DurableEpoch",
		"fragment.epoch < entry.DurableEpoch || s.config.HasReplica(self)").
		withTest("core/replica", "TestWitnessKeepsOneContiguousFragmentForEachEpoch"),
	replace("rule_03_fragment_dropped_on_removal", hostFile, " || len(s.witnessFragments) > 0", "").
		withTest("core/replica", "TestWitnessKeepsOneContiguousFragmentForEachEpoch"),
	disable("rule_03_witness_memory_unbounded", witnessFile, "h.memory.witnessBytes >= h.Limits.BufferBytes"),
	acceptOlderEpoch("rule_04_witness_accepts_older_epoch", "wire.FrameHedge").
		withTest("core/replica", "TestWitnessKeepsOneContiguousFragmentForEachEpoch"),
	disable("rule_04_confirmation_ignores_map", confirmationFile, "reply.MapVersion > t.current.Version").
		withTest("core/replica", "TestReadIsConfirmedByCommitRule"),
	replace("rule_05_one_witness_sufficient", quorumFile,
		"unansweredCount < commitCount", "unansweredCount <= commitCount").
		withTest("core/quorum", "TestEveryCommitSetIntersectsEverySufficientSet"),
	disable("rule_05_witnesses_never_sufficient", quorumFile, "unansweredCount < commitCount"),
	replace("rule_06_dead_pair_ignores_witnesses", quorumFile, "case hasSilentWitness:", "case false:").
		withTest("core/quorum", "TestEveryCommitSetIntersectsEverySufficientSet"),
	replace("rule_07_unlinked_fragment_counts", logEndFile, "return fragment.Base.Index <=",
		"return true || fragment.Base.Index <=").
		withTest("core/quorum", "TestChooseEndTakesEveryFragmentThatLinks"),
	replace("rule_07_fragment_needs_follower", logEndFile, "return fragment.Base.Index <=",
		"if true {\nreturn false\n}\nreturn fragment.Base.Index <=").
		withTest("core/quorum", "TestChooseEndTakesEveryFragmentThatLinks"),
	disable("rule_07_follower_does_not_link", logEndFile, "HasFollowerLog(&config, getStatus)").
		withTest("core/quorum", "TestChooseEndTakesEveryFragmentThatLinks"),
	replace("rule_07_stale_end_links", logEndFile,
		"end.Epoch == fragment.Base.Epoch", "end.Epoch >= fragment.Base.Epoch").
		withTest("core/quorum", "TestChooseEndTakesEveryFragmentThatLinks"),
	disable("rule_07_reported_loss_returns", logEndFile, "fragment.End.IsAfter(report.LastPosition)").
		withTest("testing/sim", "TestScenarioReportedLossIsFinal"),
	disable("rule_07_loss_ignores_running_witness", "core/recovery/stored.go", "r.isAnswerDue(witness)").
		withTest("testing/sim", "TestScenarioRunningWitnessesAnswerAfterTheSeals"),
	replace("rule_08_fall_back_to_lower_end", assemblyFile, "case r.maybeFetch():",
		"case r.maybeFetch():\ncase r.areStreamsRead() && r.isManifestCurrent():\nr.end "+
			"= r.getOwnAnswer().End\na.chain = shardlog.NewChain(r.end)").
		withTest("core/replica", "TestEntryFlushedAfterStreamReadIsNotCorruption"),
	replace("rule_08_answers_never_discarded", assemblyFile, "r.handleMissingEntry()", "").andReplace(
		assemblyFile, "case r.hasLostSource() &&", "case false &&"),
	replace("rule_09_owner_continues_across_other_epoch", ownerFile,
		" || configs[len(configs)-2].Epoch != max(o.log.End().Epoch, 1)", "").
		withTest("testing/sim", "TestScenarioOwnerReturnsAfterEpochThatItMissed"),
	replace("rule_09_acknowledgements_kept", ownerFile,
		"participants := o.config.Participants()", `participants := o.config.Participants()
		defer func(earlier [slotCount]*recipient) {
			for slot, r := range o.recipients {
				if r != nil && earlier[slot] != nil {
					r.matchIndex = earlier[slot].matchIndex
				}
			}
		}(o.recipients)`).
		withTest("core/replica", "TestAcknowledgementsAndSlotsDoNotCarryOverToNextEpoch"),
	replace("rule_10_answer_omits_log_end", heldShardFile, "return stored",
		"stored.End, stored.Durable = record.Position{}, record.Position{}\nreturn stored").
		withTest("core/replica", "TestStoredAnswerFollowsFlushAndStaysUntilSuperseded"),
	replace("rule_10_answer_omits_runs", heldShardFile, "return stored",
		"stored.WitnessFragments, stored.Fragments = nil, nil\nreturn stored").
		withTest("core/replica", "TestStoredAnswerFollowsFlushAndStaysUntilSuperseded"),
	replace("rule_10_answer_without_flush", flushFile, "if f.isFlushed() {", "if true {").
		withTest("core/replica", "TestStoredAnswerFollowsFlushAndStaysUntilSuperseded"),
	replace("rule_11_answer_covers_own_epoch", responsesFile, "found.Epoch > epoch", "found.Epoch >= epoch").
		withTest("core/replica", "TestStoredAnswerCountsOnlyForItsWriterAndEarlierEpochs"),
	replace("rule_12_fragments_flushed_as_log", hostFile, "answers = append(answers,",
		`for _, fragment := range h.getShard(id).newStoredAnswer().Fragments {
			h.Stream.Submit(logstream.Batch{Fragments: []logstream.ShardFragment{{Shard: id, Fragment: fragment}},
				DurablePoints: []record.Position{{}}, OnFlushed: func() {}})
		}
		answers = append(answers,`).
		withTest("core/replica", "TestStoredAnswerFollowsFlushAndStaysUntilSuperseded"),
	replace("rule_12_base_counts_as_durable", witnessFile,
		"(fragment.durable, message.Durable)", "(fragment.durable, message.Base)").
		withTest("core/replica", "TestWitnessKeepsOneContiguousFragmentForEachEpoch"),
	replace("rule_12_tail_not_flushed", recoveryFile, "r.maybeAdoptTail()", "").
		withTest("testing/sim", "TestScenarioFetchedWriteIsFlushedWithoutWitnesses"),
	replace("rule_13_answer_deleted_early", "core/recovery/writer.go", "case !isNeeded && ", "case ").
		withTest("core/replica", "TestStoredAnswerFollowsFlushAndStaysUntilSuperseded"),
	replace("rule_14_loss_ignores_stored_answers", responsesFile,
		"earlier, coverage == quorum.Lossy", "earlier, false").
		withTest("testing/sim", "TestScenarioWriteOnWitnessesSurvivesCrashOfAllReplicas"),
}

var flushMutations = []mutation{
	replace("durable_without_commit", ownerFile, "min(o.commitIndex, o.flushedIndex)", "o.flushedIndex").
		withTest("core/replica", "TestDurablePointNeedsCommitAndFlush"),
	replace("durable_without_flush", ownerFile, "min(o.commitIndex, o.flushedIndex)", "o.commitIndex").
		withTest("core/replica", "TestDurablePointNeedsCommitAndFlush"),
	replace("durable_before_start_entry", ownerFile, "index < o.startIndex || ", "").andReplace(ownerFile,
		"index >= o.startIndex && ", "").
		withTest("core/replica", "TestNewOwnerServesOnlyAfterSufficientAnswersAndStartEntry"),
	replace("durable_point_without_epoch", followerFile,
		"&& s.log.Contains(message.Durable) {", "&& message.Durable.Index <= s.log.End().Index {").
		withTest("testing/sim", "TestScenarioDivergentFollowerSkipsToDurablePoint"),
	replace("inherited_entries_not_flushed", ownerFile, "s.owner, s.recovery = o, nil",
		"s.owner, s.recovery, s.submittedIndex = o, nil, s.log.End().Index").
		withTest("testing/sim", "TestScenarioOwnerWithShortLogDoesNotEraseFollowers"),
	replace("replaced_entries_not_flushed", followerFile,
		"s.submittedIndex = min(s.submittedIndex, position.Index-1)", "").
		withTest("core/replica", "TestFollowerTruncatesOnlyAtConflictAndFlushesReplacement"),
	replace("follower_never_flushes", flushFile,
		"f.isDueAsFollower(s, lookahead) ||", "false &&").
		withTest("core/replica", "TestStoredAnswerFollowsFlushAndStaysUntilSuperseded"),
	disable("follower_flushes_only_on_suspicion", flushFile,
		"f.getUnsubmittedAge(s)+lookahead >= f.Stream.GetFollowerDelay()").
		withTest("core/replica", "TestFollowerTruncatesOnlyAtConflictAndFlushesReplacement"),
	replace("clean_seal_before_flush", hostFile, "return h.flusher.isFlushed()", "return h.Stream.IsIdle()").
		andReplace(flushFile, "return f.isStopped || f.", "return !f.isStopped && f.").
		withTest("core/replica", "TestFollowerTruncatesOnlyAtConflictAndFlushesReplacement"),
	replace("supersede_on_commit", "core/replica/report.go", "max(o.durable.Epoch, 1)",
		"max(o.log.GetPosition(max(o.commitIndex, o.log.Base().Index)).Epoch, 1)").
		withTest("testing/sim", "TestScenarioEpochWithoutDurablePointSupersedesNothing"),
	replace("supersede_on_flush", "core/replica/report.go", "max(o.durable.Epoch, 1)",
		"max(o.log.GetPosition(max(o.flushedIndex, o.log.Base().Index)).Epoch, 1)").
		withTest("testing/sim", "TestScenarioUncommittedFlushIsNotAnnounced"),
}
