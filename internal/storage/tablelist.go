package storage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/pipeline"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// tableListState tracks a shard's manifest.TableList.
type tableListState struct {
	// upload, unless nil, has the list that the running commit adds as its uncommitted table.
	upload *job
	// damaged is a list whose object is missing or has changed. The next commit replaces it from memory.
	damaged *manifest.TableList
	// The object was last checked at checkedAt, for the manifest of checkedSequence.
	checkedAt       time.Duration
	checkedSequence uint64
	// isCheckedForFollowers says that a check has started since a node last began to follow the shard.
	isCheckedForFollowers bool
}

// tableListRepairTimeout bounds the wait of a move for the owner to replace a list, which that may not have either.
const tableListRepairTimeout = 2 * bucket.AuditInterval

// idleListCheckInterval bounds the time for which only memory has the list of a shard without commits.
const idleListCheckInterval = 5 * time.Minute

// isTableListDamage reports whether err names a table list that is missing or has changed.
func isTableListDamage(err error) bool {
	failure, isDescribed := errors.AsType[*record.Error](err)
	if !isDescribed {
		return false
	}
	id, isTable := table.ParseObjectKey(failure.ObjectKey)
	return isTable && id.IsList()
}

// startCommit stores a new table list if next needs one, and then swaps the manifest.
func (s *Shard) startCommit(jobs []*job, previous, next *manifest.Manifest) {
	e, state := s.engine, &s.tableList
	if next.List == state.damaged {
		next.List = nil
	}
	if !next.ReviewTableList(e.config.MinListedTableCount) || e.GetClusterVersion() < clusterversion.V5 {
		s.startSwap(jobs, previous, next)
		return
	}
	e.tableCount++
	id, upload := table.ID{Shard: s.id, Epoch: next.Epoch, Number: table.FirstListNumber + e.tableCount},
		s.newJob(pipeline.Pipeline{})
	state.upload, upload.finish = upload, func(error) {}
	upload.BeginUpload(id)
	client := e.client.WithMaxAttempts(bucket.JobAttemptCount)
	e.executor.Spawn(func(ctx context.Context) func() {
		list, data, err := next.BuildTableList(id, e.config.MinListedTableCount)
		if err == nil {
			// Like that of a table, this PUT must not store an account again after a later owner has erased it.
			ctx = client.WithRenewingExpiry(bucket.WithPriority(ctx, bucket.PriorityCheckpoint), upload.IsOwned)
			list.ETag, err = client.Swap(ctx, id.ObjectKey(), data, "")
		}
		return func() {
			if err == nil {
				next.List = list
			} else {
				// The manifest is valid without it, only larger.
				s.endListUpload()
			}
			s.startSwap(jobs, previous, next)
		}
	})
}

// appendListUpload returns the jobs of the running commit, and the upload of its list.
func (s *Shard) appendListUpload(jobs []*job) []*job {
	if s.tableList.upload == nil {
		return jobs
	}
	return append(slices.Clip(jobs), s.tableList.upload)
}

// endListUpload abandons the list of a commit, unless that has succeeded. The next attempt builds its own.
func (s *Shard) endListUpload() {
	if upload := s.tableList.upload; upload != nil {
		s.tableList.upload = nil
		s.abandonJob(upload)
	}
}

// maybeCheckTableList follows each commit within an AuditInterval, and each new follower at once, because the next
// owner could not rebuild a list.
func (s *Shard) maybeCheckTableList(now time.Duration) {
	state, list := &s.tableList, s.manifest.List
	interval := idleListCheckInterval
	if state.checkedSequence != s.manifest.Sequence {
		interval = bucket.AuditInterval
	}
	isDue := now-state.checkedAt >= interval || !state.isCheckedForFollowers
	if list == nil || !isDue || s.loads.isNeeded || s.engine.warming.isYielding {
		return
	}
	state.checkedAt, state.checkedSequence, state.isCheckedForFollowers = now, s.manifest.Sequence, true
	client := s.engine.client.WithMaxAttempts(maxAttemptCount)
	s.engine.executor.Spawn(func(ctx context.Context) func() {
		object, err := client.Get(bucket.WithPriority(ctx, bucket.PriorityBackground),
			list.ID.ObjectKey(), bucket.Range{Length: 1})
		if err == nil && object.ETag == list.ETag {
			return nil
		}
		return func() {
			state.checkedSequence = 0
			if err == nil || errors.Is(err, bucket.ErrNotFound) {
				// A later owner may have replaced it.
				s.reloadManifest(func(failure *record.Error) { s.replaceTableList(list, failure) })
			}
		}
	})
}

func (s *Shard) replaceTableList(list *manifest.TableList, failure *record.Error) {
	if failure != nil || s.manifest.List != list || s.tableList.damaged == list {
		return
	}
	s.engine.stats.CorruptionCount++
	s.engine.config.Logger.Warn("a table list is missing or has changed, and is written again",
		"shard", s.id, "key", list.ID.ObjectKey())
	s.tableList.damaged = list
	s.enqueueEmptyCommit(func() { s.tableList.damaged = nil })
}
