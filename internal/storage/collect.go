package storage

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage/erasure"
	"github.com/wuhollow/qshard/internal/storage/garbage"
	"github.com/wuhollow/qshard/internal/storage/integrity"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// listReplacedTables returns the tables of previous and of the finished jobs that next does not name. A
// job has such a table if the history that it has rewritten has expired meanwhile.
func listReplacedTables(jobs []*job, previous, next *manifest.Manifest) (ids []table.ID) {
	for _, j := range jobs {
		for _, info := range j.ListTables() {
			ids = append(ids, info.ID)
		}
	}
	return append(next.ListDropped(previous), next.SelectUnnamed(ids)...)
}

// pinnedTable is garbage that an export or the running erasure still reads.
type pinnedTable struct {
	id table.ID
	// rewrittenIndex is a log index through which the table has no bytes of a deleted account. It is 0 for an orphan.
	rewrittenIndex uint64
}

// collectPinnedTables includes the history that the running erasure rewrites. That can expire meanwhile, and an erasure
// which started again for each missing table might never end.
func (s *Shard) collectPinnedTables() map[table.ID]bool {
	pinned := s.reads.CollectPinnedTables()
	if rewrite := s.erasures.running; rewrite != nil {
		if pinned == nil {
			pinned = map[table.ID]bool{}
		}
		for _, info := range rewrite.Input.History.ListTables() {
			pinned[info.ID] = true
		}
	}
	return pinned
}

func (s *Shard) getGarbageState() garbage.OwnerState {
	switch {
	case s.getCorruption() != nil:
		return garbage.OwnerCorrupt
	case s.failure != nil:
		return garbage.OwnerFormer
	case s.engine.IsIsolated:
		return garbage.OwnerUnconfirmed
	}
	return garbage.OwnerCurrent
}

// deleteTables queues garbage, or holds it as a pinnedTable.
func (s *Shard) deleteTables(ids []table.ID, rewrittenIndex uint64) {
	if len(ids) == 0 {
		return
	}
	e, pinned := s.engine, s.collectPinnedTables()
	for _, id := range ids {
		if !pinned[id] {
			e.garbage.AddTable(&s.garbage, id, false)
		} else if !slices.ContainsFunc(s.collection.pinned, func(held pinnedTable) bool { return held.id == id }) {
			s.collection.pinned = append(s.collection.pinned, pinnedTable{id, rewrittenIndex})
		}
	}
}

// deleteUnpinnedTables reconsiders the held garbage after an export or an erasure has ended or moved on.
func (s *Shard) deleteUnpinnedTables() {
	if len(s.collection.pinned) == 0 {
		return
	}
	pinned := s.collectPinnedTables()
	s.collection.pinned = slices.DeleteFunc(s.collection.pinned, func(held pinnedTable) bool {
		if pinned[held.id] {
			return false
		}
		s.engine.garbage.AddTable(&s.garbage, held.id, false)
		if held.rewrittenIndex == 0 {
			s.erasures.progress.AwaitGarbage(s.garbage.Counts)
		}
		return true
	})
}

// maxListingInterval finds damage, and the orphans that a store which ignores expiries has stored late.
const maxListingInterval = 6 * time.Hour

// collectionState tracks the search for orphans: tables that a crashed or stale owner wrote but
// never committed, or replaced but never deleted. It costs a LIST, so within maxListingInterval it
// follows only an event that can leave one: a takeover, a failed job, or an erasure. The search also deletes the
// obsolete copies of the manifest, which have users' keys.
type collectionState struct {
	hasPredecessor      bool
	isNeeded, isRunning bool
	// hasManifestCopy says that the last listing had a copy of the manifest that was not obsolete yet.
	hasManifestCopy bool
	// needsAudit is true until the listing has confirmed a manifest that another ownership wrote. A commit
	// waits for that, because a version built on an old one could not be repaired by restoring the newest.
	needsAudit bool
	// dueAt applies to a busy shard, and retryAt to any.
	dueAt, retryAt       time.Duration
	listedAt             time.Duration
	expiries, expiriesV4 expiryRange
	pinned               []pinnedTable
	// fenceCount counts the commits after which the listing is repeated.
	fenceCount int
	// orphanEndCount is garbage.Counts.Queued after the last orphan.
	orphanEndCount uint64
}

// isUnfinished reports whether the shard may have garbage that is neither pinned nor queued for deletion.
func (c *collectionState) isUnfinished() bool {
	return c.isNeeded || c.isRunning || c.fenceCount > 0
}

func (s *Shard) requireCollection(now time.Duration) {
	if e, state := s.engine, &s.collection; !state.isNeeded {
		state.isNeeded, state.dueAt = true, now+e.executor.Jitter(erasure.GetPhase(e.config.ErasureDelay)/2)
	}
}

// expectLateTables follows a takeover or an erasure. An earlier PUT can still store a table with an erased account,
// and no event would follow that, so the tables are listed once it has expired.
func (s *Shard) expectLateTables(now time.Duration) {
	if s.engine.SettlingTime > 0 {
		s.collection.expiries.addExpiry(now + s.engine.SettlingTime)
		s.expectLateTablesV4(now)
	}
}

// expiryRange bounds the times at which PUTs expire that no listing has followed. The zero value has none.
type expiryRange struct{ firstAt, lastAt time.Duration }

func (r *expiryRange) addExpiry(at time.Duration) { r.firstAt, r.lastAt = cmp.Or(r.firstAt, at), at }

// takeDue reports whether a listing is due, and counts it as made.
func (r *expiryRange) takeDue(now time.Duration) bool {
	if r.firstAt == 0 || now < r.firstAt {
		return false
	}
	if now >= r.lastAt {
		r.lastAt = 0
	}
	r.firstAt = r.lastAt
	return true
}

func (s *Shard) maybeCollectOrphans(now time.Duration) {
	e, state := s.engine, &s.collection
	if state.expiries.takeDue(now) || state.expiriesV4.takeDue(now) {
		s.requireCollection(now)
	}
	if now-state.listedAt >= maxListingInterval && s.manifest.Sequence > 0 {
		s.requireCollection(now)
	}
	if !state.isNeeded || state.isRunning || s.loads.isNeeded ||
		s.failures.manifestDamage != nil || now < state.retryAt {
		return
	}
	// The listing runs beside the job that will wait for it.
	isAwaited := state.needsAudit && (s.checkpoints.isRunning || s.compactions.runningCount > 0 ||
		len(s.commits.queue) > 0 || s.failures.auditDamage != nil)
	if !isAwaited && (now < state.dueAt && !s.isQuiet(now) || e.listingCount >= maxInspectionCount) {
		return
	}
	priority := bucket.PriorityBackground
	if state.needsAudit {
		priority = bucket.PriorityCheckpoint
	}
	state.isNeeded, state.isRunning, state.listedAt = false, true, now
	e.listingCount++
	client, m, epoch := e.client.WithMaxAttempts(bucket.JobAttemptCount), s.manifest, s.epoch
	e.executor.Spawn(func(ctx context.Context) func() {
		objects, err := client.List(bucket.WithPriority(ctx, priority), manifest.GetShardPrefix(m.Shard))
		audit := integrity.AuditTables(m, objects, epoch)
		obsoleteKeys, hasManifestCopy := m.FindCopies(objects)
		deleteErr := client.Delete(bucket.WithPriority(ctx, priority), obsoleteKeys)
		return func() {
			e.listingCount--
			state.hasManifestCopy = hasManifestCopy || err != nil && state.hasManifestCopy
			// A failed DELETE must not delay the audit, for which commits wait.
			state.isNeeded = state.isNeeded || deleteErr != nil
			state.retryAt = s.noteJobResult(status.JobCollection, cmp.Or(err, deleteErr))
			switch {
			case err != nil || s.failure != nil:
				state.isNeeded, state.isRunning = true, false
			case len(audit.Damage) > 0 || state.needsAudit && audit.HasLaterMarker():
				s.reloadManifest(func(failure *record.Error) {
					s.finishAudit(audit, failure == nil && s.manifest == m)
				})
			default:
				s.finishAudit(audit, s.manifest == m || s.commits.hasClaimed)
			}
		}
	})
}

// finishAudit reports the damage of audit and deletes its orphans, or lists again unless isConclusive.
func (s *Shard) finishAudit(audit *integrity.TableAudit, isConclusive bool) {
	state := &s.collection
	state.isRunning = false
	if !isConclusive {
		state.isNeeded = true
		return
	}
	s.markers.addMarkers(audit.Markers...)
	audit.Unreferenced = s.selectOrphans(audit.Unreferenced)
	for _, damage := range audit.Damage {
		s.noteDamage(damage)
	}
	if state.needsAudit {
		s.setCorruption(&s.failures.auditDamage, audit.CheckManifest())
		state.needsAudit = s.failures.auditDamage != nil
	}
	if audit.MissingList != nil {
		// A later owner has the list from its cache, and its first commit must not name the lost object.
		s.replaceTableList(audit.MissingList, s.getCorruption())
	}
	switch {
	case s.getCorruption() != nil:
		state.isNeeded, state.retryAt = true, s.engine.executor.Now()+corruptionDelay
	case len(audit.Unreferenced) == 0 || s.commits.hasClaimed:
		s.deleteOrphans(audit.Unreferenced)
		s.maybeCommit()
	default:
		// An earlier owner could still commit one of them. Fence it, and then look again.
		state.fenceCount++
		s.enqueueEmptyCommit(func() { state.isNeeded, state.fenceCount = true, state.fenceCount-1 })
	}
}

func (s *Shard) deleteOrphans(ids []table.ID) {
	if len(ids) > 0 {
		s.deleteTables(ids, 0)
		s.erasures.progress.AwaitGarbage(s.garbage.Counts)
		s.collection.orphanEndCount = s.garbage.Queued
	}
}

// selectOrphans returns the candidates that no manifest can name once this ownership has written one.
// Every later manifest adds only tables that are uncommitted here, or that belong to a higher epoch.
func (s *Shard) selectOrphans(candidates []table.ID) []table.ID {
	known := map[table.ID]bool{}
	for _, uncommitted := range s.commits.uncommitted {
		known[uncommitted.id] = true
	}
	return s.manifest.SelectUnnamed(slices.DeleteFunc(candidates, func(id table.ID) bool { return known[id] }))
}
