package storage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// A Verifier makes up to verifyParallelism requests at once, for up to verifyBufferBytes of tables.
	verifyParallelism = 512
	verifyBufferBytes = 512 << 20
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
	// Shard, unless nil, is the only shard to check.
	Shard *record.ShardID
	// With a Map, manifests get the checks of a recovery. ReadEvidence must then return the floor and log
	// end of each shard of the map, from the streams. It is called between the listing and the manifests.
	Map          *clustermap.Map
	ReadEvidence func(context.Context) ([]Evidence, error)
	// CheckedBytes of TotalBytes of tables have been read. Any goroutine may load them.
	CheckedBytes, TotalBytes atomic.Int64
}

// Verify checks the manifests and tables of all shards against each other.
func Verify(ctx context.Context, client bucket.Client) (Report, error) {
	return (&Verifier{Client: client}).Run(ctx)
}

type shardCheck struct {
	evidence Evidence
	objects  []bucket.ObjectInfo
	manifest *manifest.Manifest
	// manifestProblem ends the shard's check.
	manifestProblem error
	tables          map[table.ID]*tableCheck
	// unchecked has the tables of the current round.
	unchecked []*tableCheck
}

type tableCheck struct {
	info       *table.Info
	checkpoint record.Position
	problem    *record.Error
	isMissing  bool
}

// Run performs the check. An error means that the bucket could not be read.
func (v *Verifier) Run(ctx context.Context) (report Report, err error) {
	shards, err := v.listShards(ctx)
	// After a 404 the manifest is read again: only a table that it still names is lost.
	for round, pending := 0, slices.Clone(shards); len(pending) > 0 && err == nil; round++ {
		if round == maxManifestVersionCount {
			return report, fmt.Errorf("the tables of shard %d were replaced %d times while they were being verified", pending[0].evidence.Shard, round)
		}
		err = v.Client.Runtime.RunParallel(ctx, len(pending), verifyParallelism, func(ctx context.Context, index int) error {
			return v.checkManifest(ctx, pending[index])
		})
		if err == nil {
			err = v.checkTables(ctx, pending)
		}
		pending = slices.DeleteFunc(pending, func(shard *shardCheck) bool {
			return !slices.ContainsFunc(shard.unchecked, func(check *tableCheck) bool { return check.isMissing })
		})
	}
	for index := 0; index < len(shards) && err == nil; index++ {
		report.addShard(shards[index])
	}
	return report, err
}

// listObjects divides the keys by their first digits, because the pages of one listing are sequential.
func (v *Verifier) listObjects(ctx context.Context) ([]bucket.ObjectInfo, error) {
	if v.Shard != nil {
		return v.Client.List(ctx, fmt.Sprintf("shards/%d/", *v.Shard))
	}
	parts := make([][]bucket.ObjectInfo, 100)
	err := v.Client.Runtime.RunParallel(ctx, len(parts), verifyParallelism, func(ctx context.Context, index int) (err error) {
		prefix := fmt.Sprintf("shards/%d/", index)
		if index >= 10 {
			prefix = strings.TrimSuffix(prefix, "/")
		}
		parts[index], err = v.Client.List(ctx, prefix)
		return err
	})
	return slices.Concat(parts...), err
}

// listShards returns, in order, the shards that have an object or should have a manifest.
func (v *Verifier) listShards(ctx context.Context) (shards []*shardCheck, err error) {
	objects, err := v.listObjects(ctx)
	byShard := map[record.ShardID][]bucket.ObjectInfo{}
	for _, object := range objects {
		if id, isTable := table.ParseObjectKey(object.Key); isTable {
			byShard[id.Shard] = append(byShard[id.Shard], object)
		} else if shard, isManifest := manifest.ParseObjectKey(object.Key); isManifest {
			byShard[shard] = append(byShard[shard], object)
		}
	}
	var evidence []Evidence
	if err == nil && v.Map != nil {
		evidence, err = v.ReadEvidence(ctx)
	}
	for _, known := range evidence {
		needsManifest := checkFloor(&manifest.Manifest{}, known.Floor.Position) != nil
		if needsManifest && byShard[known.Shard] == nil && (v.Shard == nil || *v.Shard == known.Shard) {
			byShard[known.Shard] = nil
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		check := &shardCheck{evidence: Evidence{Shard: shard}, objects: byShard[shard], tables: map[table.ID]*tableCheck{}}
		if int(shard) < len(evidence) {
			check.evidence = evidence[shard]
		}
		shards = append(shards, check)
	}
	return shards, err
}

func (v *Verifier) checkManifest(ctx context.Context, shard *shardCheck) error {
	m, err := manifest.Load(ctx, v.Client, shard.evidence.Shard)
	if err == nil && v.Map != nil {
		err = checkEvidence(ctx, v.Client, m, v.Map.ClusterID, shard.evidence, func() ([]bucket.ObjectInfo, error) { return shard.objects, nil })
	}
	if shard.manifest, shard.unchecked = m, nil; isCorruption(err) {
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
	return nil
}

// checkTables reads tables of similar size together, so that their count can fill the buffer.
func (v *Verifier) checkTables(ctx context.Context, shards []*shardCheck) error {
	var bySizeClass [64][]*tableCheck
	for _, shard := range shards {
		for _, check := range shard.unchecked {
			class := bits.Len64(uint64(max(check.info.SizeBytes(), verifyBufferBytes/verifyParallelism-1)))
			bySizeClass[class] = append(bySizeClass[class], check)
		}
	}
	for class, checks := range bySizeClass {
		limit := min(max(verifyBufferBytes>>class, 1), verifyParallelism)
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
	_, err := ReadTable(ctx, v.Client, check.info, check.checkpoint)
	if check.isMissing = errors.Is(err, bucket.ErrNotFound); check.isMissing {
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
	// The listing is older than the manifest, so only the GETs tell which tables are missing.
	audit := auditTables(shard.manifest, shard.objects, ^record.Epoch(0))
	audit.damage = nil
	for info := range shard.manifest.AllTables() {
		r.TableCount, r.RowCount, r.StoredBytes = r.TableCount+1, r.RowCount+info.RowCount, r.StoredBytes+info.SizeBytes()
		check := shard.tables[info.ID]
		if check.problem != nil {
			r.Problems = append(r.Problems, check.problem)
		}
		if check.isMissing {
			audit.damage = append(audit.damage, check.problem)
		}
	}
	if problem := audit.checkManifest(); problem != nil {
		r.Problems = append(r.Problems, problem)
	}
	for _, id := range audit.unreferenced {
		r.OrphanCount, r.OrphanBytes = r.OrphanCount+1, r.OrphanBytes+audit.listing[id.ObjectKey()]
	}
}
