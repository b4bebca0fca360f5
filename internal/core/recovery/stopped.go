package recovery

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/format/record"
)

// A replica that has stopped cleanly acknowledges nothing more, and all that it held is in the bucket: in its
// own stream or, if it knew an entry to be durable, in the owner's. Those two streams therefore replace its
// answer. The owner's needs no seal, because it only has to be read after the stop.

// stoppedReplica is a process that held a log in epoch, and has sealed its stream cleanly.
type stoppedReplica struct {
	process clustermap.Incarnation
	epoch   record.Epoch
}

// cleanStops has the stopped replicas for which the owner's stream has been requested, and read.
type cleanStops struct {
	requested, read []stoppedReplica
	// ownerEnds has the ends of those streams.
	ownerEnds []record.Position
}

// fallBackToCleanStops is for a config that would otherwise wait for its silent replicas. It reports
// whether an owner's stream is being read, which may end that wait.
func (r *Recovery) fallBackToCleanStops(config *clustermap.Config) bool {
	current, stops := r.attempt, &r.cleanStops
	for _, process := range config.Replicas {
		stopped := stoppedReplica{process, config.Epoch}
		switch stream := r.findDeadStream(process); {
		case process == 0 || r.manager.current.GetState(process) != clustermap.Dead:
		case stream == nil:
			r.sealDeadStreams()
		case stream.status == quorum.SealedCleanly && !slices.Contains(stops.requested, stopped):
			stops.requested = append(stops.requested, stopped)
			r.manager.requestStream(config.Owner(), streamReader{
				recovery:  r,
				isCurrent: func() bool { return r.attempt == current && r.phase == phaseQuerying },
				onRead: func(contents logstream.Contents) {
					stops.read = append(stops.read, stopped)
					if log := contents.Logs[r.header.Shard]; log != nil {
						stops.ownerEnds = append(stops.ownerEnds, log.End)
						r.durable = record.MaxPosition(r.durable, log.Durable)
					}
				},
			})
		}
	}
	return len(stops.read) < len(stops.requested)
}
