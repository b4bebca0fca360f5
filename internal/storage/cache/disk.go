package cache

import (
	"cmp"
	"container/list"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// filePattern also matches the files of earlier versions.
	filePattern = "qshard-*.cache"
	// fileNameFormat has the hash of the cluster's ID, the table's ID and checksum, and the fileKind.
	fileNameFormat = "qshard-%x-%d-%d-%d-%x-%d.cache"

	defaultLimitDivisor  = 8
	maxDefaultLimitBytes = 32 << 30
	// pageBytes is the unit in which a file system allocates space.
	pageBytes = 4 << 10
)

// fileKind selects one of a table's files. The values are part of their names.
type fileKind uint8

const (
	// kindMetadata and kindData hold all of the table's metadata, and all of its blocks.
	kindMetadata fileKind = iota
	kindData
	// kindSparse holds some blocks, at their offsets in the table.
	kindSparse
	kindCount
)

func (k fileKind) getSection(info *table.Info) table.Location {
	if k == kindMetadata {
		return info.GetMetadataLocation()
	}
	return info.GetDataLocation()
}

// priority orders the files. One is evicted only for a file of a higher priority, or within
// priorityHistoryData, so the others never displace each other in turn.
type priority uint8

const (
	priorityHistoryData priority = iota
	// priorityUnclaimed is for shards that the node may own again soon, as after a restart.
	priorityUnclaimed
	priorityHistoryMetadata
	priorityResidentData
	priorityResidentMetadata
	priorityCount
)

type cacheFile struct {
	owner     *cachedTable
	kind      fileKind
	name      string
	priority  priority
	element   *list.Element
	usedBytes int64
	// lengthBytes is 0 until the file is written. It does not apply to kindSparse.
	lengthBytes int64
	// userCount counts the writes and the removal in progress. A write would create a removed file again.
	userCount int
}

// diskCache is the catalog of tables and their files. No file is read, written or removed under
// its mutex.
type diskCache struct {
	files                     FileSystem
	clusterHash               uint64
	limitBytes                int64
	logger                    *slog.Logger
	totalBytes, residentBytes atomic.Int64
	lastErr                   atomic.Pointer[error]

	mutex  sync.Mutex
	tables map[table.ID]*cachedTable
	// unclaimed has the tables that no manifest in shards names.
	unclaimed map[table.ID]*cachedTable
	// shards is in the order of arrival.
	shards []*cachedShard
	// The front of a queue is its least recently used file.
	queues    [priorityCount]list.List
	usedBytes [priorityCount]int64
	// evicted has the files that unlock has yet to remove.
	evicted []*cacheFile
	// now is the time of the last Update.
	now time.Duration
	// Until growsAt, which follows a failed write, the cache is limited to loweredLimitBytes.
	growsAt           time.Duration
	loweredLimitBytes int64
}

func newDiskCache(clusterID string, logger *slog.Logger) *diskCache {
	return &diskCache{clusterHash: xxhash.Sum64String(clusterID), logger: logger, tables: map[table.ID]*cachedTable{}, unclaimed: map[table.ID]*cachedTable{}}
}

// open adopts the cluster's files, and removes any other cache file.
func (d *diskCache) open(files FileSystem, limitBytes int64) error {
	listed, freeBytes, err := files.List()
	if err != nil {
		return err
	}
	d.files = files
	d.mutex.Lock()
	defer d.unlock()
	for _, info := range listed {
		if isCacheFile, _ := path.Match(filePattern, info.Name); isCacheFile && !d.adoptFile(info) {
			d.evicted = append(d.evicted, &cacheFile{owner: new(cachedTable), name: info.Name})
		}
	}
	d.limitBytes = cmp.Or(limitBytes, min((freeBytes+d.totalBytes.Load())/defaultLimitDivisor, maxDefaultLimitBytes))
	d.makeRoom(0)
	return nil
}

func (d *diskCache) formatFileName(t *cachedTable, kind fileKind) string {
	return fmt.Sprintf(fileNameFormat, d.clusterHash, t.id.Shard, t.id.Epoch, t.id.Number, t.checksum, kind)
}

func (d *diskCache) adoptFile(info FileInfo) bool {
	var parsed cachedTable
	var kind fileKind
	_, err := fmt.Sscanf(info.Name, fileNameFormat, new(uint64), &parsed.id.Shard, &parsed.id.Epoch, &parsed.id.Number, &parsed.checksum, &kind)
	if err != nil || kind >= kindCount || d.formatFileName(&parsed, kind) != info.Name || info.SizeBytes == 0 {
		return false
	}
	file := d.addFile(d.addTable(parsed.id, parsed.checksum), kind)
	file.lengthBytes = info.SizeBytes
	d.addUsedBytes(file, info.AllocatedBytes)
	return true
}

// unlock releases the mutex, and then removes the evicted files. If one was written again
// meanwhile, its next read fails and discards it.
func (d *diskCache) unlock() {
	unused := slices.DeleteFunc(slices.Clone(d.evicted), func(file *cacheFile) bool { return file.userCount > 0 })
	for _, file := range unused {
		file.userCount++
	}
	d.mutex.Unlock()
	if len(unused) == 0 {
		return
	}
	isRemoved := map[*cacheFile]bool{}
	for _, file := range unused {
		err := d.files.Remove(file.name)
		isRemoved[file] = err == nil
		if err != nil {
			d.lastErr.Store(&err)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, file := range unused {
		file.userCount--
	}
	d.evicted = slices.DeleteFunc(d.evicted, func(file *cacheFile) bool { return isRemoved[file] })
}

func (d *diskCache) addFile(t *cachedTable, kind fileKind) *cacheFile {
	file := &cacheFile{owner: t, kind: kind, name: d.formatFileName(t, kind), priority: t.getPriority(kind)}
	t.files[kind], file.element = file, d.queues[file.priority].PushBack(file)
	return file
}

func (d *diskCache) addUsedBytes(file *cacheFile, sizeBytes int64) {
	file.usedBytes += sizeBytes
	d.usedBytes[file.priority] += sizeBytes
	d.totalBytes.Add(sizeBytes)
}

// updatePriorities follows a change of the table's role.
func (d *diskCache) updatePriorities(t *cachedTable) {
	for _, file := range t.files {
		if file == nil || file.priority == t.getPriority(file.kind) {
			continue
		}
		d.queues[file.priority].Remove(file.element)
		d.usedBytes[file.priority] -= file.usedBytes
		file.priority = t.getPriority(file.kind)
		file.element = d.queues[file.priority].PushBack(file)
		d.usedBytes[file.priority] += file.usedBytes
	}
}

func (f *cacheFile) isCurrent() bool { return f != nil && f.owner.files[f.kind] == f }

// evict accepts nil, and a file that was evicted before.
func (d *diskCache) evict(file *cacheFile) {
	if !file.isCurrent() {
		return
	}
	d.queues[file.priority].Remove(file.element)
	d.addUsedBytes(file, -file.usedBytes)
	file.owner.files[file.kind], d.evicted = nil, append(d.evicted, file)
	if shard := file.owner.shard; shard != nil && file.priority != priorityHistoryData {
		shard.isComplete = false
	}
}

func (d *diskCache) getLimitBytes() int64 {
	if d.now < d.growsAt {
		return d.loweredLimitBytes
	}
	return d.limitBytes
}

func roundToPages(sizeBytes int) int64 { return int64(sizeBytes+pageBytes-1) / pageBytes * pageBytes }

func (d *diskCache) hasRoom(needed priority, sizeBytes int64) bool {
	for _, usedBytes := range d.usedBytes[max(needed, priorityHistoryData+1):] {
		sizeBytes += usedBytes
	}
	return sizeBytes <= d.getLimitBytes()
}

func (d *diskCache) makeRoom(sizeBytes int64) {
	for index := range d.queues {
		for queue := &d.queues[index]; queue.Len() > 0 && d.totalBytes.Load()+sizeBytes > d.getLimitBytes(); {
			d.evict(queue.Front().Value.(*cacheFile))
		}
	}
}

// reserve returns the file to which the caller must write lengthBytes, or nil if there is no room
// or no need.
func (d *diskCache) reserve(t *cachedTable, kind fileKind, lengthBytes int) *cacheFile {
	sizeBytes, isStored := roundToPages(lengthBytes), t.files[kind] != nil
	if kind == kindSparse {
		// An unaligned range touches one more page.
		sizeBytes, isStored = sizeBytes+pageBytes, t.files[kindData] != nil
	}
	if isStored || lengthBytes == 0 || !d.hasRoom(t.getPriority(kind), sizeBytes) {
		return nil
	}
	if kind == kindData {
		d.evict(t.files[kindSparse])
	}
	if d.makeRoom(sizeBytes); t.files[kind] == nil {
		d.addFile(t, kind)
	}
	d.addUsedBytes(t.files[kind], sizeBytes)
	return t.files[kind]
}
