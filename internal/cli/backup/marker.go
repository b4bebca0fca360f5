package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// markerKey exists while a restore is unfinished. No node founds a cluster over an object under "shards/".
const markerKey = "shards/restore"

var (
	markerFormat = codec.Format{Magic: "QRST", Version: 1}

	errRestoreSuperseded = errors.New("another restore to this destination has begun, and continues this one")
)

// marker lets an interrupted restore continue with the same new identity. All runs with one initial owner write
// the same objects.
type marker struct {
	sourceClusterID string
	runNumber       uint64
	initialOwner    clustermap.Incarnation
	// digest identifies the generation. runNumber does not, because each backup numbers its runs from 1.
	digest string
	// isTakeover says that the restore of another generation has written to the destination, and may still run.
	isTakeover bool
	// runID and arguments are those of the workers, if there are several.
	runID, arguments string
}

func (m *marker) encode() []byte {
	data := codec.AppendUvarint(codec.AppendBytes(markerFormat.Begin(nil), m.sourceClusterID), m.runNumber)
	data = codec.AppendBytes(codec.AppendUint64(data, uint64(m.initialOwner)), m.digest)
	data = codec.AppendBool(data, m.isTakeover)
	if m.runID != "" {
		data = codec.AppendBytes(codec.AppendBytes(data, m.runID), m.arguments)
	}
	return markerFormat.End(data, 0)
}

func decodeMarker(d *codec.Decoder) marker {
	m := marker{
		sourceClusterID: d.ReadString(), runNumber: d.ReadUvarint(),
		initialOwner: clustermap.Incarnation(d.ReadUint64()),
	}
	if d.Len() > 0 {
		m.digest, m.isTakeover = d.ReadString(), d.ReadBool()
	}
	if d.Len() > 0 {
		m.runID, m.arguments = d.ReadString(), d.ReadString()
	}
	return m
}

// computeDigest hashes the start time and the snapshots of r.generation.
func (r *restoreRun) computeDigest(ctx context.Context) (string, error) {
	digests := make([]byte, len(r.generation.snapshotRuns)*sha256.Size)
	err := r.visitSnapshots(ctx, func(_ context.Context, shard record.ShardID, s *snapshot) error {
		digest := sha256.Sum256(s.encode())
		copy(digests[int(shard)*sha256.Size:], digest[:])
		return nil
	})
	digest := sha256.Sum256(codec.AppendUint64(digests, uint64(r.generation.startTimeMs)))
	return string(digest[:]), err
}

func (r *restoreRun) loadMarker(ctx context.Context) (found marker, etag string, _ error) {
	object, err := r.destination.WithMaxAttempts(firstAttemptCount).Get(ctx, markerKey, bucket.Range{})
	if err == nil {
		found, err = decodeObject(markerKey, object.Data, markerFormat, decodeMarker)
	}
	return found, object.ETag, err
}

// claimDestination sets r.marker, which is that of an unfinished restore of r.generation if there is one.
func (r *restoreRun) claimDestination(ctx context.Context) (err error) {
	if r.digest, err = r.computeDigest(ctx); err != nil {
		return err
	}
	found, etag, err := r.loadMarker(ctx)
	hasMarker := err == nil
	if errors.Is(err, bucket.ErrNotFound) {
		err = r.checkEmptyDestination(ctx)
	}
	isResumed := found.digest == r.digest
	if err == nil && hasMarker && found.digest == "" && found.runNumber == r.runNumber {
		isResumed, err = r.isRestoredBy(ctx, found.initialOwner)
	}
	switch {
	case err != nil:
		return err
	case hasMarker && found.sourceClusterID != r.sourceClusterID:
		return errors.New(
			"the destination holds an unfinished restore of another cluster; empty it, or use another prefix")
	case r.runID != "" && found.runID == r.runID && !isResumed:
		return r.newGenerationError()
	case found.runID != r.runID:
		if err := r.checkRunIsNew(ctx); err != nil {
			return err
		}
	}
	if err := r.maybeCheckDestination(ctx); err != nil {
		return err
	}
	switch {
	case !isResumed:
		r.initialOwner, r.isTakeover = clustermap.Incarnation(rand.Uint64()|3), hasMarker
	case r.runID == "":
		r.marker, r.markerETag = found, etag
		return nil
	case r.runID == found.runID:
		ownArguments := r.arguments
		r.marker, r.markerETag = found, etag
		return r.Part.checkArguments(found.arguments, ownArguments)
	default:
		r.initialOwner, r.isTakeover = found.initialOwner, found.isTakeover
	}
	r.markerETag, err = r.destination.Swap(ctx, markerKey, r.encode(), etag)
	if isConflict(err) {
		return errRestoreSuperseded
	}
	return err
}

// isRestoredBy reports whether initialOwner has written a map, and each of its shards ends where that of r.generation
// does. That identifies the generation for the markers of earlier releases, which have no digest.
func (r *restoreRun) isRestoredBy(ctx context.Context, initialOwner clustermap.Incarnation) (bool, error) {
	state, err := r.loadMapState(ctx)
	if err != nil || !state.isMap || state.clusterID != initialOwner.String() {
		return false, err
	}
	report, err := logstream.Verify(ctx, r.destination, nil)
	if err != nil || len(report.Problems) > 0 {
		return false, err
	}
	logEnds := map[record.ShardID]record.Position{}
	for _, stream := range report.Streams {
		for _, extent := range stream.Extents {
			if stream.ID == initialOwner {
				logEnds[extent.Shard] = extent.End
			}
		}
	}
	var isDifferent atomic.Bool
	err = r.visitSnapshots(ctx, func(ctx context.Context, shard record.ShardID, s *snapshot) error {
		m, err := manifest.Load(ctx, r.destination, shard)
		if err == nil && record.MaxPosition(m.Checkpoint.Position, logEnds[shard]) != s.getEnd() {
			isDifferent.Store(true)
		}
		return err
	})
	return !isDifferent.Load(), err
}

// checkMarker fails if another restore has replaced or deleted the marker. Otherwise, nothing that was
// read or listed before the call belongs to a later initial owner.
func (r *restoreRun) checkMarker(ctx context.Context) error {
	object, err := r.destination.Get(ctx, markerKey, bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) || err == nil && object.ETag != r.markerETag {
		return errRestoreSuperseded
	}
	return err
}

// mapState describes the object at the map's key: a map, a fence, or with the zero value none.
type mapState struct {
	clusterID, etag string
	isMap           bool
}

func (r *restoreRun) loadMapState(ctx context.Context) (mapState, error) {
	object, err := r.destination.Get(ctx, clustermap.Key, bucket.Range{})
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return mapState{}, nil
	case err != nil:
		return mapState{}, err
	case bytes.HasPrefix(object.Data, []byte(markerFormat.Magic)):
		fence, err := decodeObject(clustermap.Key, object.Data, markerFormat, decodeMarker)
		return mapState{clusterID: fence.initialOwner.String(), etag: object.ETag}, err
	}
	stored, err := clustermap.NewStored(object)
	if err != nil {
		return mapState{}, err
	}
	return mapState{clusterID: stored.ClusterID, etag: object.ETag, isMap: true}, nil
}

// fenceMap precedes any change to another restore's objects. That restore may be paused just before its PUT
// of the map, which only another object at that key can fail. The fence is a copy of the marker.
func (r *restoreRun) fenceMap(ctx context.Context) (mapState, error) {
	for {
		state, err := r.loadMapState(ctx)
		if err != nil || state.isMap {
			return state, err
		}
		if err := r.checkMarker(ctx); err != nil || !r.isTakeover || state.clusterID == r.initialOwner.String() {
			return state, err
		}
		if _, err := r.destination.Swap(ctx, clustermap.Key, r.encode(), state.etag); err != nil && !isConflict(err) {
			return state, err
		}
	}
}
