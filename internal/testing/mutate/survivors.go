package main

import "slices"

// knownSurvivors names the safety mutations that only scripts and unit tests are known to catch, by the cause. A run
// with --seeds fails for any other survivor. See journal/seeds-catch-mutations.md.
var knownSurvivors = slices.Concat(
	// No seed has the input, such as an earlier release.
	[]string{
		"divergent_map_keeps_lease",
	},
	// Seeds almost never reach the rule.
	[]string{
		"controller_trusts_relayed_fence", "durable_point_without_epoch", "operator_request_never_expires",
		"rule_07_follower_does_not_link", "rule_07_reported_loss_returns", "rule_07_stale_end_links",
		"standby_keeps_replaced_entries",
	},
	// The mutation changes seeds, but no check fails: another rule covers for it, or a fault or a check is missing.
	[]string{
		"obsolete_voter_counts_as_dead", "paused_majority_confirms_itself", "rule_07_loss_ignores_running_witness",
		"rule_12_tail_not_flushed", "skipped_version_keeps_delay", "unadopted_eviction_keeps_lease",
		"void_seal_accepted", "witness_stores_no_overdue_entries",
	},
)
