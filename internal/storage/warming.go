package storage

import (
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/bufferpool"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/erasure"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// cacheUpdateInterval paces the purges and retries of a cache whose shards do not change.
	cacheUpdateInterval = 500 * time.Millisecond
	maxDownloadBytes    = 8 << 20
	// maxUrgentDownloadCount GETs in flight take most of a node's share of the bucket's request rate.
	maxUrgentDownloadCount = 16
	minFillRequestCount    = 4
)

// The urgent lane passes users' reads, whose misses would otherwise starve the only thing that ends them. The other
// gets the share of one account.
var fillPriorities = [cache.LaneCount]bucket.Priority{bucket.PriorityRecovery, bucket.PriorityRead}

// fillLane counts downloads in flight.
type fillLane struct {
	count     int
	sizeBytes int64
}

func (l *fillLane) addDownload(download *cache.Download, sign int) {
	l.count += sign
	l.sizeBytes += int64(sign * download.Range.StoredBytes)
}

// warmingState keeps the disk cache in step with the manifests. Every call into the cache may wait
// for a lock or the disk, so tasks make them.
type warmingState struct {
	// followed is in the order of IDs.
	followed  []*followedShard
	loadCount int
	// nextLoadIndex and prefersIncoming belong to loadFollowedManifests.
	nextLoadIndex   int
	prefersIncoming bool
	// changed has the shards whose claims the cache has yet to get.
	changed   []record.ShardID
	isChanged map[record.ShardID]bool
	purges    []cachePurge
	// erasedIndexes is the result of cache.ListErasedIndexes after the last update. It is nil before the first.
	erasedIndexes map[record.ShardID]uint64
	// isDecommissioned removes the files of a released shard at once.
	isDecommissioned bool
	isUpdating       bool
	updateAt         time.Duration
	// isolatedAt is since when Engine.IsIsolated has held, or 0. See maybeReleaseOwnedClaims.
	isolatedAt             time.Duration
	hasReleasedOwnedClaims bool

	// hasNewShards says that a shard in changed has a new role or its first manifest. minBacklogBytes is the least
	// that the fill has lacked since the cache got such a claim, and minBacklogAt is when.
	hasNewShards    bool
	minBacklogBytes int64
	minBacklogAt    time.Duration
	// maxBacklogGrowthBytes is the most that new tables have added to a minimum. Below it, a new minimum shows only
	// their timing and no progress, and is not recorded.
	maxBacklogGrowthBytes int64

	lanes       [cache.LaneCount]fillLane
	isThrottled [cache.LaneCount]bool
	// isYielding leaves each lane one request.
	isYielding bool
	// isReserving is true while a task chooses downloads, and needsDownloads if another must follow it.
	isReserving, needsDownloads bool
	fillCount, fillBytes        int64
	// writing has the new tables that wait for the disk, which have writeBytes.
	writing    []table.ID
	writeBytes int64
}

func (w *warmingState) sumDownloadBytes() (sizeBytes int64) {
	for _, lane := range w.lanes {
		sizeBytes += lane.sizeBytes
	}
	return sizeBytes
}

func (e *Engine) noteChangedShard(id record.ShardID) {
	state := &e.warming
	if e.config.Cache == nil || state.isChanged[id] {
		return
	}
	if state.isChanged == nil {
		state.isChanged = map[record.ShardID]bool{}
	}
	state.changed, state.isChanged[id] = append(state.changed, id), true
}

// maybeReleaseOwnedClaims is dropOverdueManifests for open shards. An isolated node serves none of them, and may not
// learn that another owner erases their accounts. The claims return when the isolation ends.
func (e *Engine) maybeReleaseOwnedClaims(now time.Duration) {
	state := &e.warming
	if !e.IsIsolated {
		state.isolatedAt = 0
	} else if state.isolatedAt == 0 {
		state.isolatedAt = now
	}
	isOverdue := e.IsIsolated && now-state.isolatedAt > e.config.ErasureDelay/4
	if isOverdue != state.hasReleasedOwnedClaims {
		state.hasReleasedOwnedClaims = isOverdue
		for _, s := range e.shards {
			e.noteChangedShard(s.id)
		}
	}
}

// createClaim leaves ErasedIndex to a task.
func (e *Engine) createClaim(id record.ShardID) cache.Claim {
	s := e.FindShard(id)
	if s != nil && e.warming.hasReleasedOwnedClaims {
		return cache.Claim{Shard: id}
	}
	if s != nil && s.manifest != nil && s.manifest.Sequence > 0 {
		return cache.Claim{Shard: id, Role: cache.RoleOwner, Manifest: s.manifest}
	}
	if f := e.findFollowedShard(id); f != nil && f.manifest != nil && f.manifest.Sequence > 0 {
		return cache.Claim{Shard: id, Role: f.Role, Manifest: f.manifest}
	}
	return cache.Claim{Shard: id}
}

// getTransferLimit bounds the bytes of downloads, and those of rewrites without a backlog.
func (c Config) getTransferLimit() int64 { return min(c.MemtableLimitBytes/3, baseTransferBytes) }

// getFillRequestLimit bounds the GETs of a lane, and those of followed manifests, to a small part of the
// connections that the node's memory allows.
func (e *Engine) getFillRequestLimit(lane cache.Lane) int {
	if e.warming.isYielding {
		return 1
	}
	if e.warming.isThrottled[lane] {
		return minFillRequestCount
	}
	return int(min(max(e.config.getTransferLimit()>>20, minFillRequestCount), 48))
}

// ThrottleFill slows the fill while the node's processors are saturated. The urgent lane saves more time
// than it takes, so it yields only to recoveries. See journal/decisions/saturated-failovers.md.
func (e *Engine) ThrottleFill(isSaturated, hasRecoveries bool) {
	e.warming.isThrottled = [cache.LaneCount]bool{
		cache.LaneUrgent: isSaturated && hasRecoveries, cache.LaneBackground: isSaturated,
	}
}

// YieldToFailover slows the fill further than ThrottleFill, while a failover needs the processors. Erasures need
// its manifests, so it never stops. See journal/bugs/saturated-rolling-kills.md.
func (e *Engine) YieldToFailover(isYielding bool) { e.warming.isYielding = isYielding }

// cacheUpdate is all that one task tells the cache.
type cacheUpdate struct {
	now, retention time.Duration
	claims         []cache.Claim
	heats          []CacheHint
	purges         []cachePurge
}

func (e *Engine) takeCacheUpdate(now time.Duration) *cacheUpdate {
	update := &cacheUpdate{now: now, retention: e.getCacheRetention(), purges: e.takePurges()}
	for _, id := range e.warming.changed {
		update.claims = append(update.claims, e.createClaim(id))
	}
	e.warming.changed, e.warming.isChanged = nil, nil
	for _, f := range e.warming.followed {
		if f.heat != nil && f.manifest != nil && !f.isOutdated() {
			update.heats, f.heat = append(update.heats, CacheHint{Shard: f.ID, Heat: f.heat}), nil
		}
	}
	return update
}

func (u *cacheUpdate) applyTo(c *cache.Cache) {
	for index, claim := range u.claims {
		if claim.Manifest != nil {
			u.claims[index].ErasedIndex = erasure.GetRewrittenIndex(claim.Manifest, claim.Manifest.ComputeTotals())
		}
	}
	c.Update(u.now, u.claims, u.retention)
	for _, hint := range u.heats {
		c.ApplyHeat(hint.Shard, hint.Heat)
	}
	for index, purge := range u.purges {
		u.purges[index].isPurged = c.Purge(purge.shard, purge.erasedIndex, purge.uncommitted) && !purge.isBlocked
	}
}

// tickCache passes the changed shards to the cache, and keeps the fill going.
func (e *Engine) tickCache(now time.Duration) {
	e.loadFollowedManifests(now)
	e.dropOverdueManifests(now)
	e.maybeReleaseOwnedClaims(now)
	c, state := e.config.Cache, &e.warming
	if c == nil || state.isUpdating || len(state.changed)+len(state.purges) == 0 && now < state.updateAt {
		return
	}
	update, hasNewShards := e.takeCacheUpdate(now), state.hasNewShards
	state.hasNewShards = false
	state.isUpdating, state.updateAt = true, now+cacheUpdateInterval
	e.executor.Spawn(func(context.Context) func() {
		update.applyTo(c)
		backlogs, hasWork := c.MeasureBacklogs()
		erasedIndexes := c.ListErasedIndexes()
		return func() {
			state.isUpdating, state.erasedIndexes = false, erasedIndexes
			for _, purge := range update.purges {
				purge.done(purge.isPurged)
			}
			e.noteBacklogs(backlogs, hasNewShards)
			if hasWork {
				e.startDownloads()
			}
		}
	})
}

// startDownloads uses what the lanes have free.
func (e *Engine) startDownloads() {
	state := &e.warming
	state.needsDownloads = state.isReserving
	if state.isReserving {
		return
	}
	state.isReserving = true
	lanes, maxBytes := state.lanes, min(maxDownloadBytes, e.config.getTransferLimit()/4)
	maxCounts := [cache.LaneCount]int{
		min(e.getFillRequestLimit(cache.LaneUrgent), maxUrgentDownloadCount),
		e.getFillRequestLimit(cache.LaneBackground),
	}
	e.executor.Spawn(func(ctx context.Context) func() {
		hasInspected := e.config.Cache.InspectLayouts(ctx, maxBytes)
		downloads := e.reserveDownloads(lanes, maxCounts, maxBytes)
		return func() {
			state.isReserving = false
			for index := range cache.LaneCount {
				for _, download := range downloads[index] {
					e.startDownload(download, index)
				}
			}
			if state.needsDownloads || hasInspected {
				e.startDownloads()
			}
		}
	})
}

// reserveDownloads runs in a task. The background gets a turn only while the urgent lane has nothing to start, and
// leaves it the capacity for one download.
func (e *Engine) reserveDownloads(
	lanes [cache.LaneCount]fillLane, maxCounts [cache.LaneCount]int, maxBytes int64,
) (downloads [cache.LaneCount][]*cache.Download) {
	neededBytes := [cache.LaneCount]int64{maxBytes, 2 * maxBytes}
	for index := range cache.LaneCount {
		for {
			freeBytes := e.config.getTransferLimit() -
				lanes[cache.LaneUrgent].sizeBytes - lanes[cache.LaneBackground].sizeBytes
			if lanes[index].count >= maxCounts[index] || freeBytes < neededBytes[index] {
				return downloads
			}
			download := e.config.Cache.ReserveDownload(maxBytes, index)
			if download == nil {
				break
			}
			lanes[index].addDownload(download, 1)
			downloads[index] = append(downloads[index], download)
		}
	}
	return downloads
}

func (e *Engine) startDownload(download *cache.Download, laneIndex cache.Lane) {
	state := &e.warming
	state.lanes[laneIndex].addDownload(download, 1)
	byteRange := bucket.Range{Offset: download.Range.Offset, Length: int64(download.Range.StoredBytes)}
	e.executor.Spawn(func(ctx context.Context) func() {
		ctx = bucket.WithAllocator(bucket.WithPriority(ctx, fillPriorities[laneIndex]), bufferpool.Get)
		// The cache repeats a failed download, and a read that needs the table reports the cause.
		object, err := e.client.WithMaxAttempts(maxAttemptCount).Get(ctx, download.Table.ObjectKey(), byteRange)
		download.Finish(object.Data)
		bufferpool.Put(object.Data)
		return func() {
			state.lanes[laneIndex].addDownload(download, -1)
			if err == nil {
				state.fillCount, state.fillBytes = state.fillCount+1, state.fillBytes+byteRange.Length
				e.startDownloads()
			}
		}
	})
}

// cacheTable stores a table that was just uploaded, unless the disk is behind. It calls release once
// it no longer reads added.Object.
func (s *Shard) cacheTable(added cache.NewTable, release func()) {
	e, state := s.engine, &s.engine.warming
	// Several steps of a wide window can end at once.
	limitBytes := max(e.config.getTransferLimit(), e.config.MemtableLimitBytes/8)
	if !e.config.Cache.HasDisk() || s.failure != nil || state.writeBytes >= limitBytes {
		release()
		return
	}
	info := added.Info
	state.writing = append(state.writing, info.ID)
	state.writeBytes += info.SizeBytes()
	e.executor.Spawn(func(ctx context.Context) func() {
		e.config.Cache.AddTable(ctx, added)
		release()
		return func() {
			state.writing = slices.DeleteFunc(state.writing, func(id table.ID) bool { return id == info.ID })
			state.writeBytes -= info.SizeBytes()
		}
	})
}
