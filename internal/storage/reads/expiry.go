package reads

import (
	"errors"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
)

const (
	// A page that may end early deletes expired records for half of its timeout, but at most for maxDeletionTime.
	maxDeletionTime = 2 * time.Second
	// The deletions that reads wait for share 1/deletionDivisor of the reads' memory. Beyond that, each has
	// minDeletionBytes. A key takes deletedKeyBytes besides its names.
	deletionDivisor, minDeletionBytes, deletedKeyBytes = 4, 4 << 10, 320
)

// ExpiryClock is what an owner knows about the present, in Unix milliseconds. The zero ExpiryClock expires nothing.
type ExpiryClock struct {
	// NowMs is the time from which expires_in counts, or 0 if the cluster's is unconfirmed.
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

// deleteDue logs the deletes of the expired records that an attempt has met, and calls done, at once or later. The
// repeats of a read end if its time stays that of its arrival.
func (s *Shard) deleteDue(due *reader.DueError, done func(*record.Error)) {
	switch {
	case due.LastExpiryMs > s.GetExpiryClock().DeletableMs:
		done(ErrClocksDisagree)
	case s.isIndexedAsDue(due):
		done(s.store.LogExpiry(slices.Clone(due.Keys), due.LastExpiryMs))
	default:
		sizeBytes := s.node.reserveDeletion(due)
		s.store.DeleteExpired(due.Keys, func(failure *record.Error) {
			s.node.deletionBytes -= sizeBytes
			done(failure)
		})
	}
}

// reserveDeletion returns the memory that the deletes of due hold while they wait for tables. It shortens due.Keys if
// other deletions have used their share. The read then meets the other keys again, unless those have deleted them.
func (n *Node) reserveDeletion(due *reader.DueError) (sizeBytes int64) {
	limitBytes := max(n.config.Limits.MemoryBytes/deletionDivisor-n.deletionBytes, minDeletionBytes)
	for index, key := range due.Keys {
		if n.deletionBytes > 0 && sizeBytes >= limitBytes {
			due.Keys = slices.Clone(due.Keys[:index])
			break
		}
		// The names are in the keys, the probe and its lookup.
		sizeBytes += deletedKeyBytes + 3*int64(len(key.Collection)+len(key.Name))
	}
	n.deletionBytes += sizeBytes
	return sizeBytes
}

// maybeDeleteDue reports whether an attempt has met expired records, and is therefore repeated.
func (r *PendingRead) maybeDeleteDue(err error) bool {
	due, hasDue := errors.AsType[*reader.DueError](err)
	if !hasDue {
		return false
	}
	s, isFirst := r.shard, !r.hasMetDue
	mayOmit := r.canIgnoreDue() && due.LastExpiryMs <= s.GetExpiryClock().DeletableMs
	if r.hasMetDue = true; isFirst && mayOmit && s.store.GetState().Corruption != nil {
		r.omitsDue = true
		r.task.Attempt(nil)
		return true
	}
	s.deleteDue(due, func(failure *record.Error) {
		if failure == nil {
			r.recordDeletes(due.Keys)
		} else if mayOmit && !r.omitsDue && r.query.AllowsUnloggedExpiry() {
			r.omitsDue, failure = true, nil
		} else if now := s.node.config.Executor.Now(); r.canEndEarly() && now < r.endEarlyAt {
			// The deletes may have used up the account's share of the buffer. The page keeps their progress.
			r.endEarlyAt, failure = now, nil
		}
		r.task.Attempt(failure)
	})
	return true
}

func (r *PendingRead) recordDeletes(keys []row.Key) {
	// A pointer into keys would keep all of them.
	r.deletedThrough = new(keys[len(keys)-1])
	if r.query.Kind != record.QueryAtomic {
		return
	}
	if r.shard.node.config.Executor.Now() < r.endEarlyAt {
		keys = keys[len(keys)-1:]
	}
	r.deletedKeys = append(r.deletedKeys, keys...)
}

// canEndEarly leaves it to each list of a QueryAtomic whether it accepts a cursor row.
func (r *PendingRead) canEndEarly() bool {
	return (r.query.AcceptsCursorRow || r.query.Kind == record.QueryAtomic) && r.deletedThrough != nil
}

// newRequest returns that of the next attempt, without a snapshot.
func (r *PendingRead) newRequest() reader.Request {
	request := reader.Request{Query: &r.query, Recorder: r.recorder, SkipsAccountExpiry: r.task.hasCheckedExpiry}
	request.Epoch = r.shard.store.GetState().Epoch
	if r.query.AcceptsCursorRow {
		request.IsLate = &r.task.isLate
	}
	if r.omitsDue && r.query.Kind != record.QueryAtomic {
		request.OmittedThrough = &row.Everything.End
	} else if r.continuesExport() {
		request.OmittedThrough = r.deletedThrough
	}
	switch {
	case !r.canEndEarly() || r.shard.node.config.Executor.Now() < r.endEarlyAt:
	case r.query.Kind == record.QueryAtomic:
		slices.SortFunc(r.deletedKeys, func(a, b row.Key) int { return a.Compare(&b) })
		request.DeletedKeys = r.deletedKeys
	default:
		request.EarlyCursor = r.deletedThrough
	}
	return request
}

// canIgnoreDue reports whether the read has a result on a shard that logs no delete, like one that is marked corrupt.
// Its exports are the only way to save its other records. An export that has lost its snapshot could not tell which
// records its earlier pages have omitted.
func (r *PendingRead) canIgnoreDue() bool {
	switch r.query.Kind {
	case record.QueryExport:
		return r.continuesExport() || len(r.query.Collection) == 0
	case record.QueryAccount, record.QueryWait, record.QueryAtomic:
		return true
	default:
		return r.query.AllowsUnloggedExpiry()
	}
}
