package logstream

import (
	"context"
	"fmt"
	"math"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// A map that was rolled back omits the processes that joined later. Their streams can hold the only copy of
// acknowledged writes, and also deleted accounts. See journal/omitted-stream-keeps-erased-bytes.md.

// MaxPosition is the limit of a check for any entry of a shard. The positions in an omitted stream belong to another
// history, so they need not be below that of a later deletion.
var MaxPosition = record.Position{Epoch: math.MaxUint32, Index: math.MaxUint64}

// CheckLossReported returns an error unless the entries of shard in epoch may be deleted from an omitted stream.
func (s Stream) CheckLossReported(m *clustermap.Map, shard record.ShardID, epoch record.Epoch) error {
	if m.IsEpochCoveredByLossReport(shard, epoch) {
		return nil
	}
	return fmt.Errorf("the map omits %s, whose entries in epoch %d of shard %d stay because no loss report covers them",
		getStreamPrefix(s.ID), epoch, shard)
}

// CollectOmitted is Collect for a stream that m omits. It keeps the entries that no loss report covers, and names
// them in its error. It stores no seal, because the process may be running on the lost map with unflushed writes.
func (s Stream) CollectOmitted(ctx context.Context, m *clustermap.Map, expiry Expiry) (isCollected bool, _ error) {
	for {
		found, err := s.open(ctx, false)
		if err != nil {
			return false, err
		}
		reported, unreportedErr := s.selectReportedShards(&found, m)
		isCollected, isGapFilled, err := s.collectPrefix(ctx, &found, reported, expiry.restrictTo(reported), false)
		if err != nil {
			return false, err
		}
		if !isGapFilled {
			return isCollected, unreportedErr
		}
	}
}

// selectReportedShards returns a map in which only the shards whose entries in found may be deleted are placed.
func (s Stream) selectReportedShards(found *layout, m *clustermap.Map) (reported *clustermap.Map, unreportedErr error) {
	reported = &clustermap.Map{Shards: make([]clustermap.Shard, len(m.Shards))}
	for _, loss := range m.LossReports {
		if int(loss.Shard) < len(m.Shards) {
			reported.Shards[loss.Shard] = m.Shards[loss.Shard]
		}
	}
	for _, extent := range found.extents {
		if !extent.End.IsAfter(found.bound.floors.Positions[extent.Shard]) {
			continue
		}
		if err := s.CheckLossReported(m, extent.Shard, extent.End.Epoch); err != nil {
			if unreportedErr = err; int(extent.Shard) < len(m.Shards) {
				reported.Shards[extent.Shard] = clustermap.Shard{}
			}
		}
	}
	return reported, unreportedErr
}

// restrictTo returns an Expiry that reads only the checkpoints of the shards that m has placed.
func (e Expiry) restrictTo(m *clustermap.Map) Expiry {
	if readCheckpoint := e.ReadCheckpoint; readCheckpoint != nil {
		e.ReadCheckpoint = func(ctx context.Context, shard record.ShardID) (record.Position, error) {
			if int(shard) >= len(m.Shards) || len(m.Shards[shard].Configs) == 0 {
				return record.Position{}, nil
			}
			return readCheckpoint(ctx, shard)
		}
	}
	return e
}

// listNonMembers returns the streams that have content, and whose process is not in m. That process has been removed,
// has joined since, or is omitted.
func listNonMembers(streams []listedStream, m *clustermap.Map) (processes []clustermap.Incarnation) {
	for _, stream := range streams {
		if stream.hasContent() && m.FindMember(stream.ID) == nil {
			processes = append(processes, stream.ID)
		}
	}
	return processes
}
