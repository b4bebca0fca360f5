package cache

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// filePattern also matches the files of earlier versions.
	filePattern = "qshard-*.cache"
	// fileNameFormat has the hash of the cluster's ID, and the table's ID, checksum and size.
	fileNameFormat = "qshard-%x-%d-%d-%d-%x-%db.cache"
	// maxFileBytes exceeds any table that a node writes, and keeps sums of a table's chunks within an int32.
	maxFileBytes = 1<<31 - maxChunkBytes
	// minSlotCount is the least size of diskCache.index and diskCache.reads.
	minSlotCount = 4096
)

// diskCache is the catalog of tables and their files. No file is accessed under its mutex, and no read of a stored
// chunk takes it.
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
	index       tableIndex
	reads       readSet
	_           cacheLinePadding

	mutex sync.Mutex
	// now is the time of the last Update.
	now time.Duration
	// shards and fillQueues are in the order of arrival, which keeps every choice deterministic.
	shards          []*shardCatalog
	shardsByID      map[record.ShardID]*shardCatalog
	fillQueues      []*fillQueue
	fillQueuesByKey map[fillKey]*fillQueue
	// entries is nil at freeNumbers.
	entries     []*cachedTable
	freeNumbers []int32
	// delayed is in the order of retryAt. uninspected has the entries that canBeInspected.
	delayed, uninspected tableQueue
	// holes and cleared are the work that unlock does. removals can be many, and wait for finishRemovals.
	holes             []reservation
	cleared, removals []*cachedTable
	// foreignNames has the files that no entry describes, and that have yet to be removed.
	foreignNames   []string
	foreignRetryAt time.Duration
	// unopenedFiles replaces files if open has failed, until it is known to have no cache file.
	unopenedFiles FileSystem
	// forgotten has the tables that may have left the catalog with blocks in memory.
	forgotten []table.ID
	catalogTotals
	space
	heatDecay
	// nextScatteredAt paces the downloads of single chunks for successors.
	nextScatteredAt time.Duration
}

func newDiskCache(config *Config) *diskCache {
	d := &diskCache{
		clusterHash: xxhash.Sum64String(config.ClusterID), chunkBytes: cmp.Or(config.ChunkBytes, pageBytes),
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), index: make(tableIndex, 1),
		shardsByID: map[record.ShardID]*shardCatalog{}, fillQueuesByKey: map[fillKey]*fillQueue{},
		uninspected: tableQueue{kind: kindLayout},
		space:       space{configuredLimitBytes: config.DiskLimitBytes},
		heatDecay:   heatDecay{counted: map[chunkReference]bool{}},
	}
	for level := range d.evictable {
		d.evictable[level].kind = kindEviction
	}
	return d
}

func listCacheFiles(files FileSystem) ([]FileInfo, error) {
	listed, err := files.List()
	return slices.DeleteFunc(listed, func(info FileInfo) bool {
		isCacheFile, _ := path.Match(filePattern, info.Name)
		return !isCacheFile
	}), err
}

// open adopts the cluster's files, and removes any other cache file.
func (d *diskCache) open(config *Config) error {
	listed, listErr := listCacheFiles(config.FileSystem)
	spaceBytes, spaceErr := config.FileSystem.GetFreeBytes()
	if err := cmp.Or(listErr, spaceErr); err != nil {
		return err
	}
	for _, info := range listed {
		for _, extent := range info.Extents {
			spaceBytes += int64(extent.StoredBytes)
		}
	}
	d.files, d.initialSpaceBytes = config.FileSystem, spaceBytes
	d.chunkBytes = cmp.Or(config.ChunkBytes, selectChunkBytes(d.computeLimit(spaceBytes), config.MemoryLimitBytes))
	slotCount := max(config.MemoryLimitBytes/bytesPerSlot, minSlotCount)
	d.index, d.reads = make(tableIndex, slotCount), make(readSet, min(slotCount, maxReadSlotCount))
	for _, info := range listed {
		if !d.adoptFile(info, -config.StartupDuration) {
			d.foreignNames = append(d.foreignNames, info.Name)
		}
	}
	d.mutex.Lock()
	d.removeForeignFiles()
	d.unlock()
	d.updateLimit()
	return nil
}

func (d *diskCache) formatFileName(t tableIdentity) string {
	return fmt.Sprintf(fileNameFormat, d.clusterHash, t.id.Shard, t.id.Epoch, t.id.Number, t.checksum, t.sizeBytes)
}

// parseFileName is the inverse of formatFileName. With fmt.Sscanf it would take a third of a start's time.
func (d *diskCache) parseFileName(name string) (_ tableIdentity, isValid bool) {
	const fieldCount = 7
	fields := strings.Split(strings.TrimSuffix(name, "b.cache"), "-")
	if len(fields) != fieldCount {
		return tableIdentity{}, false
	}
	parse := func(index, base int) uint64 {
		value, _ := strconv.ParseUint(fields[index], base, 64) // The comparison below fails after an error.
		return value
	}
	id := table.ID{Shard: record.ShardID(parse(2, 10)), Epoch: record.Epoch(parse(3, 10)), Number: parse(4, 10)}
	identity := tableIdentity{id, uint32(parse(5, 16)), int64(parse(6, 10))}
	return identity, d.formatFileName(identity) == name
}

func (d *diskCache) adoptFile(info FileInfo, claimedAt time.Duration) bool {
	identity, isValid := d.parseFileName(info.Name)
	if !isValid || !d.canHold(identity.sizeBytes) || d.index.find(identity.id) != nil {
		return false
	}
	t := d.addEntry(identity)
	partial := reservation{table: t}
	d.changeTable(t, func() {
		t.hasFile, t.claimedAt, t.role = true, claimedAt, roleAdopted
		all := d.getAllChunks(t)
		for _, extent := range info.Extents {
			chunks := d.getContainedChunks(t, extent)
			// A crash, or a process with smaller chunks, leaves parts of chunks.
			d.setState(t, d.getOverlappingChunks(extent).intersect(all), chunkEvicted)
			d.setState(t, chunks, chunkStored)
			// Heat is not stored. The chunks between holes have outranked those, so they count as read.
			if chunks.start > 0 && chunks.end < all.end {
				d.raiseHeat(t, chunks, nearHeat+1)
			}
		}
		for equal, c := range t.chunks.iterate(all) {
			if c.getState() == chunkEvicted {
				partial.ranges = appendRange(partial.ranges, equal)
			}
		}
	})
	if len(partial.ranges) > 0 {
		d.holes = append(d.holes, partial)
	}
	return true
}

// canHold reports whether an entry can describe a file of that size.
func (d *diskCache) canHold(fileBytes int64) bool {
	return fileBytes > 0 && fileBytes <= min(maxFileBytes, (maxChunkCount-1)*d.chunkBytes)
}

// clearFile drops all chunks of a table, and has its file removed: by unlock, unless the entry is removed too.
func (d *diskCache) clearFile(t *cachedTable) {
	d.changeTable(t, func() {
		d.setState(t, d.getAllChunks(t), chunkAbsent)
		t.clearCount++
		if !t.hasFile || t.needsRemoval {
			return
		}
		t.needsRemoval = true
		t.shard.removalCount++
		if t.isRemoved {
			d.removals = append(d.removals, t)
		} else {
			d.cleared = append(d.cleared, t)
		}
	})
}

// unlock frees the space of evicted chunks and cleared files, and releases the mutex.
func (d *diskCache) unlock() {
	defer d.mutex.Unlock()
	for len(d.holes) > 0 {
		hole := d.holes[len(d.holes)-1]
		d.holes = d.holes[:len(d.holes)-1]
		d.punchHoles(hole)
	}
	d.removeFiles(&d.cleared)
}

// removeFiles empties a list of entries. It leaves the files that it cannot remove to the next finishRemovals, and
// those that are being changed to the end of that change.
func (d *diskCache) removeFiles(list *[]*cachedTable) {
	tables := *list
	*list = nil
	for _, t := range tables {
		if t.needsRemoval && t.userCount == 0 && (d.now < t.removalRetryAt || !d.removeFile(t)) {
			d.removals = append(d.removals, t)
		}
	}
}

// changeFile releases the mutex while it calls change with the name of the file.
func (d *diskCache) changeFile(t *cachedTable, change func(name string) error) error {
	t.userCount++
	d.mutex.Unlock()
	err := change(d.formatFileName(t.tableIdentity))
	d.mutex.Lock()
	t.userCount--
	return err
}

func (d *diskCache) removeFile(t *cachedTable) (isRemoved bool) {
	err := d.changeFile(t, d.files.Remove)
	if err == nil {
		t.shard.removalCount--
		d.changeTable(t, func() { t.hasFile, t.needsRemoval = false, false })
		d.maybeRemoveEntry(t)
	} else if !errors.Is(err, errStalled) {
		d.lastErr.Store(&err)
		t.removalRetryAt = d.now + growthDelay
	}
	return err == nil
}

// removeForeignFiles releases the mutex meanwhile.
func (d *diskCache) removeForeignFiles() {
	if len(d.foreignNames) == 0 || d.now < d.foreignRetryAt {
		return
	}
	names := slices.Clone(d.foreignNames)
	d.foreignRetryAt = d.now + growthDelay
	d.mutex.Unlock()
	names = slices.DeleteFunc(names, func(name string) bool {
		err := d.files.Remove(name)
		if err != nil {
			d.lastErr.Store(&err)
		}
		return err == nil
	})
	d.mutex.Lock()
	d.foreignNames = names
}

// removeUnopenedFiles releases the mutex meanwhile.
func (d *diskCache) removeUnopenedFiles() {
	files := d.unopenedFiles
	if files == nil || d.now < d.foreignRetryAt {
		return
	}
	d.foreignRetryAt = d.now + growthDelay
	d.mutex.Unlock()
	listed, err := listCacheFiles(files)
	for _, info := range listed {
		err = cmp.Or(files.Remove(info.Name), err)
	}
	d.mutex.Lock()
	if err == nil || errors.Is(err, errNoDirectory) {
		d.unopenedFiles = nil
	}
}

// hasUnknownFiles reports whether the disk may have a file that no entry describes, and so any account of any shard.
func (d *diskCache) hasUnknownFiles() bool { return len(d.foreignNames) > 0 || d.unopenedFiles != nil }

func (d *diskCache) punchHoles(evicted reservation) {
	// A file system without holes can free only whole files.
	_ = d.changeChunks(evicted, chunkAbsent, func(name string, part table.Location) error {
		// The last page of the file is freed only by a hole that covers all of it.
		sizeBytes := divideRoundingUp(int64(part.StoredBytes), d.chunkBytes) * d.chunkBytes
		return d.files.PunchHole(name, part.Offset, sizeBytes)
	})
}

// reservation is chunks of a table that only their holder may change.
type reservation struct {
	table      *cachedTable
	clearCount int32
	ranges     []chunkRange
}

func (r reservation) isValid() bool { return len(r.ranges) > 0 && r.table.clearCount == r.clearCount }

// changeChunks calls change for each range of r without the mutex, and then sets their state. After an
// error it clears the file instead.
func (d *diskCache) changeChunks(r reservation, state chunk, change func(string, table.Location) error) error {
	for _, chunks := range r.ranges {
		if !r.isValid() {
			break
		}
		r.table.hasFile = true
		part := d.getLocation(chunks, r.table.sizeBytes)
		err := d.changeFile(r.table, func(name string) error { return change(name, part) })
		if r.table.needsRemoval {
			d.cleared = append(d.cleared, r.table)
		}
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
	err := d.changeChunks(r, chunkStored, func(name string, chunks table.Location) error {
		return d.files.WriteAt(name, part.Slice(data, chunks), chunks.Offset)
	})
	if errors.Is(err, errStalled) {
		return
	}
	d.lastErr.Store(&err)
	if err != nil {
		d.stopGrowth(err)
	}
}
