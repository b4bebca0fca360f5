package cache

import (
	"iter"
	"slices"
	"sort"

	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// pageBytes is the unit in which a file system allocates space, and so the smallest chunk.
	pageBytes     = 4 << 10
	maxChunkBytes = 256 << 10
)

// selectChunkBytes prefers small chunks, because a read needs a few kilobytes of each. But chunks that differ from
// their neighbours take memory, so a full disk has at most one for each 16 bytes of memoryLimitBytes.
func selectChunkBytes(diskLimitBytes, memoryLimitBytes int64) int64 {
	const memoryDivisor = 16
	chunkBytes := int64(pageBytes)
	for chunkBytes < maxChunkBytes && diskLimitBytes/chunkBytes > max(memoryLimitBytes/memoryDivisor, 1<<20) {
		chunkBytes *= 2
	}
	return chunkBytes
}

// chunk has a state, the class that the table's layout predicts, and a heat, from its high bits to its low ones. Heat
// counts recent reads. It outlasts an eviction, so that a chunk that keeps being missed outranks those that were read
// once.
type chunk uint16

const (
	heatBits, classBits, stateBits = 4, 4, 2
	chunkBits                      = heatBits + classBits + stateBits
	// nearHeat is that of a chunk that was only fetched with another. A read gives at least one more.
	nearHeat      = 1
	maxHeat       = 1<<heatBits - 1
	predictedMask = (1<<classBits - 1) << heatBits
	stateMask     = chunkStored
)

const (
	chunkAbsent chunk = iota << (heatBits + classBits)
	// chunkEvicted is absent, and cannot be reserved until its space is freed.
	chunkEvicted
	// chunkReserved and chunkStored count against the limit.
	chunkReserved
	chunkStored
)

func (c chunk) getState() chunk          { return c & stateMask }
func (c chunk) getHeat() uint8           { return uint8(c & maxHeat) }
func (c chunk) getPredicted() chunkClass { return chunkClass(c & predictedMask >> heatBits) }

func (c chunk) withHeat(heat uint8) chunk { return c&^maxHeat | chunk(min(heat, maxHeat)) }

// chunkRange is the chunks [start, end) of a table.
type chunkRange struct{ start, end int }

func (r chunkRange) isEmpty() bool { return r.start >= r.end }

func (r chunkRange) intersect(other chunkRange) chunkRange {
	return chunkRange{max(r.start, other.start), min(r.end, other.end)}
}

// appendRange adds later chunks to ranges, by extending the last if it can.
func appendRange(ranges []chunkRange, chunks chunkRange) []chunkRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].end == chunks.start {
		ranges[last].end = chunks.end
		return ranges
	}
	return append(ranges, chunks)
}

// extent has the index of a chunk above that chunk's bits. All chunks up to the next extent equal it.
type extent uint32

// maxChunkCount bounds the chunks of a table, so that an extent has space for their indexes.
const maxChunkCount = 1 << (32 - chunkBits)

func (e extent) getStart() int   { return int(e >> chunkBits) }
func (e extent) getChunk() chunk { return chunk(e & (1<<chunkBits - 1)) }

// chunkMap is the run-length encoding of a table's chunks, so its size follows their differences and not the table's
// size. The first extent starts at 0, and neighbours differ.
type chunkMap []extent

// search returns the index of the extent that has a chunk.
func (m chunkMap) search(chunkIndex int) int {
	return sort.Search(len(m), func(index int) bool { return m[index].getStart() > chunkIndex }) - 1
}

func (m chunkMap) getRange(index int) chunkRange {
	if index+1 < len(m) {
		return chunkRange{m[index].getStart(), m[index+1].getStart()}
	}
	return chunkRange{m[index].getStart(), maxChunkCount}
}

// iterate divides chunks into ranges of equal ones. The caller may change the map meanwhile.
func (m *chunkMap) iterate(chunks chunkRange) iter.Seq2[chunkRange, chunk] {
	return func(yield func(chunkRange, chunk) bool) {
		for index := -1; !chunks.isEmpty(); index++ {
			if index < 0 || index >= len(*m) || (*m)[index].getStart() != chunks.start {
				index = m.search(chunks.start)
			}
			equal := m.getRange(index).intersect(chunks)
			if !yield(equal, (*m)[index].getChunk()) {
				return
			}
			chunks.start = equal.end
		}
	}
}

// appendExtent continues the map with c from start on.
func (m chunkMap) appendExtent(start int, c chunk) chunkMap {
	if len(m) > 0 && m[len(m)-1].getChunk() == c {
		return m
	}
	return append(m, extent(start)<<chunkBits|extent(c))
}

// set replaces chunks, which are equal and among the first chunkCount, by c.
func (m chunkMap) set(chunks chunkRange, c chunk, chunkCount int) chunkMap {
	index := m.search(chunks.start)
	first, end, equal := max(index-1, 0), min(index+2, len(m)), m.getRange(index)
	next := append(make(chunkMap, 0, 5), m[first:index]...)
	if equal.start < chunks.start {
		next = append(next, m[index])
	}
	next = next.appendExtent(chunks.start, c)
	if chunks.end < min(equal.end, chunkCount) {
		next = next.appendExtent(chunks.end, m[index].getChunk())
	}
	if index+1 < end {
		next = next.appendExtent(equal.end, m[index+1].getChunk())
	}
	return slices.Replace(m, first, end, next...)
}

// copyStored returns a map that tells only which chunks are stored, or nil if none is.
func (m chunkMap) copyStored() *chunkMap {
	var stored chunkMap
	for _, e := range m {
		state := e.getChunk().getState()
		if state != chunkStored {
			state = chunkAbsent
		}
		stored = stored.appendExtent(e.getStart(), state)
	}
	if len(stored) == 1 && stored[0].getChunk() == chunkAbsent {
		return nil
	}
	return &stored
}

func divideRoundingUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }

// getOverlappingChunks returns the chunks that have bytes of part.
func (d *diskCache) getOverlappingChunks(part table.Location) chunkRange {
	return chunkRange{int(part.Offset / d.chunkBytes), int(divideRoundingUp(part.End(), d.chunkBytes))}
}

func (d *diskCache) getAllChunks(t *cachedTable) chunkRange {
	return chunkRange{0, int(divideRoundingUp(t.sizeBytes, d.chunkBytes))}
}

// getContainedChunks returns the chunks that lie within part.
func (d *diskCache) getContainedChunks(t *cachedTable, part table.Location) chunkRange {
	start := int(divideRoundingUp(part.Offset, d.chunkBytes))
	if part.End() >= t.sizeBytes {
		return chunkRange{start, d.getAllChunks(t).end}
	}
	return chunkRange{start, int(part.End() / d.chunkBytes)}
}

func (d *diskCache) getLocation(chunks chunkRange, fileBytes int64) table.Location {
	offset := int64(chunks.start) * d.chunkBytes
	return table.Location{Offset: offset, StoredBytes: int(min(int64(chunks.end)*d.chunkBytes, fileBytes) - offset)}
}

// getAllocatedBytes returns the space that chunks take in the file of t.
func (d *diskCache) getAllocatedBytes(t *cachedTable, chunks chunkRange) int64 {
	if chunks.isEmpty() {
		return 0
	}
	lastOffset := int64(chunks.end-1) * d.chunkBytes
	lastBytes := min(d.chunkBytes, divideRoundingUp(t.sizeBytes-lastOffset, pageBytes)*pageBytes)
	return lastOffset - int64(chunks.start)*d.chunkBytes + lastBytes
}

// countChunks adds chunks that equal c to the sizes of t, or with a sign of -1 subtracts them.
func (d *diskCache) countChunks(t *cachedTable, chunks chunkRange, c chunk, sign int64) {
	sizeBytes := int32(sign * d.getAllocatedBytes(t, chunks))
	switch c.getState() {
	case chunkReserved:
		t.reservedBytes += sizeBytes
		fallthrough
	case chunkStored:
		t.usedBytes[c.getClass()] += sizeBytes
	default:
		t.missingBytes[c.getClass()] += sizeBytes
	}
}

// updateChunks replaces each of chunks by the result of change.
func (d *diskCache) updateChunks(t *cachedTable, chunks chunkRange, change func(chunk) chunk) {
	isOutermost := false
	for equal, previous := range t.chunks.iterate(chunks) {
		next := change(previous)
		if next == previous {
			continue
		}
		isOutermost = d.beginChange(t) || isOutermost
		d.countChunks(t, equal, previous, -1)
		d.countChunks(t, equal, next, 1)
		t.chunks = t.chunks.set(equal, next, d.getAllChunks(t).end)
		if next.getHeat() > 0 && !t.isRemoved {
			t.setQueue(kindHeat, &t.shard.heated, 0)
		}
		t.hasStoredChanged = t.hasStoredChanged ||
			(next.getState() == chunkStored) != (previous.getState() == chunkStored)
	}
	if isOutermost {
		d.endChange(t)
	}
}

func (d *diskCache) setState(t *cachedTable, chunks chunkRange, state chunk) {
	d.updateChunks(t, chunks, func(c chunk) chunk { return c&^stateMask | state })
}

func (d *diskCache) predictClass(t *cachedTable, chunks chunkRange, class chunkClass) {
	d.updateChunks(t, chunks, func(c chunk) chunk { return c&^predictedMask | chunk(class)<<heatBits })
}

// iterateEqual divides values, which has one for each chunk, into ranges of equal ones.
func iterateEqual[T comparable](values []T) iter.Seq2[chunkRange, T] {
	return func(yield func(chunkRange, T) bool) {
		for start, end := 0, 0; start < len(values); start = end {
			for end < len(values) && values[end] == values[start] {
				end++
			}
			if !yield(chunkRange{start, end}, values[start]) {
				return
			}
		}
	}
}
