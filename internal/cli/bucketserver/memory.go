package bucketserver

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	chunkBytes = 64 << 10
	slabBytes  = 16 << 20
)

// memoryMedium stores blobs in chunks outside the Go heap and reuses the chunks of removed blobs.
// Its size is therefore the peak of the stored bytes, where a collected heap would grow to twice
// that, and a steady load causes no page faults.
type memoryMedium struct {
	// limitBytes is rounded up to a slab. Zero is no limit.
	limitBytes int64

	mutex      sync.Mutex
	slabs      [][]byte
	freeChunks [][]byte
}

func (m *memoryMedium) allocateChunk() ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.freeChunks) == 0 {
		if m.limitBytes > 0 && int64(len(m.slabs))*slabBytes >= m.limitBytes {
			return nil, newError(http.StatusInsufficientStorage, "InsufficientStorage",
				"the objects fill the memory limit of %d bytes", m.limitBytes)
		}
		if err := m.addSlab(); err != nil {
			return nil, err
		}
	}
	chunk := m.freeChunks[len(m.freeChunks)-1]
	m.freeChunks = m.freeChunks[:len(m.freeChunks)-1]
	return chunk, nil
}

func (m *memoryMedium) addSlab() error {
	slab, err := unix.Mmap(-1, 0, slabBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return fmt.Errorf("map %d bytes: %w", slabBytes, err)
	}
	_ = unix.Madvise(slab, unix.MADV_HUGEPAGE) // Only a hint.
	m.slabs = append(m.slabs, slab)
	m.freeChunks = slices.AppendSeq(m.freeChunks, slices.Chunk(slab, chunkBytes))
	return nil
}

// preallocate touches sizeBytes of memory. In a virtual machine the first touch of a page can be
// slower than the load that a benchmark sends.
func (m *memoryMedium) preallocate(sizeBytes int64) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for int64(len(m.slabs))*slabBytes < sizeBytes {
		if err := m.addSlab(); err != nil {
			return errors.Join(err, group.Wait())
		}
		slab := m.slabs[len(m.slabs)-1]
		group.Go(func() error { return unix.Madvise(slab, unix.MADV_POPULATE_WRITE) })
	}
	return group.Wait()
}

func (m *memoryMedium) releaseChunks(chunks [][]byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.freeChunks = append(m.freeChunks, chunks...)
}

func (m *memoryMedium) close() (err error) {
	for _, slab := range m.slabs {
		err = errors.Join(err, unix.Munmap(slab))
	}
	return err
}

func (m *memoryMedium) writeBlob(source io.Reader) (blob, error) {
	result := &memoryBlob{medium: m}
	result.referenceCount.Store(1)
	var unfilled []byte
	var err error
	for err == nil {
		if len(unfilled) == 0 {
			unfilled, err = m.allocateChunk()
			if err != nil {
				break
			}
			result.chunks = append(result.chunks, unfilled)
		}
		var readBytes int
		readBytes, err = source.Read(unfilled)
		unfilled = unfilled[readBytes:]
	}
	if !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, result.remove())
	}
	return result, nil
}

// memoryBlob is its own reader.
type memoryBlob struct {
	medium *memoryMedium
	chunks [][]byte
	// referenceCount is the number of open readers, plus 1 until the blob is removed.
	referenceCount atomic.Int32
}

func (b *memoryBlob) commit(metadata) error { return nil }

func (b *memoryBlob) open() (blobReader, error) {
	b.referenceCount.Add(1)
	return b, nil
}

func (b *memoryBlob) remove() error { return b.Close() }

func (b *memoryBlob) Close() error {
	if b.referenceCount.Add(-1) == 0 {
		b.medium.releaseChunks(b.chunks)
	}
	return nil
}

func (b *memoryBlob) writeRange(destination io.Writer, offset, length int64) error {
	for end := offset + length; offset < end; {
		data := b.chunks[offset/chunkBytes][offset%chunkBytes:]
		writtenBytes, err := destination.Write(data[:min(int64(len(data)), end-offset)])
		if err != nil {
			return err
		}
		offset += int64(writtenBytes)
	}
	return nil
}
