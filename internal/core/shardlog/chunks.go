package shardlog

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Two thirds of all entries are followers' copies, which are normally dropped without ever being
// read. Packing them into reused chunks spares the garbage collector that work. A chunk is
// reused only if nothing outside its log can refer to it: see Log.ShareEntries.

const (
	chunkBytes = 32 << 10
	// minChunkedLogBytes keeps the unused end of a chunk small beside its log.
	minChunkedLogBytes   = 2 * chunkBytes
	maxChunkedEntryBytes = chunkBytes / 8
)

type chunk struct {
	data []byte
	// lastIndex is the last entry in data.
	lastIndex uint64
}

func (c *chunk) countFreeBytes() int { return cap(c.data) - len(c.data) }

// ChunkPool holds the free chunks of all logs.
type ChunkPool struct {
	free     [][]byte
	maxCount int
}

// NewChunkPool returns a pool that keeps at most maxBytes.
func NewChunkPool(maxBytes int64) ChunkPool { return ChunkPool{maxCount: int(maxBytes / chunkBytes)} }

func (p *ChunkPool) take() []byte {
	if len(p.free) == 0 {
		return make([]byte, 0, chunkBytes)
	}
	data := p.free[len(p.free)-1]
	p.free[len(p.free)-1] = nil
	p.free = p.free[:len(p.free)-1]
	return data
}

// CopyEntry returns a copy of entry, which the caller appends to the log.
func (l *Log) CopyEntry(entry record.Entry, pool *ChunkPool) record.Entry {
	if len(entry) > maxChunkedEntryBytes || len(l.chunks) == 0 && l.CountBytesAfter(0) < minChunkedLogBytes {
		return bytes.Clone(entry)
	}
	if len(l.chunks) == 0 || l.chunks[len(l.chunks)-1].countFreeBytes() < len(entry) {
		l.chunks = append(l.chunks, chunk{data: pool.take()})
	}
	last := &l.chunks[len(l.chunks)-1]
	start := len(last.data)
	last.data, last.lastIndex = append(last.data, entry...), entry.Position().Index
	return slices.Clip(last.data[start:])
}

// ShareEntries must precede any use of the entries that outlives the call. It leaves their chunks
// to the garbage collector. The unused end of the last one takes further entries, and is never reused.
func (l *Log) ShareEntries() {
	if count := len(l.chunks); count > 0 {
		l.chunks = slices.Delete(l.chunks, 0, count-1)
		l.chunks[0].data = l.chunks[0].data[len(l.chunks[0].data):]
	}
}

// ReleaseChunks returns the chunks that hold only trimmed entries to pool.
func (l *Log) ReleaseChunks(pool *ChunkPool) {
	count := 0
	for ; count < len(l.chunks) && l.chunks[count].lastIndex <= l.base.Index; count++ {
		if len(pool.free) < pool.maxCount && cap(l.chunks[count].data) == chunkBytes {
			pool.free = append(pool.free, l.chunks[count].data[:0])
		}
	}
	l.chunks = slices.Delete(l.chunks, 0, count)
}
