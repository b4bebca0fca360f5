package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

func (r *restoreRun) restoreShard(ctx context.Context, shard record.ShardID, s *snapshot) error {
	r.shards[shard] = restoredShard{checkpoint: s.manifest.Checkpoint.Position, log: s.log}
	if hasLongLog(s) {
		r.shards[shard] = restoredShard{checkpoint: s.getEnd()}
	}
	r.shards[shard].end, r.shards[shard].lossTimeMs = s.getEnd(), s.manifest.Source.LossTimeMs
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
// node has capacity for one object of it.
func hasLongLog(s *snapshot) bool { return len(s.log) > 1 }

// restoreTables stores the tables of s, and then its manifest.
func (r *restoreRun) restoreTables(ctx context.Context, s *snapshot) error {
	m := s.manifest
	listed, err := r.listUnfenced(ctx, getShardPrefix(m.Shard))
	if err != nil {
		return err
	}
	m.ClusterID = r.initialOwner.String()
	key, isStored := manifest.GetObjectKey(m.Shard), false
	var existing *manifest.Manifest
	if listed.has(key) {
		if existing, err = manifest.Load(ctx, r.destination, m.Shard); err != nil {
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
		// An interrupted run of an earlier release has made other tables of the log.
		isStored = isStored && len(m.ListDropped(existing)) == 0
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
		// The initial owner is random, so no other restore and no table of the source has these numbers. They must
		// change with the tables' format, which a resumed run could otherwise mix.
		LastTableNumber: uint64(r.initialOwner) >> 2,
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

// listUnfenced lists objects that this run may replace: none belongs to a later initial owner or a running cluster.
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

// restoreLogs makes each log object one segment of the initial owner's stream, and stores those of r.ownShards.
func (r *restoreRun) restoreLogs(ctx context.Context) (logstream.Plan, error) {
	stream := logstream.Plan{ID: r.initialOwner, TimeMs: r.generation.startTimeMs}
	present, err := r.listUnfenced(ctx, logstream.KeyPrefix)
	if err != nil {
		return stream, err
	}
	// The initial owners of the other streams are fenced, and no later restore has their IDs.
	garbage := slices.DeleteFunc(present.listKeys(), func(key string) bool {
		initialOwner, _, isSlot := logstream.ParseSlotKey(key)
		return !isSlot || initialOwner == r.initialOwner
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
