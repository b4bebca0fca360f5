package reads

import (
	"bytes"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// Store is one ownership of a shard.
type Store interface {
	GetState() State
	// IndexLayers makes all applied entries visible to reads. It costs less than GetState.
	IndexLayers() Layers
	// WaitForManifest calls done, later, when a load of the manifest has ended.
	WaitForManifest(done func(*record.Error))
	// ResolveMissingTable calls done, later, with nil if a table that gave a 404 was merely replaced.
	ResolveMissingTable(id table.ID, done func(*record.Error))
	// DescribeFailure converts the result of a read into what a client gets, and records any damage.
	DescribeFailure(error) *record.Error
	// SetReadError sets or clears the bucket error that status reports.
	SetReadError(error)
	// DeleteUnpinnedTables follows the end of a snapshot.
	DeleteUnpinnedTables()
	GetExpiryClock() ExpiryClock
	// DeleteExpired logs the deletes of those keys of one account whose present records have expired. It calls done,
	// at once or later.
	DeleteExpired(keys []row.Key, done func(*record.Error))
	// LogExpiry is DeleteExpired for keys whose present records are known to expire by lastExpiryMs.
	LogExpiry(keys []row.Key, lastExpiryMs int64) *record.Error
}

// State is the content of a shard. It is valid until the shard changes.
type State struct {
	// Failure is set once the ownership has ended.
	Failure *record.Error
	Epoch   record.Epoch
	// Applied is the end of the log, and the entries through Durable are committed and flushed.
	Applied, Durable record.Position
	// CoveredIndex is the last log index that the tables are known to hold.
	CoveredIndex uint64
	// Frozen is in log order. Active follows it, or is nil.
	Frozen []*memtable.Memtable
	Active *memtable.Memtable
	// Unless HasOwnManifest, Manifest is nil or one that the node has followed, which suffices for current reads.
	Manifest       *manifest.Manifest
	HasOwnManifest bool
	// Corruption says why the shard is marked corrupt, or is nil.
	Corruption *record.Error
}

// Layers is the part of a State that a view needs.
type Layers struct {
	// The elements of Frozen never change, so any thread may keep it.
	Frozen   []*memtable.Memtable
	Active   *memtable.Memtable
	Manifest *manifest.Manifest
}

// GetLogEnd returns a position for IfUnchangedAfter. Even that of an empty log is not zero, which is no condition.
func (s *State) GetLogEnd() record.Position {
	return record.MaxPosition(s.Applied, record.Position{Epoch: 1})
}

// Shard serves the reads of one Store.
type Shard struct {
	// These are first, because each write uses them.
	emptyRanges   map[string]*accountEmptyRanges
	expiryIndexes map[string]*expiryIndex

	node  *Node
	id    record.ShardID
	store Store
	// readFailureEndsAt is 0 unless a failed read is being reported.
	readFailureEndsAt time.Duration
}

// NewShard returns a Shard by value, so that it can share its Store's cache lines. It must not move once used.
func (n *Node) NewShard(id record.ShardID, store Store) Shard {
	return Shard{node: n, id: id, store: store}
}

// Tick ends the report of a failed read when it is due.
func (s *Shard) Tick(now time.Duration) {
	if now >= s.readFailureEndsAt {
		s.clearReadFailure()
	}
}

// Close ends the shard's reads and snapshots. State.Failure must be set.
func (s *Shard) Close() {
	s.node.releaseSnapshots(func(held *snapshot) bool { return held.shard == s })
	s.node.cancelPending(func(t *Task) bool { return t.shard == s })
	for _, state := range s.emptyRanges {
		s.updateEmptyRanges(state)
	}
	for _, index := range s.expiryIndexes {
		index.remove()
	}
}

// NoteWrite applies write to what earlier reads have learned of its account.
func (s *Shard) NoteWrite(write *record.Write) {
	if state := s.emptyRanges[string(write.Account)]; state != nil {
		s.applyWriteToEmptyRanges(state, write)
	}
	if index := s.expiryIndexes[string(write.Account)]; index != nil {
		index.applyWrite(write)
	}
}

// BeginSource returns the source of a read on the loop, which never blocks. It is valid until the next call.
func (s *Shard) BeginSource() *reader.Source { return s.node.cachedSource.Begin() }

// AcquireView returns the current state of an account, and aliases account. ReleaseView must follow before the
// node's next view or write.
func (s *Shard) AcquireView(account []byte) reader.View { return s.AcquireViewAfter(account, 0) }

// AcquireViewAfter is AcquireView without the frozen memtables that end at or before logIndex.
func (s *Shard) AcquireViewAfter(account []byte, logIndex uint64) reader.View {
	view := reader.View{Memtables: s.node.viewScratch}
	s.fillViewAfter(&view, account, logIndex)
	return view
}

// fillView reuses the array of view.Memtables.
func (s *Shard) fillView(view *reader.View, account []byte) { s.fillViewAfter(view, account, 0) }

func (s *Shard) fillViewAfter(view *reader.View, account []byte, logIndex uint64) {
	state, key := s.store.IndexLayers(), memtable.NewAccountKey(account)
	found := s.getFindings(key)
	*view = reader.View{
		Memtables: view.Memtables[:0], Manifest: state.Manifest,
		EmptyRanges: found.emptyRanges, ExpiryBound: found.expiryBound,
	}
	if state.Active != nil {
		view.AddMemtable(state.Active, key)
	}
	for _, frozen := range slices.Backward(state.Frozen) {
		if frozen.GetCheckpoint().Position.Index > logIndex {
			view.AddMemtable(frozen, key)
		}
	}
}

// getFindings returns what is valid until the next write.
func (s *Shard) getFindings(key *memtable.AccountKey) (found findings) {
	if len(s.emptyRanges) > 0 {
		found.emptyRanges = s.getEmptyRanges(key.GetName())
	}
	if len(s.expiryIndexes) > 0 {
		found.expiryBound = s.getExpiryBound(key.GetName())
	}
	return found
}

// ReleaseView keeps the result of AcquireView from pinning its memtables.
func (s *Shard) ReleaseView(view *reader.View) {
	clear(view.Memtables)
	s.node.viewScratch, *view = view.Memtables, reader.View{}
}

// getDetachedView returns the current state of an account, for a task. The caller must count its memtables.
func (s *Shard) getDetachedView(account []byte) (view reader.View) {
	s.fillView(&view, bytes.Clone(account))
	view.EmptyRanges = view.EmptyRanges.Clone()
	// Only the newest part can be in the active memtable.
	if len(view.Memtables) > 0 {
		view.Memtables[0].Detach(nil)
	}
	return view
}
