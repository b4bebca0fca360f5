package main

// knownSurvivors names the safety mutations that only unit tests are known to catch. No seed reaches their code. A run
// with --seeds fails for any other survivor. See journal/seeds-catch-mutations.md.
var knownSurvivors = []string{
	"batched_read_shares_older_view",
	"commit_keeps_heads",
	"copied_block_has_values_of_next_block",
	"erasure_rewinds_later_merge",
	"loop_caches_partly_decoded_block",
	"task_caches_partly_decoded_block",
}
