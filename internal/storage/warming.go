package storage

import (
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/bufferpool"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/heads"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// cacheUpdateInterval paces the purges and retries of a cache whose shards do not change.
	cacheUpdateInterval = 2 * time.Second
	// cacheRetention is how long the files of a shard outlive its ownership, or a restart. The node
	// learns of no erasure meanwhile, so ErasureDelay may shorten it.
	cacheRetention   = 2 * time.Minute
	maxDownloadCount = 32
	maxPurgeCount    = 4096
	// expectationTimeout ends the warming of a shard that WarmShard is no longer called for.
	expectationTimeout = 5 * time.Second
)

// warmingState keeps the disk cache in step with the manifests. Every call into the cache may wait
// for a lock or the disk, so tasks make them.
type warmingState struct {
	// changed has the latest manifest, or nil for a release, of each shard that the cache has yet to
	// hear of.
	changed  []changedShard
	expected []*expectedShard
	purges   []cachePurge
	// isDecommissioned removes the files of a released shard at once.
	isDecommissioned bool
	isUpdating       bool
	updateAt         time.Duration

	// writing has the new tables that wait for the disk.
	writing                   []table.ID
	downloadCount             int
	downloadBytes, writeBytes int64
}

type changedShard struct {
	id       record.ShardID
	manifest *manifest.Manifest
}

// expectedShard is one that the node is about to own.
type expectedShard struct {
	id record.ShardID
	// checkpoint is the argument of WarmShard that manifest was loaded for.
	checkpoint        record.Position
	manifest          *manifest.Manifest
	expiresAt         time.Duration
	isLoading, isWarm bool
	hasReloaded       bool
}

// WarmShard prepares for owning a shard, and reports whether reads of its newest records would need
// no GET, or cannot be made to. checkpoint is the latest that the caller knows. The preparation
// lapses unless the calls continue until Open.
func (e *Engine) WarmShard(shard record.ShardID, checkpoint record.Position) (isWarm bool) {
	if !e.config.Cache.HasDisk() {
		return true
	}
	expected := e.findExpectedShard(shard)
	if expected == nil {
		expected = &expectedShard{id: shard}
		e.warming.expected = append(e.warming.expected, expected)
		e.loadExpectedManifest(expected, checkpoint)
	} else if checkpoint.IsAfter(expected.checkpoint) && expected.isWarm && !expected.isLoading {
		// Only the first checkpoint delays the move, or a shard with frequent ones would never move.
		// That one is common, since it closes the gap of a learner that is short of memory.
		if !expected.hasReloaded {
			expected.hasReloaded, expected.isWarm, expected.manifest = true, false, nil
		}
		e.loadExpectedManifest(expected, checkpoint)
	}
	expected.expiresAt = e.executor.Now() + expectationTimeout
	return expected.isWarm
}

func (e *Engine) findExpectedShard(id record.ShardID) *expectedShard {
	if index := slices.IndexFunc(e.warming.expected, func(expected *expectedShard) bool { return expected.id == id }); index >= 0 {
		return e.warming.expected[index]
	}
	return nil
}

func (e *Engine) isOpen(id record.ShardID) bool { return e.FindShard(id) != nil }

func (e *Engine) loadExpectedManifest(expected *expectedShard, checkpoint record.Position) {
	expected.checkpoint, expected.isLoading = checkpoint, true
	e.executor.Spawn(func(ctx context.Context) func() {
		m, err := manifest.Load(ctx, e.client.WithMaxAttempts(maxAttemptCount), expected.id)
		return func() {
			// The owner reports a manifest that is unreadable or foreign, so the move need not wait.
			isUsable := err == nil && (m.ClusterID == "" || m.ClusterID == e.config.ClusterID) && !e.isOpen(expected.id)
			expected.isLoading, expected.isWarm = false, expected.isWarm || !isUsable
			if isUsable && e.findExpectedShard(expected.id) == expected {
				expected.manifest, expected.checkpoint = m, record.MaxPosition(checkpoint, m.Checkpoint.Position)
				e.noteChangedShard(expected.id, m)
			}
		}
	})
}

func (e *Engine) expireExpectedShards(now time.Duration) {
	for index, expected := range slices.Backward(e.warming.expected) {
		if now >= expected.expiresAt {
			e.warming.expected = slices.Delete(e.warming.expected, index, index+1)
			e.maybeReleaseCache(expected.id)
		}
	}
}

// getReadManifest returns the shard's manifest or, until that is loaded, the one that WarmShard has
// read if it ends where the memtables begin. It returns nil if there is neither.
func (s *Shard) getReadManifest() *manifest.Manifest {
	if s.manifest != nil || s.getQuarantine() != nil {
		return s.manifest
	}
	if expected := s.engine.findExpectedShard(s.id); expected != nil && expected.manifest != nil && expected.manifest.Checkpoint.Position == s.base.Position {
		return expected.manifest
	}
	return nil
}

// noteManifest follows the installation of a stored manifest.
func (s *Shard) noteManifest() { s.engine.noteChangedShard(s.id, s.manifest) }

func (e *Engine) maybeReleaseCache(id record.ShardID) {
	if !e.isOpen(id) && e.findExpectedShard(id) == nil {
		e.noteChangedShard(id, nil)
	}
}

func (e *Engine) noteChangedShard(id record.ShardID, m *manifest.Manifest) {
	if state := &e.warming; e.config.Cache != nil {
		state.changed = append(slices.DeleteFunc(state.changed, func(other changedShard) bool { return other.id == id }), changedShard{id, m})
	}
}

func (c changedShard) createClaim() cache.Claim {
	if c.manifest == nil {
		return cache.Claim{Shard: c.id, IsReleased: true}
	}
	claim := cache.Claim{Shard: c.id, Resident: slices.Clone(c.manifest.Heads)}
	claim.ErasedIndex = getRewrittenIndex(c.manifest, c.manifest.ComputeTotals())
	for _, info := range slices.Concat(c.manifest.Runs...) {
		if heads.IsRecent(c.manifest, info) {
			claim.Resident = append(claim.Resident, info)
		} else {
			claim.History = append(claim.History, info)
		}
	}
	return claim
}

// getTransferLimit bounds the bytes of downloads, and those of new tables that wait for the disk.
func (c Config) getTransferLimit() int64 { return min(c.MemtableLimitBytes/3, maxCompactionBytes) }

// maybeUpdateCache passes the changed shards to the cache, and starts the downloads that it asks for.
func (e *Engine) maybeUpdateCache() {
	c, state, now := e.config.Cache, &e.warming, e.executor.Now()
	if c == nil || state.isUpdating || len(state.changed)+len(state.purges) == 0 && now < state.updateAt {
		return
	}
	changed, awaited := state.changed, e.listAwaitedShards()
	freeCount, freeBytes := maxDownloadCount-state.downloadCount, e.config.getTransferLimit()-state.downloadBytes
	purges, retention := e.takePurges(), e.getCacheRetention()
	state.changed, state.isUpdating, state.updateAt = nil, true, now+cacheUpdateInterval
	e.executor.Spawn(func(context.Context) func() {
		claims := make([]cache.Claim, len(changed))
		for index, shard := range changed {
			claims[index] = shard.createClaim()
		}
		c.Update(now, claims, retention)
		for index, purge := range purges {
			purges[index].isPurged = c.Purge(purge.shard, purge.erasedIndex, purge.uncommitted) && !purge.isBlocked
		}
		downloads := c.ReserveDownloads(freeCount, freeBytes)
		warm := slices.DeleteFunc(awaited, func(expected *expectedShard) bool { return c.IsCold(expected.id) })
		return func() {
			state.isUpdating = false
			for _, purge := range purges {
				purge.done(purge.isPurged)
			}
			for _, download := range downloads {
				e.startDownload(download)
			}
			for _, expected := range warm {
				expected.isWarm = !slices.ContainsFunc(state.changed, func(shard changedShard) bool { return shard.id == expected.id })
			}
		}
	})
}

// listAwaitedShards returns the expected shards that wait only for the cache.
func (e *Engine) listAwaitedShards() []*expectedShard {
	return slices.DeleteFunc(slices.Clone(e.warming.expected), func(expected *expectedShard) bool { return expected.isWarm || expected.manifest == nil })
}

func (e *Engine) startDownload(download *cache.Download) {
	state, sizeBytes, priority := &e.warming, int64(download.Range.StoredBytes), bucket.PriorityBackground
	state.downloadCount, state.downloadBytes = state.downloadCount+1, state.downloadBytes+sizeBytes
	// One download ends thousands of cold reads, which would otherwise starve it.
	if download.IsResident {
		priority = bucket.PriorityRecovery
	}
	e.executor.Spawn(func(ctx context.Context) func() {
		ctx = bucket.WithAllocator(bucket.WithPriority(ctx, priority), bufferpool.Get)
		// The cache repeats a failed download, and a read that needs the table reports the cause.
		object, _ := e.client.WithMaxAttempts(maxAttemptCount).Get(ctx, download.Info.ID.ObjectKey(), bucket.Range{Offset: download.Range.Offset, Length: sizeBytes})
		download.Finish(object.Data)
		bufferpool.Put(object.Data)
		return func() {
			state.downloadCount, state.downloadBytes, state.updateAt = state.downloadCount-1, state.downloadBytes-sizeBytes, 0
		}
	})
}

// cacheTable stores a table that was just uploaded, unless the disk is behind. It calls release once
// it no longer reads object.
func (s *Shard) cacheTable(info *table.Info, object []byte, release func()) {
	e, state := s.engine, &s.engine.warming
	if !e.config.Cache.HasDisk() || s.failure != nil || state.writeBytes >= e.config.getTransferLimit() {
		release()
		return
	}
	isResident := heads.IsRecent(s.manifest, info)
	state.writing = append(state.writing, info.ID)
	state.writeBytes += info.SizeBytes()
	e.executor.Spawn(func(context.Context) func() {
		e.config.Cache.AddTable(info, object, isResident)
		release()
		return func() {
			state.writing = slices.DeleteFunc(state.writing, func(id table.ID) bool { return id == info.ID })
			state.writeBytes -= info.SizeBytes()
		}
	})
}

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
	return min(cacheRetention, e.config.ErasureDelay/8)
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
	expected := e.findExpectedShard(purge.shard)
	if expected != nil && !expected.isLoading && expected.manifest != nil && expected.manifest.ErasedIndex < purge.erasedIndex {
		e.loadExpectedManifest(expected, expected.checkpoint)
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
