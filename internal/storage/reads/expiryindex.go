package reads

import (
	"cmp"
	"container/heap"
	"container/list"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// These bound the indexes of a node without their records, and the records, except those for which reads wait.
	maxIndexSetOverheadBytes, maxIndexSetRecordBytes = 2 << 20, 4 << 20
	// The records of one index are cut from maxExpiringRecordsBytes to keptExpiringRecordsBytes, which hold
	// reader.MaxDueCount records with the longest names.
	maxExpiringRecordsBytes, keptExpiringRecordsBytes = 2 << 20, 3 << 19
	// The memory of an index and of a record in it, without their names.
	expiryIndexOverheadBytes, expiringRecordOverheadBytes = 512, 128
)

type recordName struct{ collection, key string }

func newRecordName(collection, key []byte) recordName {
	return recordName{string(collection), string(key)}
}

func (n recordName) countBytes() int {
	return expiringRecordOverheadBytes + len(n.collection) + len(n.key)
}

type expiringRecord struct {
	name        recordName
	expiresAtMs int64
	heapIndex   int
}

// expiryHeap implements heap.Interface.
type expiryHeap []*expiringRecord

func (h *expiryHeap) Len() int           { return len(*h) }
func (h *expiryHeap) Less(a, b int) bool { return (*h)[a].expiresAtMs < (*h)[b].expiresAtMs }

func (h *expiryHeap) Swap(a, b int) {
	records := *h
	records[a], records[b] = records[b], records[a]
	records[a].heapIndex, records[b].heapIndex = a, b
}

func (h *expiryHeap) Push(element any) {
	added := element.(*expiringRecord)
	added.heapIndex, *h = len(*h), append(*h, added)
}

func (h *expiryHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

// expiryIndex lists the records of an account that expire first. Each is the present record of its key at the end of
// the log, because every write updates the index. So after one search of the account's keys, neither its revision nor
// the deletes that must precede that need a table, whatever checkpoints and merges do.
type expiryIndex struct {
	shard   *Shard
	account []byte
	// element is in expiryIndexSet.accounts, or nil after the index's removal.
	element *list.Element

	byName      map[recordName]*expiringRecord
	byExpiry    expiryHeap
	recordBytes int
	// Among the keys that search has passed, no unlisted record expires before unlistedMs, of which 0 stands for never.
	unlistedMs int64
	search     reader.ExpirySearch

	// step is nil unless the search is running.
	step    *searchStep
	waiters []expiryWaiter
}

// expiryIndexSet holds the indexes of all shards.
type expiryIndexSet struct {
	// accounts has each *expiryIndex, the least recently read first.
	accounts                   list.List
	overheadBytes, recordBytes int
	// awaited has the indexes with waiters.
	awaited []*expiryIndex
}

func hasExpired(expiryMs, nowMs int64) bool { return expiryMs != 0 && expiryMs <= nowMs }

func (s *Shard) findOrAddExpiryIndex(account []byte) *expiryIndex {
	x := s.expiryIndexes[string(account)]
	if x == nil {
		if s.expiryIndexes == nil {
			s.expiryIndexes = map[string]*expiryIndex{}
		}
		x = &expiryIndex{shard: s, account: slices.Clone(account), byName: map[recordName]*expiringRecord{}}
		x.search.Cursor.Account = x.account
		s.expiryIndexes[string(account)], x.element = x, s.node.expiryIndexes.accounts.PushBack(x)
		x.evictForOverhead()
	}
	return x
}

func (x *expiryIndex) countOverheadBytes() int { return expiryIndexOverheadBytes + 2*len(x.account) }

func (x *expiryIndex) isAwaited() bool { return x.step != nil || len(x.waiters) > 0 }

// evictForOverhead follows the creation of x.
func (x *expiryIndex) evictForOverhead() {
	set := &x.shard.node.expiryIndexes
	set.overheadBytes += x.countOverheadBytes()
	for next := set.accounts.Front(); next != x.element && set.overheadBytes > maxIndexSetOverheadBytes; {
		victim := next.Value.(*expiryIndex)
		if next = next.Next(); !victim.isAwaited() {
			victim.remove()
		}
	}
}

// getExpiryBound returns what is valid until the next write.
func (s *Shard) getExpiryBound(account []byte) reader.ExpiryBound {
	x := s.expiryIndexes[string(account)]
	if x == nil {
		return reader.ExpiryBound{}
	}
	s.node.expiryIndexes.accounts.MoveToBack(x.element)
	bound := reader.ExpiryBound{IsKnown: true, FirstMs: x.unlistedMs}
	if !x.search.IsComplete {
		bound.FirstMs = 1
	} else if len(x.byExpiry) > 0 {
		bound.FirstMs = table.SelectFirstExpiry(bound.FirstMs, x.byExpiry[0].expiresAtMs)
	}
	return bound
}

// remove ends any search, whose waiters then read again.
func (x *expiryIndex) remove() {
	s, set := x.shard, &x.shard.node.expiryIndexes
	set.accounts.Remove(x.element)
	set.overheadBytes, x.element = set.overheadBytes-x.countOverheadBytes(), nil
	set.recordBytes -= x.recordBytes
	if delete(s.expiryIndexes, string(x.account)); len(s.expiryIndexes) == 0 {
		// A map never shrinks.
		s.expiryIndexes = nil
	}
	if x.step != nil {
		x.step.task.cancel()
	}
}

func (x *expiryIndex) applyWrite(write *record.Write) {
	if write.DeleteAccount {
		// The index has names that erasure must remove.
		x.remove()
		return
	}
	for _, operation := range write.Operations() {
		if previous := x.byName[recordName{string(operation.Collection), string(operation.Key)}]; previous != nil {
			heap.Remove(&x.byExpiry, previous.heapIndex)
			x.forgetRecord(previous)
		}
		if !operation.Delete && operation.ExpiresAtMs != 0 {
			x.addRecord(newRecordName(operation.Collection, operation.Key), operation.ExpiresAtMs)
		}
		if x.step != nil {
			x.step.noteWrite(newRecordName(operation.Collection, operation.Key))
		}
	}
	x.enforceLimits()
}

func (x *expiryIndex) addRecord(name recordName, expiresAtMs int64) {
	if x.byName[name] == nil {
		added := &expiringRecord{name: name, expiresAtMs: expiresAtMs}
		x.byName[name] = added
		x.addRecordBytes(name.countBytes())
		heap.Push(&x.byExpiry, added)
	}
}

func (x *expiryIndex) forgetRecord(removed *expiringRecord) {
	delete(x.byName, removed.name)
	x.addRecordBytes(-removed.name.countBytes())
}

func (x *expiryIndex) addRecordBytes(sizeBytes int) {
	x.recordBytes += sizeBytes
	x.shard.node.expiryIndexes.recordBytes += sizeBytes
}

// enforceLimits follows each change of the records. A full node shortens its largest indexes, and removes none, since
// even a short one spares the reads their search until its records have expired.
func (x *expiryIndex) enforceLimits() {
	if x.recordBytes > maxExpiringRecordsBytes {
		x.dropLastRecords(keptExpiringRecordsBytes)
	}
	x.maybeReleaseCapacity()
	set := &x.shard.node.expiryIndexes
	if set.recordBytes <= maxIndexSetRecordBytes {
		return
	}
	// The margin makes these passes rare. Searches that run at once must not empty the other indexes.
	targetBytes := maxIndexSetRecordBytes / 8 * 7
	for _, awaited := range set.awaited {
		targetBytes += awaited.recordBytes
	}
	if set.recordBytes <= targetBytes+maxIndexSetRecordBytes/8 {
		return
	}
	keptBytes := keptExpiringRecordsBytes
	for ; set.recordBytes > targetBytes && keptBytes >= expiringRecordOverheadBytes; keptBytes = keptBytes / 4 * 3 {
		for next := set.accounts.Front(); next != nil && set.recordBytes > targetBytes; next = next.Next() {
			if other := next.Value.(*expiryIndex); other.recordBytes > keptBytes && len(other.waiters) == 0 {
				other.dropLastRecords(keptBytes)
				other.maybeReleaseCapacity()
			}
		}
	}
}

// dropLastRecords keeps the keptBytes of records that expire first.
func (x *expiryIndex) dropLastRecords(keptBytes int) {
	// A sorted array is a heap.
	slices.SortFunc(x.byExpiry, func(a, b *expiringRecord) int { return cmp.Compare(a.expiresAtMs, b.expiresAtMs) })
	for x.recordBytes > keptBytes {
		last := x.byExpiry.Pop().(*expiringRecord)
		x.forgetRecord(last)
		x.unlistedMs = table.SelectFirstExpiry(x.unlistedMs, last.expiresAtMs)
	}
	for index, kept := range x.byExpiry {
		kept.heapIndex = index
	}
}

func (x *expiryIndex) maybeReleaseCapacity() {
	if len(x.byExpiry) >= cap(x.byExpiry)/4 {
		return
	}
	x.byExpiry, x.byName = append(expiryHeap(nil), x.byExpiry...), map[recordName]*expiringRecord{}
	for _, kept := range x.byExpiry {
		x.byName[kept.name] = kept
	}
}

// findDueRecords returns the records that expire by nowMs, or nil if there are none. The result isKnown if it has all
// of them, or reader.MaxDueCount.
func (x *expiryIndex) findDueRecords(nowMs int64) (due *reader.DueError, isKnown bool) {
	var heapIndexes []int
	addIfDue := func(index int) {
		if index < len(x.byExpiry) && x.byExpiry[index].expiresAtMs <= nowMs && len(heapIndexes) < reader.MaxDueCount {
			heapIndexes = append(heapIndexes, index)
		}
	}
	addIfDue(0)
	for visitedCount := 0; visitedCount < len(heapIndexes); visitedCount++ {
		addIfDue(2*heapIndexes[visitedCount] + 1)
		addIfDue(2*heapIndexes[visitedCount] + 2)
	}
	isKnown = len(heapIndexes) == reader.MaxDueCount || x.search.IsComplete && !hasExpired(x.unlistedMs, nowMs)
	if !isKnown || len(heapIndexes) == 0 {
		return nil, isKnown
	}
	due = new(reader.DueError)
	for _, index := range heapIndexes {
		found := x.byExpiry[index]
		due.Keys = append(due.Keys,
			row.Key{Account: x.account, Collection: []byte(found.name.collection), Name: []byte(found.name.key)})
		due.LastExpiryMs = max(due.LastExpiryMs, found.expiresAtMs)
	}
	due.SortKeys()
	return due, true
}

// isIndexedAsDue reports whether the present record of each key of due is known to expire by its LastExpiryMs.
func (s *Shard) isIndexedAsDue(due *reader.DueError) bool {
	x := s.expiryIndexes[string(due.Keys[0].Account)]
	return x != nil && !slices.ContainsFunc(due.Keys, func(key row.Key) bool {
		found := x.byName[recordName{string(key.Collection), string(key.Name)}]
		return found == nil || found.expiresAtMs > due.LastExpiryMs
	})
}
