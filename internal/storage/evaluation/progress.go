package evaluation

import (
	"bytes"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// progressLifetime is how long the progress of an interrupted lookup waits for the write's repeat.
const progressLifetime = time.Minute

// condition is one operation that reads the account, and what is known about it.
type condition struct {
	operationIndex int
	kind           record.OperationKind
	// key is the prefix for an append.
	collection, key []byte

	// isSearched says that a task has set stored, or firstRecord for an append. progress.mutex guards the three.
	isSearched  bool
	stored      recordState
	firstRecord *row.Row

	// isChanged says that changed, from a retired memtable, overrides stored. Only the loop uses the two.
	isChanged bool
	changed   recordState
}

func (c *condition) getKey(account []byte) row.Key {
	return row.Key{Account: account, Collection: c.collection, Name: c.key}
}

func (c *condition) getAppendRange(account []byte, next record.Revision) row.Range {
	return getAppendRange(account, &record.Operation{Collection: c.collection, Key: c.key}, next, c.operationIndex)
}

// progress is what the lookups of one list of conditions have read, each record at some instant after startIndex.
//
// Any later write is in a memtable, or rebase has taken its effect from one. So the results stay valid however long
// the lookups take, and they keep no memtable.
type progress struct {
	scope   dedupe.Scope
	account []byte
	// conditions is in key order.
	conditions []condition
	sizeBytes  int64
	mutex      sync.Mutex

	// next is the revision of the entry after startIndex. The progress is stale unless coveredIndex is the shard's.
	next                     record.Revision
	startIndex, coveredIndex uint64
	// changedAccount, unless its revision is zero, is the account's row in the last retired memtable that changed it.
	changedAccount row.Row
	// isDeleted says that a retired memtable has deleted the account.
	isDeleted bool

	lookupCount int
	// wasInterrupted says that a lookup has failed. The progress is then kept for progressLifetime from usedAt.
	wasInterrupted bool
	usedAt         time.Duration
}

// EstimateLookupBytes returns the memory that a Prefetch takes besides write. It can be 20 times the write's.
func EstimateLookupBytes(write *record.Write) int64 {
	count, nameBytes := measureConditions(write)
	return int64(count*conditionBytes + nameBytes)
}

// conditionBytes includes a condition's part of the lookup's result.
const conditionBytes = int(unsafe.Sizeof(condition{})) * 5 / 4

func measureConditions(write *record.Write) (count, nameBytes int) {
	for _, operation := range write.Operations() {
		if readsRecord(&operation) {
			count, nameBytes = count+1, nameBytes+len(operation.Collection)+len(operation.Key)
		}
	}
	return count, nameBytes
}

// newProgress can outlive the lookup, so it refers to write only if that has little besides the conditions' names.
func newProgress(write *record.Write) *progress {
	count, keptBytes := measureConditions(write)
	isAliased := keptBytes >= cap(write.Encoded)/4*3
	if isAliased {
		keptBytes = cap(write.Encoded)
	}
	p := &progress{
		account: bytes.Clone(write.Account), conditions: make([]condition, 0, count),
		sizeBytes: int64(count*conditionBytes + keptBytes),
	}
	for index, operation := range write.Operations() {
		if !readsRecord(&operation) {
			continue
		}
		collection, key := operation.Collection, operation.Key
		if !isAliased {
			names := slices.Concat(collection, key)
			collection, key = names[:len(collection)], names[len(collection):]
		}
		p.conditions = append(p.conditions,
			condition{operationIndex: index, kind: operation.Kind, collection: collection, key: key})
	}
	slices.SortStableFunc(p.conditions, func(a, b condition) int {
		return new(a.getKey(nil)).Compare(new(b.getKey(nil)))
	})
	return p
}

// isShared is false for a lookup that takes only a few rounds of GETs.
func (p *progress) isShared() bool { return len(p.conditions) > maxLookupParallelism }

func (p *progress) hasSameConditions(other *progress) bool {
	if len(p.conditions) != len(other.conditions) || !bytes.Equal(p.account, other.account) {
		return false
	}
	for index := range p.conditions {
		a, b := &p.conditions[index], &other.conditions[index]
		if a.operationIndex != b.operationIndex || a.kind != b.kind || !bytes.Equal(a.collection, b.collection) ||
			!bytes.Equal(a.key, b.key) {
			return false
		}
	}
	return true
}

// getNextRevision returns the earliest revision of a write after appliedIndex.
func (p *progress) getNextRevision(appliedIndex uint64) record.Revision {
	next := p.next
	next.Position.Index += appliedIndex - p.startIndex
	return next
}

func (p *progress) listUnsearched() (unsearched []*condition) {
	for index := range p.conditions {
		if c := &p.conditions[index]; !p.isSearched(c) {
			unsearched = append(unsearched, c)
		}
	}
	return unsearched
}

func (p *progress) isSearched(c *condition) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return c.isSearched
}

func (p *progress) saveResult(c *condition, stored recordState, firstRecord row.Row) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c.isSearched, c.stored, c.firstRecord = true, stored, nil
	if firstRecord.Name != nil {
		c.firstRecord = new(firstRecord)
	}
}

// copyResults completes a lookup whose task has succeeded.
func (p *progress) copyResults(l *Lookup) {
	l.coveredIndex = p.coveredIndex
	switch {
	case p.changedAccount.Revision.IsZero():
	case p.changedAccount.IsDeletedAccount():
		l.accountRevision = record.Position{}
	default:
		l.accountRevision = p.changedAccount.Revision
	}
	l.records = make([]recordState, l.write.OperationCount)
	if l.write.HasOperation(record.OperationAppend) {
		l.firstRecords = make([]row.Row, l.write.OperationCount)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range p.conditions {
		switch c := &p.conditions[index]; {
		case c.kind == record.OperationAppend:
			if c.firstRecord != nil && !p.isDeleted {
				l.firstRecords[c.operationIndex] = *c.firstRecord
			}
			// Evaluate asks for another lookup if this record is outdated, and that must search again.
			c.isSearched = c.firstRecord == nil
		case c.isChanged:
			l.records[c.operationIndex] = c.changed
		default:
			l.records[c.operationIndex] = c.stored
		}
	}
}

// rebase takes the effects of the next retired memtable. It returns false if the progress is then stale.
func (p *progress) rebase(retired *memtable.Memtable, appliedIndex uint64) bool {
	part, isPresent := retired.FindAccount(memtable.NewAccountKey(p.account))
	if !isPresent || part.Revision.Index <= p.startIndex {
		return true
	}
	isDeleted, next := part.DeletionIndex > p.startIndex, p.getNextRevision(appliedIndex)
	p.changedAccount, p.isDeleted = part.GetAccountRow(), p.isDeleted || isDeleted
	for index := range p.conditions {
		var found row.Row
		if c := &p.conditions[index]; c.kind == record.OperationAppend {
			if hasRowAfter(&part, c.getAppendRange(p.account, next), p.startIndex) {
				return false
			}
		} else if isFound := part.FindRow(new(c.getKey(p.account)), &found); isFound && !found.IsTombstone {
			c.isChanged, c.changed = true, newRecordState(found.Revision, found.Value, found.ExpiresAtMs)
		} else if isFound || isDeleted {
			c.isChanged, c.changed = true, recordState{}
		}
	}
	return true
}

// hasRowAfter reports whether an entry after logIndex has written a key within bounds.
func hasRowAfter(part *memtable.Account, bounds row.Range, logIndex uint64) bool {
	for rows := part.IterateRows(&bounds, false, 1); ; {
		next, _ := rows.Next() // A memtable cannot fail.
		if next == nil || next.Revision.Index > logIndex {
			return next != nil
		}
	}
}

// ProgressSet has the progress of the lookups of all shards. A lookup of thousands of records outlasts its timeout
// and even its request ID, so any write with the same conditions continues it.
type ProgressSet struct {
	// shared is in the order of the last use.
	shared    []*progress
	idleBytes int64
	now       time.Duration
}

// GetIdleBytes returns the memory of the progress that no lookup uses. The callers of Prefetch count the rest.
func (s *ProgressSet) GetIdleBytes() int64 { return s.idleBytes }

// Tick drops the progress that no lookup uses, once it is old or the set exceeds limitBytes. The latest stays, so
// that no write is too large to finish.
func (s *ProgressSet) Tick(now time.Duration, limitBytes int64) {
	if s.now = now; len(s.shared) == 0 {
		return
	}
	latest := s.shared[len(s.shared)-1]
	s.shared = slices.DeleteFunc(s.shared, func(p *progress) bool {
		isDropped := p.lookupCount == 0 &&
			(now-p.usedAt >= progressLifetime || s.idleBytes > limitBytes && p != latest)
		if isDropped {
			s.idleBytes -= p.sizeBytes
		}
		return isDropped
	})
}

// acquire returns created, or an earlier progress with its conditions.
func (s *ProgressSet) acquire(created *progress) *progress {
	for _, p := range s.shared {
		if p.scope == created.scope && p.coveredIndex == created.coveredIndex && p.hasSameConditions(created) {
			if p.lookupCount++; p.lookupCount == 1 {
				s.idleBytes -= p.sizeBytes
			}
			return p
		}
	}
	if created.isShared() {
		s.shared = append(s.shared, created)
	}
	created.lookupCount++
	return created
}

// release keeps even a complete progress if it was interrupted, since the write may yet be refused.
func (s *ProgressSet) release(p *progress, isInterrupted bool) {
	p.lookupCount--
	p.wasInterrupted, p.usedAt = p.wasInterrupted || isInterrupted, s.now
	s.shared = slices.DeleteFunc(s.shared, func(other *progress) bool { return other == p })
	if p.isShared() && (p.wasInterrupted || p.lookupCount > 0) {
		if s.shared = append(s.shared, p); p.lookupCount == 0 {
			s.idleBytes += p.sizeBytes
		}
	}
}
