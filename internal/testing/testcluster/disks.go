package testcluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// CorruptCache inverts one byte in every 4 KiB of the node's cache files, and returns their number.
func (c *Cluster) CorruptCache(node int) (fileCount int) {
	const strideBytes = 4096
	err := filepath.WalkDir(c.Processes.Nodes[node].CacheDirectory,
		func(path string, entry fs.DirEntry, err error) error {
			// The node may evict a file at any time, so files that cannot be opened are skipped.
			if err != nil || !entry.Type().IsRegular() {
				return nil
			}
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			if err != nil {
				return nil
			}
			defer file.Close()
			fileCount++
			var content [1]byte
			for offset := int64(fileCount * 61 % 256); ; offset += strideBytes {
				if _, err := file.ReadAt(content[:], offset); err != nil {
					return nil
				}
				if _, err := file.WriteAt([]byte{^content[0]}, offset); err != nil {
					return err
				}
			}
		})
	c.AbortOnError("corrupt a cache", err)
	c.LogEvent("corrupt %d cache files of %s", fileCount, c.Processes.Nodes[node].ID)
	return fileCount
}

// FillDisk makes the node's writes to files fail, as on a full disk, without needing a mount.
func (c *Cluster) FillDisk(node int) (restore func()) {
	pid := c.Processes.Nodes[node].PID
	var normal unix.Rlimit
	c.LogEvent("fill the disk of %s", c.Processes.Nodes[node].ID)
	c.AbortOnError("get a file size limit", unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &normal))
	c.AbortOnError("set a file size limit", unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: normal.Max}, nil))
	return func() {
		c.AbortOnError("restore a file size limit", unix.Prlimit(pid, unix.RLIMIT_FSIZE, &normal, nil))
	}
}

// BlockCache puts a read-only file instead of the cache directory, so that nothing can be
// created there. Permissions alone would not bind a node that runs as root.
func (c *Cluster) BlockCache(node int) (restore func()) {
	directory := c.Processes.Nodes[node].CacheDirectory
	c.LogEvent("make the cache of %s unwritable", c.Processes.Nodes[node].ID)
	c.WaitUntil("block a cache", func(context.Context) error {
		return errors.Join(os.RemoveAll(directory), os.WriteFile(directory, nil, 0o400))
	})
	return func() { c.AbortOnError("unblock a cache", os.RemoveAll(directory)) }
}

// NewMarkedValue returns a value that compression leaves as it is, and a part of it for ListMarkedFiles.
func NewMarkedValue() (value, marker []byte) {
	value = make([]byte, 64<<10)
	_, _ = rand.Read(value) // It never fails.
	return value, value[1000:1032]
}

// ListMarkedFiles returns the paths of the files in a cache directory that contain marker.
func ListMarkedFiles(directory string, marker []byte) (paths []string, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		content, _ := os.ReadFile(path) // The node may have removed it.
		if bytes.Contains(content, marker) {
			paths = append(paths, path)
		}
	}
	return paths, err
}
