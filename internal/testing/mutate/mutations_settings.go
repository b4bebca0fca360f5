package main

const settingsFile = "control/controller/settings.go"

var settingsMutations = []mutation{
	replace("prefer-own-setting-flags", "core/settings.go",
		"c.settings = c.current.Settings.Resolve(flags)", "c.settings = settings.Record{}.Resolve(flags)").
		withTest("testing/sim", "TestRetentionFlagOfOneNodeDeletesNoHistory"),
	disable("expire-history-by-default-setting", "core/settings.go", "!c.settings.IsSet()").
		withTest("testing/sim", "TestOmittedRetentionFlagDeletesNoHistory"),
	disable("finalize-without-default-settings", settingsFile, "c.current.ClusterVersion < clusterversion.V5").
		withTest("testing/sim", "TestFinalizationTakesTheSafestFlags"),
	disable("refuse-flags-of-late-member", settingsFile, "next.CheckFlags(flags) != nil").
		withTest("testing/sim", "TestFinalizationTakesTheSafestFlags"),
	replace("change-any-settings-revision", settingsFile, " && change.revision == next.Revision", "").
		withTest("testing/sim", "TestDelayedSettingsRequestUndoesNoLaterChange"),
	disable("finalize-without-all-flags", "control/controller/finalization.go", "member.State == clustermap.Up").
		withTest("control/controller", "TestFinalizationWaitsForEachMembersFlags"),
	replace("finalize-without-member", "control/controller/finalization.go", " && u.hasMemberReport()", "").
		withTest("testing/sim", "TestScenarioFirstSettingsNeedMemberFlags"),
	disable("record-settings-without-member", settingsFile, "!u.hasMemberReport()").
		withTest("control/controller", "TestFirstSettingsWaitForReportOfMember"),
	disable("retain-checkpoint-without-versions", "storage/checkpoint.go", "hasWrite && !isRetained").
		withTest("storage", "TestRetentionRaisedDuringCheckpointLeavesNoGapInHistory"),
	disable("default-unknown-retention", settingsFile, "u.isRetentionUnknown(c.current.Map)").
		withTest("testing/sim", "TestFinalizationWithoutTheOnlyRetentionFlagDeletesNoHistory"),
}
