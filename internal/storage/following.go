package storage

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/erasure"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

const (
	// pollInterval after a change, a manifest is read again unless its owner sends hints, because merges
	// follow checkpoints.
	pollInterval = 20 * time.Second
	never        = time.Duration(math.MaxInt64)
	// fillStallTimeout ends the wait of moves for a fill whose backlog has stopped shrinking, because tables change
	// faster than it stores them. See journal/decisions/disk-cache.md.
	fillStallTimeout = 10 * time.Second
)

// FollowedShard is a shard whose tables the node keeps on disk also while it does not own it.
type FollowedShard struct {
	ID record.ShardID
	// Role is cache.RoleOwner for a shard that is open, or that a recovery is about to open.
	Role cache.Role
	// Checkpoint is the latest that the caller knows.
	Checkpoint record.Position
	// IsReplica says that the caller learns of each checkpoint, and IsEmpty that there has been none.
	IsReplica, IsEmpty bool
}

// followedShard tracks the manifest of a FollowedShard. While the shard is open, it does nothing.
type followedShard struct {
	FollowedShard
	// manifest is nil until one that is usable is loaded. It may lack its history, so it must never be stored.
	manifest *manifest.Manifest
	// loaded is what was known of the shard when the last finished load began, and hinted is the newest sequence
	// that an owner has announced.
	loaded               manifestVersion
	hintedSequence       uint64
	isLoading, hasLoaded bool
	pollAt               time.Duration
	// unconfirmedAt, unless 0, is since when the manifest may have changed and no load has succeeded.
	unconfirmedAt time.Duration
	// listRepairDeadline, unless 0, says that the table list is damaged. A move waits until then for its replacement,
	// because the owner's memory may have the last copy.
	listRepairDeadline time.Duration
	// heat is the owner's last hint that the cache has yet to get.
	heat []byte

	// isFilled says that the disk has all of the working set of manifest that it can hold.
	isFilled bool
	// isFillStalled says that fillStallTimeout has passed in the present Role.
	isFillStalled bool
}

// manifestVersion is a lower bound of a shard's stored manifest.
type manifestVersion struct {
	checkpoint record.Position
	sequence   uint64
}

func (f *followedShard) isOutdated() bool {
	return !f.hasLoaded || f.Checkpoint.IsAfter(f.loaded.checkpoint) || f.hintedSequence > f.loaded.sequence
}

// FollowShards replaces the set of followed shards. They must be in the order of their IDs.
func (e *Engine) FollowShards(shards []FollowedShard) {
	if !e.config.Cache.HasDisk() {
		return
	}
	hasSameID := func(f *followedShard, shard FollowedShard) bool { return f.ID == shard.ID }
	if !slices.EqualFunc(e.warming.followed, shards, hasSameID) {
		e.replaceFollowedShards(shards)
	}
	for index, shard := range shards {
		f := e.warming.followed[index]
		if f.Role != shard.Role {
			f.isFilled, f.isFillStalled = false, false
			e.warming.hasNewShards = true
			e.noteChangedShard(shard.ID)
		}
		f.FollowedShard = shard
		if shard.IsEmpty && !f.hasLoaded {
			// A load would find nothing. That stays true in later epochs, until the caller learns of a checkpoint.
			e.adoptFollowedManifest(f, &manifest.Manifest{Shard: f.ID})
			f.pollAt = never
		}
		if f.pollAt == never && !shard.IsReplica {
			f.pollAt = e.drawPollTime()
		}
	}
}

// replaceFollowedShards keeps the state of the shards that stay.
func (e *Engine) replaceFollowedShards(shards []FollowedShard) {
	previous, next := e.warming.followed, make([]*followedShard, len(shards))
	for index, shard := range shards {
		next[index] = e.findFollowedShard(shard.ID)
		if next[index] == nil {
			// The search below needs the ID.
			next[index] = &followedShard{FollowedShard: FollowedShard{ID: shard.ID}, pollAt: e.drawPollTime()}
		}
	}
	e.warming.followed = next
	for _, f := range previous {
		if e.findFollowedShard(f.ID) == nil {
			e.noteChangedShard(f.ID)
		}
	}
}

// IsWarm reports whether a followed shard's working set is on this node's disk, as far as that has space,
// or the fill has stopped gaining on its tables.
func (e *Engine) IsWarm(id record.ShardID) bool {
	f := e.findFollowedShard(id)
	switch {
	case f == nil:
		return !e.config.Cache.HasDisk()
	case e.executor.Now() < f.listRepairDeadline:
		return false
	case f.manifest == nil:
		// The owner reports a manifest that is unreadable or foreign, so a move need not wait for one.
		return f.hasLoaded || !f.isOutdated()
	default:
		return f.isFilled && !f.isOutdated() || f.isFillStalled
	}
}

// noteBacklogs takes the result of cache.MeasureBacklogs. hasNewShards says that earlier ones are not comparable.
// The progress is that of the node, since a shard may have to wait for the others.
func (e *Engine) noteBacklogs(backlogs map[record.ShardID]int64, hasNewShards bool) {
	now, state := e.executor.Now(), &e.warming
	var totalBytes int64
	for _, f := range state.followed {
		totalBytes += backlogs[f.ID]
	}
	switch {
	case hasNewShards:
		state.minBacklogBytes, state.minBacklogAt, state.maxBacklogGrowthBytes = totalBytes, now, 0
	case totalBytes >= state.minBacklogBytes:
		state.maxBacklogGrowthBytes = max(state.maxBacklogGrowthBytes, totalBytes-state.minBacklogBytes)
	case state.minBacklogBytes > state.maxBacklogGrowthBytes:
		state.minBacklogBytes, state.minBacklogAt = totalBytes, now
	}
	isStalled := !state.hasNewShards && now-state.minBacklogAt >= fillStallTimeout
	for _, f := range state.followed {
		_, hasBacklog := backlogs[f.ID]
		f.isFilled = !hasBacklog && !state.isChanged[f.ID]
		f.isFillStalled = f.isFillStalled || isStalled && f.manifest != nil
	}
}

func (e *Engine) findFollowedShard(id record.ShardID) *followedShard {
	index, isFound := slices.BinarySearchFunc(e.warming.followed, id, func(f *followedShard, id record.ShardID) int {
		return cmp.Compare(f.ID, id)
	})
	if !isFound {
		return nil
	}
	return e.warming.followed[index]
}

// drawPollTime keeps a node that learns of no erasure from holding its bytes for long.
func (e *Engine) drawPollTime() time.Duration {
	return e.executor.Now() + e.executor.Jitter(min(pollInterval, e.config.ErasureDelay/8))
}

// loadFollowedManifests starts the loads that are due. Manifests can change faster than they load, and an outdated one
// keeps deleted accounts in the cache. So the shards take turns, and those that are moving to this node come first
// in every second call that has space.
func (e *Engine) loadFollowedManifests(now time.Duration) {
	state, maxCount := &e.warming, e.getFillRequestLimit(cache.LaneBackground)
	if state.loadCount >= maxCount {
		return
	}
	state.prefersIncoming = !state.prefersIncoming
	for _, f := range state.followed {
		if state.prefersIncoming && f.Role == cache.RoleIncoming && state.loadCount < maxCount {
			e.maybeLoadFollowedManifest(f, now)
		}
	}
	for count := 0; count < len(state.followed) && state.loadCount < maxCount; count++ {
		state.nextLoadIndex %= len(state.followed)
		e.maybeLoadFollowedManifest(state.followed[state.nextLoadIndex], now)
		state.nextLoadIndex++
	}
}

// isLoadDue polls the manifest of an owned shard only if its recovery takes long, since Open loads it anyway.
func (f *followedShard) isLoadDue(now time.Duration) bool {
	return !f.isLoading && (now >= f.pollAt || f.isOutdated() && f.Role != cache.RoleOwner)
}

// dropOverdueManifests takes the tables of a shard off the disk once its manifest has been unverified for a quarter of
// the erasure delay: because the load waits for its turn, hangs or fails, or because the node is isolated.
func (e *Engine) dropOverdueManifests(now time.Duration) {
	for _, f := range e.warming.followed {
		switch {
		case f.manifest == nil || f.manifest.Sequence == 0:
			f.unconfirmedAt = 0
		case f.unconfirmedAt == 0:
			if f.isLoadDue(now) || e.IsIsolated {
				// Only a load verifies it.
				f.unconfirmedAt, f.pollAt = now, min(f.pollAt, e.drawPollTime())
			}
		case now-f.unconfirmedAt > e.config.ErasureDelay/4 && e.FindShard(f.ID) == nil:
			// After nil, the next load would count as a new shard, and restart fillStallTimeout.
			f.manifest, f.hasLoaded = &manifest.Manifest{Shard: f.ID}, false
			e.noteChangedShard(f.ID)
		}
	}
}

func (e *Engine) maybeLoadFollowedManifest(f *followedShard, now time.Duration) {
	switch {
	case !f.isLoadDue(now):
	case e.FindShard(f.ID) == nil:
		e.loadFollowedManifest(f)
	default:
		f.pollAt, f.unconfirmedAt = e.drawPollTime(), 0
	}
}

func (e *Engine) loadFollowedManifest(f *followedShard) {
	f.isLoading, f.unconfirmedAt = true, cmp.Or(f.unconfirmedAt, e.executor.Now())
	e.warming.loadCount++
	id, known, previous := f.ID, manifestVersion{f.Checkpoint, f.hintedSequence}, f.manifest
	e.executor.Spawn(func(ctx context.Context) func() {
		m, err := manifest.Reload(ctx, e.client.WithMaxAttempts(maxAttemptCount), id, previous)
		var totals manifest.Totals
		if err == nil {
			totals = m.ComputeTotals()
		}
		awaitsChange := err != nil || totals.HasUnerasedDeletion
		if !awaitsChange {
			// The history grows with each retained checkpoint. Current reads and the cache use it only to see an
			// unerased deletion.
			m.History.Expire(math.MaxInt64)
		}
		return func() {
			e.warming.loadCount--
			f.isLoading, f.hasLoaded, f.loaded, f.pollAt = false, true, known, never
			if err == nil && (m.ClusterID == "" || m.ClusterID == e.config.ClusterID) {
				e.adoptFollowedManifest(f, m)
				e.observeRewrittenIndex(id, erasure.GetRewrittenIndex(m, totals))
			}
			if isTableListDamage(err) {
				f.listRepairDeadline = cmp.Or(f.listRepairDeadline, e.executor.Now()+tableListRepairTimeout)
			}
			if awaitsChange {
				f.pollAt = e.drawPollTime()
			}
		}
	})
}

func (e *Engine) adoptFollowedManifest(f *followedShard, m *manifest.Manifest) {
	f.unconfirmedAt, f.listRepairDeadline = 0, 0
	f.loaded.checkpoint = record.MaxPosition(f.loaded.checkpoint, m.Checkpoint.Position)
	f.loaded.sequence = max(f.loaded.sequence, m.Sequence)
	if f.manifest == nil || m.Sequence > f.manifest.Sequence {
		e.warming.hasNewShards = e.warming.hasNewShards || f.manifest == nil
		f.manifest, f.hasLoaded, f.isFilled = m, true, false
		if f.hintedSequence < m.Sequence {
			f.pollAt = e.drawPollTime()
		}
		e.noteChangedShard(f.ID)
	}
}

// getReadManifest returns the shard's manifest or, until that is loaded, the one that the node has
// followed if it ends where the memtables begin. It returns nil if there is neither.
func (s *Shard) getReadManifest() *manifest.Manifest {
	if s.manifest != nil || s.getCorruption() != nil {
		return s.manifest
	}
	f := s.engine.findFollowedShard(s.id)
	if f != nil && f.manifest != nil && f.manifest.Checkpoint.Position == s.base.Position {
		return f.manifest
	}
	return nil
}

// noteManifest follows the installation of a stored manifest. The node goes on from it once the shard closes.
func (s *Shard) noteManifest() {
	if f := s.engine.findFollowedShard(s.id); f != nil {
		s.engine.adoptFollowedManifest(f, s.manifest)
	}
	s.engine.noteChangedShard(s.id)
}
