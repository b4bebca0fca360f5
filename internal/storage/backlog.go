package storage

// Each checkpoint adds tables to a manifest in memory, and only merges remove them. Merges have a lower priority and a
// bounded count, so memory pressure could start small checkpoints faster than that, for ever. A shard's backlog is the
// growth of its manifest since it last needed no merge. Memory pressure starts only a checkpoint that frees
// backlogFactor times as much. So checkpoints become larger and fewer as merges fall behind, and the limit of the
// memtables also bounds the backlogs. Checkpoints that an age or a request requires do not wait.
const backlogFactor = 2

type backlogState struct {
	// manifestBytes is the memory of the manifest's tables. baseBytes of it are no backlog.
	manifestBytes, baseBytes int64
}

// updateBacklog measures a new manifest. What an earlier ownership has left is no backlog.
func (s *Shard) updateBacklog() {
	state := &s.compactions.backlog
	state.manifestBytes = s.manifest.EstimateMemoryBytes()
	if !s.commits.hasClaimed || state.manifestBytes < state.baseBytes {
		state.baseBytes = state.manifestBytes
	}
}

// maybeClearBacklog follows an attempt to start all merges that the shard needs.
func (s *Shard) maybeClearBacklog() {
	if state := &s.compactions; state.runningCount == 0 && !state.needsReview && !state.history.waiter.isQueued {
		state.backlog.baseBytes = state.backlog.manifestBytes
	}
}

// isCheckpointPostponed reports whether the shard has reclaimable memory, but too little for its backlog.
func (s *Shard) isCheckpointPostponed() bool {
	state, sizeBytes := &s.compactions.backlog, s.getReclaimableBytes()
	return sizeBytes > 0 && sizeBytes < backlogFactor*(state.manifestBytes-state.baseBytes)
}
