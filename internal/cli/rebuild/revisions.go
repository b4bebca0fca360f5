package rebuild

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// lastIndexes has the highest log index of each epoch among the revisions of one shard's accounts.
type lastIndexes map[record.Epoch]uint64

// covers reports whether a revision follows position in the same log, which proves that the write at position was
// kept. An epoch after that of position and after backupEpoch proves nothing: it may have begun with a loss.
func (l lastIndexes) covers(position record.Position, backupEpoch record.Epoch) bool {
	for epoch, index := range l {
		if epoch >= position.Epoch && epoch <= max(position.Epoch, backupEpoch) && index >= position.Index {
			return true
		}
	}
	return false
}

// revisionIndex has the damaged cluster's lastIndexes. It takes a list of all accounts, so only a run that misses
// history loads it.
type revisionIndex struct {
	once    sync.Once
	byShard map[record.ShardID]lastIndexes
	err     error
}

func (j *Job) getLastIndexes(ctx context.Context, id record.ShardID) (lastIndexes, error) {
	revisions := &j.revisions
	revisions.once.Do(func() { revisions.byShard, revisions.err = j.loadLastIndexes(ctx) })
	return revisions.byShard[id], revisions.err
}

func (j *Job) loadLastIndexes(ctx context.Context) (map[record.ShardID]lastIndexes, error) {
	byShard := map[record.ShardID]lastIndexes{}
	for account, err := range client.WithElementTimeout(ctx, j.Timeout, j.Damaged.Accounts) {
		if errors.Is(err, client.ErrDataCorrupt) {
			// All readable accounts have preceded it.
			break
		} else if err != nil {
			return nil, fmt.Errorf("list the damaged cluster's accounts: %w", err)
		}
		id, position := j.selectShard(account.Name), getPosition(account.Revision)
		if byShard[id] == nil {
			byShard[id] = lastIndexes{}
		}
		byShard[id][position.Epoch] = max(byShard[id][position.Epoch], position.Index)
	}
	return byShard, nil
}
