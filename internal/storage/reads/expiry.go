package reads

import (
	"errors"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// maxExpiryBoundCount bounds Node.expiryBounds, at about 64 bytes each.
const maxExpiryBoundCount = 4096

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

// expiryBoundKey has the epoch because a later owner can reuse the log indexes of lost writes.
type expiryBoundKey struct {
	account memtable.AccountID
	epoch   record.Epoch
}

// saveExpiryBound spares the later reads of a large or cold account their scan for expired records.
func (s *Shard) saveExpiryBound(account []byte, bound reader.ExpiryBound) {
	if bound.Index == 0 {
		return
	}
	if n := s.node; n.expiryBounds == nil || len(n.expiryBounds) == maxExpiryBoundCount {
		n.expiryBounds = map[expiryBoundKey]reader.ExpiryBound{}
	}
	s.node.expiryBounds[expiryBoundKey{memtable.NewAccountKey(account).GetID(), s.store.GetState().Epoch}] = bound
}

// DeleteDue logs the deletes of the expired records that an attempt of t has met, and repeats the attempt. That ends
// if the time of the read stays that of its arrival.
func (t *Task) DeleteDue(due *reader.DueError) {
	if due.LastExpiryMs > t.shard.GetExpiryClock().DeletableMs {
		t.Attempt(ErrClocksDisagree)
	} else {
		t.shard.store.DeleteExpired(due.Keys, t.Attempt)
	}
}

// maybeDeleteDue reports whether an attempt has met expired records, and is therefore repeated.
func (r *PendingRead) maybeDeleteDue(err error) bool {
	due, hasDue := errors.AsType[*reader.DueError](err)
	if !hasDue {
		return false
	}
	s, isFirst := r.shard, !r.hasMetDue
	r.hasMetDue = true
	if isFirst && r.canIgnoreDue() && s.store.GetState().Corruption != nil &&
		due.LastExpiryMs <= s.GetExpiryClock().DeletableMs {
		r.omittedThrough = &row.Everything.End
		r.task.Attempt(nil)
		return true
	}
	if r.continuesExport() {
		r.omittedThrough = &due.Keys[len(due.Keys)-1]
	}
	r.task.DeleteDue(due)
	return true
}

// canIgnoreDue reports whether the read has a result on a shard that is marked corrupt. That logs no delete, and its
// exports are the only way to save its other records. An export that has lost its snapshot could not tell which
// records its earlier pages have omitted.
func (r *PendingRead) canIgnoreDue() bool {
	switch r.query.Kind {
	case record.QueryExport:
		return r.continuesExport() || len(r.query.Collection) == 0
	case record.QueryAccount, record.QueryWait, record.QueryAtomic:
		return true
	default:
		return false
	}
}
