package table

import (
	"bytes"
	"fmt"
	"sort"
	"sync"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// keyRowOverheadBytes is the memory of a decoded row or group besides its names.
const keyRowOverheadBytes = 8

// A row's state is 0, tombstoneState, or that plus its expiry. So expiry costs nothing in a block without any.
// expiryState stands for row.Row.IsExpiry. No record has it, since a put whose expiry has passed is logged as a delete.
const (
	tombstoneState = 1
	expiryState    = 2
)

// keyBlockWriter encodes all of a block's rows but their values. A group is consecutive rows with the
// same account and collection.
type keyBlockWriter struct {
	accounts, collections, names nameWriter
	groupRowCounts               []uint64
	// These have an element for each row.
	epochs, indexes, states, valueLengths []uint64
	// These have an element for each value block.
	valueRowCounts, valueSizes, valueChecksums []uint64

	decodedBytes int
	text         []byte
	compressor   compressor
}

func (w *keyBlockWriter) getRowCount() int { return len(w.epochs) }

func (w *keyBlockWriter) getLastKey() row.Key {
	return row.Key{Account: w.accounts.last, Collection: w.collections.last, Name: w.names.last}
}

func (w *keyBlockWriter) add(next *row.Row) {
	isSameGroup := bytes.Equal(next.Account, w.accounts.last) && bytes.Equal(next.Collection, w.collections.last)
	if w.getRowCount() == 0 || !isSameGroup {
		w.accounts.add(next.Account)
		w.collections.add(next.Collection)
		w.groupRowCounts = append(w.groupRowCounts, 0)
		w.decodedBytes += len(next.Account) + len(next.Collection) + keyRowOverheadBytes
	}
	w.groupRowCounts[len(w.groupRowCounts)-1]++
	w.names.add(next.Name)
	w.epochs, w.indexes = append(w.epochs, uint64(next.Revision.Epoch)), append(w.indexes, next.Revision.Index)
	state, valueLength := uint64(0), len(next.Value)
	if next.IsTombstone {
		state, valueLength = tombstoneState, 0
	} else if next.ExpiresAtMs != 0 {
		state = tombstoneState + uint64(next.ExpiresAtMs)
	}
	if next.IsExpiry {
		state = expiryState
	}
	w.states, w.valueLengths = append(w.states, state), append(w.valueLengths, uint64(valueLength))
	w.decodedBytes += len(next.Name) + keyRowOverheadBytes
}

func (w *keyBlockWriter) addValueBlock(location Location) {
	w.valueRowCounts = append(w.valueRowCounts, uint64(location.RowCount))
	w.valueSizes = append(w.valueSizes, uint64(location.StoredBytes))
	w.valueChecksums = append(w.valueChecksums, uint64(location.Checksum))
}

// finish appends the block without its checksum, and empties the writer.
func (w *keyBlockWriter) finish(dst []byte) []byte {
	for _, count := range [...]int{w.getRowCount(), len(w.groupRowCounts), len(w.valueSizes)} {
		dst = codec.AppendUvarint(dst, uint64(count))
	}
	for _, numbers := range [...]*[]uint64{
		&w.epochs, &w.indexes, &w.states, &w.valueLengths, &w.groupRowCounts,
		&w.valueRowCounts, &w.valueSizes, &w.valueChecksums,
	} {
		dst, *numbers = appendColumn(dst, *numbers), (*numbers)[:0]
	}
	w.text, w.decodedBytes = w.text[:0], 0
	for _, names := range [...]*nameWriter{&w.accounts, &w.collections, &w.names} {
		dst, w.text = names.finish(dst, w.text)
	}
	return w.compressor.compressTail(append(dst, w.text...), len(dst))
}

// keyBlock is the decoded output of a keyBlockWriter.
type keyBlock struct {
	accounts, collections, names nameList
	epochs, indexes, states      column
	// groupRows and valueBlockRows divide the rows. rowValues divides the decoded bytes of the values, and
	// valueBlocks their stored bytes, which begin at valueOffset in the table.
	groupRows, valueBlockRows, rowValues, valueBlocks bounds
	valueChecksums                                    column
	valueOffset                                       int64
}

var textBuffers = sync.Pool{New: func() any { return new([]byte) }}

// decode reuses the memory of b, and aliases stored. values is from the block's index entry.
func (b *keyBlock) decode(stored []byte, values Location) error {
	data := stored[:len(stored)-blockTrailerBytes]
	d := columnDecoder{codec.NewDecoder(data), data}
	rowCount, groupCount, valueBlockCount := int(d.ReadUvarint()), int(d.ReadUvarint()), int(d.ReadUvarint())
	if max(uint(rowCount), uint(groupCount), uint(valueBlockCount)) > maxBlockBytes/keyRowOverheadBytes {
		return codec.ErrMalformed
	}
	b.epochs.read(&d, rowCount)
	b.indexes.read(&d, rowCount)
	b.states.read(&d, rowCount)
	b.rowValues.read(&d, rowCount)
	b.groupRows.read(&d, groupCount)
	b.valueBlockRows.read(&d, valueBlockCount)
	b.valueBlocks.read(&d, valueBlockCount)
	b.valueChecksums.read(&d, valueBlockCount)
	b.valueOffset = values.Offset
	var sharedLengths [3]column
	lists := [...]*nameList{&b.accounts, &b.collections, &b.names}
	for index, count := range [...]int{groupCount, groupCount, rowCount} {
		lists[index].readColumns(&d, count, &sharedLengths[index])
	}
	if d.Failed() || b.groupRows.getTotal() != rowCount || b.valueBlockRows.getTotal() != rowCount ||
		b.valueBlocks.getTotal() != values.StoredBytes {
		return codec.ErrMalformed
	}

	buffer, _ := textBuffers.Get().(*[]byte)
	defer textBuffers.Put(buffer)
	text, err := decompress(d.ReadRest(), stored[len(stored)-blockTrailerBytes], 0, maxBlockBytes, buffer)
	if err != nil {
		return err
	}
	for index, list := range lists {
		var isValid bool
		if text, isValid = list.decode(&sharedLengths[index], text); !isValid {
			return codec.ErrMalformed
		}
	}
	if len(text) > 0 {
		return codec.ErrMalformed
	}
	return nil
}

func (b *keyBlock) readRow(index int, dst *row.Row) {
	group := b.groupRows.findPart(index)
	dst.Account, dst.Collection, dst.Name = b.accounts.get(group), b.collections.get(group), b.names.get(index)
	dst.Revision = record.Position{Epoch: record.Epoch(b.epochs.get(index)), Index: b.indexes.get(index)}
	state := b.states.get(index)
	dst.Value, dst.DeletionIndex, dst.IsTombstone = nil, 0, state == tombstoneState
	dst.ExpiresAtMs = int64(max(state, tombstoneState) - tombstoneState)
	if dst.IsExpiry = state == expiryState; dst.IsExpiry {
		dst.IsTombstone, dst.ExpiresAtMs = !dst.IsVersion(), 0
	}
}

func (b *keyBlock) compareGroup(group int, key *row.Key) int {
	if order := bytes.Compare(b.accounts.get(group), key.Account); order != 0 {
		return order
	}
	return bytes.Compare(b.collections.get(group), key.Collection)
}

// search returns the first row that is at or after key, and whether it has key.
func (b *keyBlock) search(key *row.Key) (index int, isFound bool) {
	group, isFound := sort.Find(len(b.groupRows)-1, func(group int) int { return -b.compareGroup(group, key) })
	start := int(b.groupRows[group])
	if !isFound {
		return start, false
	}
	count := int(b.groupRows[group+1]) - start
	offset, isFound := sort.Find(count, func(offset int) int {
		return bytes.Compare(key.Name, b.names.get(start+offset))
	})
	return start + offset, isFound
}

// ValuePointer locates a value that is stored apart from its key. The zero ValuePointer locates none.
type ValuePointer struct {
	Block      Location
	start, end int
}

// IsZero reports whether p locates no value.
func (p *ValuePointer) IsZero() bool { return p.end == 0 }

// GetEnd returns the offset after the value in its decoded block.
func (p *ValuePointer) GetEnd() int { return p.end }

// GetSize returns the length of the value.
func (p *ValuePointer) GetSize() int { return p.end - p.start }

// LocateValue returns the zero ValuePointer if the row at index has its value already, as any empty one does.
func (b *Block) LocateValue(index int) ValuePointer {
	keys := b.keys
	if !b.hasKeysOnly || keys.rowValues[index] == keys.rowValues[index+1] {
		return ValuePointer{}
	}
	number := keys.valueBlockRows.findPart(index)
	start, end := keys.rowValues[keys.valueBlockRows[number]], keys.rowValues[keys.valueBlockRows[number+1]]
	block := Location{
		Offset:      keys.valueOffset + int64(keys.valueBlocks[number]),
		StoredBytes: int(keys.valueBlocks[number+1] - keys.valueBlocks[number]), DecodedBytes: int(end - start),
		Checksum: uint32(keys.valueChecksums.get(number)),
	}
	return ValuePointer{block, int(keys.rowValues[index] - start), int(keys.rowValues[index+1] - start)}
}

// ValueBlock is the decoded values of consecutive rows.
type ValueBlock struct{ content, buffer []byte }

// Decode takes the stored bytes that VerifyBlock has accepted. It reuses the memory of b, and may alias stored.
func (b *ValueBlock) Decode(location Location, stored []byte) error {
	return b.DecodePrefix(location, stored, maxBlockBytes)
}

// DecodePrefix is Decode for a reader of only the values whose GetEnd is at most neededBytes.
func (b *ValueBlock) DecodePrefix(location Location, stored []byte, neededBytes int) (err error) {
	b.content, err = decompressBlock(location, stored, neededBytes, &b.buffer)
	if err == nil && len(b.content) != location.DecodedBytes {
		err = fmt.Errorf("%w: %d bytes of values, expected %d",
			codec.ErrMalformed, len(b.content), location.DecodedBytes)
	}
	return describeBlockError(location, err)
}

// GetValue requires that b is the block of pointer.
func (b *ValueBlock) GetValue(pointer *ValuePointer) []byte {
	return b.content[pointer.start:pointer.end:pointer.end]
}

// Prefetch precedes the use of a block that was decoded long ago, so that the misses of its arrays overlap.
func (b *Block) Prefetch() {
	if !b.hasKeysOnly {
		return
	}
	keys := b.keys
	prefetch.Load(keys)
	for _, names := range [...]*nameList{&keys.accounts, &keys.collections, &keys.names} {
		prefetch.LoadBytes(names.data, maxPrefetchBytes/2)
		prefetch.LoadSlice(names.bounds, maxPrefetchBytes)
	}
	for _, parts := range [...]bounds{keys.groupRows, keys.valueBlockRows, keys.rowValues, keys.valueBlocks} {
		prefetch.LoadSlice(parts, maxPrefetchBytes)
	}
	prefetch.LoadBytes(keys.epochs.packed, maxPrefetchBytes)
}
