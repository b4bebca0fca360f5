package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/integrity"
)

// Report is the result of Verify. Each object counts once, however many generations share it.
type Report struct {
	GenerationCount                                           int
	SnapshotCount, TableCount, RowCount, TableBytes, LogCount atomic.Int64
	Problems                                                  []error
}

// damagedObject is an object that the snapshots of snapshotRuns need.
type damagedObject struct {
	cause        error
	shard        record.ShardID
	snapshotRuns []uint64
}

// verifyRun is the state of Verify.
type verifyRun struct {
	*Transfer
	Report
	catalog *catalog

	mutex  sync.Mutex
	damage map[string]damagedObject
}

// Verify reads and checks every object of the generations in the source, or those of t.Part or onlyShard. It
// returns bucket.ErrNotFound if the source has no catalog.
func (t *Transfer) Verify(ctx context.Context, onlyShard *record.ShardID) (*Report, error) {
	c, err := loadGenerations(ctx, t.source.WithMaxAttempts(firstAttemptCount))
	switch {
	case record.IsCorruption(err):
		return &Report{Problems: []error{err}}, nil
	case err != nil:
		return nil, err
	case len(c.generations) == 0:
		return &Report{Problems: []error{errUnfinished}}, nil
	}
	shards, err := t.Part.ListShards(len(c.generations[0].snapshotRuns), onlyShard)
	if err != nil {
		return nil, err
	}
	t.ShardCount.Store(int64(len(shards)))
	r := &verifyRun{Transfer: t, catalog: c, damage: map[string]damagedObject{}}
	err = t.runtime.RunParallel(ctx, len(shards), parallelShardCount, func(ctx context.Context, index int) error {
		return r.verifyShard(ctx, shards[index])
	})
	if err != nil {
		return nil, err
	}
	// A backup may have expired generations meanwhile, whose objects are rightly missing.
	later, err := loadGenerations(ctx, t.source)
	if err != nil {
		return nil, err
	}
	r.GenerationCount = len(c.generations)
	// A backup of the previous release has no copy.
	copied, _, copyErr := loadCatalogObject(ctx, t.source, catalogCopyKey)
	if lastRun := c.generations[len(c.generations)-1].runNumber; copyErr == nil && copied.runCount < lastRun {
		copyErr = record.NewCorruptionError(catalogCopyKey,
			fmt.Errorf("it lacks run %d, which an earlier release made; run 'qshard backup' again", lastRun))
	}
	for _, err := range []error{c.damage, copyErr} {
		if record.IsCorruption(err) {
			r.Problems = append(r.Problems, err)
		} else if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
	}
	r.addProblems(later.generations, shards)
	return &r.Report, nil
}

// VerifyLogs returns the damage of each of a cluster's shards whose flushed log does not lead
// from its checkpoint to its durable epoch. That is all that shows the loss of a whole stream.
func (t *Transfer) VerifyLogs(ctx context.Context, m *clustermap.Map, shards []record.ShardID) ([]error, error) {
	r := &backupRun{Transfer: t, shards: shards}
	r.next.snapshotRuns = make([]uint64, len(m.Shards))
	r.visitShard = func(ctx context.Context, log *flushedLog) ([]string, error) {
		stored, err := integrity.ReadManifest(ctx, t.source, m.ClusterID, log.Constraint)
		if err == nil {
			_, err = log.assembleTail(stored.Checkpoint.Position)
		}
		if err == nil {
			r.next.snapshotRuns[log.Shard] = 1
		}
		return nil, err
	}
	err := r.copyShards(ctx, m)
	var problems []error
	for _, shard := range slices.Sorted(maps.Keys(r.damage)) {
		problems = append(problems, fmt.Errorf("shard %d: %w", shard, r.damage[shard]))
	}
	return problems, err
}

func (r *verifyRun) addProblems(generations []generation, shards []record.ShardID) {
	for _, key := range slices.Sorted(maps.Keys(r.damage)) {
		object := r.damage[key]
		var names []string
		for _, g := range generations {
			if slices.Contains(object.snapshotRuns, g.snapshotRuns[object.shard]) {
				names = append(names, formatTime(g.startTimeMs))
			}
		}
		if len(names) > 0 {
			problem := fmt.Errorf("%w; needed by the generations of %s", object.cause, strings.Join(names, ", "))
			r.Problems = append(r.Problems, problem)
		}
	}
	for _, g := range generations {
		for _, skipped := range g.skipped {
			if !g.isRebuilt() && slices.Contains(shards, skipped.shard) {
				r.Problems = append(r.Problems,
					fmt.Errorf("in the generation of %s, %v", formatTime(g.startTimeMs), skipped))
			}
		}
	}
}

func (r *verifyRun) verifyShard(ctx context.Context, shard record.ShardID) error {
	var runNumbers []uint64
	for _, g := range r.catalog.generations {
		if g.snapshotRuns[shard] != 0 {
			runNumbers = append(runNumbers, g.snapshotRuns[shard])
		}
	}
	results := map[string]error{}
	for _, runNumber := range slices.Compact(runNumbers) {
		keys := []string{getSnapshotKey(shard, runNumber)}
		s, err := loadSnapshot(ctx, r.source, r.catalog.clusterID, shard, runNumber)
		results[keys[0]] = err
		if err == nil {
			r.SnapshotCount.Add(1)
			keys, err = append(keys, s.listKeys()...), r.verifyObjects(ctx, s, results)
		}
		if err != nil && !record.IsCorruption(err) {
			return err
		}
		r.mutex.Lock()
		for _, key := range keys {
			if results[key] != nil {
				r.damage[key] = damagedObject{results[key], shard, append(r.damage[key].snapshotRuns, runNumber)}
			}
		}
		r.mutex.Unlock()
	}
	r.DoneShardCount.Add(1)
	return nil
}

// verifyObjects adds to results the damage, or nil, of each object of s that it lacks.
func (r *verifyRun) verifyObjects(ctx context.Context, s *snapshot, results map[string]error) error {
	objects := slices.DeleteFunc(s.listObjects(), func(object snapshotObject) bool {
		_, isChecked := results[object.key]
		return isChecked
	})
	checks, err := r.checkObjects(ctx, r.source, s, objects, nil)
	for index, object := range objects {
		results[object.key] = checks[index].damage
		if object.table == nil {
			r.LogCount.Add(1)
			continue
		}
		r.TableCount.Add(1)
		r.RowCount.Add(object.table.RowCount)
		r.TableBytes.Add(object.table.SizeBytes())
	}
	return err
}
