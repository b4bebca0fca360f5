package integrity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// A Verifier makes up to verifyParallelism requests at once.
	verifyParallelism  = 512
	defaultBufferBytes = 512 << 20
	// A batch of shards ends once it has defaultBatchObjectCount objects, which take about 1 KB each.
	defaultBatchObjectCount = 100_000
	// maxManifestVersionCount bounds how often a Verifier follows a running owner to a newer manifest.
	maxManifestVersionCount = 16
)

// Report is the result of a Verifier.
type Report struct {
	ManifestCount, TableCount int
	// RowCount includes tombstones, replaced versions and the history.
	RowCount, StoredBytes int64
	// Orphans are listed tables that no manifest names. They are garbage or about to be committed.
	OrphanCount int
	OrphanBytes int64
	// Problems are the missing and damaged objects, as *record.Error with CodeDataCorrupt.
	Problems []error
}

// Verifier reads manifests and all of every table that they name, and changes nothing. The cluster
// may be running.
type Verifier struct {
	Client bucket.Client
	// Shards, unless nil, are the only ones to check, in ascending order. They are checked in batches.
	Shards []record.ShardID
	// BufferBytes bounds the tables in memory, and BatchObjectCount a batch. Each has a default.
	BufferBytes      int64
	BatchObjectCount int
	// With a Map, manifests get the checks of a recovery. ReadConstraints must then return the floor and log
	// end of each shard of the map, from the streams. It is called after the listing of each batch.
	Map             *clustermap.Map
	ReadConstraints func(context.Context) ([]Constraint, error)
	// CheckedBytes of TotalBytes of tables have been read. Any goroutine may load them.
	CheckedBytes, TotalBytes atomic.Int64
}

type shardCheck struct {
	// constraint has only the shard until hasConstraint.
	constraint    Constraint
	hasConstraint bool
	objects       []bucket.ObjectInfo
	manifest      *manifest.Manifest
	// manifestProblem ends the shard's check.
	manifestProblem error
	tables          map[table.ID]*tableCheck
	// unchecked has the tables of the current round.
	unchecked []*tableCheck
	// listProblems has the damaged copies of the table list checkedList. hasNewMissingList is of the current round.
	checkedList       table.ID
	listProblems      []error
	hasNewMissingList bool
}

type tableCheck struct {
	info       *table.Info
	checkpoint record.Position
	problem    *record.Error
	isMissing  bool
}

// Run performs the check. An error means that the bucket could not be read.
func (v *Verifier) Run(ctx context.Context) (report Report, err error) {
	if v.Shards == nil {
		objects, err := v.listAllObjects(ctx)
		if err != nil {
			return report, err
		}
		return report, v.checkBatch(ctx, nil, objects, &report)
	}
	var objects []bucket.ObjectInfo
	var batch []record.ShardID
	for shards := range slices.Chunk(v.Shards, min(verifyParallelism, cmp.Or(v.BatchObjectCount, verifyParallelism))) {
		listed, err := v.listObjects(ctx, len(shards), func(index int) string {
			return fmt.Sprintf("shards/%d/", shards[index])
		})
		if err != nil {
			return report, err
		}
		objects, batch = append(objects, listed...), append(batch, shards...)
		isLast := batch[len(batch)-1] == v.Shards[len(v.Shards)-1]
		if isLast || len(objects) >= cmp.Or(v.BatchObjectCount, defaultBatchObjectCount) {
			if err := v.checkBatch(ctx, batch, objects, &report); err != nil {
				return report, err
			}
			objects, batch = nil, nil
		}
	}
	return report, nil
}

// checkBatch adds to report the shards of batch, or all if that is nil. objects has their listings.
func (v *Verifier) checkBatch(
	ctx context.Context, batch []record.ShardID, objects []bucket.ObjectInfo, report *Report,
) (err error) {
	shards := groupByShard(objects)
	var constraints []Constraint
	err = v.Client.Runtime.RunParallel(ctx, 2, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			err = v.checkShards(ctx, shards.listSorted())
		} else if v.Map != nil {
			// The streams take many sequential requests, which must not queue behind those for tables.
			constraints, err = v.ReadConstraints(bucket.WithPriority(ctx, bucket.PriorityRecovery))
		}
		return err
	})
	if err == nil && v.Map != nil {
		err = v.applyConstraints(ctx, shards, slices.DeleteFunc(constraints, func(known Constraint) bool {
			_, isInBatch := slices.BinarySearch(batch, known.Shard)
			return batch != nil && !isInBatch
		}))
	}
	if err != nil {
		return err
	}
	for _, shard := range shards.listSorted() {
		report.addShard(shard)
	}
	return nil
}

// applyConstraints checks a shard again if its manifest contradicts the constraint, which may only be newer.
func (v *Verifier) applyConstraints(ctx context.Context, shards shardChecks, constraints []Constraint) error {
	for _, known := range constraints {
		needsManifest := CheckFloor(&manifest.Manifest{}, known.Floor.Position) != nil
		if needsManifest || shards[known.Shard] != nil {
			shards.getOrCreate(known.Shard).constraint = known
		}
	}
	suspects := shards.listSorted()
	err := v.Client.Runtime.RunParallel(ctx, len(suspects),
		verifyParallelism, func(ctx context.Context, index int) error {
			shard := suspects[index]
			shard.hasConstraint = true
			if shard.manifest != nil && v.checkConstraint(ctx, shard) == nil {
				suspects[index] = nil
			}
			return nil
		})
	return cmp.Or(err, v.checkShards(ctx, slices.DeleteFunc(suspects, func(shard *shardCheck) bool {
		return shard == nil
	})))
}

func (v *Verifier) checkShards(ctx context.Context, shards []*shardCheck) (err error) {
	// After a 404 the manifest is read again: only a table that it still names is lost.
	for round, pending := 0, slices.Clone(shards); len(pending) > 0 && err == nil; round++ {
		if round == maxManifestVersionCount {
			return fmt.Errorf("the tables of shard %d were replaced %d times while they were being verified",
				pending[0].constraint.Shard, round)
		}
		err = v.Client.Runtime.RunParallel(ctx, len(pending),
			verifyParallelism, func(ctx context.Context, index int) error {
				return v.checkManifest(ctx, pending[index])
			})
		if err == nil {
			err = v.checkTables(ctx, pending)
		}
		pending = slices.DeleteFunc(pending, func(shard *shardCheck) bool {
			return !shard.hasNewMissingList &&
				!slices.ContainsFunc(shard.unchecked, func(check *tableCheck) bool { return check.isMissing })
		})
	}
	return err
}

// listAllObjects divides the keys by their first digits, because the pages of one listing are sequential.
func (v *Verifier) listAllObjects(ctx context.Context) ([]bucket.ObjectInfo, error) {
	return v.listObjects(ctx, 100, func(index int) string {
		if index < 10 {
			return fmt.Sprintf("shards/%d/", index)
		}
		return fmt.Sprintf("shards/%d", index)
	})
}

func (v *Verifier) listObjects(
	ctx context.Context, prefixCount int, getPrefix func(index int) string,
) ([]bucket.ObjectInfo, error) {
	parts := make([][]bucket.ObjectInfo, prefixCount)
	err := v.Client.Runtime.RunParallel(ctx, len(parts),
		verifyParallelism, func(ctx context.Context, index int) (err error) {
			parts[index], err = v.Client.List(ctx, getPrefix(index))
			return err
		})
	return slices.Concat(parts...), err
}

type shardChecks map[record.ShardID]*shardCheck

func groupByShard(objects []bucket.ObjectInfo) shardChecks {
	shards := shardChecks{}
	for _, object := range objects {
		id, isKnown := table.ParseObjectKey(object.Key)
		if !isKnown {
			id.Shard, isKnown = manifest.ParseObjectKey(object.Key)
		}
		if marker, isMarker := manifest.ParseMarkerKey(object.Key); isMarker {
			id.Shard, isKnown = marker.Shard, true
		}
		if isKnown {
			shard := shards.getOrCreate(id.Shard)
			shard.objects = append(shard.objects, object)
		}
	}
	return shards
}

func (c shardChecks) getOrCreate(id record.ShardID) *shardCheck {
	if c[id] == nil {
		c[id] = &shardCheck{constraint: Constraint{Shard: id}, tables: map[table.ID]*tableCheck{}}
	}
	return c[id]
}

func (c shardChecks) listSorted() []*shardCheck {
	return slices.SortedFunc(maps.Values(c), func(a, b *shardCheck) int {
		return cmp.Compare(a.constraint.Shard, b.constraint.Shard)
	})
}

func (v *Verifier) checkConstraint(ctx context.Context, shard *shardCheck) error {
	return checkConstraint(ctx, v.Client, shard.manifest, v.Map.ClusterID,
		shard.constraint, func() ([]bucket.ObjectInfo, error) { return shard.objects, nil })
}

func (v *Verifier) checkManifest(ctx context.Context, shard *shardCheck) error {
	m, err := manifest.Load(ctx, v.Client, shard.constraint.Shard)
	shard.manifest, shard.manifestProblem, shard.unchecked, shard.hasNewMissingList = m, nil, nil, false
	if err == nil && shard.hasConstraint {
		err = v.checkConstraint(ctx, shard)
	}
	if record.IsCorruption(err) {
		shard.manifestProblem = err
		return nil
	} else if err != nil {
		return err
	}
	for info := range m.AllTables() {
		if shard.tables[info.ID] == nil {
			shard.tables[info.ID] = &tableCheck{info: info, checkpoint: m.Checkpoint.Position}
			shard.unchecked = append(shard.unchecked, shard.tables[info.ID])
			v.TotalBytes.Add(info.SizeBytes())
		}
	}
	return v.checkTableList(ctx, shard)
}

// checkTableList reads every copy, since a load needs only one.
func (v *Verifier) checkTableList(ctx context.Context, shard *shardCheck) error {
	list := shard.manifest.List
	if list == nil || list.ID == shard.checkedList {
		return nil
	}
	shard.checkedList, shard.listProblems = list.ID, nil
	for _, id := range list.ID.ListCopies() {
		object, err := v.Client.Get(ctx, id.ObjectKey(), bucket.Range{})
		switch {
		case errors.Is(err, bucket.ErrNotFound):
			shard.hasNewMissingList = true
		case err != nil:
			return err
		case list.IsEncodedBy(object.Data):
			continue
		default:
			err = errors.New("its content is not the expected one")
		}
		shard.listProblems = append(shard.listProblems, record.NewCorruptionError(id.ObjectKey(),
			fmt.Errorf("%w; it is a copy of a table list, which the shard's owner stores again from another", err)))
	}
	return nil
}

// checkTables reads tables of similar size together, so that their count can fill the buffer.
func (v *Verifier) checkTables(ctx context.Context, shards []*shardCheck) error {
	var bySizeClass [64][]*tableCheck
	bufferBytes := cmp.Or(v.BufferBytes, defaultBufferBytes)
	for _, shard := range shards {
		for _, check := range shard.unchecked {
			class := bits.Len64(uint64(max(check.info.SizeBytes(), bufferBytes/verifyParallelism-1)))
			bySizeClass[class] = append(bySizeClass[class], check)
		}
	}
	for class, checks := range bySizeClass {
		limit := int(min(max(bufferBytes>>class, 1), verifyParallelism))
		if err := v.Client.Runtime.RunParallel(ctx, len(checks), limit, func(ctx context.Context, index int) error {
			return v.checkTable(ctx, checks[index])
		}); err != nil {
			return err
		}
	}
	return nil
}

func (v *Verifier) checkTable(ctx context.Context, check *tableCheck) error {
	defer v.CheckedBytes.Add(check.info.SizeBytes())
	object, err := DownloadTable(ctx, v.Client, check.info)
	if err == nil {
		err = VerifyDownloadedTable(ctx, v.Client, check.info, check.checkpoint, object.Data)
	}
	check.isMissing = errors.Is(err, bucket.ErrNotFound)
	if check.isMissing {
		err = record.NewCorruptionError(check.info.ID.ObjectKey(), bucket.ErrNotFound)
	}
	if errors.As(err, &check.problem) {
		return nil
	}
	return err
}

func (r *Report) addShard(shard *shardCheck) {
	if shard.manifestProblem != nil {
		r.Problems = append(r.Problems, shard.manifestProblem)
		return
	}
	if shard.manifest.Sequence > 0 {
		r.ManifestCount++
	}
	if shard.manifest.List != nil {
		r.Problems = append(r.Problems, shard.listProblems...)
	}
	// The listing is older than the manifest, so only the GETs tell which tables are missing.
	audit := AuditTables(shard.manifest, shard.objects, ^record.Epoch(0))
	audit.Damage = nil
	for info := range shard.manifest.AllTables() {
		r.TableCount, r.RowCount, r.StoredBytes = r.TableCount+1,
			r.RowCount+info.RowCount, r.StoredBytes+info.SizeBytes()
		check := shard.tables[info.ID]
		if check.problem != nil {
			r.Problems = append(r.Problems, check.problem)
		}
		if check.isMissing {
			audit.Damage = append(audit.Damage, check.problem)
		}
	}
	if problem := audit.CheckManifest(); problem != nil {
		r.Problems = append(r.Problems, problem)
	}
	for _, id := range audit.Unreferenced {
		r.OrphanCount, r.OrphanBytes = r.OrphanCount+1, r.OrphanBytes+audit.listing[id.ObjectKey()]
	}
}
