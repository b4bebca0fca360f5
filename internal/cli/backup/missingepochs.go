package backup

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
)

// addMissingEpochs adds to logs the fragments of the streams that a rolled-back map omits. Those only link the
// end of a log to its checkpoint, and do not move that end.
func (r *backupRun) addMissingEpochs(ctx context.Context, logs []flushedLog) error {
	byShard := map[record.ShardID]*flushedLog{}
	for index := range logs {
		if l := &logs[index]; r.missingEpochs[l.Shard] > l.Epoch {
			l.firstMissingEpoch, l.Epoch, byShard[l.Shard] = l.Epoch+1, r.missingEpochs[l.Shard], l
		}
	}
	admit := newLogAdmission(len(logs))
	for _, stream := range r.streams {
		request := &logstream.Request{Admit: admit, Window: &logstream.Window{LimitBytes: streamWindowBytes}}
		for shard, l := range byShard {
			if hasHeldShard(&stream, shard) && !slices.Contains(l.readStreams, stream.ID) {
				request.Shards = append(request.Shards, shard)
			}
		}
		if len(request.Shards) == 0 {
			continue
		}
		slices.Sort(request.Shards)
		contents, _, err := readAdmitted(ctx, logstream.Stream{Client: r.source, ID: stream.ID}, request)
		if err != nil {
			return err
		}
		for _, shard := range request.Shards {
			if log := contents.Logs[shard]; log != nil {
				byShard[shard].fragments = append(byShard[shard].fragments, log.Fragments...)
			}
		}
	}
	return nil
}

// hasHeldShard includes a relocated log, which has a floor instead of an extent.
func hasHeldShard(stream *logstream.Summary, shard record.ShardID) bool {
	return !stream.Floors.Positions[shard].IsZero() ||
		slices.ContainsFunc(stream.Extents, func(extent logstream.Extent) bool { return extent.Shard == shard })
}

// dropUnlinkedEpochs returns chain, or the longest one before its gaps in the epochs that the map lacks. Such a shard
// cannot start, and skipping it would also lose the writes before those epochs.
func (l *flushedLog) dropUnlinkedEpochs(chain *shardlog.Chain, checkpoint record.Position) *shardlog.Chain {
	// A lost segment may also hold entries of the map's own epochs.
	if l.firstMissingEpoch == 0 || l.damage != nil {
		return chain
	}
	for chain.Missing().Epoch >= l.firstMissingEpoch && chain.Missing().Index > checkpoint.Index {
		end := checkpoint
		for _, fragment := range l.fragments {
			if chain.Missing().IsAfter(fragment.End()) {
				end = record.MaxPosition(end, fragment.End())
			}
		}
		chain, l.mayLackWrites = l.assembleChain(checkpoint, end), true
	}
	return chain
}
