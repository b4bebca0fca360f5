package cache

import "bytes"

// While the owned tables exceed the disk, chunks overflow into the memory cache. They are compressed and have no
// copy in a file, so each byte prevents far more GETs than a byte of decoded blocks. See journal/small-disks.md.
//
// Priorities do not tell the two apart. A chunk goes to a file only while the overflow is full, so the limit of
// their sum also keeps the files within theirs.

// decodedBlockDivisor leaves a part of the memory cache to decoded blocks, which save processor time.
const decodedBlockDivisor = 6

type overflowSpace struct {
	// memoryLimitBytes is that of the whole memory cache.
	memoryLimitBytes int64
	// usedBytes may pass limitBytes by less than a chunk.
	limitBytes, usedBytes int64
	// nextNumber is the entry at which shrinkOverflow continues.
	nextNumber int
}

type overflowKey struct {
	table *cachedTable
	index int
}

func (d *diskCache) sumFileBytes() int64 { return d.sumUsedBytes(0) - d.overflow.usedBytes }

// computeOverflowLimit takes no memory from the metadata of owned tables.
func (d *diskCache) computeOverflowLimit() int64 {
	// The fill begins with the most important chunks, which should outlast a restart.
	if d.owned.fileBytes <= d.fileLimitBytes || d.sumUsedBytes(0) < d.fileLimitBytes/4*3 {
		return 0
	}
	limitBytes := d.overflow.memoryLimitBytes
	return max(limitBytes-limitBytes/decodedBlockDivisor-d.owned.metadataBytes-d.memoryBytes, 0)
}

// storeInOverflow takes the first chunks of data, which begins at offset in the table of r, and returns the rest.
// It holds the mutex for one chunk at a time.
func (d *diskCache) storeInOverflow(r reservation, data []byte, offset int64) (rest []byte) {
	for index := int(offset / d.chunkBytes); len(data) > 0; index++ {
		sizeBytes := min(len(data), int(d.chunkBytes))
		isAdded := d.addOverflowChunk(r, index, data[:sizeBytes])
		if !isAdded {
			break
		}
		data = data[sizeBytes:]
	}
	return data
}

func (d *diskCache) addOverflowChunk(r reservation, index int, data []byte) (isAdded bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !r.isValid() || d.overflow.usedBytes >= d.overflow.limitBytes {
		return false
	}
	d.overflowChunks.set(overflowKey{r.table, index}, bytes.Clone(data))
	r.table.overflowCount.Add(1)
	d.overflow.usedBytes += d.getAllocatedBytes(r.table, chunkRange{index, index + 1})
	return true
}

// takeOverflowChunk removes and returns the bytes of a chunk, or nil. The caller must change the chunk's state.
func (d *diskCache) takeOverflowChunk(t *cachedTable, index int) []byte {
	data := d.overflowChunks.get(overflowKey{t, index})
	if data != nil {
		d.overflowChunks.delete(overflowKey{t, index})
		t.overflowCount.Add(-1)
		d.overflow.usedBytes -= d.getAllocatedBytes(t, chunkRange{index, index + 1})
	}
	return data
}

// dropOverflowChunks makes those of chunks absent that are in memory.
func (d *diskCache) dropOverflowChunks(t *cachedTable, chunks chunkRange) {
	for index := chunks.start; index < chunks.end && t.overflowCount.Load() > 0; index++ {
		if d.takeOverflowChunk(t, index) != nil {
			d.setState(t, chunkRange{index, index + 1}, chunkAbsent)
		}
	}
}

// shrinkOverflow moves some of the chunks beyond a lowered limit to their files. It returns the memory that the
// overflow needs until the next call.
func (d *diskCache) shrinkOverflow() int64 {
	const maxMovedBytes, maxEntryCount = 16 << 20, 1 << 16
	type move struct {
		reserved reservation
		data     []byte
	}
	var moves []move
	d.mutex.Lock()
	targetBytes := max(d.overflow.limitBytes, d.overflow.usedBytes-maxMovedBytes)
	isExceeded := func() bool { return d.overflow.usedBytes-d.chunkBytes >= targetBytes || targetBytes == 0 }
	for count := min(len(d.entries), maxEntryCount); count > 0 && d.overflow.usedBytes > 0 && isExceeded(); count-- {
		d.overflow.nextNumber = (d.overflow.nextNumber + 1) % len(d.entries)
		t := d.entries[d.overflow.nextNumber]
		for index := 0; t != nil && t.overflowCount.Load() > 0 && index < d.getAllChunks(t).end; index++ {
			moved := chunkRange{index, index + 1}
			if isExceeded() && t.isStored(moved) && d.overflowChunks.get(overflowKey{t, index}) != nil {
				d.setState(t, moved, chunkReserved)
				reserved := reservation{t, t.generation, []chunkRange{moved}}
				moves = append(moves, move{reserved, d.takeOverflowChunk(t, index)})
			}
		}
	}
	neededBytes := max(d.overflow.limitBytes, d.overflow.usedBytes)
	d.mutex.Unlock()
	for _, m := range moves {
		d.write(m.reserved, d.getLocation(m.reserved.ranges[0], m.reserved.table.sizeBytes), m.data)
	}
	return neededBytes
}

// copyPart fills dst with the bytes at offset, which are in chunks: from the overflow, or else with readFile. It
// takes no lock.
func (d *diskCache) copyPart(
	t *cachedTable, chunks chunkRange, offset int64, dst []byte, readFile func(dst []byte, offset int64) bool,
) bool {
	for index := chunks.start; index < chunks.end && t.overflowCount.Load() > 0; index++ {
		data, chunkOffset := d.overflowChunks.get(overflowKey{t, index}), int64(index)*d.chunkBytes
		if data == nil {
			continue
		}
		if fileBytes := chunkOffset - offset; fileBytes > 0 {
			if !readFile(dst[:fileBytes], offset) {
				return false
			}
			dst, offset = dst[fileBytes:], chunkOffset
		}
		copiedBytes := copy(dst, data[offset-chunkOffset:])
		dst, offset = dst[copiedBytes:], offset+int64(copiedBytes)
	}
	return len(dst) == 0 || readFile(dst, offset)
}
