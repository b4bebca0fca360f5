package cache

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// FileSystem is one directory. It must be safe for concurrent use.
type FileSystem interface {
	// List returns the files in the order of their names, and the free space.
	List() (files []FileInfo, freeBytes int64, err error)
	// ReadAt fills data, or returns an error.
	ReadAt(name string, data []byte, offset int64) error
	// WriteAt creates the file if needed. What lies between writes reads as zeros, and takes no space.
	WriteAt(name string, data []byte, offset int64) error
	// Remove succeeds if the file does not exist.
	Remove(name string) error
}

// FileInfo describes a file. AllocatedBytes excludes its holes.
type FileInfo struct {
	Name                      string
	SizeBytes, AllocatedBytes int64
}

// The cache leaves a twentieth of the file system to other programs, but at most maxReservedBytes.
const (
	reservedDivisor  = 20
	maxReservedBytes = 2 << 30
)

// directory is the FileSystem of a real process.
type directory string

// prepare creates the directory, which an operator may delete at any time, and returns the space
// that the cache may still take.
func (d directory) prepare() (freeBytes int64, err error) {
	var stat syscall.Statfs_t
	if err := errors.Join(os.MkdirAll(string(d), 0o700), syscall.Statfs(string(d), &stat)); err != nil {
		return 0, err
	}
	blockBytes := uint64(stat.Bsize)
	return int64(stat.Bavail*blockBytes) - int64(min(stat.Blocks*blockBytes/reservedDivisor, maxReservedBytes)), nil
}

func (d directory) List() (files []FileInfo, freeBytes int64, err error) {
	const statBlockBytes = 512
	if freeBytes, err = d.prepare(); err != nil {
		return nil, 0, err
	}
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
			files = append(files, FileInfo{info.Name(), info.Size(), info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes})
		}
	}
	return files, max(freeBytes, 0), err
}

func (d directory) ReadAt(name string, data []byte, offset int64) error {
	// O_NONBLOCK has no effect on a regular file, but spares package os four system calls.
	file, err := os.OpenFile(filepath.Join(string(d), name), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(data, offset)
	return err
}

func (d directory) WriteAt(name string, data []byte, offset int64) error {
	freeBytes, err := d.prepare()
	if err != nil {
		return err
	}
	if int64(len(data)) > freeBytes {
		return fmt.Errorf("the file system of %s is nearly full", d)
	}
	file, err := os.OpenFile(filepath.Join(string(d), name), os.O_WRONLY|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Close())
}

func (d directory) Remove(name string) error {
	if err := os.Remove(filepath.Join(string(d), name)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
