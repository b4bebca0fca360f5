package main

const (
	branchesFile  = "core/changefeed/branches.go"
	coldStartFile = "control/controller/epochs.go"
)

var timelineMutations = []mutation{
	replace("reuse-timeline-id", coldStartFile, "ID: deriveTimelineID(m)", "ID: 1").
		withTest("testing/sim", "TestRevisionOfSiblingStartFailsConditions"),
	disable("begin-first-timeline-at-next-epoch", coldStartFile, "len(m.Timelines) == 0").
		withTest("control/controller", "TestColdStartSkipsEpochsOfElapsedTime"),
	replace("ignore-timeline-of-condition", "core/replica/requests.go", "; isForeign {", "; false && isForeign {").
		withTest("testing/sim", "TestRevisionOfSiblingStartFailsConditions"),
	disable("ignore-timeline-of-cursor", branchesFile,
		"m.Timelines.IsForeign(position.GetTimelineEpoch(), position.Timeline)").
		withTest("testing/sim", "TestCursorOfSiblingStartExpires"),
	disable("accept-cursor-without-branch-epoch", branchesFile, "missing != 0").
		withTest("testing/sim", "TestCursorWithoutBranchEpochBeyondCopyExpires"),
	disable("accept-cursor-of-version-2", branchesFile, "position.NextIndex > 0").
		withTest("testing/sim", "TestCursorOfVersion2ExpiresWhenTheVersionIsRaised"),
	disable("start-cursor-for-now-at-time", pollFile, "p.IsPresent && position.NextIndex == 0").
		withTest("testing/sim", "TestCursorAtTimeExpiresAfterRestartWithClocksSetBack"),
	disable("give-lower-bound-beyond-map", "core/changefeed/lowerbounds.go",
		"last.Epoch > current.Shards[requested.Shard].Current().Epoch").
		withTest("core/changefeed", "TestLowerBoundSkipsOnlyLossesBeforeIt"),
	replace("back-up-no-timelines", "cli/backup/backup.go", "= current.Timelines,", "= nil,").
		withTest("cli/backup", "TestRestoreWithTheEpochOfADescendantHasOtherRevisions"),
	disable("trust-paused-participant", coldStartFile, "u.newEpochCount == 0").
		withTest("testing/sim", "TestStartOnCopyBesidePausedProcessIsAnotherHistory"),
	replace("trust-report-before-pause", coldStartFile, "(report.Sender, start)", "(report.Sender, 0*start)").
		withTest("testing/sim", "TestStartOnCopyBesideBrieflyPausedControllerBeginsTimeline"),
	disable("place-copy-without-timeline", coldStartFile, "len(base.Members) > 0").
		withTest("testing/sim", "TestStartOnCopyFromBeforePlacementIsAnotherHistory"),
}
