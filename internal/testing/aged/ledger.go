package aged

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

// logicalTime orders the events of one ledger.
type logicalTime uint32

const never logicalTime = math.MaxUint32

// span is the time from before a request was sent until after its reply arrived.
type span struct{ start, end logicalTime }

// entry is what is known of a record. A key is created at most once, and deleted at most once.
type entry struct {
	key dataset.Key
	// revision is zero until the creation is acknowledged.
	revision     record.Position
	collectionID uint32
	// createdAt and deletedAt are the times of acknowledgements. A refused creation counts as deleted at 0.
	createdAt, deleteSentAt, deletedAt logicalTime
}

func (e *entry) mustExist(read span) bool {
	return e.createdAt <= read.start && read.end < e.deleteSentAt
}

func (e *entry) mayExist(read span) bool { return read.start < e.deletedAt }

func (e *entry) isLive() bool { return e.createdAt != never && e.deleteSentAt == never }

// isDeletable leaves half of the data set for later loads to require.
func isDeletable(key dataset.Key) bool { return key%2 == 0 }

// observation is a record in a reply.
type observation struct {
	key      dataset.Key
	revision record.Position
}

// ledger is the expected content of one shard: the data set, and the writes of its only writer. It takes about
// 80 bytes for each write, and is safe for concurrent use.
type ledger struct {
	revisions dataset.Revisions
	// isUsed says that earlier loads have created and deleted records.
	isUsed bool
	// clock advances only under mutex.
	clock atomic.Uint32

	mutex   sync.Mutex
	written *btree.BTreeG[entry]
}

func newLedger(revisions dataset.Revisions, isUsed bool) *ledger {
	isLess := func(a, b entry) bool {
		return a.collectionID < b.collectionID || a.collectionID == b.collectionID && a.key < b.key
	}
	written := btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})
	return &ledger{revisions: revisions, isUsed: isUsed, written: written}
}

func (l *ledger) getTime() logicalTime { return logicalTime(l.clock.Load()) }

func (l *ledger) advanceTime() logicalTime { return logicalTime(l.clock.Add(1)) }

func (l *ledger) getAgedEntry(c *dataset.Collection, rank int) entry {
	e := entry{c.GetKey(rank), l.revisions.Get(c, rank), c.GetID(), 0, never, never}
	if l.isUsed && isDeletable(e.key) {
		e.createdAt = never
	}
	return e
}

// descend iterates over the entries of c from the key highest down. It requires l.mutex.
func (l *ledger) descend(c *dataset.Collection, highest dataset.Key) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		rank, isOpen := c.FindRank(highest), true
		l.written.Descend(entry{collectionID: c.GetID(), key: highest}, func(written entry) bool {
			if written.collectionID != c.GetID() {
				return false
			}
			for ; isOpen && rank >= 0 && c.GetKey(rank) >= written.key; rank-- {
				isOpen = c.GetKey(rank) == written.key || yield(l.getAgedEntry(c, rank))
			}
			isOpen = isOpen && yield(written)
			return isOpen
		})
		for ; isOpen && rank >= 0; rank-- {
			isOpen = yield(l.getAgedEntry(c, rank))
		}
	}
}

// drawHighKey returns one of the highest count keys that exist, or the lowest aged key if none does.
func (l *ledger) drawHighKey(c *dataset.Collection, count int, random *rand.Rand) dataset.Key {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	key, liveCount := c.GetKey(0), 0
	for e := range l.descend(c, dataset.MaxKey) {
		if !e.isLive() {
			continue
		}
		liveCount++
		if random.IntN(liveCount) == 0 {
			key = e.key
		}
		if liveCount == count {
			break
		}
	}
	return key
}

// beginCreate must precede the sending of a write of a new key.
func (l *ledger) beginCreate(c *dataset.Collection, key dataset.Key) entry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	e := entry{key: key, collectionID: c.GetID(), createdAt: never, deleteSentAt: never, deletedAt: never}
	l.written.Set(e)
	return e
}

// beginDelete chooses a record with the key highest or one slightly below, and reports whether it found one.
func (l *ledger) beginDelete(c *dataset.Collection, highest dataset.Key) (entry, bool) {
	const maxSkipCount = 32
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var target entry
	skipCount := 0
	for e := range l.descend(c, highest) {
		if !e.revision.IsZero() && e.deleteSentAt == never && isDeletable(e.key) {
			target = e
			break
		}
		skipCount++
		if skipCount == maxSkipCount {
			break
		}
	}
	if target.revision.IsZero() {
		return target, false
	}
	target.deleteSentAt = l.advanceTime()
	l.written.Set(target)
	return target, true
}

// resolveWrite takes the result of beginCreate or beginDelete, and a zero revision for a refusal. A write with
// an unknown outcome stays unresolved.
func (l *ledger) resolveWrite(e entry, revision record.Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch isDelete := e.deleteSentAt != never; {
	case isDelete && revision.IsZero():
		e.deleteSentAt = never
	case isDelete:
		e.deletedAt = l.advanceTime()
	case revision.IsZero():
		e.deletedAt = 0
	default:
		e.createdAt, e.revision = l.advanceTime(), revision
	}
	l.written.Set(e)
}

// checkRange requires that found, in descending order, is what a read may return for the keys lowest to highest.
func (l *ledger) checkRange(c *dataset.Collection, read span, lowest, highest dataset.Key, found []observation) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for e := range l.descend(c, highest) {
		for l.isUsed && len(found) > 0 && found[0].key > e.key {
			found = found[1:]
		}
		if e.key < lowest || len(found) > 0 && found[0].key > e.key {
			break
		}
		isFound := len(found) > 0 && found[0].key == e.key
		switch {
		case !isFound && e.mustExist(read):
			return fmt.Errorf("the record %s of revision %v is missing", c.FormatKey(e.key), e.revision)
		case !isFound:
			continue
		case !e.mayExist(read):
			return fmt.Errorf("the record %s was refused or deleted", c.FormatKey(e.key))
		case !e.revision.IsZero() && found[0].revision != e.revision:
			return fmt.Errorf("the record %s has revision %v, expected %v",
				c.FormatKey(e.key), found[0].revision, e.revision)
		}
		found = found[1:]
	}
	if len(found) > 0 && !l.isUsed {
		return fmt.Errorf("the record %s was never written", c.FormatKey(found[0].key))
	}
	return nil
}
