package main

import "slices"

// edit replaces the only occurrence of original in a file under internal.
type edit struct{ file, original, replacement string }

// mutation removes one rule. It has several edits where the code enforces the rule twice.
type mutation struct {
	name  string
	edits []edit
}

func replace(name, file, original, replacement string) mutation {
	return mutation{name, []edit{{file, original, replacement}}}
}

// disable makes a condition false. The condition stays in the text, so its variables stay in use.
func disable(name, file, condition string) mutation {
	return replace(name, file, condition, "(false && ("+condition+"))")
}

// andReplace returns m with one more edit.
func (m mutation) andReplace(file, original, replacement string) mutation {
	return mutation{m.name, append(slices.Clone(m.edits), edit{file, original, replacement})}
}

func listMutations() []mutation {
	return slices.Concat(commitMutations, requestMutations, recoveryMutations, witnessMutations, flushMutations, streamMutations, storageMutations, controllerMutations)
}

const (
	quorumFile   = "core/quorum/quorum.go"
	chainFile    = "core/replica/chain.go"
	flushFile    = "core/replica/flush.go"
	followerFile = "core/replica/follower.go"
	hostFile     = "core/replica/host.go"
	marksFile    = "core/replica/marks.go"
	ownerFile    = "core/replica/owner.go"
	recoveryFile = "core/replica/recovery.go"
	requestsFile = "core/replica/requests.go"

	// frameLookup is the statement that precedes the check of a frame's epoch.
	frameLookup = "s := h.shards[target.shard]"
)

// acceptOlderEpoch handles frames of one type as if the process had never left their epoch.
func acceptOlderEpoch(name, frameType string) mutation {
	return replace(name, hostFile, frameLookup, `
		for _, older := range h.current.Shards[target.shard].Configs {
			if older.Epoch == target.epoch && frameType == `+frameType+` {
				s := h.shards[target.shard]
				if s == nil {
					s = &shard{id: target.shard}
				}
				if s.owner == nil {
					defer func(current clustermap.Config) { s.config = current }(s.config)
					s.config = older
					return h.dispatchFrame(s, from, frameType, &d)
				}
			}
		}
		`+frameLookup)
}

var commitMutations = []mutation{
	replace("commit_without_follower", ownerFile, "[2]uint64{first.matchIndex, second.matchIndex}", "[2]uint64{o.log.end.Index, second.matchIndex}"),
	replace("commit_counts_rejection", "core/replica/replication.go", "case reply.isAccepted:", "case reply.isAccepted || reply.end.Index <= o.log.end.Index:"),
	replace("epoch_check_admits_older", hostFile, "target.epoch != s.config.Epoch", "target.epoch > s.config.Epoch"),
	acceptOlderEpoch("follower_accepts_older_epoch", "wire.FrameAppend"),
	replace("follower_acknowledges_gap", followerFile, "from.Send(wire.FrameAppendReply,", "reply.isAccepted, reply.end = true, run.End()\nfrom.Send(wire.FrameAppendReply,"),
	replace("follower_ignores_predecessor_epoch", followerFile, "|| s.log.contains(run.Previous) {", "|| run.Previous.Index <= s.log.end.Index {"),
	replace("follower_never_truncates", followerFile, "|| s.log.contains(position) {", "|| true {"),
	replace("follower_truncates_matching_suffix", followerFile, "position.Index <= s.log.base.Index || s.log.contains(position)", "position.Index <= s.durable.Index"),
	replace("follower_accepts_after_stop", followerFile, "if h.isStopped || from", "if from"),
	replace("no_start_entry", ownerFile, "h.appendEntry(o, record.EntryStart, nil)", ""),
	replace("owner_continues_across_other_epoch", ownerFile, " || configs[len(configs)-2].Epoch != max(s.log.end.Epoch, 1)", ""),
}

var requestMutations = []mutation{
	replace("read_without_confirmation", requestsFile, "reply.index, reply.round = o.log.end.Index, h.beginRound(o)", "reply.index = o.log.end.Index"),
	replace("read_reuses_earlier_round", requestsFile, "reply.round = o.log.end.Index, h.beginRound(o)", "reply.round = o.log.end.Index, h.beginRound(o)-1"),
	replace("read_before_commit", requestsFile, "reply.index, reply.round = o.log.end.Index, h.beginRound(o)", "reply.round = h.beginRound(o)"),
	replace("duplicate_reply_before_commit", requestsFile, "index: o.log.end.Index, round: h.beginRound(o)", "round: h.beginRound(o)"),
	replace("duplicate_reply_without_confirmation", requestsFile, "index: o.log.end.Index, round: h.beginRound(o)", "index: o.log.end.Index"),
	replace("no_rejection_entry", requestsFile, "h.appendEntry(o, record.EntryRejection, record.EncodeRejection(write, verdict.OperationIndex))", "reply.round = h.beginRound(o)"),
	replace("rejection_forgotten", "storage/shard.go", "s.addEntry(entry, position, &request, 0)", "_ = request\ns.addEntry(entry, position, nil, 0)"),
	replace("request_id_ignored", "storage/evaluate.go", "case request.isFound:", "case false:"),
	replace("request_id_not_read_from_tables", "storage/evaluate.go", "case !s.mayPrecedeBase(key):", "case true:"),
	disable("request_id_never_expires", "core/replica/admission.go", "age > record.RequestIDLifetime").
		andReplace("storage/evaluate.go", "key.TimeMs() < requests.ForgottenBeforeMs()", "false").
		andReplace("storage/evaluate.go", "key.TimeMs() < m.HorizonMs", "false"),
	replace("appended_write_reported_as_refused", requestsFile, "record.CodeOutcomeUnknown", "record.CodeUnavailable"),
	disable("append_without_reachable_follower", requestsFile, "!s.owner.hasReachableFollower()"),
	replace("no_buffer_limit", "core/replica/admission.go", "h.Limits.BufferBytes-a.unflushedBytes", "int64(1)<<50"),
	replace("no_unflushed_age_limit", "core/replica/admission.go", "return errBufferOld", ""),
}

var recoveryMutations = []mutation{
	replace("answer_without_adoption", hostFile, frameLookup, `
		if s := h.shards[target.shard]; s != nil && frameType == wire.FrameLogQuery {
			answer := s.describeLog()
			answer.header = target
			from.Send(wire.FrameLogAnswer, answer.appendTo)
			return nil
		}
		`+frameLookup),
	replace("one_follower_sufficient", quorumFile, "evidence.HasAnswered(follower) && config.IsInSync() && isUnmarked(config, slot, evidence)",
		"evidence.HasAnswered(follower) && (!config.IsInSync() || isUnmarked(config, slot, evidence))"),
	replace("skip_earlier_configurations", quorumFile, "if highestEpoch >= config.Epoch {", "if true {"),
	replace("one_sealed_stream_sufficient", recoveryFile, "first != nil && second != nil && first.isSealed && second.isSealed", "first != nil && second != nil && (first.isSealed || second.isSealed)"),
	replace("skip_follower_stream", recoveryFile, "if r.chain == nil {\n\t\t\tr.highest", "if r.chain == nil && stream == h.current.Shards[s.id].Configs[0].Owner() {\nr.highest"),
	replace("read_without_seal", "core/logstream/read.go", "s.open(ctx, request.ShouldSeal)", "s.open(ctx, false)").
		andReplace("core/logstream/read.go", "IsSealed: found.isSealed", "IsSealed: request.ShouldSeal"),
	replace("highest_index_wins", recoveryFile, "r.highest, r.durable = record.MaxPosition(r.highest, message.end), record.MaxPosition(r.durable, message.durable)",
		"r.durable = record.MaxPosition(r.durable, message.durable)\nif message.end.Index > r.highest.Index {\nr.highest = message.end\n}"),
	replace("chain_ignores_epoch", chainFile, " || run.Entries[count-1].Position() != c.missing", ""),
	replace("fall_back_to_lower_chain", chainFile, "if !h.maybeFetch(s) &&",
		"if !h.maybeFetch(s) {\n*c = chain{end: s.log.end, missing: s.log.end}\n}\nif !h.maybeFetch(s) &&"),
	replace("manifest_not_read_after_streams", recoveryFile, "r.needsManifest = true", ""),
	replace("manifest_read_after_first_stream_only", recoveryFile, "r.needsManifest = true",
		"r.needsManifest = r.needsManifest || !slices.ContainsFunc(r.streams, func(other streamResult) bool { return other.isRead && other.stream != stream })\nh.isManifestCurrent(s)"),
	replace("start_without_activation", recoveryFile, "if !s.config.IsActive || r.mayLose", "if r.mayLose"),
	replace("no_loss_report", recoveryFile, "r.mayLose = quorum", "r.mayLose = false && quorum"),
	replace("drop_log_on_removal", hostFile, " && s.log.end.Epoch < entry.DurableEpoch", ""),
}

var witnessMutations = []mutation{
	replace("witness_commit_without_mark", marksFile, "return o.config.IsInSync() && f.link != nil", "return false && f.link != nil"),
	replace("witness_mark_effective_when_sent", marksFile, "f.phase != phaseMarked\n", "f.phase != phaseMarked && f.phase != phaseMarking\n"),
	replace("witness_mark_on_one", marksFile, "bits.OnesCount8(f.storedBy) < quorum.WitnessQuorum", "bits.OnesCount8(f.storedBy) < 1"),
	replace("witness_reply_ignores_counter", marksFile, " || reply.counter != f.counter", ""),
	replace("witness_ignores_counter", marksFile, "max(*counter, message.counter)", "message.counter"),
	acceptOlderEpoch("witness_accepts_older_epoch", "wire.FrameMark"),
	replace("witness_drops_marks_on_adoption", hostFile, "marks.epoch < entry.DurableEpoch", "marks.epoch < s.config.Epoch"),
	replace("witness_drops_marks_on_removal", hostFile, " || len(s.marks) > 0", ""),
	replace("witness_marks_of_any_epoch", recoveryFile, "if marks.epoch == epoch {", "if true {"),
	replace("witness_clear_early", marksFile, "f.matchIndex >= max(o.commitIndex, f.targetIndex) && ", ""),
	replace("witness_clear_without_requiring", marksFile, "f.phase != phaseMarked\n", "f.phase != phaseMarked && f.phase != phaseClearing\n"),
	replace("witness_mark_before_clear_stored", marksFile, "case phaseInSync:\n", "case phaseInSync, phaseClearing:\n").
		andReplace(marksFile, "case phaseMarking, phaseMarked, phaseClearing:", "case phaseMarking, phaseMarked:"),
	replace("witness_read_ignores_in_sync", ownerFile, "second.confirmedRound}, isRequired)", "second.confirmedRound}, [2]bool{})"),
	replace("witness_not_asked", quorumFile, "isUnmarked(config, slot, evidence)", "slot >= 0"),
	replace("witness_marks_ignored", quorumFile, "!IsMark(max(", "!IsMark(2*max("),
	replace("witness_one_sufficient", quorumFile, "config.Witnesses[(index+1)%len(config.Witnesses)]", "config.Witnesses[index]"),
	replace("witness_lowest_counter_wins", quorumFile, "!IsMark(max(", "!IsMark(min("),
	replace("witness_recovery_disabled", quorumFile, "config.IsInSync() && isUnmarked", "false && isUnmarked"),
}

var flushMutations = []mutation{
	replace("durable_without_commit", ownerFile, "min(o.commitIndex, o.flushedIndex)", "o.flushedIndex"),
	replace("durable_without_flush", ownerFile, "min(o.commitIndex, o.flushedIndex)", "o.commitIndex"),
	replace("durable_before_start_entry", ownerFile, "index < o.startIndex || ", "").andReplace(ownerFile, "index >= o.startIndex && ", ""),
	replace("durable_point_without_epoch", followerFile, "&& s.log.contains(message.durable) {\n\t\ts.setDurable", "&& message.durable.Index <= s.log.end.Index {\ns.setDurable"),
	replace("inherited_entries_not_flushed", chainFile, "h.setCheckpoint(s, r.checkpoint)", "h.setCheckpoint(s, r.checkpoint)\ns.submittedIndex = s.log.end.Index"),
	replace("replaced_entries_not_flushed", followerFile, "s.submittedIndex = min(s.submittedIndex, position.Index-1)", ""),
	replace("follower_never_flushes", flushFile, "return h.isStopped || age >= h.Stream.GetFollowerDelay() ||", "return h.isStopped || false &&"),
	disable("follower_flushes_only_on_suspicion", flushFile, "age >= h.Stream.GetFollowerDelay()"),
	replace("clean_seal_before_flush", "core/shutdown.go", "if c.host.IsFlushed() {", "if c.stream.IsIdle() {").
		andReplace(flushFile, "return h.isStopped || age", "return !h.isStopped && age"),
	replace("supersede_on_commit", "core/replica/report.go", "max(o.durable.Epoch, 1)", "max(o.log.getPosition(max(o.commitIndex, o.log.base.Index)).Epoch, 1)"),
	replace("supersede_on_flush", "core/replica/report.go", "max(o.durable.Epoch, 1)", "max(o.log.getPosition(max(o.flushedIndex, o.log.base.Index)).Epoch, 1)"),
}
