package recovery

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
)

// A map that was rolled back lacks epochs, and can omit their owners. A log that ends in a stream of the map can
// then lead through a stream that no configuration names. See journal/rolled-back-map-empties-shard.md.

// isMissingEpoch takes the epoch of an entry. An intact map has every active epoch that is not superseded.
func (r *Recovery) isMissingEpoch(epoch record.Epoch) bool {
	shard := r.getShard()
	return epoch > shard.DurableEpoch &&
		!slices.ContainsFunc(shard.Configs, func(config clustermap.Config) bool { return config.Epoch == epoch })
}

// maybeReadOmittedStreams reports whether it has begun to read all streams in the bucket.
func (r *Recovery) maybeReadOmittedStreams() bool {
	a := r.assembly
	if a.hasListedStreams || !r.isMissingEpoch(r.end.Epoch) {
		return false
	}
	a.hasListedStreams = true
	a.pendingStreamCount++
	r.manager.requestStreamIDs(func(streams []clustermap.Incarnation, err error) {
		switch {
		case r.assembly != a:
		case err != nil:
			r.fail(err)
		default:
			a.pendingStreamCount--
			for _, stream := range streams {
				r.requestEntries(stream)
			}
			r.Advance()
		}
	})
	return true
}

// maybeDropUnlinkedEpochs ends the log before a gap in a missing epoch that no stream fills, with a loss report.
func (r *Recovery) maybeDropUnlinkedEpochs() bool {
	a := r.assembly
	// A lost segment may also hold entries of the map's own epochs.
	if !a.hasListedStreams || a.damage != nil || !r.isMissingEpoch(a.chain.Missing().Epoch) {
		return false
	}
	end := r.checkpoint.Position
	for _, fragment := range a.fragments {
		if a.chain.Missing().IsAfter(fragment.End()) {
			end = record.MaxPosition(end, fragment.End())
		}
	}
	// The first epoch is durable without an entry.
	if max(end.Epoch, 1) < r.getShard().DurableEpoch {
		return false
	}
	r.end, r.durable, r.mayLose, a.chain = end, r.checkpoint.Position, true, shardlog.NewChain(end)
	r.Advance()
	return true
}

// requestStreamIDs shares one listing among recoveries. It lists the streams themselves, because a plain copy of
// a bucket can lack their registrations.
func (m *Manager) requestStreamIDs(onListed func([]clustermap.Incarnation, error)) {
	if m.streamIDCallbacks = append(m.streamIDCallbacks, onListed); len(m.streamIDCallbacks) > 1 {
		return
	}
	m.config.Executor.Spawn(func(ctx context.Context) func() {
		objects, err := m.config.Bucket.List(bucket.WithPriority(ctx, bucket.PriorityRecovery), logstream.KeyPrefix)
		var streams []clustermap.Incarnation
		for _, object := range objects {
			if stream, _, isSlot := logstream.ParseSlotKey(object.Key); isSlot {
				streams = append(streams, stream)
			} else if stream, _, isRelocatedLog := logstream.ParseRelocatedLogKey(object.Key); isRelocatedLog {
				streams = append(streams, stream)
			}
		}
		streams = slices.Compact(streams)
		return func() {
			callbacks := m.streamIDCallbacks
			m.streamIDCallbacks = nil
			for _, callback := range callbacks {
				callback(streams, err)
			}
		}
	})
}
