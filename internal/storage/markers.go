package storage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/garbage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// markerState tracks a shard's objects of the type manifest.Marker.
type markerState struct {
	// stored has those that this ownership has listed or stored, and has not deleted, in ascending order.
	stored []manifest.Marker
	// isStoringFirst and retryAt belong to maybeStoreFirstMarker.
	isStoringFirst bool
	retryAt        time.Duration
}

func (state *markerState) addMarkers(markers ...manifest.Marker) {
	state.stored = slices.Compact(slices.SortedFunc(slices.Values(append(state.stored, markers...)),
		manifest.Marker.Compare))
}

func storeMarker(ctx context.Context, client bucket.Client, marker manifest.Marker) error {
	err := client.Create(bucket.WithPriority(ctx, bucket.PriorityCheckpoint), marker.ObjectKey(), marker.Encode())
	if _, exists := errors.AsType[*bucket.ConflictError](err); exists {
		return nil
	}
	return err
}

// maybeStoreFirstMarker runs beside a shard's first merge. Without any marker, the next owner could not tell an orphan
// of that merge from the output of a lost version.
func (s *Shard) maybeStoreFirstMarker(now time.Duration) {
	e, state := s.engine, &s.markers
	if s.compactions.runningCount == 0 || len(state.stored) > 0 || state.isStoringFirst || now < state.retryAt ||
		s.collection.needsAudit || e.GetClusterVersion() < clusterversion.V6 {
		return
	}
	state.isStoringFirst = true
	client, marker := e.client.WithMaxAttempts(bucket.JobAttemptCount), s.manifest.GetMarker()
	e.executor.Spawn(func(ctx context.Context) func() {
		err := storeMarker(ctx, client, marker)
		return func() {
			state.isStoringFirst, state.retryAt = false, e.executor.Now()+failureDelay
			if err == nil {
				state.addMarkers(marker)
			}
		}
	})
}

// deletionGuard is the garbage.Guard of one DELETE. It stores the marker, and only then confirms the manifest. So
// either this owner notices a rollback and deletes nothing, or the owner that loads the old version lists the marker.
type deletionGuard struct {
	shard  *Shard
	marker manifest.Marker
	// epoch is that of the ownership, and etag that of the manifest in memory.
	epoch    record.Epoch
	etag     string
	obsolete []manifest.Marker
	// isStored says that the bucket has marker or a later one, and isNew that this guard has stored it.
	isStored, isNew        bool
	isConfirmed, isRefused bool
}

// newDeletionGuard implements garbage.Owner.NewGuard.
func (s *Shard) newDeletionGuard(version manifest.Marker) garbage.Guard {
	if s.engine.GetClusterVersion() < clusterversion.V6 {
		return nil
	}
	g := &deletionGuard{shard: s, marker: version, epoch: s.epoch, etag: s.manifest.ETag}
	for _, stored := range s.markers.stored {
		if stored.Compare(g.marker) < 0 {
			g.obsolete = append(g.obsolete, stored)
		} else {
			g.isStored = true
		}
	}
	return g
}

// Prepare implements garbage.Guard. If the bucket refuses the marker, the last stored one still permits the tables that
// its version had dropped.
func (g *deletionGuard) Prepare(ctx context.Context, client bucket.Client) (garbage.Permit, error) {
	var storeErr error
	if !g.isStored {
		storeErr = storeMarker(ctx, client, g.marker)
		g.isStored, g.isNew = storeErr == nil, storeErr == nil
	}
	if !g.isStored && len(g.obsolete) == 0 {
		return garbage.Permit{}, storeErr
	}
	isConfirmed, err := g.confirmManifest(ctx, client)
	if g.isRefused = !isConfirmed && err == nil; !isConfirmed {
		return garbage.Permit{IsRefused: g.isRefused}, err
	}
	permit := garbage.Permit{Version: g.marker}
	if last := len(g.obsolete) - 1; !g.isStored {
		permit.Version, g.obsolete = g.obsolete[last], g.obsolete[:last]
	}
	for _, marker := range g.obsolete {
		permit.Keys = append(permit.Keys, marker.ObjectKey())
	}
	g.isConfirmed = true
	return permit, storeErr
}

// confirmManifest reports whether the stored manifest is this ownership's, and no older than the marker.
func (g *deletionGuard) confirmManifest(ctx context.Context, client bucket.Client) (bool, error) {
	ctx = bucket.WithPriority(ctx, bucket.PriorityCheckpoint)
	object, err := client.Get(ctx, manifest.GetObjectKey(g.marker.Shard), bucket.Range{Length: 1})
	if err == nil && object.ETag == g.etag {
		return true, nil
	}
	m, err := manifest.LoadHeader(ctx, client, g.marker.Shard)
	if record.IsCorruption(err) {
		return false, nil
	}
	return err == nil && m.Epoch <= g.epoch && m.GetMarker().Compare(g.marker) >= 0, err
}

// Finish implements garbage.Guard.
func (g *deletionGuard) Finish(isDeleted bool) {
	s := g.shard
	if g.isNew {
		s.markers.addMarkers(g.marker)
	}
	if g.isConfirmed && isDeleted {
		s.markers.stored = slices.DeleteFunc(s.markers.stored,
			func(marker manifest.Marker) bool { return slices.Contains(g.obsolete, marker) })
	} else if g.isRefused && s.failure == nil {
		// The load finds the damage or the later owner. After an earlier repair, the listing finds the tables.
		s.requireCollection(s.engine.executor.Now())
		s.reloadManifest(func(*record.Error) {})
	}
}
