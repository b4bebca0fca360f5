package main

import "slices"

// ruleClass says what the removal of a rule can break.
type ruleClass string

const (
	// classSafety rules prevent a wrong answer, a loss, a shard that never recovers, or a late erasure.
	classSafety ruleClass = "safety"
	// classLiveness rules only save time or memory, or prevent a refusal.
	classLiveness ruleClass = "liveness"
)

var ruleClasses = []ruleClass{classSafety, classLiveness}

// livenessMutations names the mutations of classLiveness. Any other is of classSafety.
var livenessMutations = []string{
	"addresses_never_probed",
	"announce-no-durable-point",
	"availability_every_second_write_refused",
	"availability_hung_poll_is_gap",
	"batch_ignores_reply_memory",
	"batched_read_of_ended_owner_waits",
	"client_trusts_silent_holder",
	"controller_never_stalls",
	"declaration_watches_nobody",
	"down_members_vote",
	"erasure_peers_renew_no_permit",
	"fleet_credentials_not_polled",
	"fleet_data_takes_http_reserve",
	"fleet_key_limit_slows_all",
	"fleet_no_operator_reserve",
	"fleet_no_shutdown_delay",
	"fleet_sporadic_errors_limit_rate",
	"fleet_trial_never_ends",
	"half_of_nodes_never_acts",
	"inactive_configuration_kept",
	"inherited_stream_read_is_final",
	"joiner_takes_map_unchallenged",
	"late_revalidation_reads_no_map",
	"lost_source_of_durable_entry_restarts",
	"memory_checkpoints_unbounded",
	"memory_log_loaded_whole",
	"promise_lists_refused_while_node_down",
	"promise_memory_budget_inflated",
	"promise_reads_of_one_shard_refused",
	"promise_reports_leave_controller_in_outage",
	"recovery_ignores_memory",
	"refuse-flags-of-late-member",
	"rule_03_witness_memory_unbounded",
	"rule_05_witnesses_never_sufficient",
	"rule_08_answers_never_discarded",
	"successor_never_indexes",
	"sweep_forgets_later_expiry",
	"write_wakes_no_wait",
}

func (m mutation) getClass() ruleClass {
	if slices.Contains(livenessMutations, m.name) {
		return classLiveness
	}
	return classSafety
}
