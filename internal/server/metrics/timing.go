package metrics

import "github.com/wuhollow/qshard/internal/format/status"

// exportTiming sends the metrics that show where a node's and a request's time goes.
func (e exporter) exportTiming(s *Snapshot) {
	threads := &s.Threads
	for activity := range status.ActivityCount {
		const help = "Time of the event loop, and of all workers together, by activity."
		e.sendCounter("thread_seconds_total", help,
			threads.LoopTimes[activity].Seconds(), "thread", "loop", "activity", activity.String())
		e.sendCounter("thread_seconds_total", help,
			threads.WorkerTimes[activity].Seconds(), "thread", "worker", "activity", activity.String())
	}
	e.sendHistogram("loop_iteration_duration_seconds",
		"Busy time of an iteration of the event loop.", &threads.IterationTime)
	e.sendHistogram("loop_handoff_duration_seconds",
		"Time for which a worker's batch of requests waits for the event loop.", &threads.HandoffTime)
	for receiver, output := range map[string]status.SocketOutput{
		"peer": threads.PeerOutput, "client": threads.ClientOutput,
	} {
		e.sendCounter("socket_writes_total", "Writes to sockets.", float64(output.WriteCount), "to", receiver)
		e.sendCounter("socket_written_bytes_total", "Size of those writes.", float64(output.SizeBytes), "to", receiver)
	}
	for stage := range status.RequestStageCount {
		const help = "Parts of the time that a sample of the requests spends at the owner."
		e.sendHistogram("request_stage_duration_seconds", help,
			&s.Stages.Writes[stage], "request", "write", "stage", stage.String())
		e.sendHistogram("request_stage_duration_seconds", help,
			&s.Stages.Reads[stage], "request", "read", "stage", stage.String())
	}
	for phase := range status.RecoveryPhaseCount {
		e.sendHistogram("shard_recovery_phase_duration_seconds", "Parts of a shard's recovery.",
			&s.RecoveryPhases[phase], "phase", phase.String())
	}
}
