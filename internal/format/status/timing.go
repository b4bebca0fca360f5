package status

import (
	"time"

	"github.com/wuhollow/qshard/internal/histogram"
)

// Activity is what the event loop or a worker spends its time on.
type Activity uint8

// All but the first two include any wait for a processor.
const (
	// ActivityIdle is the wait for an event, and ActivityBatchDelay the sleep that lets events accumulate.
	ActivityIdle Activity = iota
	ActivityBatchDelay
	// ActivityInput reads sockets, and handles their frames and other threads' messages.
	ActivityInput
	// ActivityTimers ends an iteration of the event loop: timers, waiting requests and the encoding of appends.
	ActivityTimers
	ActivityLookups
	// ActivityOutput writes to sockets.
	ActivityOutput
	ActivityCount
)

func (a Activity) String() string {
	return [ActivityCount]string{"idle", "batch_delay", "input", "timers", "lookups", "output"}[a]
}

// ThreadUsage is the cumulative work of a node's event loop and workers.
type ThreadUsage struct {
	// WorkerTimes are sums over the workers.
	LoopTimes, WorkerTimes [ActivityCount]time.Duration
	// IterationTime is the busy part of each iteration of the event loop, for which input waits in its socket.
	IterationTime histogram.Histogram
	// HandoffTime is from a worker's reading a batch of requests to the event loop's handling it.
	HandoffTime              histogram.Histogram
	PeerOutput, ClientOutput SocketOutput
}

// SocketOutput counts writes to sockets, and their bytes before encryption.
type SocketOutput struct{ WriteCount, SizeBytes int64 }

// RequestStage is a part of a request's time at its owner.
type RequestStage uint8

// A request may skip any of them.
const (
	// StageAdmission is the wait for the shard to serve, or for a turn.
	StageAdmission RequestStage = iota
	// StageLookup lasts from the start of a batch for a worker until the event loop has its results.
	StageLookup
	// StageTables is the wait for the disk or the bucket.
	StageTables
	// StageReplication is the wait for followers to hold a write or to confirm a read.
	StageReplication
	RequestStageCount
)

func (s RequestStage) String() string {
	return [RequestStageCount]string{"admission", "lookup", "tables", "replication"}[s]
}

// RequestStages has the durations of a sample of the requests.
type RequestStages struct {
	Writes, Reads [RequestStageCount]histogram.Histogram
}

// RecoveryPhase is a part of the time from becoming a shard's owner to serving it.
type RecoveryPhase uint8

// The phases follow each other.
const (
	// PhaseQuery collects answers and seals streams, until the end of the log is known.
	PhaseQuery RecoveryPhase = iota
	// PhaseFetch waits for memory and loads the missing entries.
	PhaseFetch
	// PhaseActivation waits for a map that activates the epoch.
	PhaseActivation
	// PhaseStart indexes the log and commits the epoch's first entry.
	PhaseStart
	RecoveryPhaseCount
)

func (p RecoveryPhase) String() string {
	return [RecoveryPhaseCount]string{"query", "fetch", "activation", "start"}[p]
}
