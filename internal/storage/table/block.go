package table

import (
	"bytes"
	"sort"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

func appendRevision(dst []byte, revision record.Position) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(dst, uint64(revision.Epoch)), revision.Index)
}

func readRevision(d *codec.Decoder) record.Position {
	return record.Position{Epoch: record.ReadEpoch(d), Index: d.ReadUvarint()}
}

// blockWriter appends a block to a buffer. Rows refer to their account and collection by offset,
// so a name is stored once for consecutive rows, yet any row decodes alone and without a copy.
type blockWriter struct {
	data []byte
	// start is where the open block begins in data.
	start   int
	offsets []byte
	// last is the key of the last row. It aliases data or an earlier allocation of it.
	last                            row.Key
	accountOffset, collectionOffset uint64
}

func (w *blockWriter) getSizeBytes() int { return len(w.data) - w.start }

func (w *blockWriter) getRowCount() int { return len(w.offsets) / 4 }

func (w *blockWriter) appendName(name []byte) (stored []byte, offset uint64) {
	offset = uint64(w.getSizeBytes())
	w.data = codec.AppendBytes(w.data, name)
	return w.data[len(w.data)-len(name):], offset
}

func (w *blockWriter) add(next *row.Row) {
	isFirst := len(w.offsets) == 0
	if isFirst || !bytes.Equal(next.Account, w.last.Account) {
		w.last.Account, w.accountOffset = w.appendName(next.Account)
	}
	if isFirst || !bytes.Equal(next.Collection, w.last.Collection) {
		w.last.Collection, w.collectionOffset = w.appendName(next.Collection)
	}
	w.offsets = codec.AppendUint32(w.offsets, uint32(w.getSizeBytes()))
	w.data = codec.AppendUvarint(codec.AppendUvarint(w.data, w.accountOffset), w.collectionOffset)
	w.last.Name, _ = w.appendName(next.Name)
	w.data = appendRevision(w.data, next.Revision)
	if next.IsTombstone {
		w.data = append(w.data, 0)
	} else {
		w.data = append(codec.AppendUvarint(w.data, uint64(len(next.Value))+1), next.Value...)
	}
}

// finish completes the block at data[start:].
func (w *blockWriter) finish() {
	w.data = appendOffsets(w.data, w.offsets)
	w.offsets = w.offsets[:0]
}

// Block is a decoded sequence of rows. From format version 3 on, it lacks their values: see LocateValue.
// Account rows are not in blocks.
type Block struct {
	rows offsetArray
	// keys replaces rows if hasKeysOnly.
	hasKeysOnly bool
	keys        *keyBlock
	buffer      []byte
}

// Decode takes the stored bytes that VerifyBlock has accepted. It reuses the memory of b, and may alias stored.
func (b *Block) Decode(entry *BlockEntry, stored []byte) error {
	b.hasKeysOnly = entry.Values.StoredBytes > 0
	if b.hasKeysOnly {
		if b.keys == nil {
			b.keys = new(keyBlock)
		}
		return describeBlockError(entry.Location, b.keys.decode(stored, entry.Values))
	}
	content, err := decompressBlock(entry.Location, stored, maxBlockBytes, &b.buffer)
	if err == nil {
		err = b.parseRows(content)
	}
	return describeBlockError(entry.Location, err)
}

// parseRows checks that every row decodes, so that the methods of Block cannot fail.
func (b *Block) parseRows(encoded []byte) (err error) {
	b.rows, err = parseOffsetArray(encoded)
	var scratch row.Row
	for index := range b.rows.getCount() {
		if !b.readRow(index, &scratch) {
			return codec.ErrMalformed
		}
	}
	return err
}

// ReadRow stores the row at index in dst.
func (b *Block) ReadRow(index int, dst *row.Row) {
	if b.hasKeysOnly {
		b.keys.readRow(index, dst)
	} else {
		b.readRow(index, dst)
	}
}

// readKey decodes a row's key and returns the decoder of the rest, which has failed if the key is malformed.
func (b *Block) readKey(index int, dst *row.Key) codec.Decoder {
	d := b.rows.decodeElement(index)
	account, collection := b.rows.decodeAt(d.ReadUvarint()), b.rows.decodeAt(d.ReadUvarint())
	dst.Account, dst.Collection, dst.Name = account.ReadBytes(), collection.ReadBytes(), d.ReadBytes()
	if account.Failed() || collection.Failed() {
		d.Fail()
	}
	return d
}

func (b *Block) readRow(index int, dst *row.Row) (isValid bool) {
	d := b.readKey(index, &dst.Key)
	dst.Revision = readRevision(&d)
	dst.Value, dst.IsTombstone = readRowValue(&d)
	dst.DeletionIndex, dst.ExpiresAtMs, dst.IsExpiry = 0, 0, false
	return !d.Failed()
}

func readRowValue(d *codec.Decoder) (value []byte, isTombstone bool) {
	lengthPlusOne := d.ReadUvarint()
	return d.ReadFixed(int(max(lengthPlusOne, 1) - 1)), lengthPlusOne == 0
}

// readValue does not read the row's account and collection, which may be far from it.
func (b *Block) readValue(index int) []byte {
	d := b.rows.decodeElement(index)
	_, _, _, _ = d.ReadUvarint(), d.ReadUvarint(), d.ReadBytes(), readRevision(&d)
	value, _ := readRowValue(&d)
	return value
}

// compareKey compares a row's key with key, and decodes no more of it than that takes.
func (b *Block) compareKey(index int, key *row.Key) int {
	d := b.rows.decodeElement(index)
	for _, name := range [...][]byte{key.Account, key.Collection} {
		stored := b.rows.decodeAt(d.ReadUvarint())
		if order := bytes.Compare(stored.ReadBytes(), name); order != 0 {
			return order
		}
	}
	return bytes.Compare(d.ReadBytes(), key.Name)
}

// search returns the index of the first of rows that is at or after key, or their End.
func (b *Block) search(rows row.Interval, key *row.Key) int {
	return rows.Start + sort.Search(rows.End-rows.Start, func(offset int) bool {
		return b.compareKey(rows.Start+offset, key) >= 0
	})
}

// SearchRange returns the rows within bounds.
func (b *Block) SearchRange(bounds *row.Range) row.Interval {
	if b.hasKeysOnly {
		start, _ := b.keys.search(&bounds.Start)
		end, _ := b.keys.search(&bounds.End)
		return row.Interval{Start: start, End: max(start, end)}
	}
	start, count := 0, b.rows.getCount()
	// Most ranges of a merge cover a whole block.
	if count > 0 && b.compareKey(0, &bounds.Start) < 0 {
		start = b.search(row.Interval{End: count}, &bounds.Start)
	}
	switch {
	case start == count || b.compareKey(start, &bounds.End) >= 0:
		return row.Interval{Start: start, End: start}
	case b.compareKey(count-1, &bounds.End) < 0:
		return row.Interval{Start: start, End: count}
	}
	return row.Interval{Start: start, End: b.search(row.Interval{Start: start + 1, End: count}, &bounds.End)}
}

// FindRow returns the index of the row of key, if there is one.
func (b *Block) FindRow(key *row.Key) (index int, isFound bool) {
	if b.hasKeysOnly {
		return b.keys.search(key)
	}
	index = b.search(row.Interval{End: b.rows.getCount()}, key)
	return index, index < b.rows.getCount() && b.compareKey(index, key) == 0
}
