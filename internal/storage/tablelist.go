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
	mirror                verifiedMirror
}

// verifiedMirror is the last mirror whose content was read. A store may give equal objects different ETags.
type verifiedMirror struct {
	id   table.ID
	etag string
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

// lacksMirror reports whether list, which may be nil, is from before the upgrade to cluster version 6.
func (s *Shard) lacksMirror(list *manifest.TableList) bool {
	return list != nil && !list.ID.HasMirror() && s.engine.GetClusterVersion() >= clusterversion.V6
}

// startCommit stores a new table list if next needs one, and then swaps the manifest.
func (s *Shard) startCommit(jobs []*job, previous, next *manifest.Manifest) {
	e, state := s.engine, &s.tableList
	if next.List == state.damaged || s.lacksMirror(next.List) {
		next.List = nil
	}
	if !next.ReviewTableList(e.config.MinListedTableCount) || e.GetClusterVersion() < clusterversion.V5 {
		s.startSwap(jobs, previous, next)
		return
	}
	e.tableCount++
	id := table.ID{Shard: s.id, Epoch: next.Epoch, Number: table.FirstListNumber + e.tableCount}
	if e.GetClusterVersion() >= clusterversion.V6 {
		id.Number = table.FirstMirroredListNumber + e.tableCount
	}
	copies, upload := id.ListCopies(), s.newJob(pipeline.Pipeline{})
	state.upload, upload.finish = upload, func(error) {}
	for _, copyID := range copies {
		upload.BeginUpload(copyID)
	}
	client := e.client.WithMaxAttempts(bucket.JobAttemptCount)
	e.executor.Spawn(func(ctx context.Context) func() {
		list, data, err := next.BuildTableList(id, e.config.MinListedTableCount)
		if err == nil {
			// Like that of a table, this PUT must not store an account again after a later owner has erased it.
			ctx = client.WithRenewingExpiry(bucket.WithPriority(ctx, bucket.PriorityCheckpoint), upload.IsOwned)
			etags := make([]string, len(copies))
			err = client.Runtime.RunParallel(ctx, len(copies), len(copies),
				func(ctx context.Context, index int) (err error) {
					etags[index], err = client.Swap(ctx, copies[index].ObjectKey(), data, "")
					return err
				})
			list.ETag = etags[0]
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
// owner could not rebuild a list without an intact copy.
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
	if s.lacksMirror(list) {
		s.enqueueEmptyCommit(func() {})
		return
	}
	client, mirror := s.engine.client.WithMaxAttempts(maxAttemptCount), state.mirror
	s.engine.executor.Spawn(func(ctx context.Context) func() {
		isIntact, err := checkTableList(bucket.WithPriority(ctx, bucket.PriorityBackground), client, list, &mirror)
		return func() {
			if state.mirror = mirror; isIntact {
				return
			}
			state.checkedSequence = 0
			if err == nil || errors.Is(err, bucket.ErrNotFound) {
				// A later owner may have replaced it.
				s.reloadManifest(func(failure *record.Error) { s.replaceTableList(list, failure) })
			}
		}
	})
}

// checkTableList reports whether the bucket has list and any mirror of it unchanged. It updates mirror.
func checkTableList(
	ctx context.Context, client bucket.Client, list *manifest.TableList, mirror *verifiedMirror,
) (isIntact bool, err error) {
	object, err := client.Get(ctx, list.ID.ObjectKey(), bucket.Range{Length: 1})
	if isIntact = err == nil && object.ETag == list.ETag; !isIntact || !list.ID.HasMirror() {
		return isIntact, err
	}
	id := list.ID.GetMirror()
	object, err = client.Get(ctx, id.ObjectKey(), bucket.Range{Length: 1})
	if err != nil || object.ETag == list.ETag || *mirror == (verifiedMirror{id, object.ETag}) {
		return err == nil, err
	}
	object, err = client.Get(ctx, id.ObjectKey(), bucket.Range{})
	if isIntact = err == nil && list.IsEncodedBy(object.Data); isIntact {
		*mirror = verifiedMirror{id, object.ETag}
	}
	return isIntact, err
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
