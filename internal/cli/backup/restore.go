package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// minEpochSkip is the least by which chooseEpoch raises the epochs.
const minEpochSkip = 1 << 20

var errUnfinished = errors.New("the backup is unfinished; run 'qshard backup' again")

// restoreRun is the state of Restore. It builds what a cluster leaves after a clean stop, so that the
// first start is an ordinary one: manifests, tables, and the rest of the logs in a cleanly sealed stream.
// That stream belongs to a process that never existed, the founder.
type restoreRun struct {
	*Transfer
	marker
	markerETag string
	generation *generation
	shards     []restoredShard
}

type restoredShard struct {
	checkpointEpoch record.Epoch
	log             []logRange
}

// Restore makes a new cluster in the destination from the backup in the source. It takes the last
// generation that began by latestTime, or the last of all if that is zero.
func (t *Transfer) Restore(ctx context.Context, latestTime time.Time) (Result, error) {
	c, err := loadCatalog(ctx, t.source.WithMaxAttempts(firstAttemptCount))
	if errors.Is(err, bucket.ErrNotFound) {
		err = fmt.Errorf("the source was not written by 'qshard backup': it has no object %q", catalogKey)
	}
	if err != nil {
		return Result{}, err
	}
	r := &restoreRun{Transfer: t}
	r.generation, err = t.chooseGeneration(c, latestTime)
	if err != nil {
		return Result{}, err
	}
	if err := r.restoreGeneration(ctx, c.clusterID); err != nil {
		return Result{}, r.explainFailure(ctx, err)
	}
	result := c.describeGeneration(r.generation)
	result.ClusterID = r.founder.String()
	return result, nil
}

func (t *Transfer) chooseGeneration(c *catalog, latestTime time.Time) (*generation, error) {
	if len(c.generations) == 0 {
		return nil, errUnfinished
	}
	for _, g := range slices.Backward(c.generations) {
		if !latestTime.IsZero() && g.getStartTime().After(latestTime) {
			continue
		}
		if len(g.skipped) > 0 && !t.AllowsSkippedShards {
			return nil, fmt.Errorf(
				"the generation of %s skipped %d of %d shards: %v; restore it with --allow-skipped-shards",
				formatTime(g.startTimeMs), len(g.skipped), len(g.snapshotRuns), g.skipped[0])
		}
		return &g, nil
	}
	return nil, fmt.Errorf("no generation of the backup began by %s; the oldest began at %s",
		latestTime.Format(time.RFC3339Nano), formatTime(c.generations[0].startTimeMs))
}

// explainFailure tells the objects of an expired generation from lost ones.
func (r *restoreRun) explainFailure(ctx context.Context, failure error) error {
	if !record.IsCorruption(failure) {
		return failure
	}
	isRestored := func(g generation) bool { return g.runNumber == r.generation.runNumber }
	if c, err := loadCatalog(ctx, r.source); err != nil || slices.ContainsFunc(c.generations, isRestored) {
		return fmt.Errorf("%w; 'qshard verify' on the backup names the damaged generations", failure)
	}
	return fmt.Errorf("a backup expired the generation of %s during its restore; run the restore again "+
		"for a later generation, which reuses the copied tables", formatTime(r.generation.startTimeMs))
}

func (r *restoreRun) restoreGeneration(ctx context.Context, sourceClusterID string) error {
	if err := r.claimDestination(ctx, sourceClusterID); err != nil {
		return err
	}
	r.shards = make([]restoredShard, len(r.generation.snapshotRuns))
	r.ShardCount.Store(int64(len(r.shards)))
	existing, err := clustermap.Load(ctx, r.destination)
	if errors.Is(err, bucket.ErrNotFound) {
		existing, err = r.buildCluster(ctx)
	}
	if err != nil {
		return err
	}
	if existing.ClusterID != r.founder.String() {
		return errHoldsCluster
	}
	return r.destination.Delete(ctx, []string{markerKey})
}

// visitSnapshots calls visit for all shards in parallel. One without a snapshot gets an empty one.
func (r *restoreRun) visitSnapshots(
	ctx context.Context, visit func(context.Context, record.ShardID, *snapshot) error,
) error {
	const parallelCount = parallelGroupCount * parallelShardCount
	runs := r.generation.snapshotRuns
	return r.runtime.RunParallel(ctx, len(runs), parallelCount, func(ctx context.Context, index int) error {
		shard := record.ShardID(index)
		if runs[shard] == 0 {
			return visit(ctx, shard, &snapshot{manifest: &manifest.Manifest{Shard: shard}})
		}
		s, err := loadSnapshot(ctx, r.source, r.sourceClusterID, shard, runs[shard])
		if err != nil {
			return err
		}
		return visit(ctx, shard, s)
	})
}

// buildCluster writes the map last, because nodes can start as soon as it exists.
func (r *restoreRun) buildCluster(ctx context.Context) (none clustermap.Stored, _ error) {
	if err := r.visitSnapshots(ctx, r.restoreShard); err != nil {
		return none, err
	}
	if err := r.restoreLogs(ctx); err != nil {
		return none, err
	}
	epoch, err := chooseEpoch(r.generation, time.Now())
	if err != nil {
		return none, err
	}
	if err := r.checkMarker(ctx); err != nil {
		return none, err
	}
	return clustermap.Swap(ctx, r.destination, r.buildMap(epoch), "")
}

func (r *restoreRun) restoreShard(ctx context.Context, shard record.ShardID, s *snapshot) error {
	if s.manifest.Sequence > 0 {
		if err := r.restoreTables(ctx, s.manifest); err != nil {
			return err
		}
	}
	r.shards[shard] = restoredShard{max(s.manifest.Checkpoint.Position.Epoch, 1), s.log}
	r.DoneShardCount.Add(1)
	return nil
}

func (r *restoreRun) restoreTables(ctx context.Context, m *manifest.Manifest) error {
	listed, err := r.listDestination(ctx, getShardPrefix(m.Shard))
	if err != nil {
		return err
	}
	intact := listing{}
	for info := range m.AllTables() {
		if object := listed[info.ID.ObjectKey()]; object.SizeBytes == info.SizeBytes() {
			intact[object.Key] = object
			r.countReused(object.SizeBytes)
		}
	}
	missingKey, err := r.copyTables(ctx, m, listed, intact)
	if err != nil {
		return err
	}
	if missingKey != "" {
		return record.NewCorruptionError(missingKey, bucket.ErrNotFound)
	}
	m.ClusterID = r.founder.String()
	key := manifest.GetObjectKey(m.Shard)
	if listed.has(key) {
		existing, err := manifest.Load(ctx, r.destination, m.Shard)
		if err != nil || existing.ClusterID == m.ClusterID {
			return err
		}
		// It is a late PUT of the restore of another generation, unless that has superseded this one.
		if err := r.checkMarker(ctx); err != nil {
			return err
		}
	}
	_, err = r.storeObject(ctx, key, m.Encode(), listed[key].ETag)
	return err
}

// restoreLogs makes each log object one segment of the founder's stream.
func (r *restoreRun) restoreLogs(ctx context.Context) error {
	present, err := r.listDestination(ctx, logstream.KeyPrefix)
	if err != nil {
		return err
	}
	stream := logstream.Plan{ID: r.founder}
	var ranges []logRange
	for shard := range r.shards {
		for _, stored := range r.shards[shard].log {
			stream.AddFragment(record.ShardID(shard), stored.end)
			ranges = append(ranges, stored)
		}
	}
	if err := r.runtime.RunParallel(ctx, len(ranges), parallelShardCount, func(ctx context.Context, index int) error {
		key, shard := stream.DescribeFragment(index)
		if present.has(key) {
			r.countReused(present[key].SizeBytes)
			return nil
		}
		return r.withBuffer(ctx, maxLogObjectBytes, func() error {
			fragment, err := loadLog(ctx, r.source, r.sourceClusterID, shard, ranges[index])
			if err == nil {
				_, err = r.storeObject(ctx, key, stream.EncodeFragment(index, fragment), "")
			}
			return err
		})
	}); err != nil {
		return err
	}
	return stream.Finish(ctx, r.destination)
}

// buildMap gives each shard a configuration for its checkpoint, which is the evidence that a manifest
// exists, and one for epoch. A recovery reads streams only for a dead pair, so the founder has a follower.
func (r *restoreRun) buildMap(epoch record.Epoch) *clustermap.Map {
	m := &clustermap.Map{ClusterID: r.founder.String(), Version: 1, Shards: make([]clustermap.Shard, len(r.shards))}
	// CreatedMs stays unknown, because the history reaches back before the restore.
	m.ClusterVersion, m.EpochTimeMs = clusterversion.Newest, time.Now().UnixMilli()
	replicas := [3]clustermap.Incarnation{r.founder, r.founder - 1}
	for _, process := range replicas[:2] {
		m.Members = append(m.Members, clustermap.Member{
			Identity: clustermap.Identity{Incarnation: process, ID: "restore-" + m.ClusterID},
			State:    clustermap.Dead, IsDraining: true, IsDecommissioned: true,
		})
	}
	m.IndexMembers()
	for index, shard := range r.shards {
		m.Shards[index] = clustermap.Shard{DurableEpoch: shard.checkpointEpoch, Configs: []clustermap.Config{
			{Epoch: shard.checkpointEpoch, Replicas: replicas, IsActive: true},
			{Epoch: epoch, Replicas: replicas, IsActive: true},
		}}
	}
	return m
}

// chooseEpoch returns an epoch above those that the source has used since g, whatever the clock says.
// It also follows the clock, so that it is above those of a cluster that an earlier restore made.
func chooseEpoch(g *generation, now time.Time) (record.Epoch, error) {
	epoch := int64(g.maxEpoch) + minEpochSkip + clustermap.CountEpochs(g.getStartTime(), now)
	epoch = max(epoch, clustermap.CountEpochs(clustermap.EpochOrigin, now))
	if epoch > math.MaxUint32-minEpochSkip {
		return 0, fmt.Errorf("the new epoch would be %d, the limit is %d; check this machine's clock",
			epoch, math.MaxUint32-minEpochSkip)
	}
	return record.Epoch(epoch), nil
}
