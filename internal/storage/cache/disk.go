package cache

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// filePattern also matches the files of earlier versions.
	filePattern = "qshard-*.cache"
	// fileNameFormat has the hash of the cluster's ID, and the table's ID, checksum and size.
	fileNameFormat = "qshard-%x-%d-%d-%d-%x-%db.cache"
	// maxFileBytes exceeds any table that a manifest can name.
	maxFileBytes     = 1 << 31
	recentTableCount = 4096
)

// diskCache is the catalog of tables and their files. No file is accessed under its mutex.
type diskCache struct {
	files FileSystem
	// timedFiles is files, or nil if its calls have no timeout.
	timedFiles *timedFileSystem
	// directory is what timedFiles calls, or nil for another FileSystem.
	directory   *directory
	clusterHash uint64
	chunkBytes  int64
	logger      *slog.Logger
	lastErr     atomic.Pointer[error]
	stats       atomic.Pointer[DiskStats]
	// tables changes only under the mutex.
	tables concurrentMap[table.ID, *cachedTable]
	// recentTables spares TryReadDisk a lookup in tables. It may have removed ones, which have no stored chunk.
	recentTables [recentTableCount]atomic.Pointer[cachedTable]
	_            cacheLinePadding

	mutex  sync.Mutex
	shards map[record.ShardID]*Claim
	// order has the tables in the order of arrival, which keeps every choice deterministic.
	order []*cachedTable
	// holes and removals are the work that unlock does.
	holes    []reservation
	removals []*cachedTable
	// now is the time of the last Update.
	now time.Duration
	space
	heatDecay
	overflow overflowSpace
	// nextScatteredAt paces the downloads of single chunks for successors.
	nextScatteredAt time.Duration
}

// open adopts the cluster's files, and removes any other cache file.
func (d *diskCache) open(config *Config) error {
	listed, listErr := config.FileSystem.List()
	spaceBytes, spaceErr := config.FileSystem.GetFreeBytes()
	if err := cmp.Or(listErr, spaceErr); err != nil {
		return err
	}
	listed = slices.DeleteFunc(listed, func(info FileInfo) bool {
		isCacheFile, _ := path.Match(filePattern, info.Name)
		return !isCacheFile
	})
	for _, info := range listed {
		for _, extent := range info.Extents {
			spaceBytes += int64(extent.StoredBytes)
		}
	}
	d.files, d.initialSpaceBytes = config.FileSystem, spaceBytes
	d.chunkBytes = cmp.Or(config.ChunkBytes, selectChunkBytes(d.computeLimit(spaceBytes), config.MemoryLimitBytes))
	d.mutex.Lock()
	for _, info := range listed {
		if !d.adoptFile(info, -config.StartupDuration) {
			d.removals = append(d.removals, &cachedTable{fileName: info.Name, needsRemoval: true})
		}
	}
	d.unlock()
	d.updateLimit()
	return nil
}

func (d *diskCache) formatFileName(id table.ID, checksum uint32, sizeBytes int64) string {
	return fmt.Sprintf(fileNameFormat, d.clusterHash, id.Shard, id.Epoch, id.Number, checksum, sizeBytes)
}

func (d *diskCache) adoptFile(info FileInfo, claimedAt time.Duration) bool {
	var id table.ID
	var checksum uint32
	var sizeBytes int64
	_, err := fmt.Sscanf(info.Name, fileNameFormat, new(uint64),
		&id.Shard, &id.Epoch, &id.Number, &checksum, &sizeBytes)
	isValid := err == nil && d.formatFileName(id, checksum, sizeBytes) == info.Name
	if !isValid || sizeBytes <= 0 || sizeBytes > maxFileBytes || d.tables.get(id) != nil {
		return false
	}
	t := d.addTable(id, checksum, sizeBytes)
	t.hasFile, t.claimedAt = true, claimedAt
	d.setRank(t, roleAdopted, ageOld)
	partial := reservation{table: t}
	for _, extent := range info.Extents {
		chunks := d.getContainedChunks(t, extent)
		d.setState(t, chunks, chunkStored)
		// A crash, or a process with smaller chunks, leaves parts of chunks.
		overlapping := d.getOverlappingChunks(extent)
		for _, index := range [...]int{overlapping.start, overlapping.end - 1} {
			if index < len(t.chunks) && t.chunks[index] == chunkAbsent {
				t.chunks[index], partial.ranges = chunkEvicted, appendChunk(partial.ranges, index)
			}
		}
		// Heat is not stored. The chunks between holes have outranked those, so they count as read.
		if chunks.start > 0 && chunks.end < len(t.chunks) {
			d.raiseHeat(t, chunks, nearHeat+1)
		}
	}
	d.holes = append(d.holes, partial)
	return true
}

// clearFile drops all chunks of a table, and has unlock remove its file.
func (d *diskCache) clearFile(t *cachedTable) {
	d.setState(t, chunkRange{0, len(t.chunks)}, chunkAbsent)
	for index := 0; index < len(t.chunks) && t.overflowCount.Load() > 0; index++ {
		d.takeOverflowChunk(t, index)
	}
	t.generation++
	if t.hasFile && !t.needsRemoval {
		t.needsRemoval, d.removals = true, append(d.removals, t)
	}
}

// unlock frees the space of evicted chunks and cleared files, and releases the mutex.
func (d *diskCache) unlock() {
	defer d.mutex.Unlock()
	for len(d.holes) > 0 {
		hole := d.holes[len(d.holes)-1]
		d.holes = d.holes[:len(d.holes)-1]
		d.punchHoles(hole)
	}
	for _, t := range slices.Clone(d.removals) {
		if t.needsRemoval && t.userCount == 0 && d.now >= t.removalRetryAt {
			d.removeFile(t)
		}
	}
}

// changeFile releases the mutex while it calls change.
func (d *diskCache) changeFile(t *cachedTable, change func() error) error {
	t.userCount++
	d.mutex.Unlock()
	err := change()
	d.mutex.Lock()
	t.userCount--
	return err
}

func (d *diskCache) removeFile(t *cachedTable) {
	err := d.changeFile(t, func() error { return d.files.Remove(t.fileName) })
	if errors.Is(err, errStalled) {
		return
	}
	if err != nil {
		d.lastErr.Store(&err)
		t.removalRetryAt = d.now + growthDelay
		return
	}
	t.hasFile, t.needsRemoval = false, false
	d.removals = slices.DeleteFunc(d.removals, func(other *cachedTable) bool { return other == t })
}

func (d *diskCache) punchHoles(evicted reservation) {
	t := evicted.table
	// A file system without holes can free only whole files.
	_ = d.changeChunks(evicted, chunkAbsent, func(part table.Location) error {
		// The last page of the file is freed only by a hole that covers all of it.
		sizeBytes := divideRoundingUp(int64(part.StoredBytes), d.chunkBytes) * d.chunkBytes
		return d.files.PunchHole(t.fileName, part.Offset, sizeBytes)
	})
}

// reservation is chunks of a table that only their holder may change.
type reservation struct {
	table      *cachedTable
	generation int
	ranges     []chunkRange
}

func (r reservation) isValid() bool { return len(r.ranges) > 0 && r.table.generation == r.generation }

// changeChunks calls change for each range of r without the mutex, and then sets their state. After an
// error it clears the file instead.
func (d *diskCache) changeChunks(r reservation, state chunk, change func(table.Location) error) error {
	for _, chunks := range r.ranges {
		if !r.isValid() {
			break
		}
		r.table.hasFile = true
		err := d.changeFile(r.table, func() error { return change(d.getLocation(chunks, r.table.sizeBytes)) })
		if err != nil {
			d.clearFile(r.table)
			return err
		}
		if r.isValid() {
			d.setState(r.table, chunks, state)
		}
	}
	return nil
}

// write fills a reservation from data, which has the bytes of part.
func (d *diskCache) write(r reservation, part table.Location, data []byte) {
	d.mutex.Lock()
	defer d.unlock()
	if !r.isValid() {
		return
	}
	err := d.changeChunks(r, chunkStored, func(chunks table.Location) error {
		rest := d.storeInOverflow(r, part.Slice(data, chunks), chunks.Offset)
		if len(rest) == 0 {
			return nil
		}
		return d.files.WriteAt(r.table.fileName, rest, chunks.End()-int64(len(rest)))
	})
	if errors.Is(err, errStalled) {
		return
	}
	d.lastErr.Store(&err)
	if err != nil {
		d.stopGrowth(err)
	}
}
