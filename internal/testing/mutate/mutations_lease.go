package main

const (
	deathsFile    = "control/membership/deaths.go"
	mapQuorumFile = "control/clustermap/quorum.go"
	leaseFile     = "core/lease/lease.go"
)

var leaseMutations = []mutation{
	replace("lease_never_expires", leaseFile, "return errExpired", "return nil").
		withTest("testing/sim", "TestScenarioReplicasDeclaredDeadForSilenceGiveNoResult"),
	replace("down_map_renews_lease", leaseFile, "isEvicted := l.isDown || ", "isEvicted := ").
		withTest("core/lease", "TestOnlyMapThatShowsProcessUpRenewsLease"),
	replace("paused_majority_revalidates_itself", leaseFile, "if acceptsMajority {", "if acceptsMajority || true {").
		withTest("testing/sim", "TestFalselyDeclaredMajorityReadsMapFirstAfterPause"),
	replace("minority_renews_lease", mapQuorumFile, "len(quorum.Voters)/2 + 1", "min(len(quorum.Voters)/2+1, 2)").
		withTest("control/clustermap", "TestDownMembersAreFencedOnceNoMajorityCanLackTheirMap"),
	replace("down_members_vote", mapQuorumFile, "member.State == Up {", "member.State != Dead {").
		withTest("testing/sim", "TestHalfOfNodesServeWithGetsBeyondIsolationTimeout"),
	replace("earlier_quorums_forgotten", mapQuorumFile, "slices.Clone(previous.EarlierQuorums)", "[]Quorum(nil)").
		withTest("testing/sim", "TestFalselyDeclaredMajorityServesNoStaleRead"),
	replace("voter_retires_at_own_version", mapQuorumFile, "> quorum.LastVersion", ">= quorum.LastVersion").
		withTest("control/clustermap", "TestNoMapRevalidatesFencedMemberInRandomHistories"),
	replace("declaration_ignores_quorums", deathsFile, "if isFencing {", "if isFencing || true {").
		withTest("testing/sim", "TestFalselyDeclaredMajorityServesNoStaleRead"),
	replace("controller_trusts_relayed_fence", deathsFile, "== nil && d.IsFenced(member, d.Now, d.DeclarationDelay)",
		"== nil").withTest("control/membership", "TestDeclarationCountsFromRemovalOfEarlierQuorum"),
	replace("skipped_version_keeps_delay", deathsFile, "|| !isConsecutive {", "|| !isConsecutive && false {").
		withTest("control/membership", "TestSkippedVersionRestartsDelay"),
	replace("statement_applies_at_once", deathsFile, "d.Now >= dueAt", "dueAt > 0").
		withTest("testing/sim", "TestDuplicateEndpointsCauseNoStaleRead"),
	replace("sealing_process_revalidates_map", "core/shutdown.go", "c.peers.WithdrawVote()", "").
		withTest("testing/sim", "TestScenarioProcessWithUnansweredSealRenewsNoLease"),
	replace("sealing_process_counts_own_vote", "core/peer/revalidation.go", " && !t.isVoteWithdrawn {", " {").
		withTest("testing/sim", "TestScenarioProcessWithUnansweredSealRenewsNoLease"),
	replace("address_proves_death", "core/reporter.go", " && member.KernelID == kernelID", "").
		withTest("testing/sim", "TestDuplicateEndpointsCauseNoStaleRead"),
	replace("declaration_ignores_renewals", deathsFile, "d.GetBucketSilence(member) >= d.DeclareDeadAfter && ", "").
		withTest("testing/sim", "TestScenarioProcessThatReachesBucketIsNotDeclaredDead"),
	replace("minority_declares_dead", deathsFile, "DeadAfter && d.IsFenced(member, d.Now, d.DeclarationDelay)",
		"DeadAfter").withTest("testing/sim", "TestScenarioMinorityDeclaresNobodyDead"),
	replace("obsolete_voter_counts_as_dead", deathsFile, " && !d.Map.IsEarlierVoter(member.Incarnation)", "").
		withTest("control/membership", "TestDrainedMemberStaysDownWhileItMayVote"),
	replace("late_revalidation_reads_no_map", "core/mappoll.go", "c.isAdmitted && c.lease.NeedsRead()", "false").
		withTest("testing/sim", "TestHalfOfNodesServeWithSlowGets"),
	replace("declaration_watches_nobody", "core/succession.go", "c.requests.IsDeclaring(member.Incarnation)", "false").
		withTest("testing/sim", "TestDeclarationOfReplacedProcessIsDroppedAtItsReturn"),
}
