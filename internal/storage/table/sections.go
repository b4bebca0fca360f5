package table

import (
	"bytes"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// Most reads take the highest keys of a collection, which are a small and scattered part of a table. Format version 4
// stores them together in a hot section, so that a cache can fetch them with one GET and keep them without their
// neighbours. See journal/decisions/working-set.md.
const (
	// MaxHotRecordCount covers a page of the default limit, and the row that shows whether there are more.
	MaxHotRecordCount = record.DefaultPageLimit + 1
	// maxHotBytes bounds the hot rows of one collection, which include its tombstones.
	maxHotBytes = 128 << 10
	// minColdRecordCount keeps a collection whole unless more records would be cold, which cost two more blocks.
	minColdRecordCount = 16
)

// rowQueue holds the last rows of a collection, until it is known whether they are hot.
type rowQueue struct {
	account, collection []byte
	// rows[start:] are queued. data has their names and values from dataStart on.
	rows             []queuedRow
	data             []byte
	start, dataStart int
	recordCount      int
	hasColdRows      bool
	// popped is the result of popRow.
	popped row.Row
}

type queuedRow struct {
	revision                record.Position
	nameLength, valueLength int
	expiresAtMs             int64
	isTombstone, isExpiry   bool
}

func (q *rowQueue) isEmpty() bool { return q.start == len(q.rows) }

func (q *rowQueue) getSizeBytes() int {
	return len(q.data) - q.dataStart + keyRowOverheadBytes*(len(q.rows)-q.start)
}

func (q *rowQueue) isInCollection(key *row.Key) bool {
	return bytes.Equal(key.Collection, q.collection) && bytes.Equal(key.Account, q.account)
}

// beginCollection requires an empty queue.
func (q *rowQueue) beginCollection(key *row.Key) {
	q.account, q.collection = append(q.account[:0], key.Account...), append(q.collection[:0], key.Collection...)
	q.hasColdRows = false
}

func (q *rowQueue) pushRow(next *row.Row) {
	// Each byte moves once at most for four that are added.
	if q.dataStart >= 4*(len(q.data)-q.dataStart) {
		q.rows, q.data = append(q.rows[:0], q.rows[q.start:]...), append(q.data[:0], q.data[q.dataStart:]...)
		q.start, q.dataStart = 0, 0
	}
	q.rows = append(q.rows,
		queuedRow{next.Revision, len(next.Name), len(next.Value), next.ExpiresAtMs, next.IsTombstone, next.IsExpiry})
	q.data = append(append(q.data, next.Name...), next.Value...)
	if !next.IsTombstone {
		q.recordCount++
	}
}

// popRow removes the lowest row. It is valid until the next call of a method.
func (q *rowQueue) popRow() *row.Row {
	first, data := &q.rows[q.start], q.data[q.dataStart:]
	q.start, q.dataStart = q.start+1, q.dataStart+first.nameLength+first.valueLength
	if !first.isTombstone {
		q.recordCount--
	}
	q.popped.Key = row.Key{Account: q.account, Collection: q.collection, Name: data[:first.nameLength]}
	q.popped.Value = data[first.nameLength:][:first.valueLength]
	q.popped.Revision, q.popped.ExpiresAtMs, q.popped.IsTombstone = first.revision, first.expiresAtMs, first.isTombstone
	q.popped.IsExpiry = first.isExpiry
	return &q.popped
}

// isLowestRowCold reports whether so much follows the lowest row that it cannot be hot.
func (q *rowQueue) isLowestRowCold() bool {
	maxCount := MaxHotRecordCount
	if !q.hasColdRows {
		maxCount += minColdRecordCount
	}
	return q.recordCount > maxCount || q.getSizeBytes() > maxHotBytes
}

// queueRow is appendToBlock for format version 4.
func (b *Builder) queueRow(next *row.Row) {
	q := &b.queue
	if !q.isInCollection(&next.Key) {
		b.flushQueue(true)
		q.beginCollection(&next.Key)
	}
	if len(next.Value) > maxHotBytes {
		b.flushQueue(false)
		b.appendToSection(next, false)
		return
	}
	q.pushRow(next)
	for q.isLowestRowCold() {
		q.hasColdRows = true
		b.appendToSection(q.popRow(), false)
	}
}

func (b *Builder) flushQueue(isHot bool) {
	for !b.queue.isEmpty() {
		b.appendToSection(b.queue.popRow(), isHot)
	}
}

// appendToSection ends the open block if it is in the other section, because a block has consecutive rows.
func (b *Builder) appendToSection(next *row.Row, isHot bool) {
	if isHot != b.isHot && b.hasOpenBlock() {
		b.finishBlock()
	}
	b.selectSection(isHot)
	b.appendToBlock(next)
}

func (b *Builder) selectSection(isHot bool) {
	if isHot != b.isHot {
		b.section, b.otherSection, b.isHot = b.otherSection, b.section, isHot
	}
}

// In each section, the key blocks of a partition follow their values, as one stripe.
const (
	// stripeFactor times the block size ends a stripe, and so bounds the GET that takes a value together with its key.
	stripeFactor = 8
	// Cold keys go to the hot section if their rows have largeRowBytes on average. They cost a cache little there, and
	// a read of keys alone would otherwise fetch all those values.
	largeRowBytes = 4 << 10
)

func (b *Builder) getSections() (cold, hot *section) {
	if b.isHot {
		return &b.otherSection, &b.section
	}
	return &b.section, &b.otherSection
}

// checkStripes reports whether a stripe is full. A cold one whose keys go to the hot section never is.
func (b *Builder) checkStripes() (isFull bool) {
	cold, hot := b.getSections()
	limitBytes := stripeFactor * b.blockBytes
	isColdFull := cold.getStripeBytes() >= limitBytes
	b.areColdKeysHot = b.areColdKeysHot || isColdFull && cold.hasLargeRows()
	return isColdFull && !b.areColdKeysHot || hot.getStripeBytes() >= limitBytes
}

// finishStripes stores the key blocks of a partition, and returns the encoding of where they begin.
func (b *Builder) finishStripes() []byte {
	cold, hot := b.getSections()
	keySection, areColdKeysHot := cold, b.areColdKeysHot || cold.hasLargeRows()
	if areColdKeysHot {
		keySection = hot
	}
	encoded := codec.AppendBool(codec.AppendUvarint(nil, hot.moveKeys(hot)), areColdKeysHot)
	encoded = codec.AppendUvarint(encoded, cold.moveKeys(keySection))
	cold.beginStripe()
	hot.beginStripe()
	b.areColdKeysHot = false
	return encoded
}

// section is consecutive blocks of a table. From format version 3 on, blocks gets only values, of which those of the
// open key block are at values, and keyData has the finished key blocks that are to follow them.
type section struct {
	blocks                      blockWriter
	values                      Location
	keyData                     []byte
	stripeStart, stripeRowCount int
}

func (s *section) getSizeBytes() int { return len(s.blocks.data) + len(s.keyData) }

func (s *section) getStripeBytes() int { return s.getSizeBytes() - s.stripeStart }

func (s *section) hasLargeRows() bool { return s.getStripeBytes() >= s.stripeRowCount*largeRowBytes }

// moveKeys appends the key blocks to destination, and returns their offset there. No block may be open.
func (s *section) moveKeys(destination *section) (offset uint64) {
	offset = uint64(len(destination.blocks.data))
	destination.blocks.data, s.keyData = append(destination.blocks.data, s.keyData...), s.keyData[:0]
	return offset
}

func (s *section) beginStripe() {
	s.stripeStart, s.stripeRowCount = len(s.blocks.data), 0
	s.blocks.start, s.values = s.stripeStart, Location{Offset: int64(s.stripeStart)}
}
