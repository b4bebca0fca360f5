// Package integrity checks a shard's stored objects against each other, and changes none.
//
// A manifest, or its absence, is believed only if it agrees with everything else in the bucket:
//
//  1. it belongs to this cluster;
//  2. its epoch is one that the map has activated, and so none that a cold start has skipped;
//  3. its checkpoint reaches the shard's floor, so the log continues where it ends, and that floor is not lost;
//  4. no later version has replaced its tables.
//
// Such a manifest loses nothing, even if it is not the newest. Recoveries, owners, backups and
// a Verifier share these checks. All of it is task code.
package integrity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// maxParallelGetCount bounds the unreferenced tables that one check reads at once.
const maxParallelGetCount = 16

// Constraint is what a recovery knows about a shard before it reads the manifest.
type Constraint struct {
	Shard record.ShardID
	// Epoch is the last active one.
	Epoch record.Epoch
	Floor record.Floor
	// LogEnd is the highest position among the answers and streams.
	LogEnd       record.Position
	AbsentBounds AbsentBounds
	// AreOrphansCovered is the result of Orphans.AreCoveredBy during this recovery.
	AreOrphansCovered bool
}

// AbsentBounds has, for each epoch whose owner's stream shows no flush, the key of that stream's bound.
type AbsentBounds map[record.Epoch]string

// AddStream notes that the stream of process has neither a segment nor the bound boundKey.
func (a *AbsentBounds) AddStream(shard *clustermap.Shard, process clustermap.Incarnation, boundKey string) {
	if *a == nil {
		*a = AbsentBounds{}
	}
	for _, config := range shard.Configs {
		if config.Owner() == process {
			(*a)[config.Epoch] = boundKey
		}
	}
}

// checkManifest fails if m shows that such a stream is lost: an owner checkpoints its entries only after their flush.
func (a *AbsentBounds) checkManifest(m *manifest.Manifest) error {
	if key, isAbsent := (*a)[m.Epoch]; isAbsent && m.Checkpoint.Position.Epoch == m.Epoch {
		return record.NewCorruptionError(key, fmt.Errorf(
			"either it or all segments of its stream are missing, because %s shows a flush there",
			manifest.GetObjectKey(m.Shard)))
	}
	return nil
}

// Orphans describes the tables of a shard without a manifest, which an interrupted first checkpoint leaves.
type Orphans struct {
	// isListed is false if the shard has a manifest, or a request has failed.
	isListed bool
	// revision is a lower bound on their highest revision, and zero without tables.
	revision record.Position
}

// AreCoveredBy reports whether the orphans are known, and agree with a log that ends at logEnd. That replaces the
// listing of a later ReadManifest, because the log of a later table is still in the streams, or below their floor.
func (o Orphans) AreCoveredBy(logEnd record.Position) bool {
	return o.isListed && !o.revision.IsAfter(logEnd)
}

// ListOrphans lists the tables of shard, unless it has a manifest.
func ListOrphans(ctx context.Context, client bucket.Client, shard record.ShardID) (orphans Orphans, hasManifest bool) {
	m, err := manifest.LoadHeader(ctx, client, shard)
	if err != nil || m.Sequence > 0 {
		return Orphans{}, err == nil
	}
	objects, err := client.List(ctx, table.GetKeyPrefix(shard))
	if err != nil {
		return Orphans{}, false
	}
	revision, _, err := AuditTables(m, objects, math.MaxUint32).findHighestRevision(ctx, client)
	return Orphans{err == nil, revision}, false
}

// ReadManifest reads a shard's manifest and checks it against constraint.
func ReadManifest(
	ctx context.Context, client bucket.Client, clusterID string, constraint Constraint,
) (*manifest.Manifest, error) {
	return readManifest(ctx, client, clusterID, constraint, manifest.Load)
}

// ReadCheckpoint is ReadManifest without the GET of a table list, unless the checks need the tables.
func ReadCheckpoint(
	ctx context.Context, client bucket.Client, clusterID string, constraint Constraint,
) (record.Checkpoint, error) {
	load := manifest.LoadHeader
	if constraint.Floor.IsPartial {
		load = manifest.Load
	}
	m, err := readManifest(ctx, client, clusterID, constraint, load)
	if err != nil {
		return record.Checkpoint{}, err
	}
	return m.Checkpoint, nil
}

func readManifest(
	ctx context.Context, client bucket.Client, clusterID string, constraint Constraint,
	load func(context.Context, bucket.Client, record.ShardID) (*manifest.Manifest, error),
) (*manifest.Manifest, error) {
	m, err := load(ctx, client, constraint.Shard)
	if err != nil {
		return nil, err
	}
	err = checkConstraint(ctx, client, m, clusterID, constraint, func() ([]bucket.ObjectInfo, error) {
		objects, err := client.List(ctx, table.GetKeyPrefix(m.Shard))
		if damage := AuditTables(m, objects, constraint.Epoch).CheckManifest(); err == nil && damage != nil {
			return nil, damage
		}
		return objects, err
	})
	if record.IsCorruption(err) {
		// The listing contradicts the manifest only if no owner has replaced that meanwhile.
		if later, laterErr := manifest.LoadHeader(ctx, client, m.Shard); laterErr == nil && later.ETag != m.ETag {
			return readManifest(ctx, client, clusterID, constraint, load)
		}
	}
	return m, err
}

// checkConstraint applies rules 1 to 3. It calls listTables only where a manifest is absent, or format
// version 1 has stored no floor or cluster ID.
func checkConstraint(
	ctx context.Context, client bucket.Client, m *manifest.Manifest, clusterID string, constraint Constraint,
	listTables func() ([]bucket.ObjectInfo, error),
) error {
	err := cmp.Or(CheckOrigin(ctx, client, m, clusterID, constraint.Epoch), CheckFloor(m, constraint.Floor.Position),
		constraint.AbsentBounds.checkManifest(m))
	if err != nil ||
		!constraint.Floor.IsPartial && (m.ClusterID != "" || m.Sequence == 0 && constraint.AreOrphansCovered) {
		return err
	}
	objects, err := listTables()
	if err != nil {
		return err
	}
	return AuditTables(m, objects, constraint.Epoch).checkLogEnd(ctx, client, constraint.LogEnd)
}

func NewManifestError(m *manifest.Manifest, format string, arguments ...any) *record.Error {
	state := fmt.Sprintf("version %d ends at revision %s", m.Sequence, m.Checkpoint.Position)
	if m.Sequence == 0 {
		state = "it is missing"
	}
	return record.NewCorruptionError(manifest.GetObjectKey(m.Shard),
		fmt.Errorf("%s, but %s", state, fmt.Sprintf(format, arguments...)))
}

// CheckOrigin applies rules 1 and 2. The map has activated knownEpoch, and is read only for a higher one.
func CheckOrigin(
	ctx context.Context, client bucket.Client, m *manifest.Manifest, clusterID string, knownEpoch record.Epoch,
) error {
	if m.ClusterID != "" && m.ClusterID != clusterID {
		return NewManifestError(m, "it belongs to cluster %q, not to cluster %q", m.ClusterID, clusterID)
	}
	if m.Epoch <= knownEpoch {
		return nil
	}
	current, err := clustermap.Load(ctx, client)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		// That is a fault of the map, and no reason to suspect the manifest's fence.
		return nil
	case err == nil && int(m.Shard) < len(current.Shards) && m.Epoch > current.Shards[m.Shard].GetLastActive().Epoch:
		return NewManifestError(m, "its epoch %d is newer than the shard's in object %s", m.Epoch, clustermap.Key)
	}
	return err
}

// CheckFloor applies rule 3.
func CheckFloor(m *manifest.Manifest, floor record.Position) error {
	// The start of the first epoch precedes every entry, like the zero position.
	if floor.IsAfter(record.MaxPosition(m.Checkpoint.Position, record.Position{Epoch: 1})) {
		return NewManifestError(m, "the log through revision %s was dropped because a manifest covered it", floor)
	}
	return nil
}

// TableAudit compares a manifest with a later listing of its shard's tables.
type TableAudit struct {
	manifest *manifest.Manifest
	// Damage names the manifest's tables that are missing or have another size.
	Damage       []*record.Error
	hasWrongSize bool
	// hasEndedMerge says that the damage includes all that the end of one of the manifest's merges would delete.
	hasEndedMerge bool
	Unreferenced  []table.ID
	// MissingList is the manifest's table list, if the listing lacks it or its mirror. Its holder can store it again.
	MissingList *manifest.TableList
	// Markers has the listing's markers.
	Markers []manifest.Marker
	// listing has the unreferenced tables, and those of another size.
	listing bucket.Listing
}

// AuditTables ignores unreferenced tables above maxEpoch. Its damage and its later markers count only if the manifest
// is unchanged afterwards, because another owner may have replaced the tables.
func AuditTables(m *manifest.Manifest, objects []bucket.ObjectInfo, maxEpoch record.Epoch) *TableAudit {
	audit := &TableAudit{manifest: m, listing: bucket.Listing{}}
	var missingCopies []table.ID
	if m.List != nil {
		missingCopies = m.List.ID.ListCopies()
	}
	unconfirmed := map[table.ID]*table.Info{}
	for info := range m.AllTables() {
		unconfirmed[info.ID] = info
	}
	for _, object := range objects {
		id, isTable := table.ParseObjectKey(object.Key)
		info := unconfirmed[id]
		switch {
		case !isTable:
			if marker, isMarker := manifest.ParseMarkerKey(object.Key); isMarker {
				audit.Markers = append(audit.Markers, marker)
			}
		case slices.Contains(missingCopies, id):
			missingCopies = slices.DeleteFunc(missingCopies, func(other table.ID) bool { return other == id })
		case info != nil && info.SizeBytes() == object.SizeBytes:
			delete(unconfirmed, id)
		default:
			audit.listing[object.Key] = object.SizeBytes
			if info == nil && id.Epoch <= maxEpoch {
				audit.Unreferenced = append(audit.Unreferenced, id)
			}
		}
	}
	if len(missingCopies) > 0 {
		audit.MissingList = m.List
	}
	if len(unconfirmed) == 0 {
		return audit
	}
	for info := range m.AllTables() {
		if unconfirmed[info.ID] != nil {
			err := audit.listing.CheckObject(info.ID.ObjectKey(), info.SizeBytes())
			audit.Damage = append(audit.Damage, record.NewCorruptionError(info.ID.ObjectKey(), err))
			audit.hasWrongSize = audit.hasWrongSize || !errors.Is(err, bucket.ErrNotFound)
		}
	}
	audit.hasEndedMerge = slices.ContainsFunc(m.Merges, func(merge manifest.Merge) bool {
		return lacksAllInputs(m, merge, unconfirmed)
	})
	return audit
}

// lacksAllInputs is the only sign of a later version if the last range of merge had no output. One missing table is
// more likely lost.
func lacksAllInputs(m *manifest.Manifest, merge manifest.Merge, missing map[table.ID]*table.Info) bool {
	retained := map[table.ID]bool{}
	for _, info := range m.History.ListTables() {
		retained[info.ID] = true
	}
	inputs := slices.DeleteFunc(slices.Concat(m.Runs[merge.Start:merge.End]...),
		func(info *table.Info) bool { return retained[info.ID] })
	isStored := func(info *table.Info) bool { return missing[info.ID] == nil }
	return len(inputs) > 1 && !slices.ContainsFunc(inputs, isStored)
}

// HasLaterMarker reports whether a later version than the manifest may have deleted tables.
func (a *TableAudit) HasLaterMarker() bool {
	own := a.manifest.GetMarker()
	return slices.ContainsFunc(a.Markers, func(marker manifest.Marker) bool { return marker.Compare(own) > 0 })
}

// CheckManifest applies rule 4. A manifest of format version 1 names no cluster, so a table of
// another size may mean that the manifest is the foreign object.
func (a *TableAudit) CheckManifest() *record.Error {
	switch index := slices.IndexFunc(a.Unreferenced, a.mayReplaceTables); {
	case a.HasLaterMarker() && index >= 0:
		// The tables may all exist, while a DELETE of them is in flight.
		return NewManifestError(a.manifest, "it is an old version: %s shows a later one, and it does not name %s",
			slices.MaxFunc(a.Markers, manifest.Marker.Compare).ObjectKey(), a.Unreferenced[index].ObjectKey())
	case len(a.Markers) > 0 && !a.HasLaterMarker() && a.manifest.ClusterID != "":
		// A later version would have deleted these markers with the tables, so the bucket has lost what is missing.
	case len(a.Damage) > 0 && index >= 0:
		return NewManifestError(a.manifest,
			"it may be an old version: it needs %s, which is missing or damaged, and does not name %s",
			a.Damage[0].ObjectKey, a.Unreferenced[index].ObjectKey())
	case a.hasEndedMerge:
		return NewManifestError(a.manifest,
			"it may be an old version: all inputs of an unfinished merge are missing or damaged, among %d such tables",
			len(a.Damage))
	case a.hasWrongSize && a.manifest.ClusterID == "":
		return NewManifestError(a.manifest, "it does not match %s", a.Damage[0].Message)
	}
	return nil
}

// mayReplaceTables reports whether a later version can have put id instead of the manifest's tables. Such a
// version adds no table of an earlier epoch, and a checkpoint replaces none.
func (a *TableAudit) mayReplaceTables(id table.ID) bool {
	return a.manifest.ClusterID == "" || id.Epoch >= a.manifest.Epoch && id.Number < table.FirstCheckpointNumber
}

// checkLogEnd stands in for a floor. A table holds only durable entries, so the manifest or the log
// must have those of every unreferenced one.
func (a *TableAudit) checkLogEnd(ctx context.Context, client bucket.Client, logEnd record.Position) error {
	revision, key, err := a.findHighestRevision(ctx, client)
	if revision.IsAfter(record.MaxPosition(logEnd, a.manifest.Checkpoint.Position)) {
		return NewManifestError(a.manifest, "%s holds entries beyond the end of the log", key)
	}
	return err
}

// findHighestRevision returns the highest readRevisionBound of the unreferenced tables that it could read, and its key.
func (a *TableAudit) findHighestRevision(
	ctx context.Context, client bucket.Client,
) (highest record.Position, highestKey string, err error) {
	revisions := make([]record.Position, len(a.Unreferenced))
	err = client.Runtime.RunParallel(ctx, len(a.Unreferenced),
		maxParallelGetCount, func(ctx context.Context, index int) error {
			if a.Unreferenced[index].IsList() {
				return nil
			}
			key := a.Unreferenced[index].ObjectKey()
			revision, err := readRevisionBound(ctx, client, key, a.listing[key])
			if err == nil {
				revisions[index] = revision
			}
			return err
		})
	for index, revision := range revisions {
		if revision.IsAfter(highest) {
			highest, highestKey = revision, a.Unreferenced[index].ObjectKey()
		}
	}
	return highest, highestKey, err
}

// readRevisionBound returns a lower bound on the highest revision in a table that no manifest describes.
func readRevisionBound(
	ctx context.Context, client bucket.Client, key string, sizeBytes int64,
) (record.Position, error) {
	revision, err := table.ReadVersion1Revision(sizeBytes, func(offset, length int64) ([]byte, error) {
		object, err := client.Get(ctx, key, bucket.Range{Offset: offset, Length: length})
		return object.Data, err
	})
	if errors.Is(err, bucket.ErrNotFound) {
		err = nil
	}
	return record.MaxPosition(revision, record.Position{Epoch: 1, Index: 1}), err
}
