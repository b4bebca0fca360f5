package reads

import (
	"errors"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// ExpiryClock is what an owner knows about the present, in Unix milliseconds. The zero ExpiryClock expires nothing.
type ExpiryClock struct {
	// NowMs is the cluster's time, or 0 if that is unconfirmed.
	NowMs int64
	// A record that expires by DueMs is in no result. If it expires by DeletableMs too, it may be deleted. The two
	// differ only while clocks disagree.
	DueMs, DeletableMs int64
	// ShardMs is the last commit time, which has reached the expiry of every record that was deleted for it.
	ShardMs int64
}

// ErrClocksDisagree refuses a request whose result depends on which clock is right.
var ErrClocksDisagree = record.Errorf(record.CodeUnavailable, "a record's expiry cannot be decided: "+
	"the nodes' clocks are unconfirmed, far ahead of the bucket's, or behind the shard's last commit time")

// GetExpiryClock returns that of the Store.
func (s *Shard) GetExpiryClock() ExpiryClock { return s.store.GetExpiryClock() }

// maybeDeleteDue reports whether an attempt has met expired records. It then deletes them, and repeats the attempt.
// That ends, because the time of a read stays that of its arrival.
func (r *PendingRead) maybeDeleteDue(err error) bool {
	due, hasDue := errors.AsType[*reader.DueError](err)
	switch {
	case !hasDue:
	case due.LastExpiryMs > r.shard.GetExpiryClock().DeletableMs:
		r.task.Attempt(ErrClocksDisagree)
	default:
		if r.continuesExport() {
			r.deletedDueCount += len(due.Keys)
		}
		r.shard.store.DeleteExpired(due.Keys, r.task.Attempt)
	}
	return hasDue
}
