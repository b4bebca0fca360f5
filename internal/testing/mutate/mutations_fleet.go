package main

const brownoutFile, heldRepliesFile = "core/replica/brownout.go", "core/replica/heldreplies.go"

var fleetMutations = []mutation{
	disable("fleet_held_write_acknowledged_at_commit", heldRepliesFile, "w.revision.Index <= o.heldIndex").
		withTest("core/replica", "TestBrownoutHoldsAcknowledgementsButNoReads"),
	disable("fleet_brownout_holds_nothing", "core/logstream/brownout.go", "now < b.followerUntil").
		withTest("testing/sim", "TestScenarioBrownoutKeepsFlushDeadline"),
	replace("fleet_follower_awaits_unheld_entries", brownoutFile, "s.unheldIndex <= s.submittedIndex", "true").
		withTest("core/replica", "TestFollowerLeavesOnlyHeldEntriesToOwner"),
	replace("fleet_follower_awaits_overdue_entries", brownoutFile,
		"f.getUnsubmittedAge(s)+lookahead < f.Stream.GetOverdueAge()", "true").
		withTest("core/replica", "TestFollowerLeavesOnlyHeldEntriesToOwner"),
	disable("fleet_sporadic_errors_limit_rate", "bucket/s3store/ratelimit.go",
		"chargedCount > 0 && r.tolerance.recordError(now)").
		withTest("bucket/s3store", "TestErrorsThatIgnoreTheRateDoNotLimitIt"),
	disable("fleet_trial_never_ends", "bucket/s3store/errortolerance.go",
		"t.isInTrial && t.excessCount > maxExcessCount").
		withTest("bucket/s3store", "TestTrialEndsWhenTheErrorRatioRises"),
	replace("fleet_bare_etag_after_any_conflict", "bucket/s3store/etag.go",
		"s.checkCurrentETag(ctx, key, expectedETag)", "error(nil)").
		withTest("bucket/s3store", "TestStoreThatMatchesQuotedETagsGetsNoBareOne"),
	disable("fleet_bare_etags_not_probed", "bucket/s3store/probe.go",
		"err == nil && !wasBare && s.etagForm.Load() == bareETagForm").
		withTest("bucket/s3store", "TestProbeRefusesStoreThatIgnoresBareETags"),
	disable("fleet_key_limit_slows_all", "bucket/s3store/store.go",
		`s.pendingPuts.hasOtherWrites(key, expectedETag)`).
		withTest("bucket/s3store", "TestLimitOfOneKeySlowsNoOtherKey"),
	replace("fleet_partial_copy_reloaded", "server/security/change.go", "g.polledDigest == previousDigest &&",
		"(g.polledDigest == previousDigest || true) &&").
		withTest("server/security", "TestChangeIsReportedOnceItIsStable"),
	replace("fleet_credentials_not_polled", "server/node/reload.go", "for !n.guard.PollChange() {", "for {").
		withTest("server/security", "TestChangedCredentialsApplyWithoutSignal"),
	replace("fleet_no_shutdown_delay", "core/shutdown.go", "elapsed >= c.config.ShutdownDelay && ", "").
		withTest("server/security", "TestStoppingNodeIsUnreadyAndServesForShutdownDelay"),
	disable("fleet_tunnel_to_any_address", "server/httpapi/tunnel.go",
		"address != s.AdvertiseAddress && (s.IsNodeAddress == nil || !s.IsNodeAddress(address))").
		withTest("server/httpapi", "TestTunnelReachesOnlyNodesOfTheCluster"),
	replace("fleet_no_operator_reserve", "server/node/clienttable.go",
		"limit+n.connectionLimits.operatorCount", "limit").
		withTest("server/security", "TestFullNodeAdmitsOperatorsAndReplacesIdleClients"),
	replace("fleet_data_takes_http_reserve", "server/httpapi/connections.go",
		"t.dataCount < t.dataLimit ||", "true ||").
		withTest("server/httpapi", "TestActiveDataConnectionsLockOutNoProbe"),
}
