package aged

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

// logicalTime orders the events of one ledger.
type logicalTime uint32

const never logicalTime = math.MaxUint32

// span is the time from before a request was sent until after its reply arrived.
type span struct {
	start, end logicalTime
	// highestTimeKey is at least each time key whose creation was acknowledged before start.
	highestTimeKey dataset.Key
}

// entry is what is known of a record. A key is created at most once, and deleted at most once.
type entry struct {
	Key dataset.Key
	// Revision is zero until the creation is acknowledged, and DeleteRevision until the deletion is.
	Revision, DeleteRevision record.Position
	// DeleteScheduledUs is the Unix time of the deletion.
	DeleteScheduledUs int64
	CollectionID      uint32
	// CreatedAt and DeletedAt are the times of acknowledgements. A refused creation counts as deleted at 0.
	CreatedAt, DeleteSentAt, DeletedAt logicalTime
}

func (e *entry) mustExist(read span) bool {
	return e.CreatedAt <= read.start && read.end < e.DeleteSentAt
}

func (e *entry) isLive() bool { return e.CreatedAt != never && e.DeleteSentAt == never }

// missingWriteError reports an acknowledged write that has no effect.
type missingWriteError struct {
	key       string
	revision  record.Position
	scheduled time.Time
}

func (*missingWriteError) Error() string {
	return "the acknowledged creation or deletion has no effect"
}

func (e *entry) newMissingCreation(c *dataset.Collection) error {
	key := c.FormatKey(e.Key)
	return &missingWriteError{key, e.Revision, dataset.ParseWriteTime(key)}
}

// checkFound requires that a read may return the record with revision.
func (e *entry) checkFound(c *dataset.Collection, read span, revision record.Position) error {
	switch {
	case e.DeletedAt == 0:
		return fmt.Errorf("the creation of the record %s was refused", c.FormatKey(e.Key))
	case e.DeletedAt <= read.start:
		return &missingWriteError{c.FormatKey(e.Key), e.DeleteRevision, time.UnixMicro(e.DeleteScheduledUs)}
	case !e.Revision.IsZero() && revision != e.Revision:
		return fmt.Errorf("the record %s has revision %v, expected %v", c.FormatKey(e.Key), revision, e.Revision)
	}
	return nil
}

// isDeletable leaves half of the data set for later loads to require.
func isDeletable(key dataset.Key) bool { return key%2 == 0 }

// observation is a record in a reply.
type observation struct {
	key      dataset.Key
	revision record.Position
}

type recordID struct {
	key          dataset.Key
	collectionID uint32
}

// ledger is the expected content of some collections: the data set, and the writes of their only writer. It takes
// about 120 bytes for each write, and is safe for concurrent use.
type ledger struct {
	revisions dataset.Revisions
	// isUsed says that earlier loads have created and deleted records.
	isUsed bool
	// clock and highestTimeKey rise only under mutex. See span.
	clock          atomic.Uint32
	highestTimeKey atomic.Uint64

	mutex   sync.RWMutex
	written *btree.BTreeG[entry]
	// unacknowledged has the creations that are pending, were refused or have an unknown outcome. No read must find
	// them. In written, a backlog of writes would slow every scan, and thereby grow.
	unacknowledged map[recordID]entry
}

func newLedger(revisions dataset.Revisions, isUsed bool) *ledger {
	isLess := func(a, b entry) bool {
		return a.CollectionID < b.CollectionID || a.CollectionID == b.CollectionID && a.Key < b.Key
	}
	written := btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})
	l := &ledger{revisions: revisions, isUsed: isUsed, written: written, unacknowledged: map[recordID]entry{}}
	l.highestTimeKey.Store(dataset.EndUs)
	return l
}

// beginSpan reads the clock first, which resolveWrite advances last.
func (l *ledger) beginSpan() span {
	start := l.getTime()
	return span{start: start, highestTimeKey: dataset.Key(l.highestTimeKey.Load())}
}

func (l *ledger) getTime() logicalTime { return logicalTime(l.clock.Load()) }

func (l *ledger) advanceTime() logicalTime { return logicalTime(l.clock.Add(1)) }

func (l *ledger) getAgedEntry(c *dataset.Collection, rank int) entry {
	e := entry{
		Key: c.GetKey(rank), Revision: l.revisions.Get(c, rank), CollectionID: c.GetID(),
		DeleteSentAt: never, DeletedAt: never,
	}
	if l.isUsed && isDeletable(e.Key) {
		e.CreatedAt = never
	}
	return e
}

// descend iterates over the aged and acknowledged entries of c from the key highest down. It requires l.mutex.
func (l *ledger) descend(c *dataset.Collection, highest dataset.Key) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		rank, isOpen := c.FindRank(highest), true
		l.written.Descend(entry{CollectionID: c.GetID(), Key: highest}, func(written entry) bool {
			if written.CollectionID != c.GetID() {
				return false
			}
			for ; isOpen && rank >= 0 && c.GetKey(rank) >= written.Key; rank-- {
				isOpen = c.GetKey(rank) == written.Key || yield(l.getAgedEntry(c, rank))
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
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	key, liveCount := c.GetKey(0), 0
	for e := range l.descend(c, dataset.MaxKey) {
		if !e.isLive() {
			continue
		}
		liveCount++
		if random.IntN(liveCount) == 0 {
			key = e.Key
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
	e := entry{Key: key, CollectionID: c.GetID(), CreatedAt: never, DeleteSentAt: never, DeletedAt: never}
	l.unacknowledged[recordID{key, e.CollectionID}] = e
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
		if !e.Revision.IsZero() && e.DeleteSentAt == never && isDeletable(e.Key) {
			target = e
			break
		}
		skipCount++
		if skipCount == maxSkipCount {
			break
		}
	}
	if target.Revision.IsZero() {
		return target, false
	}
	target.DeleteSentAt = l.advanceTime()
	l.written.Set(target)
	return target, true
}

// resolveWrite takes the result of beginCreate or beginDelete, and a zero revision for a refusal. A write with
// an unknown outcome stays unresolved.
func (l *ledger) resolveWrite(c *dataset.Collection, e entry, revision record.Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch isDelete := e.DeleteSentAt != never; {
	case isDelete && revision.IsZero():
		e.DeleteSentAt = never
	case isDelete:
		e.DeletedAt, e.DeleteRevision = l.advanceTime(), revision
	case revision.IsZero():
		e.DeletedAt = 0
		l.unacknowledged[recordID{e.Key, e.CollectionID}] = e
		return
	default:
		delete(l.unacknowledged, recordID{e.Key, e.CollectionID})
		if c.IsTimeKeyed {
			l.highestTimeKey.Store(max(l.highestTimeKey.Load(), uint64(e.Key)))
		}
		e.CreatedAt, e.Revision = l.advanceTime(), revision
	}
	l.written.Set(e)
}

// checkRange requires that found, in descending order, is what a read may return for the keys lowest to highest.
func (l *ledger) checkRange(c *dataset.Collection, read span, lowest, highest dataset.Key, found []observation) error {
	if c.IsTimeKeyed {
		// A late reply would otherwise cost a step for each record that was created meanwhile.
		highest = min(highest, read.highestTimeKey)
		if len(found) > 0 {
			highest = max(highest, found[0].key)
		}
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for e := range l.descend(c, highest) {
		if e.Key < lowest {
			break
		}
		for ; len(found) > 0 && found[0].key > e.Key; found = found[1:] {
			if err := l.checkUnacknowledged(c, read, found[0]); err != nil {
				return err
			}
		}
		if len(found) > 0 && found[0].key == e.Key {
			if err := e.checkFound(c, read, found[0].revision); err != nil {
				return err
			}
			found = found[1:]
		} else if e.mustExist(read) {
			return e.newMissingCreation(c)
		}
		if e.Key == lowest {
			break
		}
	}
	for _, remaining := range found {
		if err := l.checkUnacknowledged(c, read, remaining); err != nil {
			return err
		}
	}
	return nil
}

// checkUnacknowledged checks a found record that is neither aged nor acknowledged. It requires l.mutex.
func (l *ledger) checkUnacknowledged(c *dataset.Collection, read span, found observation) error {
	e, isSent := l.unacknowledged[recordID{found.key, c.GetID()}]
	switch {
	case isSent:
		return e.checkFound(c, read, found.revision)
	case l.isUsed:
		return nil
	}
	return fmt.Errorf("the record %s was never written", c.FormatKey(found.key))
}
