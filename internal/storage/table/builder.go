package table

import (
	"bytes"
	"slices"
	"sync"

	"github.com/wuhollow/qshard/internal/bucket/bufferpool"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// MaxBlockTargetBytes is the highest block size that a Builder accepts.
const MaxBlockTargetBytes = 1 << 20

// Builder encodes one table. Rows are copied once, straight into the object's buffer.
type Builder struct {
	info       Info
	blockBytes int
	blocks     blockWriter
	index      blockWriter
	directory  directoryWriter
	compressor compressor
	hashes     []uint64
	// tombstoneBytes and requestBytes count within the open block.
	tombstoneBytes, requestBytes int
	hasRows                      bool
}

// builders keeps the small buffers of released builders.
var builders = sync.Pool{New: func() any { return new(Builder) }}

// NewBuilder returns a builder that ends a block once it has blockBytes, with room for expectedBytes.
func NewBuilder(id ID, blockBytes int, expectedBytes int64) *Builder {
	b, _ := builders.Get().(*Builder)
	*b = Builder{
		info: Info{ID: id}, blockBytes: min(blockBytes, MaxBlockTargetBytes),
		blocks:     blockWriter{data: bufferpool.Get(int(expectedBytes + expectedBytes/16))[:0], offsets: b.blocks.offsets[:0]},
		index:      blockWriter{data: b.index.data[:0], offsets: b.index.offsets[:0]},
		directory:  directoryWriter{data: b.directory.data[:0], restarts: b.directory.restarts[:0]},
		compressor: compressor{buffer: b.compressor.buffer},
		hashes:     b.hashes[:0],
	}
	return b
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
	if next.IsAccount() {
		b.AddContinuedAccount(next)
		return
	}
	sizeBefore := b.blocks.getSizeBytes()
	b.blocks.add(next)
	b.hashes = append(b.hashes, next.Hash())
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

// AddContinuedAccount appends the account row of an account that began in an earlier table. One of
// its records must follow.
func (b *Builder) AddContinuedAccount(account *row.Row) {
	b.directory.add(account)
	b.info.MaxDeletionIndex = max(b.info.MaxDeletionIndex, account.DeletionIndex)
}

func (b *Builder) finishBlock() {
	w := &b.blocks
	location := BlockLocation{Offset: int64(w.start), RowCount: w.getRowCount()}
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
	w.data = codec.AppendUint32(w.data, b.info.ID.computeChecksum(location.Offset, w.data[w.start:]))
	location.StoredBytes, w.start = w.getSizeBytes(), len(w.data)

	var value [32]byte
	b.index.add(&row.Row{Key: b.info.Last, Value: location.appendTo(value[:0])})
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
	info := b.info
	if bytes.Compare(b.directory.lastName, info.Last.Account) > 0 {
		info.Last = row.Key{Account: slices.Clone(b.directory.lastName)}
	}
	b.index.finish()
	b.directory.data = appendOffsets(b.directory.data, b.directory.restarts)

	metadataStart := len(b.blocks.data)
	object := metadataFormat.Begin(b.blocks.data)
	payloadStart := len(object)
	object = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(object, b.index.data), b.directory.data), buildFilter(b.hashes))
	info.DataBytes = int64(metadataStart)
	info.MetadataChecksum = info.ID.computeChecksum(info.DataBytes, object[payloadStart:])
	object = metadataFormat.End(object, metadataStart)
	info.MetadataBytes = int64(len(object) - metadataStart)
	b.blocks.data = codec.AppendUint32(object, uint32(info.MetadataBytes))
	return &info, b.blocks.data
}
