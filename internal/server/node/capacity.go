package node

import (
	"cmp"
	"math"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/server/sysinfo"
	"github.com/wuhollow/qshard/internal/storage/cache"
)

// measureCapacity takes a default disk limit from the size of the file system. Its free space would depend on the
// moment of the start.
func (n *node) measureCapacity(blockCache *cache.Cache) (clustermap.Capacity, error) {
	capacity := clustermap.Capacity{
		ProcessorCount: n.budget.processorCount, MemoryBytes: n.budget.totalBytes,
		Weight: int(math.Round(n.config.Weight * clustermap.TypicalWeight)),
	}
	if !blockCache.HasDisk() {
		return capacity, nil
	}
	sizeBytes, _, err := sysinfo.GetDiskBytes(n.config.CacheDirectory)
	capacity.DiskBytes = cmp.Or(n.config.CacheLimitBytes, sizeBytes/2)
	return capacity, err
}
