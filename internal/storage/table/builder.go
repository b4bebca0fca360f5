package table

import (
	"bytes"
	"sync"

	"github.com/wuhollow/qshard/internal/bucket/bufferpool"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/row"
)

const (
	// MaxBlockTargetBytes is the highest block size that a Builder accepts.
	MaxBlockTargetBytes = 1 << 20
	// partitionDivisor of the block size is the size of a partition.
	partitionDivisor = 4
	// expectedHotDivisor of a table is the space with which its hot section starts.
	expectedHotDivisor = 4

	// From format version 3 on, a value block ends at valueBlockDivisor of the block size. A key block ends with
	// the value block in which it reaches keyBlockDivisor of that size, or its values reach maxValuesFactor
	// times it. At twice its size it ends the value block. See journal/decisions/keys-and-values.md.
	valueBlockDivisor = 4
	keyBlockDivisor   = 12
	maxValuesFactor   = 2
)

// Builder encodes one table.
type Builder struct {
	info                       Info
	blockBytes, partitionBytes int
	version                    int
	// section gets the open block, of whose open value block valueRowCount is the size. The cold section has the
	// object's buffer. otherSection, isHot, areColdKeysHot and queue are for format version 4.
	section
	otherSection          section
	isHot, areColdKeysHot bool
	queue                 rowQueue
	valueRowCount         int
	keys                  keyBlockWriter

	metadata   metadataWriter
	compressor compressor
	copier     blockCopier
	// tombstoneBytes and requestBytes count within the open block.
	tombstoneBytes, requestBytes int
	hasRows                      bool
	// continuedAccount waits for a row of its account, unless its name is empty.
	continuedAccount row.Row
}

// builders keeps the small buffers of released builders.
var builders = sync.Pool{New: func() any { return new(Builder) }}

// NewBuilder returns a builder that ends a block once it has blockBytes, with space for expectedBytes.
func NewBuilder(id ID, blockBytes int, expectedBytes int64) *Builder {
	b, _ := builders.Get().(*Builder)
	blockBytes = min(blockBytes, MaxBlockTargetBytes)
	b.metadata.reset()
	*b = Builder{
		info: Info{ID: id}, blockBytes: blockBytes, partitionBytes: blockBytes / partitionDivisor, version: Version2,
		section: section{keyData: b.keyData[:0], blocks: blockWriter{
			data: bufferpool.Get(int(expectedBytes + expectedBytes/16))[:0], offsets: b.blocks.offsets[:0],
		}},
		otherSection: section{keyData: b.otherSection.keyData[:0]},
		queue:        rowQueue{rows: b.queue.rows[:0], data: b.queue.data[:0]},
		metadata:     b.metadata, compressor: compressor{buffer: b.compressor.buffer}, keys: b.keys,
		copier: blockCopier{spareBuffers: b.copier.spareBuffers},
	}
	b.keys.compressor = compressor{buffer: b.keys.compressor.buffer, selector: encodingSelector{isForKeys: true}}
	return b
}

// SetVersion selects a format version above 2. It must precede the first row.
func (b *Builder) SetVersion(version int) {
	b.version, b.info.HasSections = version, version >= Version4
	b.compressor.allowsPacked, b.keys.compressor.allowsPacked = b.info.HasSections, b.info.HasSections
	if b.info.HasSections {
		b.otherSection.blocks.data = bufferpool.Get(cap(b.blocks.data) / expectedHotDivisor)[:0]
	}
}

func (b *Builder) separatesKeys() bool { return b.version >= Version3 }

// GetSizeBytes returns the size of the blocks and the metadata so far. With long names, metadata can be most of it.
func (b *Builder) GetSizeBytes() int64 {
	return int64(b.getSizeBytes() + b.otherSection.getSizeBytes() + len(b.metadata.data) + b.metadata.lastKeyBytes)
}

// Release recycles the builder and the object that Finish returned.
func (b *Builder) Release() {
	bufferpool.Put(b.blocks.data)
	b.blocks, b.otherSection.blocks = blockWriter{offsets: b.blocks.offsets}, blockWriter{}
	if b.keys.getRowCount() == 0 {
		builders.Put(b)
	}
}

// Add appends a row, which must sort after all earlier ones. A record must follow its account row.
func (b *Builder) Add(next *row.Row) {
	if !b.hasRows {
		b.hasRows, b.info.First = true, next.Clone()
	}
	if name := b.continuedAccount.Account; len(name) > 0 {
		if bytes.Equal(name, next.Account) {
			b.addAccount(&b.continuedAccount)
		}
		b.continuedAccount.Account = name[:0]
	}
	if next.IsAccount() {
		b.addAccount(next)
		return
	}
	b.trackOrigin(next)
	if b.info.HasSections {
		b.queueRow(next)
	} else {
		b.appendToBlock(next)
	}
}

func (b *Builder) appendToBlock(next *row.Row) {
	b.beginRow(next)
	rowBytes := b.appendRow(next)
	b.metadata.addRow(next)
	if next.IsRequest() {
		b.requestBytes += rowBytes
		b.info.MaxRequestTimeMs = dedupe.GetRowTimeMs(&next.Key)
	} else {
		b.info.RowCount++
	}
	if next.IsTombstone {
		b.tombstoneBytes += rowBytes
	}
	if next.ExpiresAtMs != 0 && !next.IsVersion() {
		b.info.FirstExpiryMs = SelectFirstExpiry(b.info.FirstExpiryMs, next.ExpiresAtMs)
	}
	if b.separatesKeys() {
		b.maybeFinishValueBlock()
	}
	if b.isBlockFull() {
		b.finishBlock()
	}
}

// appendRow returns the size of next before compression.
func (b *Builder) appendRow(next *row.Row) int {
	sizeBefore := b.blocks.getSizeBytes() + b.keys.decodedBytes
	if !b.separatesKeys() {
		b.blocks.add(next)
		return b.blocks.getSizeBytes() - sizeBefore + 4
	}
	b.keys.add(next)
	b.valueRowCount++
	if !next.IsTombstone {
		b.reserveBytes(len(next.Value))
		b.blocks.data = append(b.blocks.data, next.Value...)
	}
	return b.blocks.getSizeBytes() + b.keys.decodedBytes - sizeBefore
}

// reserveBytes gives a full hot section the space of the whole table in one step, where append would copy it often.
func (b *Builder) reserveBytes(sizeBytes int) {
	data, tableBytes := b.blocks.data, cap(b.otherSection.blocks.data)
	if b.isHot && cap(data)-len(data) < sizeBytes+b.blockBytes && cap(data) < tableBytes/2 {
		b.blocks.data = append(bufferpool.Get(tableBytes)[:0], data...)
		bufferpool.Put(data)
	}
}

func (b *Builder) isBlockFull() bool {
	if !b.separatesKeys() {
		return b.blocks.getSizeBytes() >= b.blockBytes
	}
	keyBlockBytes := b.blockBytes / keyBlockDivisor
	if b.valueRowCount > 0 {
		return b.keys.decodedBytes >= 2*keyBlockBytes
	}
	return b.keys.decodedBytes >= keyBlockBytes || b.values.DecodedBytes >= maxValuesFactor*b.blockBytes
}

func (b *Builder) hasOpenBlock() bool { return b.blocks.getRowCount()+b.keys.getRowCount() > 0 }

// AddContinuedAccount takes the account row of an account that began in an earlier table, and appends it
// only if the next row is of that account. Alone it would be outside the table's bounds, where no
// erasure finds it.
func (b *Builder) AddContinuedAccount(account *row.Row) {
	b.continuedAccount.Set(&account.Key)
	b.continuedAccount.Revision, b.continuedAccount.DeletionIndex = account.Revision, account.DeletionIndex
}

func (b *Builder) addAccount(account *row.Row) {
	b.flushQueue(true)
	b.beginRow(account)
	b.metadata.addAccount(account)
	b.info.MaxDeletionIndex = max(b.info.MaxDeletionIndex, account.DeletionIndex)
}

// beginRow ends a full partition between two blocks. Accounts without records fill a partition
// but no block, so at twice the size it ends the block too.
func (b *Builder) beginRow(next *row.Row) {
	b.info.MaxIndex = max(b.info.MaxIndex, next.Revision.Index)
	sizeBytes := b.metadata.getPartitionBytes()
	if sizeBytes > 2*b.partitionBytes && b.hasOpenBlock() {
		b.finishBlock()
	}
	if !b.hasOpenBlock() && (sizeBytes > b.partitionBytes || b.info.HasSections && b.checkStripes()) {
		b.finishPartition()
	}
}

func (b *Builder) finishPartition() {
	if account := b.metadata.account.Account; bytes.Compare(account, b.info.Last.Account) > 0 {
		b.info.Last.Set(&row.Key{Account: account})
	}
	var stripes []byte
	if b.info.HasSections {
		stripes = b.finishStripes()
	}
	b.metadata.finishPartition(&b.info.Last, stripes)
}

// sealBlock compresses the open part of the object's buffer, and appends its trailer.
func (b *Builder) sealBlock(rowCount int) Location {
	w := &b.blocks
	location := Location{Offset: int64(w.start), DecodedBytes: w.getSizeBytes(), RowCount: rowCount}
	// Request rows are mostly random bytes, and the first merge after they expire drops them.
	if b.requestBytes < location.DecodedBytes/2 {
		w.data = b.compressor.compressTail(w.data, w.start)
	} else {
		w.data = append(w.data, encodingRaw)
	}
	return b.appendChecksum(location)
}

// appendChecksum ends the open part of the object's buffer, which is the encoded block at location.
func (b *Builder) appendChecksum(location Location) Location {
	w := &b.blocks
	location.Checksum = b.computeChecksum(location.Offset, w.data[w.start:])
	w.data = codec.AppendUint32(w.data, location.Checksum)
	location.StoredBytes, w.start = w.getSizeBytes(), len(w.data)
	return location
}

// computeChecksum agrees with Info.getChecksumOffset.
func (b *Builder) computeChecksum(offset int64, block []byte) uint32 {
	if b.info.HasSections {
		offset = 0
	}
	return b.info.ID.computeChecksum(offset, block)
}

func (b *Builder) finishValueBlock() { b.addValueBlock(b.sealBlock(b.valueRowCount)) }

func (b *Builder) addValueBlock(location Location) {
	b.keys.addValueBlock(location)
	b.values.StoredBytes += location.StoredBytes
	b.values.DecodedBytes += location.DecodedBytes
	b.valueRowCount -= location.RowCount
}

// finishKeyBlock gives the block its offset within the key blocks, since their start is not known yet.
func (b *Builder) finishKeyBlock() BlockEntry {
	if b.valueRowCount > 0 {
		b.finishValueBlock()
	}
	values := b.values
	values.Checksum = computeValuesChecksum(b.blocks.data[values.Offset:])
	b.values = Location{Offset: values.End()}

	keys := Location{Offset: int64(len(b.keyData)), DecodedBytes: b.keys.decodedBytes, RowCount: b.keys.getRowCount()}
	b.info.Last.Set(new(b.keys.getLastKey()))
	b.keyData = b.keys.finish(b.keyData)
	keys.Checksum = b.computeChecksum(^keys.Offset, b.keyData[keys.Offset:])
	b.keyData = codec.AppendUint32(b.keyData, keys.Checksum)
	keys.StoredBytes = len(b.keyData) - int(keys.Offset)
	b.info.KeyBytes += int64(keys.StoredBytes)
	b.stripeRowCount += keys.RowCount
	b.metadata.index.addLocations(&b.info.Last, b.isHot, keys, values)
	return BlockEntry{keys, values}
}

func (b *Builder) finishRowBlock() BlockEntry {
	rowCount := b.blocks.getRowCount()
	b.info.Last.Set(&b.blocks.last)
	b.blocks.finish()
	location := b.sealBlock(rowCount)
	b.metadata.index.addLocations(&b.info.Last, false, location)
	return BlockEntry{Location: location}
}

func (b *Builder) finishBlock() {
	finish := b.finishRowBlock
	if b.separatesKeys() {
		finish = b.finishKeyBlock
	}
	entry := finish()
	storedBytes := entry.StoredBytes + entry.Values.StoredBytes
	decodedBytes := entry.DecodedBytes + entry.Values.DecodedBytes
	// Rounding up keeps a share positive whenever the block has such rows.
	scale := func(size int) int64 { return int64((size*storedBytes + decodedBytes - 1) / decodedBytes) }
	b.info.TombstoneBytes += scale(b.tombstoneBytes)
	b.info.RequestBytes += scale(b.requestBytes)
	b.tombstoneBytes, b.requestBytes = 0, 0
}

// Finish returns the table's description and its object, or nil if no row was added.
func (b *Builder) Finish() (*Info, []byte) {
	if !b.hasRows {
		return nil, nil
	}
	b.flushQueue(true)
	if b.hasOpenBlock() {
		b.finishBlock()
	}
	// A table without blocks has format version 2.
	if b.info.HasSections && b.info.KeyBytes == 0 {
		b.info.HasSections = false
		b.metadata.removeStripes()
	}
	b.finishPartition()
	b.selectSection(false)
	info, hot := b.info, b.otherSection.blocks.data
	info.HotBytes = int64(len(hot))
	b.blocks.data = b.metadata.appendTo(append(append(b.blocks.data, b.keyData...), hot...), &info)
	bufferpool.Put(hot)
	return &info, b.blocks.data
}
