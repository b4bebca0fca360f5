package cache

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	filePattern = "qshard-*.cache"
	// fileCount is the number of files in a full cache, and so the granularity of eviction.
	fileCount = 32
	// extentBytes is the memory of an extent in the index.
	extentBytes = 96
	// minExtentCount keeps the disk useful beside a tiny memory cache.
	minExtentCount = 1024
	// These bound the writes that wait for the disk. The limit in bytes follows the memory cache,
	// and the last write may exceed it.
	minQueuedBytes = 2 << 20
	maxQueuedBytes = 16 << 20
	maxQueuedCount = 1024
	// Data is admitted at the rate that would replace the whole cache in minResidence, but at least
	// at minAdmissionBytesPerSecond. Beyond that, writes mostly evict each other and wear the disk.
	minResidence               = 10 * time.Minute
	minAdmissionBytesPerSecond = 16 << 20
	admissionBurstBytes        = 128 << 20
)

// cacheFile is an append-only file of extents. It has no structure of its own: the index is in
// memory, and readers verify the table's checksums.
type cacheFile struct {
	handle    *os.File
	sizeBytes int64
	// tables has the table of each extent.
	tables []table.ID
}

// extent maps a range of a table to a range of a file.
type extent struct {
	offset, length int64
	file           *cacheFile
	fileOffset     int64
}

type diskWrite struct {
	key     Key
	class   Class
	data    []byte
	release func()
}

// diskCache appends to one file for each class, and evicts whole files, the oldest first. One
// goroutine writes, so a slow or full disk delays no read and no checkpoint.
type diskCache struct {
	directory       string
	limitBytes      int64
	maxExtentCount  int
	queueLimitBytes int
	logger          *slog.Logger
	queue           chan diskWrite
	admission       *rate.Limiter
	writer          sync.WaitGroup

	// The writer alone uses these fields.
	files       [classCount][]*cacheFile
	extentCount int
	hasFailed   bool

	mutex       sync.Mutex
	extents     map[table.ID][]extent
	usedBytes   [classCount]int64
	queuedBytes int
	isClosed    bool
}

func openDiskCache(directory string, limitBytes, indexBytes int64, logger *slog.Logger) (*diskCache, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if isCacheFile, _ := filepath.Match(filePattern, entry.Name()); isCacheFile {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	if err != nil {
		return nil, err
	}
	d := &diskCache{
		directory: directory, limitBytes: limitBytes, maxExtentCount: max(minExtentCount, int(indexBytes/extentBytes)), logger: logger,
		queueLimitBytes: int(min(max(2*indexBytes, minQueuedBytes), maxQueuedBytes)),
		admission:       rate.NewLimiter(rate.Limit(max(float64(limitBytes)/minResidence.Seconds(), minAdmissionBytesPerSecond)), admissionBurstBytes),
		queue:           make(chan diskWrite, maxQueuedCount), extents: map[table.ID][]extent{},
	}
	d.writer.Go(d.runWriter)
	return d, nil
}

func (d *diskCache) close() {
	d.mutex.Lock()
	if !d.isClosed {
		d.isClosed = true
		close(d.queue)
	}
	d.mutex.Unlock()
	d.writer.Wait()
}

func (d *diskCache) read(ctx context.Context, key Key, length int64) []byte {
	var found extent
	d.mutex.Lock()
	// The newest extent comes first, so a refetched copy hides a damaged one.
	for _, candidate := range slices.Backward(d.extents[key.Table]) {
		if candidate.offset <= key.Offset && key.Offset+length <= candidate.offset+candidate.length {
			found = candidate
			break
		}
	}
	d.mutex.Unlock()
	if found.file == nil {
		return nil
	}
	data := bucket.Allocate(ctx, int(length))
	if _, err := found.file.handle.ReadAt(data, found.fileOffset+key.Offset-found.offset); err != nil {
		return nil // The file was evicted or truncated.
	}
	return data
}

func (d *diskCache) hasMetadataRoom(sizeBytes int64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.usedBytes[ClassMetadata]+sizeBytes <= getMetadataLimit(d.limitBytes)
}

func (d *diskCache) enqueue(write diskWrite) (isAccepted bool) {
	size := len(write.data)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed || size == 0 || int64(size) > d.limitBytes/4 || len(d.queue) == cap(d.queue) || d.queuedBytes > d.queueLimitBytes {
		return false
	}
	if write.class == ClassData && !d.admission.AllowN(time.Now(), size) {
		return false
	}
	d.queuedBytes += size
	d.queue <- write
	return true
}

func (d *diskCache) runWriter() {
	for write := range d.queue {
		if err := d.write(write); err != nil {
			if !d.hasFailed {
				d.logger.Warn("a write to the disk cache failed", "directory", d.directory, "error", err)
			}
			// On a full disk, this makes room for the next write.
			d.hasFailed = true
			d.evictFile()
		}
		d.mutex.Lock()
		d.queuedBytes -= len(write.data)
		d.mutex.Unlock()
		write.release()
	}
	for d.evictFile() {
	}
}

func (d *diskCache) write(write diskWrite) error {
	size := int64(len(write.data))
	for (d.usedBytes[ClassData]+d.usedBytes[ClassMetadata]+size > d.limitBytes || d.extentCount >= d.maxExtentCount) && d.evictFile() {
	}
	file, err := d.getOpenFile(write.class)
	if err != nil {
		return err
	}
	fileOffset := file.sizeBytes
	// A failed write may have used some of its space.
	_, err = file.handle.WriteAt(write.data, fileOffset)
	file.sizeBytes += size
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.usedBytes[write.class] += size
	if err == nil {
		file.tables = append(file.tables, write.key.Table)
		d.extents[write.key.Table] = append(d.extents[write.key.Table], extent{write.key.Offset, size, file, fileOffset})
		d.extentCount++
	}
	return err
}

func (d *diskCache) getOpenFile(class Class) (*cacheFile, error) {
	if files := d.files[class]; len(files) > 0 {
		if last := files[len(files)-1]; last.sizeBytes < d.limitBytes/fileCount && len(last.tables) < d.maxExtentCount/fileCount {
			return last, nil
		}
	}
	handle, err := os.CreateTemp(d.directory, filePattern)
	if err != nil {
		return nil, err
	}
	file := &cacheFile{handle: handle}
	d.files[class] = append(d.files[class], file)
	return file, nil
}

// evictFile removes one file, and reports whether there was one.
func (d *diskCache) evictFile() bool {
	class := selectVictimClass(&d.usedBytes, d.limitBytes)
	if len(d.files[class]) == 0 {
		return false
	}
	file := d.files[class][0]
	d.files[class] = slices.Delete(d.files[class], 0, 1)
	d.extentCount -= len(file.tables)

	d.mutex.Lock()
	d.usedBytes[class] -= file.sizeBytes
	for _, id := range file.tables {
		d.extents[id] = slices.DeleteFunc(d.extents[id], func(candidate extent) bool { return candidate.file == file })
		if len(d.extents[id]) == 0 {
			delete(d.extents, id)
		}
	}
	d.mutex.Unlock()
	// The file is disposable, and may already have been removed with its directory.
	_ = file.handle.Close()
	_ = os.Remove(file.handle.Name())
	return true
}
