package storage

import (
	"slices"
	"sort"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/memtable"
)

const (
	// maxScannedEntryCount bounds the time of one ReadChanges on the loop.
	maxScannedEntryCount = 8192
	// tailDuration is how long, and from how far back, checkpointed entries stay in memory, so that a
	// checkpoint that overtakes a live consumer costs it no GET.
	tailDuration = 10 * time.Second
	// consumerTimeout after the last ReadChanges, a shard keeps no tail.
	consumerTimeout = time.Minute
	// tailLimitDivisor of MemtableLimitBytes bounds the tails of all shards.
	tailLimitDivisor = 8
)

// ChangeQuery selects a page of a shard's changes.
type ChangeQuery struct {
	// The page begins after the log index AfterIndex or, unless SinceUs is 0, at that commit time.
	AfterIndex uint64
	SinceUs    int64
	// A page ends once it has reached either limit.
	MaxCount, MaxBytes int
}

// ChangePage is the result of ReadChanges.
type ChangePage struct {
	// Entries are writes, in log order. See history.ReadWrites for those that come from tables.
	Entries []record.Entry
	// EndIndex is the AfterIndex of the next page. It is meaningless if IsLoading.
	EndIndex uint64
	// HasMore says that the next page would make progress at once. IsLoading says that this one
	// needs data from the bucket, so the same query must be repeated later.
	HasMore, IsLoading bool
}

// tail is the last entries of a memtable that a checkpoint has retired.
type tail struct {
	entries   []record.Entry
	sizeBytes int64
	expiresAt time.Duration
}

// ReadChanges returns the next writes up to the durable point, without those that a later deletion of
// their account has erased. It never blocks.
func (s *Shard) ReadChanges(query ChangeQuery) (ChangePage, *record.Error) {
	if s.failure != nil {
		return ChangePage{}, s.failure
	}
	s.history.keepsTailUntil = s.engine.executor.Now() + consumerTimeout
	if query.SinceUs != 0 {
		if s.manifest == nil {
			return ChangePage{IsLoading: true}, s.getCorruption()
		}
		if query.SinceUs <= s.getHistoryStartTimeUs() {
			return ChangePage{}, s.newExpiredError()
		}
		query.AfterIndex = min(s.findIndexBefore(query.SinceUs), s.durable.Index)
	}
	if query.AfterIndex >= s.durable.Index {
		return ChangePage{EndIndex: query.AfterIndex}, nil
	}
	for _, entries := range s.listEntriesInMemory() {
		if offset := query.AfterIndex + 1 - entries[0].Position().Index; offset < uint64(len(entries)) {
			return s.selectChanges(query, entries[offset:], entries[len(entries)-1].Position().Index), nil
		}
	}
	return s.readStoredChanges(query)
}

// findIndexBefore returns a log index before the first write at sinceUs, and within one interval of it.
func (s *Shard) findIndexBefore(sinceUs int64) uint64 {
	retained := &s.manifest.History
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
	for _, kept := range s.history.tails {
		sequences = append(sequences, kept.entries)
	}
	for _, frozen := range s.frozen {
		sequences = append(sequences, frozen.Entries())
	}
	if s.active != nil {
		sequences = append(sequences, s.active.Entries())
	}
	return sequences
}

func (s *Shard) readStoredChanges(query ChangeQuery) (ChangePage, *record.Error) {
	if s.manifest == nil {
		return ChangePage{IsLoading: true}, s.getCorruption()
	}
	retained := &s.manifest.History
	if query.AfterIndex < retained.StartIndex {
		return ChangePage{}, s.newExpiredError()
	}
	number := retained.FindIndex(query.AfterIndex)
	if number == len(retained.Intervals) {
		return s.selectChanges(query, nil, s.getCoveredIndex()), nil
	}
	loaded := s.requestInterval(&retained.Intervals[number])
	if loaded == nil || loaded.isLoading {
		return ChangePage{IsLoading: true}, nil
	} else if loaded.failure != nil {
		return ChangePage{}, loaded.failure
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
func (s *Shard) selectChanges(query ChangeQuery, entries []record.Entry, endIndex uint64) ChangePage {
	page, sizeBytes := ChangePage{EndIndex: min(endIndex, s.durable.Index)}, 0
	page.HasMore = page.EndIndex < s.durable.Index
	for scannedCount, entry := range entries {
		index := entry.Position().Index
		if index > s.durable.Index {
			break
		}
		isFull := len(page.Entries) >= query.MaxCount || sizeBytes >= query.MaxBytes
		if isFull && len(page.Entries) > 0 || scannedCount == maxScannedEntryCount {
			page.EndIndex, page.HasMore = index-1, true
			break
		}
		if entry.Kind() != record.EntryWrite || entry.TimeUs() < query.SinceUs {
			continue
		}
		switch deletionIndex := s.history.findNextDeletion(entry); {
		case deletionIndex == 0:
			page.Entries, sizeBytes = append(page.Entries, entry), sizeBytes+len(entry)
		case deletionIndex > s.durable.Index:
			// The deletion hides the write already, but may yet be lost.
			return ChangePage{Entries: page.Entries, EndIndex: index - 1}
		}
	}
	return page
}

// findNextDeletion returns the log index of the first deletion of write's account after it, or 0. With the
// last one, an account that is deleted more often than the log is flushed would stall its shard's changes.
func (h *historyState) findNextDeletion(write record.Entry) uint64 {
	if len(h.deletions) == 0 {
		return 0
	}
	indexes := h.deletions[string(write.Write().Account)]
	if offset, _ := slices.BinarySearch(indexes, write.Position().Index+1); offset < len(indexes) {
		return indexes[offset]
	}
	return 0
}

func (h *historyState) addDeletion(account string, index uint64) {
	if h.deletions == nil {
		h.deletions = map[string][]uint64{}
	}
	if offset, isKnown := slices.BinarySearch(h.deletions[account], index); !isKnown {
		h.deletions[account] = slices.Insert(h.deletions[account], offset, index)
	}
}

// keepTail keeps the recent entries of a retired memtable, if the shard has a consumer.
func (s *Shard) keepTail(retired *memtable.Memtable) {
	e, entries := s.engine, retired.Entries()
	if e.executor.Now() >= s.history.keepsTailUntil {
		return
	}
	kept, start := tail{expiresAt: e.executor.Now() + tailDuration}, len(entries)
	minTimeUs := e.getTimeUs() - tailDuration.Microseconds()
	freeBytes := e.config.MemtableLimitBytes/tailLimitDivisor - e.tailBytes
	for ; start > 0 && kept.sizeBytes < freeBytes &&
		(entries[start-1].Kind() != record.EntryWrite || entries[start-1].TimeUs() >= minTimeUs); start-- {
		kept.sizeBytes += int64(len(entries[start-1]))
	}
	kept.entries = slices.Clone(entries[start:])
	if len(kept.entries) > 0 {
		s.history.tails, e.tailBytes = append(s.history.tails, kept), e.tailBytes+kept.sizeBytes
	}
}

// expireTails drops the tails that are due at now, and the deletions that have nothing left to hide.
func (s *Shard) expireTails(now time.Duration) {
	state := &s.history
	for len(state.tails) > 0 && now >= state.tails[0].expiresAt {
		s.engine.tailBytes -= state.tails[0].sizeBytes
		state.tails = slices.Delete(state.tails, 0, 1)
	}
	erasedIndex := s.manifest.ErasedIndex
	if sequences := s.listEntriesInMemory(); len(sequences) > 0 {
		erasedIndex = min(erasedIndex, sequences[0][0].Position().Index)
	}
	if erasedIndex > state.prunedIndex {
		state.prunedIndex = erasedIndex
		for account, indexes := range state.deletions {
			if offset, _ := slices.BinarySearch(indexes, erasedIndex+1); offset < len(indexes) {
				state.deletions[account] = indexes[offset:]
			} else {
				delete(state.deletions, account)
			}
		}
	}
}
