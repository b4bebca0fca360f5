package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

// The next owner of a planned move indexes its copy of the log while the owner still serves, so the
// takeover has only the last entries left. See journal/restarts.md.
const (
	// standbyInterval separates the passes over all standbys.
	standbyInterval = 50 * time.Millisecond
	// No request waits for a standby, so its batches are that much smaller than an owner's.
	standbyBatchDivisor = 8
)

// standby is a shard that is moving to this process.
type standby struct {
	*shard
	host *Host
	// store is nil while the log has a gap. hasCaughtUp says that it has reached the log's end once.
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
}

// PrepareTakeovers indexes the logs of incoming, which is sorted, until the next call. It returns the
// shards whose takeover would gain nothing from a further delay.
func (h *Host) PrepareTakeovers(incoming []record.ShardID) (prepared []record.ShardID) {
	set := &h.indexer.standbys
	set.standbys = slices.DeleteFunc(set.standbys, func(b *standby) bool {
		_, isIncoming := slices.BinarySearch(incoming, b.id)
		isObsolete := b.recovery == nil && (!isIncoming || !b.receivesAppends(h.Self))
		if isObsolete {
			b.closeStore()
		}
		return isObsolete
	})
	for _, id := range incoming {
		s := h.shards[id]
		if s == nil || !s.receivesAppends(h.Self) {
			continue
		}
		index, isPresent := set.findStandby(id)
		if !isPresent {
			set.standbys = slices.Insert(set.standbys, index, &standby{shard: s, host: h})
		}
		if set.standbys[index].isPrepared() {
			prepared = append(prepared, id)
		}
	}
	return prepared
}

// isPrepared accepts a later gap on a process that is short of memory, which may never be without one.
func (b *standby) isPrepared() bool {
	if b.hasGap() {
		b.firstBaseIndex = cmp.Or(b.firstBaseIndex, b.log.Base().Index)
		return b.firstBaseIndex <= b.checkpoint.Position.Index
	}
	return b.isFollowing && (b.hasCaughtUp || !b.host.hasRoomForStandbys())
}

func (h *Host) hasRoomForStandbys() bool {
	return h.memory.hasRoomToOwn && h.Engine.HasRoomForStandbys()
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
	b.closeOutdatedStore()
	if !b.isFollowing || b.hasGap() || !h.hasRoomForStandbys() {
		return 0
	}
	if b.store == nil {
		b.store = h.Engine.NewStandby(b.id, b.checkpoint)
	}
	_, end := b.store.GetSpan()
	count := min(maxCount, b.log.End().Index-end.Index)
	b.log.ShareEntries()
	b.store.Apply(b.log.GetFragment(end.Index, end.Index+count).Entries)
	if count < maxCount && !b.hasCaughtUp {
		b.hasCaughtUp, h.needsReport = true, true
	}
	return count
}

// closeOutdatedStore keeps only a store that indexes a prefix of the log. After a checkpoint, which
// ends that, the log is short and soon indexed again.
func (b *standby) closeOutdatedStore() {
	if b.store != nil {
		if base, end := b.store.GetSpan(); base != b.log.Base() || !b.log.Contains(end) {
			b.closeStore()
		}
	}
}

func (b *standby) closeStore() {
	if b.store != nil {
		b.store.Close()
		b.store = nil
	}
}

// openStore gives a new owner its store, with as much of the recovered log as a standby has applied.
func (set *standbySet) openStore(o *owner) {
	if index, isPresent := set.findStandby(o.id); isPresent {
		b := set.standbys[index]
		set.standbys, b.shard = slices.Delete(set.standbys, index, index+1), o.shard
		b.closeOutdatedStore()
		if b.store != nil {
			_, end := b.store.GetSpan()
			o.store, o.appliedIndex = b.store.Open(o.config.Epoch, o.handleCheckpoint), end.Index
			return
		}
	}
	o.store, o.appliedIndex =
		o.host.Engine.Open(o.id, o.config.Epoch, o.checkpoint, o.handleCheckpoint), o.log.Base().Index
}
