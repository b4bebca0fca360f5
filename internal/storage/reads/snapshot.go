package reads

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	maxSnapshotCount = 256
	// An export of one page of at most smallExportBytes keeps no snapshot, and so needs no release.
	smallExportBytes = 32 << 10
)

// snapshot is one account as of a log index, for the pages of an export.
//
// While the tables have no later write to the account, the snapshot follows the shard's manifest
// and pins nothing. After that it is detached: it keeps its manifest's tables in the bucket and its
// memtables in memory. The deletes of expired records that it omits anyway do not count.
type snapshot struct {
	id      uint64
	shard   *Shard
	account []byte
	index   uint64
	view    reader.View
	// nowMs is Query.NowMs of the first page, so that a record does not expire between two.
	nowMs int64
	// revision is that of the first page.
	revision record.Position
	// laterExpiryIndex, unless 0, is the first entry that deletes a record which expires after nowMs.
	laterExpiryIndex uint64

	isDetached bool
	// isFinished says that the page that was read most recently is the last one.
	isFinished bool
	// expiresAt moves with each page, but never beyond deadline.
	expiresAt, deadline time.Duration
}

// snapshotSet holds the snapshots of all shards.
type snapshotSet struct {
	all          []*snapshot
	createdCount uint32
	pinnedBytes  int64
}

func (s *snapshot) pinsMemtables() bool { return s.isDetached && len(s.view.Memtables) > 0 }

// updatePinnedBytes counts each memtable once, at the largest size that a snapshot has seen.
func (s *snapshotSet) updatePinnedBytes() {
	countedBytes := map[memtableID]int64{}
	s.pinnedBytes = 0
	for _, held := range s.all {
		if !held.isDetached {
			continue
		}
		for _, part := range held.view.Memtables {
			if id := (memtableID{held.shard, part.FirstIndex}); part.PinnedBytes > countedBytes[id] {
				s.pinnedBytes += part.PinnedBytes - countedBytes[id]
				countedBytes[id] = part.PinnedBytes
			}
		}
	}
}

// evictSnapshot releases one of the snapshots for which isCandidate is true, and a finished one if possible: of the
// account that has the most, the one that has been idle longest. Abandoned exports so give way to running ones.
func (n *Node) evictSnapshot(isCandidate func(*snapshot) bool) {
	candidates := slices.DeleteFunc(slices.Clone(n.snapshots.all), func(held *snapshot) bool {
		return !isCandidate(held)
	})
	if slices.ContainsFunc(candidates, func(held *snapshot) bool { return held.isFinished }) {
		candidates = slices.DeleteFunc(candidates, func(held *snapshot) bool { return !held.isFinished })
	}
	counts := map[string]int{}
	for _, held := range candidates {
		counts[string(held.account)]++
	}
	victim := slices.MinFunc(candidates, func(a, b *snapshot) int {
		return cmp.Or(cmp.Compare(counts[string(b.account)], counts[string(a.account)]),
			cmp.Compare(a.expiresAt, b.expiresAt))
	})
	n.releaseSnapshots(func(held *snapshot) bool { return held == victim })
}

func (s *Shard) createSnapshot(account []byte, nowMs int64) *snapshot {
	set, state := &s.node.snapshots, s.store.GetState()
	if len(set.all) == maxSnapshotCount {
		s.node.evictSnapshot(func(*snapshot) bool { return true })
	}
	set.createdCount++
	created := &snapshot{
		id: record.NewSnapshotID(state.Epoch, set.createdCount, nowMs), nowMs: nowMs,
		shard: s, account: bytes.Clone(account),
		index: max(state.Applied.Index, state.CoveredIndex), view: s.getDetachedView(account), deadline: math.MaxInt64,
	}
	set.all = append(set.all, created)
	return created
}

func (s *Shard) findSnapshot(query *record.Query) *snapshot {
	for _, held := range s.node.snapshots.all {
		if held.id == query.Snapshot && held.shard == s && bytes.Equal(held.account, query.Account) {
			return held
		}
	}
	return nil
}

func (n *Node) releaseSnapshots(isReleased func(*snapshot) bool) {
	var released []*snapshot
	n.snapshots.all = slices.DeleteFunc(n.snapshots.all, func(held *snapshot) bool {
		if !isReleased(held) {
			return false
		}
		released = append(released, held)
		return true
	})
	if slices.ContainsFunc(released, (*snapshot).pinsMemtables) {
		n.snapshots.updatePinnedBytes()
	}
	for _, held := range released {
		if held.isDetached {
			// A page may still be running.
			for _, part := range held.view.Memtables {
				n.pins.charge(memtableID{held.shard, part.FirstIndex}, part.PinnedBytes)
			}
		}
		held.shard.store.DeleteUnpinnedTables()
	}
}

func (n *Node) expireSnapshots(now time.Duration) {
	n.releaseSnapshots(func(held *snapshot) bool { return now >= min(held.expiresAt, held.deadline) })
	// An export must not take the memory that writes need, so it fails instead.
	for n.snapshots.pinnedBytes > n.config.MaxPinnedBytes {
		n.evictSnapshot((*snapshot).pinsMemtables)
	}
}

// LimitSnapshots gives the shard's detached snapshots a deadline.
func (s *Shard) LimitSnapshots(deadline time.Duration) {
	for _, held := range s.node.snapshots.all {
		if held.shard == s && held.isDetached {
			held.deadline = min(held.deadline, deadline)
		}
	}
}

// CollectPinnedTables returns the tables that the shard's snapshots read.
func (s *Shard) CollectPinnedTables() (pinned map[table.ID]bool) {
	for _, held := range s.node.snapshots.all {
		if held.shard != s {
			continue
		}
		if pinned == nil {
			pinned = map[table.ID]bool{}
		}
		end := row.Key{Account: row.GetNextName(held.account)}
		bounds := row.Range{Start: row.Key{Account: held.account}, End: end}
		for _, run := range held.view.Manifest.Runs {
			for _, info := range run.FindTables(&bounds) {
				pinned[info.ID] = true
			}
		}
	}
	return pinned
}

// RebaseSnapshots moves the shard's snapshots to next, or detaches them. It runs while the
// memtables that next covers are still there, and frozen.
func (s *Shard) RebaseSnapshots(next *manifest.Manifest) {
	n, state, coveredIndex := s.node, s.store.GetState(), next.Checkpoint.Position.Index
	for _, held := range n.snapshots.all {
		if held.shard != s || held.isDetached {
			continue
		}
		if !held.isChangedThrough(&state, coveredIndex) {
			// A running page may still use the old slice.
			held.view = reader.View{Manifest: next, Memtables: slices.DeleteFunc(slices.Clone(held.view.Memtables),
				func(part memtable.Account) bool { return part.Revision.Index <= coveredIndex })}
			continue
		}
		held.isDetached = true
	}
	n.snapshots.updatePinnedBytes()
}

// NoteExpiry follows the entry at logIndex, which deletes records of account that expire by lastExpiryMs.
func (s *Shard) NoteExpiry(account []byte, logIndex uint64, lastExpiryMs int64) {
	for _, held := range s.node.snapshots.all {
		if held.shard == s && lastExpiryMs > held.nowMs && bytes.Equal(held.account, account) {
			held.laterExpiryIndex = cmp.Or(held.laterExpiryIndex, logIndex)
		}
	}
}

// isChangedThrough reports whether the entries after the snapshot and through lastIndex may change its pages.
func (s *snapshot) isChangedThrough(state *State, lastIndex uint64) bool {
	if lastIndex <= s.index || lastIndex > state.Applied.Index {
		return lastIndex > s.index
	}
	key := memtable.NewAccountKey(s.account)
	return slices.ContainsFunc(state.Frozen, func(frozen *memtable.Memtable) bool {
		part, isPresent := frozen.FindAccount(key)
		return isPresent && part.Revision.Index > s.index && frozen.FirstIndex() <= lastIndex &&
			slices.ContainsFunc(frozen.Entries(), s.isChangedBy)
	})
}

func (s *snapshot) isChangedBy(entry record.Entry) bool {
	position := entry.Position()
	if position.Index <= s.index || entry.Kind() != record.EntryWrite || !bytes.Equal(entry.GetAccount(), s.account) {
		return false
	}
	// A standby has no nowMs, and its source's deletes pass no NoteExpiry.
	return s.nowMs == 0 || position.Index == s.laterExpiryIndex || !entry.Write().ID.IsExpiryAt(position)
}
