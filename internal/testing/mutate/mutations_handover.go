package main

const (
	clusterStopFile = "core/replica/clusterstop.go"
	handoverFile    = "core/following/handover.go"
	promotionFile   = "control/controller/promotion.go"
)

func newHandoverMutation(name, file, old, replacement string) mutation {
	return replace("handover_"+name, file, old, replacement).withTest("testing/sim", "TestHandover")
}

var handoverMutations = []mutation{
	newHandoverMutation("stopped_source_serves", "core/replica/requests.go",
		"case h.stop.refusal != nil:", "case false:"),
	newHandoverMutation("stop_in_map_ignored", clusterStopFile, "StandbyID: h.current.StoppedFor}", `StandbyID: ""}`),
	newHandoverMutation("stop_on_disk_ignored", "core/core.go", "c.host.StopCluster(config.SavedStop)", ""),
	newHandoverMutation("stop_in_log_ignored", clusterStopFile, "o.stopIndex, stop = index, entry.Stop()", ""),
	newHandoverMutation("checkpoint_hides_stop", clusterStopFile, "return o.log.GetPosition(o.stopIndex - 1)", ""),
	newHandoverMutation("stop_never_reported", "core/handover.go",
		"cmp.Or(stop.StandbyID, ", "cmp.Or(stop.StandbyID[:0], "),
	newHandoverMutation("end_precedes_saved_stop", clusterStopFile, "HandoverForced && stop.isSaved", "HandoverForced"),
	newHandoverMutation("failed_save_counts", clusterStopFile, "h.stop.isSaved = err == nil", "h.stop.isSaved = true"),
	newHandoverMutation("own_delay_is_stall", handoverFile, "f.stallTime >= progressTimeout ||",
		"now-f.progressAt >= progressTimeout ||"),
	newHandoverMutation("end_precedes_commit", clusterStopFile, " || s.commitIndex < s.stopIndex", ""),
	newHandoverMutation("end_for_any_standby", clusterStopFile, "stop.StandbyID != standbyID || ", ""),
	newHandoverMutation("final_before_end", handoverFile, " && r.position.NextIndex > finalIndex", ""),
	newHandoverMutation("unforced_takes_unflushed", handoverFile, "if request.Handover >= record.HandoverForced {",
		"if true {"),
	newHandoverMutation("switchover_gives_up", handoverFile,
		"handover == record.HandoverPromotion && p.hasSourceFailed(f, now)", "f.stallTime >= progressTimeout"),
	newHandoverMutation("ready_before_flush", handoverFile, "case !isFlushed || ", "case !isFlushed && false || "),
	newHandoverMutation("sealed_shard_appends", "core/following/puller.go", " || f.isSealed {", " {").
		andReplace("core/following/puller.go", "f.isPulling || f.isSealed", "f.isPulling"),
	newHandoverMutation("stop_needs_lease", "core/following/server.go", "request.Handover >= record.HandoverForced && ",
		"request.Handover >= record.HandoverForced && s.config.CheckLease() == nil &&\n"),
	newHandoverMutation("later_promotion_unchecked", "core/handover.go",
		"c.getView().CheckOtherPrimary(check.HandoverAttempt)", `""`),
	newHandoverMutation("loss_not_reported", promotionFile, "handover.LossAfter != nil", "false"),
	newHandoverMutation("timeline_ignores_source", promotionFile, "u.beginTimeline(sourceEpoch)", "u.beginTimeline(0)"),
}
