package sim

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
)

// openCache returns the cache of a new process, on the disk that its predecessors used, or nil.
func (p *Process) openCache(clusterID string) (*cache.Cache, error) {
	settings := &p.cluster.Settings
	if settings.CacheMemoryBytes == 0 {
		return nil, nil
	}
	config := cache.Config{
		MemoryLimitBytes: settings.CacheMemoryBytes, ClusterID: clusterID, Logger: p.cluster.newLogger(p),
	}
	if settings.CacheDiskBytes > 0 {
		config.DiskLimitBytes, config.FileSystem = settings.CacheDiskBytes, p.disk
		config.ChunkBytes = cachetest.HoleBytes
		p.disk.WouldBlock = func() bool { return p.cluster.drawChance(0.2) }
	}
	return cache.New(config)
}

// damageDisks fills disks, or corrupts, truncates, removes or exchanges their files.
func (i *injector) damageDisks(targets []*Process) {
	for _, n := range listNodes(targets) {
		i.tracef("%v has its disk damaged", n)
		if i.drawChance(0.3) {
			n.Disk.IsFull = true
			i.scheduleRepair(func() { n.Disk.IsFull = false })
		}
		files := n.Disk.Files
		n.Disk.WasDamaged = true
		names := slices.Sorted(maps.Keys(files))
		for _, name := range names {
			switch content := files[name]; i.random.IntN(6) {
			case 0:
				delete(files, name)
			case 1:
				files[name] = content[:i.random.IntN(len(content)+1)]
			case 2:
				files[name] = slices.Clone(files[drawOne(i.random, names...)])
			case 3:
				if len(content) > 0 {
					content[i.random.IntN(len(content))] ^= 1
				}
			}
		}
	}
}

// saveStop is core.Config.SaveStop. A process that ends meanwhile leaves nothing on the disk.
func (p *Process) saveStop(ctx context.Context, stop record.Stop) error {
	if err := (executor{p}).Sleep(ctx, p.cluster.stopSaveDelay+p.cluster.drawSkewedDuration(time.Second)); err != nil {
		return err
	}
	if p.Node.stopSaveFailure == nil {
		p.Node.savedStop = stop
	}
	return p.Node.stopSaveFailure
}
