package backup

import (
	"cmp"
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
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

var errUnfinished = errors.New("the backup is unfinished; run 'qshard backup' again")

// restoreRun is the state of Restore. It builds what a cluster leaves after a clean stop, so that the
// first start is an ordinary one: manifests, tables, and the rest of the logs in a cleanly sealed stream.
// That stream belongs to a process that never existed, the founder.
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
	checkpoint record.Position
	log        []logRange
	// lossAfter, unless nil, is the last position before a possible loss.
	lossAfter *record.Position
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
	result.ClusterID = r.founder.String()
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
	if state.clusterID != r.founder.String() {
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
		return mapState{clusterID: r.founder.String(), isMap: true}, nil
	}
	// If another run has written the map, the listings may include tables of its running cluster.
	r.garbage = nil
	state, err := r.loadMapState(ctx)
	switch {
	case err != nil || state.clusterID == "":
		return state, buildErr
	case state.clusterID != r.founder.String():
		stream, err := r.listDestination(ctx, r.getStreamPrefix())
		return state, errors.Join(errRestoreSuperseded, err, r.destination.Delete(ctx, stream.listKeys()))
	case state.isMap:
		return state, nil
	}
	return state, buildErr
}

func (r *restoreRun) getStreamPrefix() string { return logstream.KeyPrefix + r.founder.String() + "/" }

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

// buildCluster writes the map last, because nodes can start as soon as it exists.
func (r *restoreRun) buildCluster(ctx context.Context) error {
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
	if err := r.finishStream(ctx, stream); err != nil {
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

func (r *restoreRun) restoreShard(ctx context.Context, shard record.ShardID, s *snapshot) error {
	r.shards[shard] = restoredShard{checkpoint: s.manifest.Checkpoint.Position, log: s.log}
	if hasLongLog(s) {
		r.shards[shard] = restoredShard{checkpoint: s.getEnd()}
	}
	if s.mayLackWrites {
		r.shards[shard].lossAfter = new(s.getEnd())
	}
	if !r.ownsShard(shard) {
		return nil
	}
	if (r.isTakeover || hasLongLog(s)) && s.manifest.Sequence == 0 {
		// In a takeover, an empty manifest replaces that of the other restore, or fails its late PUT.
		s.manifest.Epoch, s.manifest.Sequence = 1, 1
	}
	if s.manifest.Sequence > 0 {
		err := r.restoreTables(ctx, s)
		for isConflict(err) {
			err = r.restoreTables(ctx, s)
		}
		if err != nil {
			return err
		}
	}
	r.DoneShardCount.Add(1)
	return nil
}

// hasLongLog reports whether the log of s becomes tables. A recovery holds a shard's whole log, and the smallest
// node has room for one object of it.
func hasLongLog(s *snapshot) bool { return len(s.log) > 1 }

// restoreTables stores the tables of s, and then its manifest.
func (r *restoreRun) restoreTables(ctx context.Context, s *snapshot) error {
	m := s.manifest
	listed, err := r.listUnfenced(ctx, getShardPrefix(m.Shard))
	if err != nil {
		return err
	}
	m.ClusterID = r.founder.String()
	key, isStored := manifest.GetObjectKey(m.Shard), false
	if listed.has(key) {
		existing, err := manifest.Load(ctx, r.destination, m.Shard)
		if err != nil {
			return err
		}
		isStored = existing.ClusterID == m.ClusterID
	}
	checks, err := loadChecks(ctx, r.source, m.Shard)
	if err != nil {
		return err
	}
	intact, err := r.listReusableTables(ctx, m, listed, checks.objects, isStored)
	if err != nil {
		return err
	}
	missingKey, err := r.copyTables(ctx, m, checks.objects, listed, intact)
	if err != nil {
		return err
	}
	if missingKey != "" {
		return record.NewCorruptionError(missingKey, bucket.ErrNotFound)
	}
	if hasLongLog(s) {
		if m, err = r.checkpointLog(ctx, s, listed, intact); err != nil {
			return err
		}
	}
	if !isStored {
		_, err = r.storeObject(ctx, key, m.Encode(), listed[key].ETag)
	}
	r.shards[m.Shard].garbage = slices.DeleteFunc(listed.listKeys(), func(listedKey string) bool {
		_, isTable := table.ParseObjectKey(listedKey)
		return !isTable || intact.has(listedKey)
	})
	return err
}

// checkpointLog stores the log of s as tables, adds them to intact, and returns the manifest that names them.
func (r *restoreRun) checkpointLog(
	ctx context.Context, s *snapshot, listed, intact listing,
) (*manifest.Manifest, error) {
	checkpointer := storage.Checkpointer{
		Manifest: s.manifest, UntimedEndUs: r.generation.getStartTime().UnixMicro(),
		// The founder is random, so no other restore and no table of the source has these numbers.
		LastTableNumber: uint64(r.founder) >> 1,
		StoreTable: func(info *table.Info, data []byte) (err error) {
			key := info.ID.ObjectKey()
			if listed[key].SizeBytes == info.SizeBytes() {
				intact[key] = listed[key]
				r.countReused(info.SizeBytes())
			} else {
				intact[key], err = r.storeObject(ctx, key, data, listed[key].ETag)
			}
			return err
		},
	}
	for _, stored := range s.log {
		// The entries' index and tables take about as much again.
		if err := r.withBuffer(ctx, 2*maxLogObjectBytes, func() error {
			fragment, err := loadLog(ctx, r.source, r.sourceClusterID, s.manifest.Shard, stored)
			if err != nil {
				return err
			}
			previous := checkpointer.Manifest.Checkpoint.Position
			rest, isLinked := cutFragment(fragment, previous)
			if !isLinked {
				return record.NewCorruptionError(stored.getKey(s.manifest.Shard),
					fmt.Errorf("it does not continue the log at revision %v", previous))
			}
			return checkpointer.AddEntries(rest.Entries)
		}); err != nil {
			return nil, err
		}
	}
	return checkpointer.Manifest, nil
}

// listReusableTables returns the intact tables of m that an earlier run has left. Until the manifest isStored, one
// may be a copy that the server has not confirmed. After a takeover, it may also be from a discarded history of the
// cluster, with other content under the same key, and no fence covers the replacement of a table.
func (r *restoreRun) listReusableTables(
	ctx context.Context, m *manifest.Manifest, listed, checked listing, isStored bool,
) (listing, error) {
	s, intact := &snapshot{manifest: m}, listing{}
	var unproven []snapshotObject
	for _, object := range s.listObjects() {
		found := listed[object.key]
		verified, isVerified := checked.findVerified(object)
		if found.SizeBytes == object.table.SizeBytes() &&
			(isStored || isVerified && found.ETag != "" && found.ETag == verified.ETag) {
			intact[object.key] = found
		} else if listed.has(object.key) && !isStored {
			unproven = append(unproven, object)
		}
	}
	results, err := r.checkObjects(ctx, r.destination, s, unproven, checked)
	if err != nil {
		return nil, err
	}
	for index, object := range unproven {
		if cause := results[index].damage; cause == nil {
			intact[object.key] = listed[object.key]
		} else if r.isTakeover {
			return nil, fmt.Errorf("another restore has left other content in the destination; empty it, "+
				"or use another prefix: %s", record.ConvertError(cause).Message)
		}
	}
	for _, object := range intact {
		r.countReused(object.SizeBytes)
	}
	return intact, nil
}

// listUnfenced lists objects that this run may replace: none belongs to a later founder or a running cluster.
func (r *restoreRun) listUnfenced(ctx context.Context, prefix string) (listing, error) {
	listed, err := r.listDestination(ctx, prefix)
	if err != nil || len(listed) == 0 {
		return listed, err
	}
	if state, err := r.loadMapState(ctx); err != nil || state.etag != r.fenceETag {
		return nil, cmp.Or(err, errRestoreSuperseded)
	}
	return listed, r.checkMarker(ctx)
}

// restoreLogs makes each log object one segment of the founder's stream, and stores those of r.ownShards.
func (r *restoreRun) restoreLogs(ctx context.Context) (logstream.Plan, error) {
	stream := logstream.Plan{ID: r.founder, TimeMs: r.generation.startTimeMs}
	present, err := r.listUnfenced(ctx, logstream.KeyPrefix)
	if err != nil {
		return stream, err
	}
	// The founders of the other streams are fenced, and no later restore has their IDs.
	garbage := slices.DeleteFunc(present.listKeys(), func(key string) bool {
		founder, _, isSlot := logstream.ParseSlotKey(key)
		return !isSlot || founder == r.founder
	})
	if err := r.destination.Delete(ctx, garbage); err != nil {
		return stream, err
	}
	var ranges []logRange
	for shard := range r.shards {
		for _, stored := range r.shards[shard].log {
			stream.AddFragment(record.ShardID(shard), stored.end)
			ranges = append(ranges, stored)
		}
	}
	err = r.runtime.RunParallel(ctx, len(ranges), parallelShardCount, func(ctx context.Context, index int) error {
		key, shard := stream.DescribeFragment(index)
		if !r.ownsShard(shard) {
			return nil
		}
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
	})
	return stream, err
}

func (r *restoreRun) finishStream(ctx context.Context, stream logstream.Plan) error {
	withCheckpoints := stream
	for shard := range r.shards {
		withCheckpoints.AddCheckpoint(record.ShardID(shard), r.shards[shard].checkpoint)
	}
	err := withCheckpoints.Finish(ctx, r.destination)
	if isConflict(err) {
		// An interrupted run of an earlier release has stored the last segment without them, and without a time.
		stream.TimeMs = 0
		return stream.Finish(ctx, r.destination)
	}
	return err
}

// buildMap gives each shard a configuration for its checkpoint, which is the evidence that a manifest
// exists, and one for epoch. A recovery reads streams only for a dead pair, so the founder has a follower.
func (r *restoreRun) buildMap(epoch record.Epoch, now time.Time) *clustermap.Map {
	m := &clustermap.Map{ClusterID: r.founder.String(), Version: 1, Shards: make([]clustermap.Shard, len(r.shards))}
	// CreatedMs stays unknown, because the history reaches back before the restore.
	m.ClusterVersion, m.EpochTimeMs = clusterversion.Newest, now.UnixMilli()
	// The founder is random.
	m.Timelines = r.generation.timelines.Extend(record.Timeline{FirstEpoch: epoch, ID: record.TimelineID(r.founder)})
	m.IsRestored, m.Settings = true, r.generation.settings
	if r.AsStandby {
		m.Source.ClusterID = r.sourceClusterID
	}
	replicas := [3]clustermap.Incarnation{r.founder, r.founder - 1}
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
