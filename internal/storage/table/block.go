package table

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/wuhollow/qshard/internal/codec"
	"github.com/wuhollow/qshard/internal/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// offsetArray is a byte string that ends with the 4-byte offsets of its elements and their count.
type offsetArray struct{ data, offsets []byte }

func appendOffsets(dst, offsets []byte) []byte {
	return codec.AppendUint32(append(dst, offsets...), uint32(len(offsets)/4))
}

func parseOffsetArray(encoded []byte) (offsetArray, error) {
	end := len(encoded) - 4
	if end < 0 {
		return offsetArray{}, codec.ErrMalformed
	}
	start := end - 4*int(binary.LittleEndian.Uint32(encoded[end:]))
	if start < 0 {
		return offsetArray{}, codec.ErrMalformed
	}
	return offsetArray{encoded[:start], encoded[start:end]}, nil
}

func (a *offsetArray) getCount() int { return len(a.offsets) / 4 }

// decodeAt returns a decoder at offset, which is empty if offset is out of range.
func (a *offsetArray) decodeAt(offset uint64) codec.Decoder {
	return codec.NewDecoder(a.data[min(offset, uint64(len(a.data))):])
}

func (a *offsetArray) decodeElement(index int) codec.Decoder {
	return a.decodeAt(uint64(binary.LittleEndian.Uint32(a.offsets[4*index:])))
}

func appendRevision(dst []byte, revision record.Position) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(dst, uint64(revision.Epoch)), revision.Index)
}

func readRevision(d *codec.Decoder) record.Position {
	return record.Position{Epoch: record.Epoch(d.ReadUvarint()), Index: d.ReadUvarint()}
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

// Block is a decoded sequence of rows. It is immutable.
type Block struct{ rows offsetArray }

// parseBlock checks that every row decodes, so that the methods of Block cannot fail.
func parseBlock(encoded []byte) (Block, error) {
	rows, err := parseOffsetArray(encoded)
	block := Block{rows}
	var scratch row.Row
	for index := range rows.getCount() {
		if !block.readRow(index, &scratch) {
			return Block{}, codec.ErrMalformed
		}
	}
	return block, err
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
	lengthPlusOne := d.ReadUvarint()
	dst.IsTombstone, dst.DeletionIndex = lengthPlusOne == 0, 0
	dst.Value = d.ReadFixed(int(max(lengthPlusOne, 1) - 1))
	return !d.Failed()
}

// search returns the index of the first row at or after key.
func (b *Block) search(key *row.Key) int {
	var candidate row.Key
	return sort.Search(b.rows.getCount(), func(index int) bool {
		b.readKey(index, &candidate)
		return candidate.Compare(key) >= 0
	})
}

// FindRow stores the row of key in dst, if there is one.
func (b *Block) FindRow(key *row.Key, dst *row.Row) bool {
	index := b.search(key)
	return index < b.rows.getCount() && b.readRow(index, dst) && dst.Compare(key) == 0
}

// SizeBytes returns the size of the decoded block.
func (b *Block) SizeBytes() int { return len(b.rows.data) + len(b.rows.offsets) }

// Iterate returns the rows within bounds.
func (b *Block) Iterate(bounds *row.Range, isReverse bool) row.Iterator {
	return &blockIterator{block: *b, start: b.search(&bounds.Start), end: b.search(&bounds.End), isReverse: isReverse}
}

type blockIterator struct {
	block      Block
	start, end int
	isReverse  bool
	current    row.Row
}

func (i *blockIterator) Next() (*row.Row, error) {
	if i.start >= i.end {
		return nil, nil
	}
	index := i.start
	if i.isReverse {
		i.end--
		index = i.end
	} else {
		i.start++
	}
	i.block.readRow(index, &i.current)
	return &i.current, nil
}
