package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

// A follower that would take a shard over indexes its copy of the log while the owner still serves, so the
// takeover has only the last entries left. See journal/restarts.md and journal/indexed-successors.md.
const (
	// standbyInterval separates the passes over all standbys.
	standbyInterval = 50 * time.Millisecond
	// No request waits for a standby, so its batches are that much smaller than an owner's.
	standbyBatchDivisor = 8
)

// standby is a shard that this process may come to own.
type standby struct {
	*shard
	host *Host
	set  *standbySet
	// isExpected says that the takeover is planned, or that the owner is late. Others get only the memory
	// that these leave.
	isExpected bool
	// store is nil while the log has a gap. hasCaughtUp says that it has reached the log's end once since
	// the takeover became expected.
	store       *storage.Standby
	hasCaughtUp bool
	// firstBaseIndex, unless 0, is the end of the first gap that the log was seen with.
	firstBaseIndex uint64
}

// standbySet holds the standbys in shard order.
type standbySet struct {
	standbys []*standby
	// passIndex is the next standby of the running pass.
	passIndex  int
	nextPassAt time.Duration
	// freeBytes is the memory that the indexes leave, and unexpectedBytes what the expected standbys may take from the
	// others.
	freeBytes, unexpectedBytes int64
}

// PrepareTakeovers indexes the logs of the expected shards, and of those whose successor this process is, until the
// next call. Both are sorted. It returns the expected shards whose takeover would gain nothing from a further delay.
func (h *Host) PrepareTakeovers(expected, succeeded []record.ShardID) (prepared []record.ShardID) {
	set := &h.indexer.standbys
	set.standbys = slices.DeleteFunc(set.standbys, func(b *standby) bool {
		if b.recovery != nil {
			b.isExpected = true
			return false
		}
		_, isSucceeded := slices.BinarySearch(succeeded, b.id)
		_, b.isExpected = slices.BinarySearch(expected, b.id)
		if !b.isExpected {
			b.hasCaughtUp, b.firstBaseIndex = false, 0
		}
		return !b.isExpected && !isSucceeded || !b.receivesAppends(h.Self)
	})
	for _, id := range succeeded {
		set.ensureStandby(h, id)
	}
	for _, id := range expected {
		if b := set.ensureStandby(h, id); b != nil {
			b.isExpected = true
			if b.isPrepared() {
				prepared = append(prepared, id)
			}
		}
	}
	return prepared
}

// ensureStandby returns nil unless this process gets the shard's appends.
func (set *standbySet) ensureStandby(h *Host, id record.ShardID) *standby {
	s := h.shards[id]
	if s == nil || !s.receivesAppends(h.Self) {
		return nil
	}
	index, isPresent := set.findStandby(id)
	if !isPresent {
		set.standbys = slices.Insert(set.standbys, index, &standby{shard: s, set: set, host: h})
	}
	return set.standbys[index]
}

// isPrepared accepts a later gap on a process that is short of memory, which may never be without one.
func (b *standby) isPrepared() bool {
	if b.hasGap() {
		b.firstBaseIndex = cmp.Or(b.firstBaseIndex, b.log.Base().Index)
		return b.firstBaseIndex <= b.checkpoint.Position.Index
	}
	return b.isFollowing && (b.hasCaughtUp || !b.hasRoom())
}

// hasRoom leaves the logs a margin for their growth, so that an index is not built only to be dropped.
func (b *standby) hasRoom() bool {
	freeBytes := b.set.freeBytes
	if b.isExpected {
		freeBytes += b.set.unexpectedBytes
	}
	return freeBytes > b.host.Limits.FollowerLogBytes/marginDivisor
}

// enforceLimit drops indexes until they fit in limitBytes, those of expected takeovers last.
func (set *standbySet) enforceLimit(limitBytes int64) {
	set.freeBytes, set.unexpectedBytes = limitBytes, 0
	for _, isExpected := range [...]bool{true, false} {
		for _, b := range set.standbys {
			if b.isExpected != isExpected {
				continue
			}
			b.dropOutdatedStore()
			if b.store.CountIndexBytes() > set.freeBytes {
				b.store = nil
			}
			set.addIndexBytes(b, b.store.CountIndexBytes())
		}
	}
}

func (set *standbySet) addIndexBytes(b *standby, sizeBytes int64) {
	set.freeBytes -= sizeBytes
	if !b.isExpected {
		set.unexpectedBytes += sizeBytes
	}
}

func (set *standbySet) findStandby(id record.ShardID) (index int, isPresent bool) {
	return slices.BinarySearchFunc(set.standbys, id, func(b *standby, id record.ShardID) int {
		return int(b.id) - int(id)
	})
}

// applyBatch applies up to budget entries, and reports whether the pass is unfinished.
func (set *standbySet) applyBatch(now time.Duration, budget uint64) bool {
	if now < set.nextPassAt {
		return false
	}
	for ; set.passIndex < len(set.standbys); set.passIndex++ {
		budget -= set.standbys[set.passIndex].applyEntries(budget)
		if budget == 0 {
			return true
		}
	}
	set.passIndex, set.nextPassAt = 0, now+standbyInterval
	return false
}

// applyEntries applies up to maxCount entries, and returns their number.
func (b *standby) applyEntries(maxCount uint64) uint64 {
	h := b.host
	b.dropOutdatedStore()
	if !b.isFollowing || b.hasGap() || !b.hasRoom() {
		return 0
	}
	if b.store == nil {
		b.store = h.Engine.NewStandby(b.id, b.checkpoint)
	}
	_, end := b.store.GetSpan()
	count := min(maxCount, b.log.End().Index-end.Index)
	b.log.ShareEntries()
	bytesBefore := b.store.CountIndexBytes()
	b.store.Apply(b.log.GetFragment(end.Index, end.Index+count).Entries)
	b.set.addIndexBytes(b, b.store.CountIndexBytes()-bytesBefore)
	if count < maxCount && b.isExpected && !b.hasCaughtUp {
		b.hasCaughtUp, h.needsReport = true, true
	}
	return count
}

// dropOutdatedStore keeps only a store that indexes a prefix of the log. After a checkpoint, which
// ends that, the log is short and soon indexed again.
func (b *standby) dropOutdatedStore() {
	if b.store != nil {
		if base, end := b.store.GetSpan(); base != b.log.Base() || !b.log.Contains(end) {
			b.store = nil
		}
	}
}

// openStore gives a new owner its store, with as much of the recovered log as a standby has applied.
func (set *standbySet) openStore(o *owner) {
	if index, isPresent := set.findStandby(o.id); isPresent {
		b := set.standbys[index]
		set.standbys, b.shard = slices.Delete(set.standbys, index, index+1), o.shard
		b.dropOutdatedStore()
		if b.store != nil {
			_, end := b.store.GetSpan()
			o.store, o.appliedIndex = b.store.Open(o.config.Epoch, o.handleCheckpoint), end.Index
			return
		}
	}
	o.store, o.appliedIndex =
		o.host.Engine.Open(o.id, o.config.Epoch, o.checkpoint, o.handleCheckpoint), o.log.Base().Index
}
