package reader

import (
	"bytes"
	"context"

	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// A long scan fetches the blocks of its next pages in one round of large GETs. They wait for those
// pages in the memory cache, still compressed, as aligned chunks of their table.
const (
	chunkBytes = 128 << 10
	// readAheadPageCount bounds the bytes that are wasted if the caller stops.
	readAheadPageCount = 128
	maxReadAheadBytes  = 128 << 20
	// readAheadGetBytes lets several connections share the transfer.
	readAheadGetBytes = 4 << 20
)

func getChunkKey(info *table.Info, offset int64) cache.Key {
	return cache.Key{Table: info.ID, Offset: -1 - offset}
}

// findChunked returns a copy of the bytes of a block if its chunks are cached, or nil.
func (s *Source) findChunked(part extent) (stored []byte) {
	for offset := part.Offset; offset < part.End(); offset = part.Offset + int64(len(stored)) {
		chunk, _ := s.cache.Peek(getChunkKey(part.info, offset/chunkBytes*chunkBytes)).([]byte)
		if int(offset%chunkBytes) >= len(chunk) {
			return nil
		}
		rest := chunk[offset%chunkBytes:]
		stored = append(stored, rest[:min(len(rest), part.StoredBytes-len(stored))]...)
	}
	return stored
}

// reserveReadAhead returns how many bytes the read may fetch ahead, which is 0 if other reads are
// filling the cache.
func (s *Source) reserveReadAhead() int64 {
	capacity := s.cache.GetDataCapacity()
	if capacity == 0 {
		return 0
	}
	s.dropFetched()
	if sizeBytes := min((capacity-s.pool.readAheadBytes.Load())/4*3, maxReadAheadBytes); sizeBytes >= 8*chunkBytes {
		s.setReadAhead(sizeBytes)
	}
	return s.readAheadBytes
}

func (s *Source) setReadAhead(sizeBytes int64) {
	s.pool.readAheadBytes.Add(sizeBytes - s.readAheadBytes)
	s.readAheadBytes = sizeBytes
}

// fetchAhead retains extents of blocks, and keeps their chunks in the memory cache.
func (s *Source) fetchAhead(extents []extent) error {
	var aligned []extent
	var sizeBytes int64
	for _, e := range extents {
		start := e.Offset / chunkBytes * chunkBytes
		end := min((e.End()+chunkBytes-1)/chunkBytes*chunkBytes, e.info.DataBytes)
		for sizeBytes += end - start; start < end; start += readAheadGetBytes {
			aligned = append(aligned, extent{
				e.info, table.Location{Offset: start, StoredBytes: int(min(end-start, readAheadGetBytes))},
			})
		}
	}
	s.setReadAhead(sizeBytes)
	return s.fetchExtents(aligned, func(_ context.Context, e fetchedExtent) {
		for start := 0; start < len(e.stored); start += chunkBytes {
			chunk := bytes.Clone(e.stored[start:min(start+chunkBytes, len(e.stored))])
			s.cache.Put(getChunkKey(e.info, e.Offset+int64(start)), cache.ClassData, chunk, int64(len(chunk)))
		}
	})
}
