package main

var memoryMutations = []mutation{
	disable("memory_log_loaded_whole", "core/logstream/readlimit.go", "freeBytes < 0").
		withTest("testing/sim", "TestLogBeyondMemoryIsRecoveredInParts"),
	disable("memory_checkpoints_unbounded", "storage/checkpoint.go",
		"state.isUrgent && !e.urgentCheckpoints.admitWaiter(&state.waiter)").
		withTest("storage", "TestUrgentCheckpointsOfManyShardsTakeTurns"),
	replace("memory_part_ends_beyond_durable_point", "core/recovery/split.go",
		"min(r.durable.Index, max(", "min(math.MaxUint64, max(").
		withTest("core/recovery", "TestPartsEndOnlyAtDurableEntries"),
	replace("memory_part_covers_stop_entry", "storage/prefix.go", "count = index", "_ = index").
		withTest("storage", "TestPrefixWriterLeavesStopEntryInLog"),
}
