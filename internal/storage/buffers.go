package storage

// GetBufferReservation returns the memory that an engine needs beside its memtables, for the tables that
// it writes, merges, downloads and reads.
func GetBufferReservation(memtableLimitBytes int64) int64 { return memtableLimitBytes / 2 }

// CountExcessBufferBytes returns by how much the buffers exceed their reservation. Each kind has its own
// limit, so that none waits for another. When many are near theirs, the caller must make room.
func (e *Engine) CountExcessBufferBytes() int64 {
	// Reads may exceed their share on a node that is smaller than a few pages. They wait for the bucket,
	// and no checkpoint frees their memory, so they must not stop writes.
	readBytes := min(e.readPool.GetUsedBytes(), e.config.MemtableLimitBytes/4)
	usedBytes := e.pipelines.CheckpointMemory.GetUsedBytes() + e.pipelines.CompactionMemory.GetUsedBytes() + readBytes +
		e.warming.sumDownloadBytes() + e.warming.writeBytes + e.tailBytes
	for _, loaded := range e.intervals {
		usedBytes += loaded.sizeBytes
	}
	return max(usedBytes-GetBufferReservation(e.config.MemtableLimitBytes), 0)
}
