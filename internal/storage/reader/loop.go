package reader

import (
	"slices"

	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// maxLoopBytes bounds what one read on the event loop decodes from the page cache, at about 1 ns a byte.
	// Each part counts loopPartBytes more, for its system call and its decoder's tables.
	maxLoopBytes  = 384 << 10
	loopPartBytes = 2 << 10
	// maxReusedBytes keeps large values from pinning their buffers.
	maxReusedBytes = 64 << 10
	// recentPartCount is about a fifth of a second of parts at the spike.
	recentPartCount = 4096
	// A full cache admits one in blockAdmissionInterval of the blocks that are read twice in that time. A block that
	// is read often gets in soon enough. With all, the cache would turn over several times a second, keep only what is
	// read more often than that, and be most of the node's garbage. See journal/decisions/merged-rows.md.
	blockAdmissionInterval = 17
	// The disk cache learns of one in hitSampleInterval hits in memory.
	hitSampleInterval = 7
)

// loopState lets reads on the event loop use the disk cache where the kernel holds it in memory. Blocks
// are decoded into reused memory, and enter a full memory cache only when they are read repeatedly in a short
// time. So a read of cold data then leaves no garbage, and evicts nothing.
type loopState struct {
	remainingBytes  int
	hits, admission sampler
	blocks          scratchParts[table.Block]
	valueBlocks     scratchParts[table.ValueBlock]
	// compressed has the stored bytes of the last part that no decoded one aliases.
	compressed []byte
	// recentParts has checksums, each at its remainder.
	recentParts [recentPartCount]uint32
	merging     mergingState
	scanMemory  scanMemory
}

// arena allocates elements that are valid until the next read begins.
type arena[T any] struct{ used []T }

// allocate returns count zero elements. A nil arena takes them from the heap.
func (a *arena[T]) allocate(count int) []T {
	const capacity = 32
	if a == nil || len(a.used)+count > capacity {
		return make([]T, count)
	}
	start := len(a.used)
	a.used = slices.Grow(a.used, capacity-start)[:start+count]
	return a.used[start : start+count : start+count]
}

func (a *arena[T]) reset() {
	clear(a.used)
	a.used = a.used[:0]
}

type scratchPart[T any] struct {
	stored  []byte
	decoded T
}

// scratchParts are in use up to usedCount, until the next read begins.
type scratchParts[T any] struct {
	all       []*scratchPart[T]
	usedCount int
}

func (p *scratchParts[T]) takeNext() *scratchPart[T] {
	if p.usedCount == len(p.all) {
		p.all = append(p.all, new(scratchPart[T]))
	}
	p.usedCount++
	return p.all[p.usedCount-1]
}

// Begin starts the next read of a Source for the event loop, and returns s. It invalidates the rows of
// the previous read.
func (s *Source) Begin() *Source {
	s.loop.remainingBytes, s.loop.blocks.usedCount, s.loop.valueBlocks.usedCount = maxLoopBytes, 0, 0
	s.hasUsedDisk = false
	s.layers.reset()
	s.iterators.reset()
	return s
}

// getScanMemory returns memory that is valid until the next call.
func (s *Source) getScanMemory() *scanMemory {
	if s.loop == nil {
		return new(scanMemory)
	}
	return &s.loop.scanMemory
}

// noteRead reports whether p was also read a short time ago.
func (l *loopState) noteRead(p *part) (isRepeated bool) {
	slot := &l.recentParts[p.Checksum%recentPartCount]
	isRepeated, *slot = *slot == p.Checksum, p.Checksum
	return isRepeated
}

// sampler selects events at a fixed interval. That should be prime, so that it does not keep step with the blocks of
// a repeated read.
type sampler struct{ count int }

func (s *sampler) selectOne(interval int) (isSelected bool) {
	s.count++
	return s.count%interval == 0
}

// readOnLoop leaves damage to the task, which can fetch the part again.
func (t *partType[T]) readOnLoop(s *Source, p *part) (*T, error) {
	s.loop.remainingBytes -= p.getWorkBytes()
	if s.loop.remainingBytes < 0 || !s.cache.HasDisk() {
		return nil, ErrWouldBlock
	}
	isCached := t.class == cache.ClassMetadata || s.cache.HasFreeMemory() ||
		s.loop.noteRead(p) && s.loop.admission.selectOne(blockAdmissionInterval)
	var target *scratchPart[T]
	if isCached || max(p.StoredBytes, p.DecodedBytes) > maxReusedBytes {
		target, p.neededBytes = new(scratchPart[T]), 0
	} else {
		target = t.getScratch(s.loop).takeNext()
	}
	stored := &target.stored
	if p.isCompressed() && p.StoredBytes <= maxReusedBytes {
		stored = &s.loop.compressed
	}
	*stored = slices.Grow((*stored)[:0], p.StoredBytes)[:p.StoredBytes]
	if !s.cache.TryReadDisk(p.info, p.Location, *stored) || t.parse(*p, *stored, &target.decoded) != nil {
		return nil, ErrWouldBlock
	}
	s.hasUsedDisk = true
	if isCached {
		s.cache.TryPut(p.getKey(), t.class, &target.decoded, p.getMemoryBytes(&target.decoded))
	}
	return &target.decoded, nil
}
