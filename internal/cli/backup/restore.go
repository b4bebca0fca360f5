package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

const (
	// markerKey exists while a restore is unfinished. No node founds a cluster over an object under "shards/".
	markerKey = "shards/restore"

	// See chooseEpoch. A shard's epochs each take a map update, so they rise far slower than epochsPerSecond.
	minEpochGap     = 1 << 20
	epochsPerSecond = 2
)

var (
	markerFormat = codec.Format{Magic: "QRST", Version: 1}
	epochOrigin  = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)
)

// marker lets an interrupted restore continue with the same generation and the same new identity.
type marker struct {
	sourceClusterID string
	runNumber       uint64
	founder         clustermap.Incarnation
}

// restoreRun is the state of Restore. It builds what a cluster leaves after a clean stop, so that the
// first start is an ordinary one: manifests, tables, and the rest of the logs in a cleanly sealed stream.
// That stream belongs to a process that never existed, the founder.
type restoreRun struct {
	*Transfer
	marker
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
	if err := r.begin(ctx, c, latestTime); err != nil {
		return Result{}, err
	}
	r.shards = make([]restoredShard, len(r.generation.snapshotRuns))
	t.ShardCount.Store(int64(len(r.shards)))
	existing, err := clustermap.Load(ctx, t.destination)
	if errors.Is(err, bucket.ErrNotFound) {
		existing, err = r.buildCluster(ctx)
	}
	if err != nil {
		return Result{}, err
	}
	if existing.ClusterID != r.founder.String() {
		return Result{}, errHoldsCluster
	}
	return Result{existing.ClusterID, r.generation.getStartTime(), c.listTimes()}, t.destination.Delete(ctx, []string{markerKey})
}

// begin chooses the generation, unless an unfinished restore has.
func (r *restoreRun) begin(ctx context.Context, c *catalog, latestTime time.Time) error {
	eligible := slices.DeleteFunc(slices.Clone(c.generations), func(g generation) bool { return !latestTime.IsZero() && g.getStartTime().After(latestTime) })
	switch {
	case len(c.generations) == 0:
		return errors.New("the backup is unfinished; run 'qshard backup' again")
	case len(eligible) == 0:
		return fmt.Errorf("no generation of the backup began by %s; the oldest began at %s",
			latestTime.Format(time.RFC3339Nano), c.generations[0].getStartTime().Format(time.RFC3339Nano))
	}
	r.generation = &eligible[len(eligible)-1]
	object, err := r.destination.WithMaxAttempts(firstAttemptCount).Get(ctx, markerKey, bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) {
		return r.createMarker(ctx, c.clusterID)
	}
	if err == nil {
		r.marker, err = decodeObject(markerKey, object.Data, markerFormat, func(d *codec.Decoder) marker {
			return marker{d.ReadString(), d.ReadUvarint(), clustermap.Incarnation(d.ReadUint64())}
		})
	}
	if err != nil {
		return err
	}
	index := slices.IndexFunc(eligible, func(g generation) bool { return g.runNumber == r.runNumber })
	if r.sourceClusterID != c.clusterID || index < 0 || !latestTime.IsZero() && index != len(eligible)-1 {
		return errors.New("the destination holds an unfinished restore of another backup or generation; empty it, or use another prefix")
	}
	r.generation = &eligible[index]
	return nil
}

func (r *restoreRun) createMarker(ctx context.Context, sourceClusterID string) error {
	if err := r.checkEmptyDestination(ctx); err != nil {
		return err
	}
	r.marker = marker{sourceClusterID, r.generation.runNumber, clustermap.Incarnation(rand.Uint64() | 3)}
	data := codec.AppendUvarint(codec.AppendBytes(markerFormat.Begin(nil), sourceClusterID), r.runNumber)
	return r.destination.Create(ctx, markerKey, markerFormat.End(codec.AppendUint64(data, uint64(r.founder)), 0))
}

// buildCluster writes the map last, because nodes can start as soon as it exists.
func (r *restoreRun) buildCluster(ctx context.Context) (none clustermap.Stored, _ error) {
	if err := r.runtime.RunParallel(ctx, len(r.shards), parallelGroupCount*parallelShardCount, func(ctx context.Context, index int) error {
		return r.restoreShard(ctx, record.ShardID(index))
	}); err != nil {
		return none, err
	}
	if err := r.restoreLogs(ctx); err != nil {
		return none, err
	}
	epoch, err := chooseEpoch(r.generation, time.Now())
	if err != nil {
		return none, err
	}
	return clustermap.Swap(ctx, r.destination, r.buildMap(epoch), "")
}

func (r *restoreRun) restoreShard(ctx context.Context, shard record.ShardID) error {
	s, err := loadSnapshot(ctx, r.source, r.sourceClusterID, shard, r.generation.snapshotRuns[shard])
	if err == nil && s.manifest.Sequence > 0 {
		err = r.restoreTables(ctx, s.manifest)
	}
	if err == nil {
		r.shards[shard] = restoredShard{max(s.manifest.Checkpoint.Position.Epoch, 1), s.log}
		r.DoneShardCount.Add(1)
	}
	return err
}

func (r *restoreRun) restoreTables(ctx context.Context, m *manifest.Manifest) error {
	present, err := r.listDestination(ctx, getShardPrefix(m.Shard))
	if err != nil {
		return err
	}
	for _, sizeBytes := range present {
		r.countReused(sizeBytes)
	}
	missingKey, err := r.copyTables(ctx, m, present)
	if missingKey != "" {
		return record.NewCorruptionError(missingKey, bucket.ErrNotFound)
	}
	if err != nil || present[manifest.GetObjectKey(m.Shard)] > 0 {
		return err
	}
	m.ClusterID = r.founder.String()
	return r.createObject(ctx, manifest.GetObjectKey(m.Shard), m.Encode())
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
			stream.AddRun(record.ShardID(shard), stored.end)
			ranges = append(ranges, stored)
		}
	}
	if err := r.runtime.RunParallel(ctx, len(ranges), parallelShardCount, func(ctx context.Context, index int) error {
		key, shard := stream.DescribeRun(index)
		if present[key] > 0 {
			r.countReused(present[key])
			return nil
		}
		return r.copyObject(ctx, key, maxLogObjectBytes, func() ([]byte, error) {
			run, err := loadLog(ctx, r.source, r.sourceClusterID, shard, ranges[index])
			return stream.EncodeRun(index, run), err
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
	replicas := [3]clustermap.Incarnation{r.founder, r.founder - 1}
	for _, process := range replicas[:2] {
		m.Members = append(m.Members, clustermap.Member{
			Identity: clustermap.Identity{Incarnation: process, ID: "restore-" + m.ClusterID}, State: clustermap.Dead, IsDraining: true, IsDecommissioned: true,
		})
	}
	m.IndexMembers()
	for index, shard := range r.shards {
		m.Shards[index] = clustermap.Shard{DurableEpoch: shard.checkpointEpoch, Configs: []clustermap.Config{
			{Epoch: shard.checkpointEpoch, Replicas: replicas, IsActive: true}, {Epoch: epoch, Replicas: replicas, IsActive: true},
		}}
	}
	return m
}

// chooseEpoch returns an epoch above those that the source has used since g, whatever the clock says.
// It also follows the clock, so that it is above those of a cluster that an earlier restore made.
func chooseEpoch(g *generation, now time.Time) (record.Epoch, error) {
	countSince := func(start time.Time) int64 { return max(now.Sub(start).Milliseconds(), 0) * epochsPerSecond / 1000 }
	epoch := max(int64(g.maxEpoch)+minEpochGap+countSince(g.getStartTime()), countSince(epochOrigin))
	if epoch > math.MaxUint32-minEpochGap {
		return 0, fmt.Errorf("the new epoch would be %d, the limit is %d; check this machine's clock", epoch, math.MaxUint32-minEpochGap)
	}
	return record.Epoch(epoch), nil
}
