package main

import "slices"

// knownSurvivors names the safety mutations that 1,000 seeds do not catch, by the cause. A run with --seeds fails for
// any other survivor. See journal/seeds-catch-mutations.md.
var knownSurvivors = slices.Concat(
	// They change no seed, so the simulator lacks the data or the fault. Unit tests and scenarios catch them.
	[]string{
		"batched_read_shares_older_view",
		"commit_keeps_heads",
		"copied_block_has_values_of_next_block",
		"erasure_rewinds_later_merge",
		"loop_caches_partly_decoded_block",
		"preview_ignores_clean_seal",
		"table_list_is_not_verified",
		"task_caches_partly_decoded_block",
	},
	// They change seeds, so the simulator may lack a check.
	[]string{
		"activate_after_later_epoch",
		"table_list_is_never_deleted",
		"table_list_is_not_repaired",
		"table_list_put_never_expires",
	},
)
