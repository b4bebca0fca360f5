// Package cachetest provides a cache.FileSystem in memory.
package cachetest

import (
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	freeBytes = 1 << 40
	// HoleBytes is the unit in which a FileSystem allocates space.
	HoleBytes = 256
)

// FileSystem outlives the caches that use it, as a disk does. The zero FileSystem is empty.
type FileSystem struct {
	mutex sync.Mutex
	// Files maps names to contents. A test may change it while no task runs.
	Files map[string][]byte
	// IsFull fails every write.
	IsFull bool
	// WouldBlock, unless nil, decides whether a TryReadAt fails.
	WouldBlock func() bool
	// WasDamaged is for a test to record that it has changed Files.
	WasDamaged bool
}

// Clone returns a disk with copies of the files.
func (f *FileSystem) Clone() *FileSystem {
	clone := &FileSystem{Files: map[string][]byte{}, WasDamaged: f.WasDamaged}
	for name, content := range f.Files {
		clone.Files[name] = slices.Clone(content)
	}
	return clone
}

// List implements cache.FileSystem. It takes every aligned run of HoleBytes zeros for a hole.
func (f *FileSystem) List() (files []cache.FileInfo, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(f.Files)) {
		files = append(files, cache.FileInfo{Name: name, Extents: listExtents(f.Files[name])})
	}
	return files, nil
}

func listExtents(content []byte) (extents []table.Location) {
	var offset int64
	for page := range slices.Chunk(content, HoleBytes) {
		switch last := len(extents) - 1; {
		case slices.Max(page) == 0:
		case last >= 0 && extents[last].End() == offset:
			extents[last].StoredBytes += len(page)
		default:
			extents = append(extents, table.Location{Offset: offset, StoredBytes: len(page)})
		}
		offset += HoleBytes
	}
	return extents
}

// GetFreeBytes implements cache.FileSystem.
func (f *FileSystem) GetFreeBytes() (int64, error) { return freeBytes, nil }

// TryReadAt implements cache.FileSystem.
func (f *FileSystem) TryReadAt(name string, data []byte, offset int64) bool {
	return (f.WouldBlock == nil || !f.WouldBlock()) && f.ReadAt(name, data, offset) == nil
}

// PunchHole implements cache.FileSystem.
func (f *FileSystem) PunchHole(name string, offset, sizeBytes int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	content := f.Files[name]
	clear(content[min(int(offset), len(content)):min(int(offset+sizeBytes), len(content))])
	return nil
}

// ReadAt implements cache.FileSystem.
func (f *FileSystem) ReadAt(name string, data []byte, offset int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if int(offset)+len(data) > len(f.Files[name]) {
		return io.ErrUnexpectedEOF
	}
	copy(data, f.Files[name][offset:])
	return nil
}

// WriteAt implements cache.FileSystem.
func (f *FileSystem) WriteAt(name string, data []byte, offset int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.IsFull {
		return &fs.PathError{Op: "write", Path: name, Err: io.ErrShortWrite}
	}
	if f.Files == nil {
		f.Files = map[string][]byte{}
	}
	content := f.Files[name]
	f.Files[name] = append(content, make([]byte, max(0, int(offset)+len(data)-len(content)))...)
	copy(f.Files[name][offset:], data)
	return nil
}

// Remove implements cache.FileSystem.
func (f *FileSystem) Remove(name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.Files, name)
	return nil
}
