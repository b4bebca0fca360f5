package node

import (
	"testing"

	"github.com/wuhollow/qshard/internal/storage/cache"
)

// fullFileSystem has no file and no space.
type fullFileSystem struct{ cache.FileSystem }

func (fullFileSystem) List() ([]cache.FileInfo, error) { return nil, nil }

func (fullFileSystem) GetFreeBytes() (int64, error) { return 0, nil }

func TestDiskCapacityIgnoresFreeSpaceAtStart(t *testing.T) {
	const limitBytes = 400 << 20
	for expectedBytes, files := range map[int64]cache.FileSystem{0: nil, limitBytes: fullFileSystem{}} {
		blockCache, err := cache.New(cache.Config{DiskLimitBytes: limitBytes, FileSystem: files})
		if err != nil {
			t.Fatal(err)
		}
		n := &node{config: Config{CacheDirectory: t.TempDir(), CacheLimitBytes: limitBytes}}
		if capacity, err := n.measureCapacity(blockCache); err != nil || capacity.DiskBytes != expectedBytes {
			t.Errorf("DiskBytes is %d and the error %v, expected %d", capacity.DiskBytes, err, expectedBytes)
		}
	}
}
