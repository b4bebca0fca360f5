// Package cachetest provides a cache.FileSystem in memory.
package cachetest

import (
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/wuhollow/qshard/internal/storage/cache"
)

const freeBytes = 1 << 40

// FileSystem outlives the caches that use it, as a disk does. The zero FileSystem is empty.
type FileSystem struct {
	mutex sync.Mutex
	// Files maps names to contents. A test may change it while no task runs.
	Files map[string][]byte
	// IsFull fails every write.
	IsFull bool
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

// List implements cache.FileSystem.
func (f *FileSystem) List() (files []cache.FileInfo, _ int64, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(f.Files)) {
		sizeBytes := int64(len(f.Files[name]))
		files = append(files, cache.FileInfo{Name: name, SizeBytes: sizeBytes, AllocatedBytes: sizeBytes})
	}
	return files, freeBytes, nil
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
