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
}

func (d *diskCache) sumFileBytes() int64 { return d.sumUsedBytes(0) - d.overflow.usedBytes }

// computeOverflowLimit takes no memory from the metadata of owned tables.
func (d *diskCache) computeOverflowLimit() int64 {
	var tableBytes, metadataBytes int64
	for _, t := range d.order {
		if t.isOwned() {
			tableBytes, metadataBytes = tableBytes+t.sizeBytes, metadataBytes+t.info.MetadataBytes
		}
	}
	// The fill begins with the most important chunks, which should outlast a restart.
	if tableBytes <= d.fileLimitBytes || d.sumUsedBytes(0) < d.fileLimitBytes/4*3 {
		return 0
	}
	return max(d.overflow.memoryLimitBytes-d.overflow.memoryLimitBytes/decodedBlockDivisor-metadataBytes, 0)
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
	r.table.overflow.set(index, bytes.Clone(data))
	r.table.overflowCount.Add(1)
	d.overflow.usedBytes += d.getAllocatedBytes(r.table, index)
	return true
}

// takeOverflowChunk removes and returns the bytes of a chunk, or nil. The caller must change the chunk's state.
func (d *diskCache) takeOverflowChunk(t *cachedTable, index int) []byte {
	data := t.overflow.get(index)
	if data != nil {
		t.overflow.delete(index)
		t.overflowCount.Add(-1)
		d.overflow.usedBytes -= d.getAllocatedBytes(t, index)
	}
	return data
}

// shrinkOverflow moves some of the chunks beyond a lowered limit to their files. It returns the memory that the
// overflow needs until the next call.
func (d *diskCache) shrinkOverflow() int64 {
	const maxMovedBytes = 16 << 20
	type move struct {
		reserved reservation
		data     []byte
	}
	var moves []move
	d.mutex.Lock()
	targetBytes := max(d.overflow.limitBytes, d.overflow.usedBytes-maxMovedBytes)
	for _, t := range d.order {
		for index := 0; t.overflowCount.Load() > 0 && index < len(t.chunks); index++ {
			if d.overflow.usedBytes-min(d.chunkBytes, d.overflow.usedBytes) < targetBytes {
				break
			}
			if t.chunks[index].getState() == chunkStored && t.overflow.get(index) != nil {
				moved, data := chunkRange{index, index + 1}, d.takeOverflowChunk(t, index)
				d.setState(t, moved, chunkReserved)
				moves = append(moves, move{reservation{t, t.generation, []chunkRange{moved}}, data})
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

type overflowChunk struct {
	offset int64
	data   []byte
}

func (d *diskCache) listOverflowChunks(t *cachedTable, chunks chunkRange) (found []overflowChunk) {
	for index := chunks.start; index < chunks.end && t.overflowCount.Load() > 0; index++ {
		if data := t.overflow.get(index); data != nil {
			found = append(found, overflowChunk{int64(index) * d.chunkBytes, data})
		}
	}
	return found
}

// storedPart is the part of a table at offset. What overflow lacks of it is in the file.
type storedPart struct {
	fileName string
	offset   int64
	overflow []overflowChunk
}

// copyTo fills dst, which has the size of the part, unless readFile fails.
func (p storedPart) copyTo(dst []byte, readFile func(name string, dst []byte, offset int64) bool) bool {
	offset := p.offset
	for _, c := range p.overflow {
		if fileBytes := c.offset - offset; fileBytes > 0 {
			if !readFile(p.fileName, dst[:fileBytes], offset) {
				return false
			}
			dst, offset = dst[fileBytes:], c.offset
		}
		copiedBytes := copy(dst, c.data[offset-c.offset:])
		dst, offset = dst[copiedBytes:], offset+int64(copiedBytes)
	}
	return len(dst) == 0 || readFile(p.fileName, dst, offset)
}
