package cache_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/table"
)

func TestOwnedTablesOverflowIntoMemoryAndReturnToFiles(t *testing.T) {
	const limitBytes, memoryBytes = tableBytes + 3*chunkBytes, 2 * tableBytes
	config := cache.Config{Directory: t.TempDir(), DiskLimitBytes: limitBytes, MemoryLimitBytes: memoryBytes}
	c, first, second := newCache(t, config), newInfo(1), newInfo(2)
	fill(c, 0, newClaim(cache.RoleOwner, first, second))
	fill(c, time.Second)
	part := table.Location{Offset: 1, StoredBytes: tableBytes - 2}
	for _, info := range []*table.Info{first, second} {
		actual := make([]byte, part.StoredBytes)
		isRead := c.TryReadDisk(info, part, actual)
		if !read(t, c, info, part) || isRead && !bytes.Equal(actual, getContent(info.ID, part)) {
			t.Errorf("expected the files and the memory together to hold table %v", info.ID)
		}
	}
	if sizeBytes := measureAllocatedBytes(config.Directory); sizeBytes > limitBytes {
		t.Errorf("the files take %d bytes, the limit is %d", sizeBytes, limitBytes)
	}
	overflowBytes := 2*tableBytes - c.GetStats().DiskBytes
	if capacity := c.GetDataCapacity(); overflowBytes <= 0 || capacity+overflowBytes > memoryBytes {
		t.Errorf("chunks take %d bytes and blocks may take %d, the limit is %d", overflowBytes, capacity, memoryBytes)
	}

	downloadCount := fill(c, 2*time.Second, newClaim(cache.RoleOwner, second))
	if capacity := c.GetDataCapacity(); downloadCount > 0 || capacity != memoryBytes-c.GetStats().CatalogBytes {
		t.Errorf("blocks may take %d bytes after %d downloads, expected all but the catalog's after none",
			capacity, downloadCount)
	}
	expectStored(t, c, first, false, false)
	if !read(t, newCache(t, config), second, part) {
		t.Error("expected the remaining table to outlast a restart")
	}
}
