package backup

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// markerKey exists while a restore is unfinished. No node founds a cluster over an object under "shards/".
const markerKey = "shards/restore"

var (
	markerFormat = codec.Format{Magic: "QRST", Version: 1}

	errRestoreSuperseded = errors.New("another restore to this destination has begun, and continues this one")
)

// marker lets an interrupted restore continue with the same new identity.
type marker struct {
	sourceClusterID string
	// runNumber is the generation's, or 0 while the objects of an abandoned one are being deleted.
	runNumber uint64
	founder   clustermap.Incarnation
}

// claimDestination sets r.marker, which is that of an unfinished restore of r.generation if there is one.
func (r *restoreRun) claimDestination(ctx context.Context, sourceClusterID string) error {
	object, err := r.destination.WithMaxAttempts(firstAttemptCount).Get(ctx, markerKey, bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) {
		if err := r.checkEmptyDestination(ctx); err != nil {
			return err
		}
		r.sourceClusterID = sourceClusterID
		return r.storeMarker(ctx, r.generation.runNumber)
	}
	if err != nil {
		return err
	}
	r.markerETag = object.ETag
	r.marker, err = decodeObject(markerKey, object.Data, markerFormat, func(d *codec.Decoder) marker {
		return marker{d.ReadString(), d.ReadUvarint(), clustermap.Incarnation(d.ReadUint64())}
	})
	switch {
	case err != nil:
		return err
	case r.sourceClusterID != sourceClusterID:
		return errors.New(
			"the destination holds an unfinished restore of another cluster; empty it, or use another prefix")
	case r.runNumber != r.generation.runNumber:
		return r.changeGeneration(ctx)
	}
	return nil
}

// storeMarker chooses a new founder.
func (r *restoreRun) storeMarker(ctx context.Context, runNumber uint64) (err error) {
	r.runNumber, r.founder = runNumber, clustermap.Incarnation(rand.Uint64()|3)
	data := codec.AppendUvarint(codec.AppendBytes(markerFormat.Begin(nil), r.sourceClusterID), runNumber)
	data = markerFormat.End(codec.AppendUint64(data, uint64(r.founder)), 0)
	r.markerETag, err = r.destination.Swap(ctx, markerKey, data, r.markerETag)
	return err
}

// checkMarker fails if another restore has replaced or deleted the marker.
func (r *restoreRun) checkMarker(ctx context.Context) error {
	object, err := r.destination.Get(ctx, markerKey, bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) || err == nil && object.ETag != r.markerETag {
		return errRestoreSuperseded
	}
	return err
}

// changeGeneration fences the unfinished restore of another generation, and deletes all that it wrote
// but the tables that r.generation has too.
func (r *restoreRun) changeGeneration(ctx context.Context) error {
	if err := r.storeMarker(ctx, 0); err != nil {
		return err
	}
	garbage, err := r.listDestination(ctx, "")
	if err != nil {
		return err
	}
	// Without a map after the listing, no listed object is a running cluster's.
	_, err = r.destination.Get(ctx, clustermap.Key, bucket.Range{Length: 1})
	if err == nil {
		return errors.Join(errHoldsCluster, r.destination.Delete(ctx, []string{markerKey}))
	}
	if !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	delete(garbage, markerKey)
	var mutex sync.Mutex
	err = r.visitSnapshots(ctx, func(_ context.Context, _ record.ShardID, s *snapshot) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, key := range s.listKeys() {
			delete(garbage, key)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := r.destination.Delete(ctx, slices.Collect(maps.Keys(garbage))); err != nil {
		return err
	}
	return r.storeMarker(ctx, r.generation.runNumber)
}
