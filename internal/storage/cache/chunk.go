package cache

import (
	"os"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// pageBytes is the unit in which a file system allocates space, and so the smallest chunk.
	pageBytes     = 4 << 10
	maxChunkBytes = 256 << 10
)

// selectChunkBytes prefers small chunks, because a read needs a few kilobytes of each. But every chunk of a claimed
// table takes a byte of memory. Those of a full disk get at most a sixteenth of memoryLimitBytes.
func selectChunkBytes(diskLimitBytes, memoryLimitBytes int64) int64 {
	const memoryDivisor = 16
	chunkBytes := int64(pageBytes)
	for chunkBytes < maxChunkBytes && diskLimitBytes/chunkBytes > max(memoryLimitBytes/memoryDivisor, 1<<20) {
		chunkBytes *= 2
	}
	return chunkBytes
}

// chunk has a state in its two high bits, and a flag and its heat in the low ones. Heat counts recent reads.
// It outlasts an eviction, so that a chunk that keeps being missed outranks those that were read once.
type chunk uint8

const (
	chunkAbsent chunk = iota << 6
	// chunkEvicted is absent, and cannot be reserved until its space is freed.
	chunkEvicted
	// chunkReserved and chunkStored count against the limit.
	chunkReserved
	chunkStored

	stateMask = chunkStored
	// readFlag is set from a read until the next Update, so that the blocks and attempts of one query count once.
	readFlag = 1 << heatBits
	// nearHeat is that of a chunk that was only fetched with another. A read gives at least one more.
	nearHeat = 1
	maxHeat  = 1<<heatBits - 1
)

func (c chunk) getState() chunk { return c & stateMask }
func (c chunk) getHeat() uint8  { return uint8(c & maxHeat) }

// chunkRange is the chunks [start, end) of a table.
type chunkRange struct{ start, end int }

// cachedTable is a table and its file.
type cachedTable struct {
	id        table.ID
	checksum  uint32
	sizeBytes int64
	fileName  string
	// openFile is the directory's last handle of fileName. It may have been closed since.
	openFile atomic.Pointer[os.File]
	// storedChunks mirrors chunkStored for TryReadDisk, which takes no lock. It adds to readChunks, and sets
	// hasReadChunks afterwards.
	storedChunks, readChunks chunkSet
	hasReadChunks            atomic.Bool
	// overflow has, by index, the immutable bytes of the overflowCount chunks that are in memory instead of the file.
	overflow      concurrentMap[int, []byte]
	overflowCount atomic.Int32

	// The remaining fields require the mutex.

	// info is nil for a file of an earlier process that no claim has named.
	info *table.Info
	// demotedBytes is what limitKeys has taken from the index.
	demotedBytes int64

	chunks []chunk
	// predicted has the class that the table's layout gives each chunk. It is nil until the disk is scarce.
	predicted []chunkClass
	// indexStart is the first chunk with keys or metadata.
	indexStart int
	// uninspected describes a table whose layout has yet to be found.
	uninspected *table.Info
	// usedBytes and missingBytes divide the chunks of each class.
	usedBytes, missingBytes [chunkClassCount]int64
	// reservedBytes is the part of usedBytes that is yet to be written.
	reservedBytes int64
	// evictionIndex is the chunk at which the next eviction begins.
	evictionIndex int
	missCount     int

	role Role
	age  age
	// shard is nil while no claim names the table. claimedAt is when that last changed.
	shard     *Claim
	claimedAt time.Duration

	// generation counts the times that the file was cleared, which voids its reservations.
	generation int
	// userCount counts the changes of the file in progress. A write would create a removed file again.
	userCount               int
	hasFile, needsRemoval   bool
	failureCount            int
	retryAt, removalRetryAt time.Duration
}

func (t *cachedTable) getClass(index int) chunkClass {
	observed, predicted := classesByHeat[t.chunks[index].getHeat()], classCold
	if t.predicted != nil {
		predicted = t.predicted[index]
	}
	if index >= t.indexStart && predicted != classDeepKeys {
		return classIndex
	}
	return max(observed, predicted)
}

func (t *cachedTable) getPriority(class chunkClass) priority {
	return getPriority(t.role, t.age, class)
}

func (t *cachedTable) isStored(chunks chunkRange) bool {
	for index := chunks.start; index < chunks.end; index++ {
		if !t.storedChunks.contains(index) {
			return false
		}
	}
	return true
}

func divideRoundingUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }

// getOverlappingChunks returns the chunks that have bytes of part.
func (d *diskCache) getOverlappingChunks(part table.Location) chunkRange {
	return chunkRange{int(part.Offset / d.chunkBytes), int(divideRoundingUp(part.End(), d.chunkBytes))}
}

// getContainedChunks returns the chunks that lie within part.
func (d *diskCache) getContainedChunks(t *cachedTable, part table.Location) chunkRange {
	start := int(divideRoundingUp(part.Offset, d.chunkBytes))
	if part.End() >= t.sizeBytes {
		return chunkRange{start, len(t.chunks)}
	}
	return chunkRange{start, int(part.End() / d.chunkBytes)}
}

func (d *diskCache) getLocation(chunks chunkRange, fileBytes int64) table.Location {
	offset := int64(chunks.start) * d.chunkBytes
	return table.Location{Offset: offset, StoredBytes: int(min(int64(chunks.end)*d.chunkBytes, fileBytes) - offset)}
}

func (d *diskCache) getAllocatedBytes(t *cachedTable, index int) int64 {
	return min(d.chunkBytes, divideRoundingUp(t.sizeBytes-int64(index)*d.chunkBytes, pageBytes)*pageBytes)
}

// countChunk adds a chunk to the totals, or with a sign of -1 subtracts it.
func (d *diskCache) countChunk(t *cachedTable, index int, sign int64) {
	class, sizeBytes := t.getClass(index), sign*d.getAllocatedBytes(t, index)
	if t.chunks[index] < chunkReserved {
		t.missingBytes[class] += sizeBytes
		return
	}
	if t.chunks[index].getState() == chunkReserved {
		t.reservedBytes += sizeBytes
	}
	t.usedBytes[class] += sizeBytes
	d.usedBytes[t.getPriority(class)] += sizeBytes
}

func (d *diskCache) setChunk(t *cachedTable, index int, next chunk) {
	d.countChunk(t, index, -1)
	t.chunks[index] = next
	t.storedChunks.set(index, next.getState() == chunkStored)
	d.countChunk(t, index, 1)
}

func (d *diskCache) setState(t *cachedTable, chunks chunkRange, state chunk) {
	for index := chunks.start; index < chunks.end; index++ {
		d.setChunk(t, index, t.chunks[index]&^stateMask|state)
	}
}

// setRank changes what the priorities of a table's chunks depend on.
func (d *diskCache) setRank(t *cachedTable, role Role, tableAge age) {
	for class := range chunkClassCount {
		d.usedBytes[t.getPriority(class)] -= t.usedBytes[class]
		d.usedBytes[getPriority(role, tableAge, class)] += t.usedBytes[class]
	}
	t.role, t.age = role, tableAge
}

func (d *diskCache) setIndexStart(t *cachedTable, indexStart int) {
	for t.indexStart > indexStart {
		d.countChunk(t, t.indexStart-1, -1)
		t.indexStart--
		d.countChunk(t, t.indexStart, 1)
	}
}

// appendChunk adds a chunk to ranges, by extending the last if it can.
func appendChunk(ranges []chunkRange, index int) []chunkRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].end == index {
		ranges[last].end++
		return ranges
	}
	return append(ranges, chunkRange{index, index + 1})
}
