package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// shardHistory says how the logs of one shard in the two clusters are related.
type shardHistory struct {
	// backupEnd is the last position that the destination has inherited.
	backupEnd record.Position
	losses    []loss
	// epoch is the shard's current one in the damaged cluster.
	epoch record.Epoch
	// hasOnlyLaterWrites reports whether the damaged cluster's history proves that all of its writes after the index of
	// a position have a later epoch.
	hasOnlyLaterWrites func(context.Context, record.Position) (bool, error)
	getLastIndexes     func(context.Context) (lastIndexes, error)

	mutex     sync.Mutex
	epochEnds map[record.Epoch]epochEnd
}

// loss is a loss report of the damaged cluster, whose log continues with epoch after last.
type loss struct {
	last  record.Position
	epoch record.Epoch
}

// epochEnd is the index of the damaged cluster's last write through an epoch, or a lower bound unless isExact.
type epochEnd struct {
	index   uint64
	isExact bool
}

func (j *Job) selectShard(account string) record.ShardID {
	return record.SelectShard(record.HashAccount([]byte(account)), j.shardCount)
}

func (j *Job) getShardHistory(ctx context.Context, account string) (*shardHistory, error) {
	id := j.selectShard(account)
	if shard, isLoaded := j.shards.Load(id); isLoaded {
		return shard.(*shardHistory), nil
	}
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	restored, err := j.Restored.GetPlacement(ctx, account)
	if err != nil || restored.Restore == nil {
		return nil, cmp.Or(err, errNoOrigin)
	}
	damaged, err := j.Damaged.GetPlacement(ctx, account)
	if err != nil {
		return nil, fmt.Errorf("the damaged cluster: %w", err)
	}
	if err := j.checkOrigin(&restored, &damaged); err != nil {
		return nil, err
	}
	shard := &shardHistory{
		backupEnd: getPosition(client.Revision(restored.Restore.LastRevision)), epoch: record.Epoch(damaged.Epoch),
		hasOnlyLaterWrites: (&logReader{job: j, shard: id}).hasOnlyLaterWrites, epochEnds: map[record.Epoch]epochEnd{},
		getLastIndexes: func(ctx context.Context) (lastIndexes, error) { return j.getLastIndexes(ctx, id) },
	}
	for _, report := range damaged.LossReports {
		shard.losses = append(shard.losses,
			loss{getPosition(client.Revision(report.LastRevision)), record.Epoch(report.Epoch)})
	}
	stored, _ := j.shards.LoadOrStore(id, shard)
	return stored.(*shardHistory), nil
}

// findKeptIndex returns how much of the log through position the damaged cluster has kept. Its writes with a higher
// index are later than position.
func (s *shardHistory) findKeptIndex(ctx context.Context, position record.Position) (uint64, error) {
	for _, lost := range s.losses {
		if lost.epoch > position.Epoch {
			position.Index = min(position.Index, lost.last.Index)
		}
	}
	if position.Epoch >= s.epoch {
		return position.Index, nil
	}
	// A loss without a report shows only in the later epoch of the writes that reuse its indexes.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	end := s.epochEnds[position.Epoch]
	if !end.isExact && end.index < position.Index {
		index, err := s.searchEpochEnd(ctx, end.index, position)
		if err != nil {
			return 0, fmt.Errorf("read the damaged cluster's changes: %w", err)
		}
		end = epochEnd{index, index < position.Index}
		s.epochEnds[position.Epoch] = end
	}
	return min(end.index, position.Index), nil
}

// searchEpochEnd returns the lowest index from minIndex on that hasOnlyLaterWrites, but at most that of limit. It
// starts at limit and doubles its step, because the result is usually there, and distant reads load other tables.
func (s *shardHistory) searchEpochEnd(ctx context.Context, minIndex uint64, limit record.Position) (uint64, error) {
	maxIndex := limit.Index
	for step := uint64(1); minIndex < maxIndex; {
		step = min(step, (maxIndex-minIndex+1)/2)
		index := maxIndex - step
		switch isLater, err := s.hasOnlyLaterWrites(ctx, record.Position{Epoch: limit.Epoch, Index: index}); {
		case err != nil:
			return 0, err
		case isLater:
			maxIndex, step = index, 2*step
		default:
			minIndex = index + 1
		}
	}
	return maxIndex, nil
}

// isKept reports whether the damaged cluster provably has not lost the write at position. It needs no history.
func (s *shardHistory) isKept(ctx context.Context, position record.Position) (bool, error) {
	index, err := s.findKeptIndex(ctx, position)
	if index != position.Index || err != nil {
		return false, err
	}
	if position.Epoch >= s.epoch {
		return true, nil
	}
	indexes, err := s.getLastIndexes(ctx)
	return indexes.covers(position, s.backupEnd.Epoch), err
}

// logReader reads one shard's change stream in the damaged cluster from any log index.
type logReader struct {
	job   *Job
	shard record.ShardID
	// cursor is nil before the first read. It is from the present, so it has passed all cold starts and losses.
	cursor *change.Cursor
}

func (r *logReader) hasOnlyLaterWrites(ctx context.Context, position record.Position) (bool, error) {
	next, err := r.readNextWrite(ctx, position.Index)
	if errors.Is(err, client.ErrCursorExpired) || errors.Is(err, client.ErrDataCorrupt) {
		return false, nil
	}
	return next.IsZero() || next.Epoch > position.Epoch, err
}

// readNextWrite returns the position of the first write after a log index, or zero if none precedes r.cursor.
func (r *logReader) readNextWrite(ctx context.Context, index uint64) (record.Position, error) {
	next, err := r.readNextChange(ctx, index)
	if next == nil {
		return record.Position{}, err
	}
	return getPosition(next.Revision), err
}

func (r *logReader) readNextChange(ctx context.Context, index uint64) (next *client.Change, err error) {
	if r.cursor == nil {
		if r.cursor, err = r.openCursor(ctx); err != nil {
			return next, err
		}
	}
	cursor := *r.cursor
	if index+1 >= cursor.Positions[0].NextIndex {
		// An owner refuses a cursor beyond its log.
		return next, nil
	}
	cursor.Positions = slices.Clone(cursor.Positions)
	cursor.Positions[0].NextIndex = index + 1
	options := client.ChangeOptions{Cursor: cursor.String(), Limit: 1}
	for page, err := range r.job.Damaged.CatchUpChanges(ctx, options, r.job.Timeout) {
		if err != nil {
			return next, err
		}
		if len(page.Changes) > 0 && page.Changes[0].Kind != client.ChangeLoss {
			return &page.Changes[0], nil
		}
	}
	return next, nil
}

func (r *logReader) openCursor(ctx context.Context) (*change.Cursor, error) {
	j, cursor := r.job, ""
	options := client.ChangeOptions{Partition: int(r.shard), PartitionCount: j.shardCount}
	for page, err := range j.Damaged.CatchUpChanges(ctx, options, j.Timeout) {
		if err != nil {
			return nil, err
		}
		cursor = page.Cursor
	}
	return change.ParseCursor(cursor, j.Damaged.GetClusterID(), j.shardCount)
}
