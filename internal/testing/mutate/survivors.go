package main

import "slices"

// knownSurvivors names the safety mutations that only scripts and unit tests are known to catch, by the cause. A run
// with --seeds fails for any other survivor. See journal/seeds-catch-mutations.md.
var knownSurvivors = slices.Concat(
	// No client can tell: witnesses store the same tail, and the omitted write is not committed when the read arrives.
	[]string{"batched_read_shares_older_view", "rule_12_tail_not_flushed"},
	// A late seal must take the slot of a collected segment between a recovery's listing and its read of that slot.
	[]string{"void_seal_accepted"},
	// Scripts catch these, and no seed is known to.
	[]string{
		"finalize-without-member",
		"record-settings-without-member",
		"sealing_process_confirms_map",
		"stream_check_covers_later_pause",
	},
)
