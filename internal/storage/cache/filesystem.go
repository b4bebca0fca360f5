package cache

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/storage/table"
)

// FileSystem is one directory. It must be safe for concurrent use.
type FileSystem interface {
	// List returns the files in the order of their names.
	List() ([]FileInfo, error)
	// GetFreeBytes returns the space that the cache may still take. It is negative if the cache must shrink.
	GetFreeBytes() (int64, error)
	// ReadAt fills data, or returns an error. After an error it may still write to data, which must not be reused.
	ReadAt(name string, data []byte, offset int64) error
	// TryReadAt is ReadAt if that need not wait.
	TryReadAt(name string, data []byte, offset int64) bool
	// WriteAt creates the file if needed. What lies between writes reads as zeros, and takes no space.
	WriteAt(name string, data []byte, offset int64) error
	// PunchHole frees a range of a file.
	PunchHole(name string, offset, sizeBytes int64) error
	// Remove succeeds if the file does not exist.
	Remove(name string) error
}

// FileInfo describes a file. Extents are its ranges between holes.
type FileInfo struct {
	Name    string
	Extents []table.Location
}

const (
	// The cache leaves a twentieth of the file system to other programs, but at most maxReservedBytes.
	reservedDivisor  = 20
	maxReservedBytes = 2 << 30
	// The cache keeps open a quarter of the files that the process may, but at most maxOpenCount.
	openDivisor  = 4
	maxOpenCount = 1 << 16
	// stripeOpenCount is about the number of open files in a fileStripe.
	stripeOpenCount = 256
	// parallelScanCount files are opened at once at a start, when each inode is a read of the disk.
	parallelScanCount = 32
)

// directory is the FileSystem of a real process. It keeps files open, because the event loop cannot open one.
type directory struct {
	path string
	// files maps a name to its *os.File. A load takes no lock.
	files sync.Map
	// A node can have far more files than descriptors, so that many reads open one. Only those in one stripe wait for
	// each other.
	stripes                []fileStripe
	maxOpenCountEachStripe int
}

// fileStripe has the open files whose names hash to it.
type fileStripe struct {
	// mutex orders opening and unlinking, so that no removed file stays open.
	mutex sync.Mutex
	// names has the oldest first.
	names []string
}

func newDirectory(path string) *directory {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // After a failure, one file stays open.
	openCount := max(int(GetMaxOpenFileCount(int64(min(limit.Cur, math.MaxInt32)))), 1)
	stripeCount := max(openCount/stripeOpenCount, 1)
	return &directory{
		path: path, stripes: make([]fileStripe, stripeCount), maxOpenCountEachStripe: openCount / stripeCount,
	}
}

func (d *directory) lockStripe(name string) *fileStripe {
	stripe := &d.stripes[selectSlot(xxhash.Sum64String(name), len(d.stripes))]
	stripe.mutex.Lock()
	return stripe
}

// GetMaxOpenFileCount returns how many of a process's descriptorLimit files a Cache keeps open.
func GetMaxOpenFileCount(descriptorLimit int64) int64 {
	return min(descriptorLimit/openDivisor, maxOpenCount)
}

// GetFreeBytes also notices that an operator has deleted the directory or its files.
func (d *directory) GetFreeBytes() (int64, error) {
	for key := range d.files.Range {
		name := key.(string)
		if unix.Access(filepath.Join(d.path, name), unix.F_OK) == nil {
			break
		}
		stripe := d.lockStripe(name)
		d.closeFile(stripe, name)
		stripe.mutex.Unlock()
	}
	var stat unix.Statfs_t
	if err := errors.Join(os.MkdirAll(d.path, 0o700), unix.Statfs(d.path, &stat)); err != nil {
		return 0, err
	}
	blockBytes := uint64(stat.Bsize)
	return int64(stat.Bavail*blockBytes) - int64(min(stat.Blocks*blockBytes/reservedDivisor, maxReservedBytes)), nil
}

// errNoDirectory proves that there is no cache file.
var errNoDirectory = errors.New("the directory does not exist")

func (d *directory) List() (files []FileInfo, err error) {
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		_, statErr := os.Stat(d.path)
		if statErr == nil || errors.Is(statErr, os.ErrNotExist) || errors.Is(statErr, unix.ENOTDIR) {
			err = fmt.Errorf("%w: %w", errNoDirectory, err)
		}
		return nil, err
	}
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			files = append(files, FileInfo{Name: entry.Name()})
		}
	}
	var scans sync.WaitGroup
	for part := range slices.Chunk(files, len(files)/parallelScanCount+1) {
		scans.Go(func() {
			for index := range part {
				part[index].Extents = listExtents(filepath.Join(d.path, part[index].Name))
			}
		})
	}
	scans.Wait()
	return files, err
}

// listExtents takes what it cannot read for a hole.
func listExtents(path string) (extents []table.Location) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	for end := int64(0); ; {
		start, err := unix.Seek(descriptor, end, unix.SEEK_DATA)
		if err == nil {
			end, err = unix.Seek(descriptor, start, unix.SEEK_HOLE)
		}
		if err != nil {
			return extents
		}
		extents = append(extents, table.Location{Offset: start, StoredBytes: int(end - start)})
	}
}

func (d *directory) findOpenFile(name string) *os.File {
	found, _ := d.files.Load(name)
	file, _ := found.(*os.File)
	return file
}

// closeFile requires the mutex of stripe.
func (d *directory) closeFile(stripe *fileStripe, name string) {
	if file := d.findOpenFile(name); file != nil {
		d.files.Delete(name)
		index := slices.Index(stripe.names, name)
		stripe.names = slices.Delete(stripe.names, index, index+1)
		_ = file.Close() // A lost write fails the checksum of its next read.
	}
}

func (d *directory) openFile(name string, flags int) (*os.File, error) {
	if file := d.findOpenFile(name); file != nil {
		return file, nil
	}
	stripe := d.lockStripe(name)
	defer stripe.mutex.Unlock()
	if file := d.findOpenFile(name); file != nil {
		return file, nil
	}
	if len(stripe.names) == d.maxOpenCountEachStripe {
		d.closeFile(stripe, stripe.names[0])
	}
	// An update of the access time is a write to the disk, which a read that must not wait would start.
	path, flags := filepath.Join(d.path, name), flags|os.O_RDWR|unix.O_NOFOLLOW
	file, err := os.OpenFile(path, flags|unix.O_NOATIME, 0o600)
	if errors.Is(err, unix.EPERM) {
		// Only a file's owner may pass that flag.
		file, err = os.OpenFile(path, flags, 0o600)
	}
	if err != nil {
		return nil, err
	}
	// The kernel's read-ahead would spend the disk and the page cache on other accounts' records.
	_ = controlFile(file, func(descriptor int) error { return unix.Fadvise(descriptor, 0, 0, unix.FADV_RANDOM) })
	d.files.Store(name, file)
	stripe.names = append(stripe.names, name)
	return file, nil
}

// useFile repeats use if the file was closed to free a descriptor for another.
func (d *directory) useFile(name string, flags int, use func(*os.File) error) error {
	for {
		file, err := d.openFile(name, flags)
		if err != nil {
			return err
		}
		err = use(file)
		if err == nil || d.findOpenFile(name) == file {
			return err
		}
	}
}

// controlFile keeps the descriptor from being closed during use.
func controlFile(file *os.File, use func(descriptor int) error) (useErr error) {
	connection, err := file.SyscallConn()
	if err == nil {
		err = connection.Control(func(descriptor uintptr) { useErr = use(int(descriptor)) })
	}
	return errors.Join(err, useErr)
}

func (d *directory) ReadAt(name string, data []byte, offset int64) error {
	return d.useFile(name, 0, func(file *os.File) error {
		_, err := file.ReadAt(data, offset)
		return err
	})
}

func (d *directory) TryReadAt(name string, data []byte, offset int64) bool {
	return tryReadFile(d.findOpenFile(name), data, offset)
}

// tryReadFile accepts a file that is nil or closed.
func tryReadFile(file *os.File, data []byte, offset int64) bool {
	read := func(descriptor int) error { return readWithoutWaiting(descriptor, data, offset) }
	return file != nil && controlFile(file, read) == nil
}

// lacksCachestat says that the kernel precedes Linux 6.5, or that a filter forbids the call.
var lacksCachestat atomic.Bool

// mayBeInPageCache starts no I/O. It returns true if the kernel does not tell.
func mayBeInPageCache(descriptor int, offset int64, sizeBytes int) bool {
	if sizeBytes == 0 || lacksCachestat.Load() {
		return true
	}
	var stat unix.Cachestat_t
	byteRange, pageBytes := unix.CachestatRange{Off: uint64(offset), Len: uint64(sizeBytes)}, int64(os.Getpagesize())
	if _, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, uintptr(descriptor), uintptr(unsafe.Pointer(&byteRange)),
		uintptr(unsafe.Pointer(&stat)), 0, 0, 0); errno != 0 {
		lacksCachestat.Store(true)
		return true
	}
	return int64(stat.Cache) > (offset+int64(sizeBytes)-1)/pageBytes-offset/pageBytes
}

// readWithoutWaiting does not tell the scheduler of its system calls, so that the event loop keeps its processor.
// Even with RWF_NOWAIT a miss starts the disk's request, and waits while a hung disk's queue is full. So it reads
// only what the kernel has.
func readWithoutWaiting(descriptor int, data []byte, offset int64) error {
	if !mayBeInPageCache(descriptor, offset, len(data)) {
		return unix.EAGAIN
	}
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	// A 64-bit kernel ignores the offset's high word.
	readBytes, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, uintptr(descriptor), uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	if errno != 0 {
		return errno
	}
	if int(readBytes) < len(data) {
		return io.ErrUnexpectedEOF
	}
	return nil
}

func (d *directory) WriteAt(name string, data []byte, offset int64) error {
	return d.useFile(name, os.O_CREATE, func(file *os.File) error {
		_, err := file.WriteAt(data, offset)
		return err
	})
}

func (d *directory) PunchHole(name string, offset, sizeBytes int64) error {
	return d.useFile(name, 0, func(file *os.File) error {
		return controlFile(file, func(descriptor int) error {
			return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, sizeBytes)
		})
	})
}

func (d *directory) Remove(name string) error {
	stripe := d.lockStripe(name)
	defer stripe.mutex.Unlock()
	d.closeFile(stripe, name)
	if err := os.Remove(filepath.Join(d.path, name)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
