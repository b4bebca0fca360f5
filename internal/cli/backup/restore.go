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

var errUnfinished = errors.New("the backup is unfinished; run 'qshard backup' again")

// restoreRun is the state of Restore. It builds what a cluster leaves after a clean stop, so that the
// first start is an ordinary one: manifests, tables, and the rest of the logs in a cleanly sealed stream.
// That stream belongs to a process that never existed, the initial owner.
type restoreRun struct {
	*Transfer
	marker
	// fenceETag is that of the object at the map's key, if there is one.
	markerETag, fenceETag string
	generation            *generation
	// shards has all, of which this worker restores ownShards.
	shards    []restoredShard
	ownShards []record.ShardID
	// garbage has that of all shards.
	garbage []string
}

type restoredShard struct {
	checkpoint, end record.Position
	log             []logRange
	// lossAfter, unless nil, is the last position before a possible loss.
	lossAfter *record.Position
	// lossTimeMs is that of the last loss in the backup's history, or 0.
	lossTimeMs int64
	// garbage has the tables that only the restore of another generation needed.
	garbage []string
}

// Restore makes a new cluster in the destination from the backup in the source. It takes the last
// generation that began by latestTime, or the last of all if that is zero.
func (t *Transfer) Restore(ctx context.Context, latestTime time.Time) (Result, error) {
	if err := checkAboveRevision(t.AboveRevision); err != nil {
		return Result{}, err
	}
	t.copier.probeKeys = []string{catalogKey, catalogCopyKey}
	r := &restoreRun{Transfer: t}
	c, err := r.begin(ctx, latestTime)
	if err != nil && t.Part.IsShared() {
		// Another worker of this run may have claimed the destination meanwhile.
		if found, _, loadErr := r.loadMarker(ctx); loadErr == nil && found.runID == t.Part.RunID {
			c, err = r.begin(ctx, latestTime)
		}
	}
	if err != nil {
		return Result{}, err
	}
	err = r.restoreGeneration(ctx)
	result := c.describeGeneration(r.generation)
	if missing, isUnfinished := errors.AsType[*missingPartsError](err); isUnfinished {
		result.MissingParts = missing.indexes
	} else if err != nil {
		return Result{}, r.explainFailure(ctx, err)
	}
	result.ClusterID = r.initialOwner.String()
	return result, nil
}

// begin chooses the generation and claims the destination.
func (r *restoreRun) begin(ctx context.Context, latestTime time.Time) (*catalog, error) {
	c, err := loadGenerations(ctx, r.source.WithMaxAttempts(firstAttemptCount))
	if errors.Is(err, bucket.ErrNotFound) {
		err = fmt.Errorf("the source was not written by 'qshard backup': it has no object %q", catalogKey)
	}
	if err != nil {
		return nil, err
	}
	if r.Part.IsShared() {
		if latestTime, err = r.joinGeneration(ctx, c, latestTime); err != nil {
			return nil, err
		}
	}
	if r.generation, err = r.chooseGeneration(c, latestTime); err != nil {
		return nil, err
	}
	if r.ownShards, err = r.Part.ListShards(len(r.generation.snapshotRuns), nil); err != nil {
		return nil, err
	}
	r.ShardCount.Store(int64(len(r.ownShards)))
	r.sourceClusterID, r.runNumber = c.clusterID, r.generation.runNumber
	return c, r.explainFailure(ctx, r.claimDestination(ctx))
}

func (t *Transfer) chooseGeneration(c *catalog, latestTime time.Time) (*generation, error) {
	if len(c.generations) == 0 {
		return nil, errUnfinished
	}
	for _, g := range slices.Backward(c.generations) {
		if !latestTime.IsZero() && g.getStartTime().After(latestTime) {
			continue
		}
		if g.isRebuilt() && !t.AllowsSkippedShards {
			return nil, fmt.Errorf("%s; restore it with --allow-skipped-shards, or an earlier one with --at",
				g.describeRebuild())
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
	if c, err := loadGenerations(ctx, r.source); err != nil || slices.ContainsFunc(c.generations, isRestored) {
		return fmt.Errorf("%w; 'qshard verify' on the backup names the damaged generations", failure)
	}
	return fmt.Errorf("a backup expired the generation of %s during its restore; run the restore again "+
		"for a later generation, which reuses the copied tables", formatTime(r.generation.startTimeMs))
}

func (r *restoreRun) restoreGeneration(ctx context.Context) error {
	r.shards = make([]restoredShard, len(r.generation.snapshotRuns))
	state, err := r.fenceMap(ctx)
	if err == nil && !state.isMap {
		r.fenceETag = state.etag
		state, err = r.resolveBuild(ctx, r.buildCluster(ctx))
	}
	if err != nil {
		return err
	}
	if state.clusterID != r.initialOwner.String() {
		return errors.Join(errHoldsCluster, r.destination.Delete(ctx, []string{markerKey}))
	}
	// A DELETE has no condition, and until the map exists, a later restore may need any of these tables.
	partKeys, err := r.listPartKeys(ctx, math.MaxUint64)
	if err != nil {
		return err
	}
	runIDs, err := r.listDestination(ctx, runsPrefix)
	if err != nil {
		return err
	}
	return r.destination.Delete(ctx, slices.Concat(r.garbage, partKeys, runIDs.listKeys(), []string{markerKey}))
}

func (r *restoreRun) ownsShard(shard record.ShardID) bool {
	_, isOwn := slices.BinarySearch(r.ownShards, shard)
	return isOwn
}

// resolveBuild follows buildCluster. A run that is fenced deletes its stream, which no cluster would collect.
func (r *restoreRun) resolveBuild(ctx context.Context, buildErr error) (mapState, error) {
	if buildErr == nil {
		return mapState{clusterID: r.initialOwner.String(), isMap: true}, nil
	}
	// If another run has written the map, the listings may include tables of its running cluster.
	r.garbage = nil
	state, err := r.loadMapState(ctx)
	switch {
	case err != nil || state.clusterID == "":
		return state, buildErr
	case state.clusterID != r.initialOwner.String():
		stream, err := r.listDestination(ctx, r.getStreamPrefix())
		return state, errors.Join(errRestoreSuperseded, err, r.destination.Delete(ctx, stream.listKeys()))
	case state.isMap:
		return state, nil
	}
	return state, buildErr
}

func (r *restoreRun) getStreamPrefix() string {
	return logstream.KeyPrefix + r.initialOwner.String() + "/"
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
		if r.AsStandby {
			s.convertForStandby(r.generation.timelines)
		}
		return visit(ctx, shard, s)
	})
}

// storeData stores all objects but the map.
func (r *restoreRun) storeData(ctx context.Context) error {
	if err := r.storeRunID(ctx); err != nil {
		return err
	}
	if err := r.visitSnapshots(ctx, r.restoreShard); err != nil {
		return err
	}
	for _, shard := range r.shards {
		r.garbage = append(r.garbage, shard.garbage...)
	}
	stream, err := r.restoreLogs(ctx)
	if err == nil && r.Part.IsShared() {
		err = r.finishPart(ctx)
	}
	if err != nil {
		return err
	}
	return r.finishStream(ctx, stream)
}

// buildCluster writes the map last, because nodes can start as soon as it exists.
func (r *restoreRun) buildCluster(ctx context.Context) error {
	if err := r.storeData(r.withPermit(ctx)); err != nil {
		return err
	}
	now := time.Now()
	epoch, err := chooseEpoch(r.generation, now, r.AboveRevision)
	if err != nil {
		return err
	}
	if err := r.checkMarker(ctx); err != nil {
		return err
	}
	_, err = r.destination.Swap(ctx, clustermap.Key, clustermap.Encode(r.buildMap(epoch, now)), r.fenceETag)
	return err
}

// buildMap gives each shard a configuration for its checkpoint, which is the evidence that a manifest
// exists, and one for epoch. A recovery reads streams only for a dead pair, so the initial owner has a follower.
func (r *restoreRun) buildMap(epoch record.Epoch, now time.Time) *clustermap.Map {
	m := &clustermap.Map{
		ClusterID: r.initialOwner.String(), Version: 1, Shards: make([]clustermap.Shard, len(r.shards)),
	}
	// CreatedMs stays unknown, because the history reaches back before the restore.
	m.ClusterVersion, m.EpochTimeMs = clusterversion.Newest, now.UnixMilli()
	// The initial owner is random.
	m.Timelines = r.generation.timelines.Extend(record.Timeline{FirstEpoch: epoch,
		ID: record.TimelineID(r.initialOwner)})
	m.IsRestored, m.Settings = true, r.generation.settings
	if r.AsStandby {
		m.Source.ClusterID = r.sourceClusterID
	} else {
		m.Origin = clustermap.Origin{ClusterID: r.sourceClusterID, TimeMs: now.UnixMilli(), FirstEpoch: epoch}
		m.Origin.BackupTimeMs = r.generation.startTimeMs
		for _, skipped := range r.generation.skipped {
			m.Origin.BackupTimeMs = min(m.Origin.BackupTimeMs, skipped.copyTimeMs)
		}
		for _, shard := range r.shards {
			m.Origin.LogEnds = append(m.Origin.LogEnds, shard.end)
			m.Origin.LossTimesMs = append(m.Origin.LossTimesMs, shard.lossTimeMs)
		}
	}
	replicas := [3]clustermap.Incarnation{r.initialOwner, r.initialOwner - 1}
	for _, process := range replicas[:2] {
		m.Members = append(m.Members, clustermap.Member{
			Identity: clustermap.Identity{Incarnation: process, ID: "restore-" + m.ClusterID},
			State:    clustermap.Dead, IsDraining: true, IsDecommissioned: true,
		})
	}
	m.IndexMembers()
	for index, shard := range r.shards {
		checkpointEpoch := max(shard.checkpoint.Epoch, 1)
		m.Shards[index] = clustermap.Shard{DurableEpoch: checkpointEpoch, Configs: []clustermap.Config{
			{Epoch: checkpointEpoch, Replicas: replicas, IsActive: true},
			{Epoch: epoch, Replicas: replicas, IsActive: true},
		}}
		if shard.lossAfter != nil {
			m.LossReports = append(m.LossReports, clustermap.LossReport{
				Shard: record.ShardID(index), Epoch: epoch, LastPosition: *shard.lossAfter, TimeMs: now.UnixMilli(),
			})
		}
	}
	return m
}
