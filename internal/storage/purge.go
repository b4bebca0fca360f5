package storage

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// cacheRetention is how long the files of a shard outlive its claim, or a restart. The node
	// learns of no erasure meanwhile, so ErasureDelay may shorten it.
	cacheRetention = 2 * time.Minute
	maxPurgeCount  = 4096
)

// SetDecommissioned says whether an operator has drained the node, so that no shard will return to it.
func (e *Engine) SetDecommissioned(isDecommissioned bool) {
	if e.warming.isDecommissioned != isDecommissioned {
		e.warming.isDecommissioned, e.warming.updateAt = isDecommissioned, 0
	}
}

// IsPurgingCache reports whether a decommissioned node still has files to remove.
func (e *Engine) IsPurgingCache() bool {
	return e.warming.isDecommissioned && (e.warming.isUpdating || e.config.Cache.GetStats().DiskBytes > 0)
}

func (e *Engine) getCacheRetention() time.Duration {
	if e.warming.isDecommissioned {
		return 0
	}
	return SelectCacheRetention(e.config.ErasureDelay)
}

// SelectCacheRetention returns how long unclaimed cache files may stay. An erasureDelay of 0 is the default.
func SelectCacheRetention(erasureDelay time.Duration) time.Duration {
	return min(cacheRetention, cmp.Or(erasureDelay, DefaultErasureDelay)/8)
}

// cachePurge is a call of PurgeShard that waits for the next update of the cache.
type cachePurge struct {
	shard       record.ShardID
	erasedIndex uint64
	done        func(isPurged bool)

	uncommitted []table.ID
	// isBlocked is true if a task that is under way may add an unerased table after the purge.
	isBlocked, isPurged bool
}

func (e *Engine) enqueuePurge(purge cachePurge) {
	if len(e.warming.purges) == maxPurgeCount {
		purge.done(false)
		return
	}
	e.warming.purges = append(e.warming.purges, purge)
	f := e.findFollowedShard(purge.shard)
	if f != nil && f.manifest != nil && f.manifest.ErasedIndex < purge.erasedIndex {
		f.pollAt = 0
	}
}

func (e *Engine) takePurges() []cachePurge {
	purges := e.warming.purges
	e.warming.purges = nil
	for index := range purges {
		purge := &purges[index]
		if s := e.FindShard(purge.shard); s != nil {
			purge.uncommitted = s.listUncommittedTables()
		}
		purge.isBlocked = slices.ContainsFunc(e.warming.writing, func(id table.ID) bool {
			return id.Shard == purge.shard && !slices.Contains(purge.uncommitted, id)
		})
	}
	return purges
}
