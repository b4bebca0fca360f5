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
	// headBlockDivisor of the block size is that of a table of heads, whose every read decodes a block.
	headBlockDivisor = 2
)

// Builder encodes one table. Rows are copied once, straight into the object's buffer.
type Builder struct {
	info                       Info
	blockBytes, partitionBytes int
	blocks                     blockWriter
	metadata                   metadataWriter
	compressor                 compressor
	// tombstoneBytes and requestBytes count within the open block.
	tombstoneBytes, requestBytes int
	hasRows                      bool
	// continuedAccount waits for a row of its account, unless its name is empty.
	continuedAccount row.Row
}

// builders keeps the small buffers of released builders.
var builders = sync.Pool{New: func() any { return new(Builder) }}

// NewBuilder returns a builder that ends a block once it has blockBytes, with room for expectedBytes.
func NewBuilder(id ID, blockBytes int, expectedBytes int64) *Builder {
	b, _ := builders.Get().(*Builder)
	blockBytes = min(blockBytes, MaxBlockTargetBytes)
	b.metadata.reset()
	*b = Builder{
		info: Info{ID: id}, blockBytes: blockBytes, partitionBytes: blockBytes / partitionDivisor,
		blocks:   blockWriter{data: bufferpool.Get(int(expectedBytes + expectedBytes/16))[:0], offsets: b.blocks.offsets[:0]},
		metadata: b.metadata, compressor: compressor{buffer: b.compressor.buffer},
	}
	return b
}

// UseHeadLayout selects small blocks, and omits the filters and summaries, which only save reads of
// blocks from the bucket. It must precede the first row.
func (b *Builder) UseHeadLayout() {
	b.blockBytes, b.metadata.isMinimal = b.blockBytes/headBlockDivisor, true
}

// Release recycles the builder and the object that Finish returned.
func (b *Builder) Release() {
	bufferpool.Put(b.blocks.data)
	b.blocks = blockWriter{offsets: b.blocks.offsets}
	builders.Put(b)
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
	b.beginRow(next)
	sizeBefore := b.blocks.getSizeBytes()
	b.blocks.add(next)
	b.metadata.addRow(next)
	rowBytes := b.blocks.getSizeBytes() - sizeBefore + 4
	if next.IsRequest() {
		b.requestBytes += rowBytes
		b.info.MaxRequestTimeMs = dedupe.GetRowTimeMs(&next.Key)
	} else {
		b.info.RowCount++
	}
	if next.IsTombstone {
		b.tombstoneBytes += rowBytes
	}
	if b.blocks.getSizeBytes() >= b.blockBytes {
		b.finishBlock()
	}
}

// AddContinuedAccount takes the account row of an account that began in an earlier table, and appends it
// only if the next row is of that account. Alone it would be outside the table's bounds, where no
// erasure finds it.
func (b *Builder) AddContinuedAccount(account *row.Row) {
	b.continuedAccount.Set(&account.Key)
	b.continuedAccount.Revision, b.continuedAccount.DeletionIndex = account.Revision, account.DeletionIndex
}

func (b *Builder) addAccount(account *row.Row) {
	b.beginRow(account)
	b.metadata.addAccount(account)
	b.info.MaxDeletionIndex = max(b.info.MaxDeletionIndex, account.DeletionIndex)
}

// beginRow ends a full partition between two blocks. Accounts without records fill a partition
// but no block, so at twice the size it ends the block too.
func (b *Builder) beginRow(next *row.Row) {
	b.info.MaxIndex = max(b.info.MaxIndex, next.Revision.Index)
	sizeBytes := b.metadata.getPartitionBytes()
	if sizeBytes > 2*b.partitionBytes && b.blocks.getRowCount() > 0 {
		b.finishBlock()
	}
	if sizeBytes > b.partitionBytes && b.blocks.getRowCount() == 0 {
		b.finishPartition()
	}
}

func (b *Builder) finishPartition() {
	if account := b.metadata.account.Account; bytes.Compare(account, b.info.Last.Account) > 0 {
		b.info.Last.Set(&row.Key{Account: account})
	}
	b.metadata.finishPartition(&b.info.Last)
}

func (b *Builder) finishBlock() {
	w := &b.blocks
	location := Location{Offset: int64(w.start), RowCount: w.getRowCount()}
	b.info.Last.Set(&w.last)
	w.finish()
	location.DecodedBytes = w.getSizeBytes()
	var compressed []byte
	// Request rows are mostly random bytes, and the first merge after they expire drops them.
	if b.requestBytes < location.DecodedBytes/2 {
		compressed = b.compressor.compress(w.data[w.start:])
	}
	if compressed != nil {
		w.data = append(append(w.data[:w.start], compressed...), encodingZstd)
	} else {
		w.data = append(w.data, encodingRaw)
	}
	location.Checksum = b.info.ID.computeChecksum(location.Offset, w.data[w.start:])
	w.data = codec.AppendUint32(w.data, location.Checksum)
	location.StoredBytes, w.start = w.getSizeBytes(), len(w.data)
	b.metadata.index.addLocation(&b.info.Last, location)

	// Rounding up keeps a share positive whenever the block has such rows.
	scale := func(size int) int64 {
		return int64((size*location.StoredBytes + location.DecodedBytes - 1) / location.DecodedBytes)
	}
	b.info.TombstoneBytes += scale(b.tombstoneBytes)
	b.info.RequestBytes += scale(b.requestBytes)
	b.tombstoneBytes, b.requestBytes = 0, 0
}

// Finish returns the table's description and its object, or nil if no row was added.
func (b *Builder) Finish() (*Info, []byte) {
	if !b.hasRows {
		return nil, nil
	}
	if b.blocks.getRowCount() > 0 {
		b.finishBlock()
	}
	b.finishPartition()
	info := b.info
	b.blocks.data = b.metadata.appendTo(b.blocks.data, &info)
	return &info, b.blocks.data
}
