package changelog

import (
	"slices"
	"sort"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

const (
	// maxScannedEntryCount bounds the time of one ReadChanges on the loop.
	maxScannedEntryCount = 8192
	// tailDuration is how long, and from how far back, checkpointed entries stay in memory, so that a
	// checkpoint that overtakes a live consumer costs it no GET.
	tailDuration = 10 * time.Second
	// consumerTimeout after the last ReadChanges, a shard keeps no tail.
	consumerTimeout = time.Minute
)

// Query selects a page of a shard's changes.
type Query struct {
	// The page begins after the log index AfterIndex or, unless SinceUs is 0, at that commit time.
	AfterIndex uint64
	SinceUs    int64
	// A page ends once it has reached either limit.
	MaxCount, MaxBytes int
	// Filter, unless nil, omits writes. A page also ends once its OmittedCount has reached MaxOmittedCount.
	Filter          *change.Filter
	MaxOmittedCount int
	// IsForStandby selects the entries of all kinds, and also the writes that a deletion hides.
	IsForStandby bool
	// FinalIndex, unless 0, replaces the durable point as the page's limit. Its entry must be committed.
	FinalIndex uint64
	// Demand, unless nil, is shared by the queries of one request.
	Demand *Demand
}

// Page is the result of ReadChanges.
type Page struct {
	// Entries are writes, in log order. See history.ReadWrites for those that come from tables.
	Entries []record.Entry
	// EndIndex is the AfterIndex of the next page. It is meaningless if IsLoading.
	EndIndex uint64
	// HasMore says that the next page would make progress at once. IsLoading says that this one
	// needs data from the bucket, so the same query must be repeated later.
	HasMore, IsLoading bool
	// IsStalled says that writes in the bucket may follow EndIndex, but must wait for a flush. With a Filter that
	// passes writes, it also says that a write has waited for its own flush for change.MaxUnflushedAge.
	IsStalled bool
	// OmittedCount measures the work on the writes that the filter has omitted: one for each, and for each operation.
	OmittedCount int
	// HiddenBy has, by the log index of each write that only a standby gets, the index of the deletion that hides it.
	HiddenBy map[uint64]uint64
	// RequestHorizonMs is above the timestamps of the page's requests that Entries lacks, or 0.
	RequestHorizonMs int64
	// MaxErasureIndex bounds the log index of any deletion whose erasure has taken writes from the page.
	MaxErasureIndex uint64
}

func (q *Query) getLimitIndex(state *reads.State) uint64 {
	return max(q.FinalIndex, state.Durable.Index)
}

// tail is the last entries of a memtable that a checkpoint has retired.
type tail struct {
	entries   []record.Entry
	sizeBytes int64
	expiresAt time.Duration
}

// ReadChanges returns the next writes up to the durable point, without those that a later deletion of
// their account has erased. It never blocks.
func (s *Shard) ReadChanges(query Query) (Page, *record.Error) {
	page, failure := s.readDurableChanges(query)
	if failure == nil && query.Filter != nil && !query.Filter.IsForLosses() && !page.HasMore && !page.IsLoading {
		page.IsStalled = page.IsStalled || s.hasOverdueWrite()
	}
	return page, failure
}

// hasOverdueWrite reports whether a write has been unflushed for change.MaxUnflushedAge.
func (s *Shard) hasOverdueWrite() bool {
	state := s.store.GetState()
	if state.Applied.Index <= state.Durable.Index {
		return false
	}
	for _, entries := range s.listEntriesInMemory() {
		firstIndex := entries[0].Position().Index
		for _, entry := range entries[min(max(state.Durable.Index+1, firstIndex)-firstIndex, uint64(len(entries))):] {
			if entry.Kind() == record.EntryWrite {
				return entry.TimeUs() < s.node.config.GetTimeUs()-change.MaxUnflushedAge.Microseconds()
			}
		}
	}
	return false
}

func (s *Shard) readDurableChanges(query Query) (Page, *record.Error) {
	state := s.store.GetState()
	if state.Failure != nil {
		return Page{}, state.Failure
	}
	s.keepsTailUntil = s.node.config.Executor.Now() + consumerTimeout
	if query.SinceUs != 0 {
		if !state.HasOwnManifest || s.IsStartUnstored(state.Manifest) {
			return Page{IsLoading: true}, state.Corruption
		}
		if query.SinceUs <= state.Manifest.History.StartTimeUs {
			return Page{}, s.newExpiredError(state.Manifest)
		}
		query.AfterIndex = min(s.findIndexBefore(query.SinceUs), state.Durable.Index)
	}
	if query.AfterIndex >= query.getLimitIndex(&state) {
		return Page{EndIndex: query.AfterIndex}, nil
	}
	for _, entries := range s.listEntriesInMemory() {
		if offset := query.AfterIndex + 1 - entries[0].Position().Index; offset < uint64(len(entries)) {
			return s.selectChanges(query, entries[offset:], entries[len(entries)-1].Position().Index), nil
		}
	}
	page, failure := s.readStoredChanges(&state, query)
	if failure == nil && !page.IsLoading {
		page.RequestHorizonMs = state.Manifest.Checkpoint.MaxRequestTimeMs + 1
		page.MaxErasureIndex = state.Manifest.Checkpoint.Position.Index
	}
	return page, failure
}

// findIndexBefore returns a log index before the first write at sinceUs, and within one interval of it.
func (s *Shard) findIndexBefore(sinceUs int64) uint64 {
	retained := &s.store.GetState().Manifest.History
	switch number := retained.FindTime(sinceUs - 1); number {
	case len(retained.Intervals):
		return s.findRecentIndex(sinceUs - 1)
	case 0:
		return retained.StartIndex
	default:
		return retained.Intervals[number-1].EndIndex
	}
}

// listEntriesInMemory returns non-empty sequences of consecutive entries, in log order.
func (s *Shard) listEntriesInMemory() (sequences [][]record.Entry) {
	for _, kept := range s.tails {
		sequences = append(sequences, kept.entries)
	}
	state := s.store.GetState()
	for _, frozen := range state.Frozen {
		sequences = append(sequences, frozen.Entries())
	}
	if state.Active != nil {
		sequences = append(sequences, state.Active.Entries())
	}
	return sequences
}

func (s *Shard) readStoredChanges(state *reads.State, query Query) (Page, *record.Error) {
	if !state.HasOwnManifest {
		return Page{IsLoading: true}, state.Corruption
	}
	retained := &state.Manifest.History
	if query.AfterIndex < retained.StartIndex {
		return Page{}, s.newExpiredError(state.Manifest)
	}
	number := retained.FindIndex(query.AfterIndex)
	if number == len(retained.Intervals) {
		return s.selectChanges(query, nil, state.CoveredIndex), nil
	}
	loaded := s.requestInterval(&retained.Intervals[number])
	query.Demand.addInterval(loaded)
	if loaded.state != intervalLoaded {
		return Page{IsLoading: loaded.failure == nil}, loaded.failure
	}
	offset := sort.Search(len(loaded.entries), func(offset int) bool {
		return loaded.entries[offset].Position().Index > query.AfterIndex &&
			loaded.entries[offset].TimeUs() >= query.SinceUs
	})
	page := s.selectChanges(query, loaded.entries[offset:], loaded.interval.EndIndex)
	loaded.isConsumed = page.EndIndex >= loaded.interval.EndIndex
	return page, nil
}

// selectChanges fills a page from entries, which have all writes from the query's start through endIndex.
func (s *Shard) selectChanges(query Query, entries []record.Entry, endIndex uint64) Page {
	state := s.store.GetState()
	limitIndex := query.getLimitIndex(&state)
	page, sizeBytes := Page{EndIndex: min(endIndex, limitIndex)}, 0
	page.HasMore = page.EndIndex < limitIndex
	for scannedCount, entry := range entries {
		index := entry.Position().Index
		if index > limitIndex {
			break
		}
		isFull := len(page.Entries) >= query.MaxCount || sizeBytes >= query.MaxBytes
		if isFull && len(page.Entries) > 0 || scannedCount == maxScannedEntryCount ||
			page.OmittedCount >= max(query.MaxOmittedCount, 1) {
			page.EndIndex, page.HasMore = index-1, true
			break
		}
		if entry.Kind() != record.EntryWrite || entry.TimeUs() < query.SinceUs {
			if query.IsForStandby {
				page.Entries, sizeBytes = append(page.Entries, entry), sizeBytes+len(entry)
			}
			continue
		}
		if write := entry.Write(); query.Filter != nil && !query.Filter.SelectsWrite(&write) {
			page.OmittedCount += 1 + write.OperationCount
			continue
		}
		switch deletionIndex := s.findNextDeletion(entry); {
		case deletionIndex == 0:
			page.Entries, sizeBytes = append(page.Entries, entry), sizeBytes+len(entry)
		case deletionIndex > limitIndex:
			// The deletion hides the write already, but may yet be lost.
			page.EndIndex, page.HasMore, page.IsStalled = index-1, false, true
			return page
		case query.IsForStandby:
			if page.HiddenBy == nil {
				page.HiddenBy = map[uint64]uint64{}
			}
			page.HiddenBy[index] = deletionIndex
			page.Entries, sizeBytes = append(page.Entries, entry), sizeBytes+len(entry)
		}
	}
	return page
}

// findNextDeletion returns the log index of the first deletion of write's account after it, or 0. With the
// last one, an account that is deleted more often than the log is flushed would stall its shard's changes.
func (s *Shard) findNextDeletion(write record.Entry) uint64 {
	if len(s.deletions) == 0 {
		return 0
	}
	indexes := s.deletions[string(write.Write().Account)]
	if offset, _ := slices.BinarySearch(indexes, write.Position().Index+1); offset < len(indexes) {
		return indexes[offset]
	}
	return 0
}

// AddDeletion hides the writes to account before a log index.
func (s *Shard) AddDeletion(account string, index uint64) {
	if s.deletions == nil {
		s.deletions = map[string][]uint64{}
	}
	if offset, isKnown := slices.BinarySearch(s.deletions[account], index); !isKnown {
		s.deletions[account] = slices.Insert(s.deletions[account], offset, index)
	}
}

// KeepTail keeps the recent entries of a retired memtable, if the shard has a consumer.
func (s *Shard) KeepTail(retired *memtable.Memtable) {
	n, entries := s.node, retired.Entries()
	if n.config.Executor.Now() >= s.keepsTailUntil {
		return
	}
	kept, start := tail{expiresAt: n.config.Executor.Now() + tailDuration}, len(entries)
	minTimeUs := n.config.GetTimeUs() - tailDuration.Microseconds()
	freeBytes := n.config.MaxTailBytes - n.tailBytes
	for ; start > 0 && kept.sizeBytes < freeBytes &&
		(entries[start-1].Kind() != record.EntryWrite || entries[start-1].TimeUs() >= minTimeUs); start-- {
		kept.sizeBytes += int64(len(entries[start-1]))
	}
	kept.entries = slices.Clone(entries[start:])
	if len(kept.entries) > 0 {
		s.tails, n.tailBytes = append(s.tails, kept), n.tailBytes+kept.sizeBytes
	}
}

// Tick drops the tails that are due at now, and the deletions that have nothing left to hide. It needs the manifest.
func (s *Shard) Tick(now time.Duration) {
	for len(s.tails) > 0 && now >= s.tails[0].expiresAt {
		s.node.tailBytes -= s.tails[0].sizeBytes
		s.tails = slices.Delete(s.tails, 0, 1)
	}
	erasedIndex := s.store.GetState().Manifest.ErasedIndex
	if sequences := s.listEntriesInMemory(); len(sequences) > 0 {
		erasedIndex = min(erasedIndex, sequences[0][0].Position().Index)
	}
	if erasedIndex > s.prunedIndex {
		s.prunedIndex = erasedIndex
		for account, indexes := range s.deletions {
			if offset, _ := slices.BinarySearch(indexes, erasedIndex+1); offset < len(indexes) {
				s.deletions[account] = indexes[offset:]
			} else {
				delete(s.deletions, account)
			}
		}
	}
}
