package main

const resolveFile = "storage/evaluation/resolve.go"

var operationMutations = []mutation{
	replace("add_ignores_earlier_operations", resolveFile, "r.revision.Position, r.operations[slot].Value)",
		`r.revision.Position, []byte("0"))`),
	replace("add_overwrites_other_value", resolveFile, " || state.isNotInteger", ""),
	replace("add_wraps_around", "format/record/operation.go", "sum > value == (a.Delta > 0) && ", ""),
	replace("add_ignores_min", "format/record/operation.go", "a.Min <= sum && ", ""),
	replace("if_exists_ignored", "storage/evaluation/state.go", "!operation.IfExists && ", ""),
	replace("if_account_exists_ignored", "storage/evaluation/evaluate.go", " || write.IfAccountExists", ""),
	replace("passed_check_forgotten", "storage/shard.go", "record.EntryRejection, record.EntryCheck:",
		"record.EntryRejection:"),
	replace("retry_without_results", requestsFile, ", page: verdict.Results", ""),
	replace("checkpoint_drops_results", "storage/dedupe/rows.go", "results...)", "results[:0]...)").
		withTest("storage", "TestRetryGetsFirstResults"),
	replace("resolved_write_has_own_digest", "storage/dedupe/dedupe.go", "if write.IsResolved {", "if false {").
		withTest("storage", "TestRetryGetsFirstResults"),
	replace("append_overwrites_record", resolveFile, "r.revision, index), true", "r.revision, index), false").
		withTest("storage", "TestAppendNeverOverwritesRecord"),
	replace("append_trusts_outdated_lookup", "storage/evaluation/state.go",
		"bytes.Compare(key.Name, nextKey) < 0", "!bytes.Equal(key.Name, nextKey)").
		withTest("storage", "TestAppendNeverOverwritesRecord"),
	replace("change_keeps_origin", "format/record/write.go", " && !w.IsResolved", ""),
	replace("operations_before_finalization", "core/replica/operations_v4.go",
		"case write.NeedsResolution():", "case false:"),
}
