package main

const resolveFile = "storage/evaluation/resolve.go"

var operationMutations = []mutation{
	replace("add_ignores_earlier_operations", resolveFile, "r.revision.Position, r.operations[slot].Value,",
		`r.revision.Position, []byte("0"),`).
		withTest("testing/sim", "TestComputedWritesMatchModel"),
	replace("add_overwrites_other_value", resolveFile, " || state.isNotInteger", "").
		withTest("testing/sim", "TestComputedWritesMatchModel"),
	replace("add_wraps_around", "format/record/operation.go", "sum > value == (a.Delta > 0) && ", "").
		withTest("testing/sim", "TestComputedWritesMatchModel"),
	replace("add_ignores_min", "format/record/operation.go", "a.Min <= sum && ", "").
		withTest("testing/sim", "TestComputedWritesMatchModel"),
	replace("if_exists_ignored", "storage/evaluation/state.go", "!operation.IfExists && ", "").
		withTest("testing/sim", "TestComputedWritesMatchModel"),
	replace("if_account_exists_ignored", "storage/evaluation/evaluate.go", " || write.IfAccountExists", "").
		withTest("testing/sim", "TestComputedWritesMatchModel"),
	replace("passed_check_forgotten", "storage/shard.go", "record.EntryRejection, record.EntryCheck:",
		"record.EntryRejection:").
		withTest("testing/sim", "TestComputedWritesMatchModel"),
	replace("retry_without_results", requestsFile, ", page: verdict.Results", "").
		withTest("testing/sim", "TestComputedWritesMatchModel"),
	replace("checkpoint_drops_results", "storage/dedupe/rows.go", "len(results) > 0", "len(results) < 0").
		withTest("storage", "TestRetryGetsFirstResults"),
	replace("retry_without_erased_results", "storage/evaluation/requests.go", "return errResultsErased",
		"_ = errResultsErased").
		withTest("storage", "TestErasureRemovesSumsOfItsAccountOnly"),
	replace("resolved_write_has_own_digest", "format/record/source.go", "if w.IsResolved {", "if false {").
		withTest("storage", "TestRetryGetsFirstResults"),
	replace("append_overwrites_record", resolveFile, "mustFail || err", "false && mustFail || err").
		withTest("storage", "TestAppendNeverOverwritesRecord"),
	replace("append_trusts_outdated_lookup", "storage/evaluation/append.go", "!isPassed &&", "(isPassed || true) &&").
		withTest("storage", "TestAppendPassesRecordThatItsLookupHasFound"),
	replace("append_lookup_passes_found_key", "storage/evaluation/append.go",
		"bytes.Compare(bounds.Start.Name, r.found.Name) <= 0", "true").
		withTest("storage", "TestAppendFailsOnlyBeforeAppendedKeyOfItsPrefix"),
	replace("change_keeps_origin", "format/record/write.go", " && !w.IsResolved", "").
		withTest("testing/sim", "TestComputedWritesMatchModel"),
	replace("operations_before_finalization", "core/replica/operations_v4.go",
		"case write.NeedsResolution():", "case false:").
		withTest("testing/sim", "TestComputedWritesNeedFinalizedUpgrade"),
}
