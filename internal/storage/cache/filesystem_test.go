package cache

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A miss that starts I/O would block the event loop on a hung disk.
func TestTryReadAtStartsNoDiskRequest(t *testing.T) {
	const name = "file"
	d, pageBytes := newDirectory(t.TempDir()), int64(os.Getpagesize())
	content, actual := bytes.Repeat([]byte{1}, int(4*pageBytes)), make([]byte, pageBytes)
	if err := d.WriteAt(name, content, 0); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = d.Remove(name) }()
	file := d.findOpenFile(name)
	countCachedPages := func() uint64 {
		var stat unix.Cachestat_t
		if err := unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &stat, 0); err != nil {
			t.Skipf("the kernel lacks cachestat: %v", err)
		}
		return stat.Cache
	}
	if file.Sync() != nil || unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) != nil || countCachedPages() > 0 {
		t.Skip("the file system keeps its pages in memory")
	}
	if err := d.ReadAt(name, actual, 0); err != nil {
		t.Fatal(err)
	}
	cachedCount := countCachedPages()
	if cachedCount != 1 {
		t.Skipf("a read of one page has left %d in the page cache", cachedCount)
	}
	// The second page is absent, and the last range has one byte of it.
	if d.TryReadAt(name, actual, pageBytes) || d.TryReadAt(name, actual, 1) || countCachedPages() > cachedCount {
		t.Error("TryReadAt has read from the disk")
	}
	if !mayBeInPageCache(int(file.Fd()), 0, len(actual)) && countCachedPages() == cachedCount {
		t.Error("a page in the page cache counts as absent")
	}
}

// The update of an access time would wait for the file system's journal.
func TestTryReadAtKeepsTheAccessTime(t *testing.T) {
	const name = "file"
	d, expected := newDirectory(t.TempDir()), time.Unix(1000, 0)
	path := filepath.Join(d.path, name)
	if err := errors.Join(d.WriteAt(name, []byte{1}, 0), os.Chtimes(path, expected, time.Time{})); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = d.Remove(name) }()
	d.TryReadAt(name, make([]byte, 1), 0)
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		t.Fatal(err)
	}
	if actual := time.Unix(stat.Atim.Unix()); !actual.Equal(expected) {
		t.Errorf("the access time is %v after a read, expected %v", actual, expected)
	}
}
