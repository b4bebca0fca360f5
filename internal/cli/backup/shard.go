package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/integrity"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// shardCopy is the backup of one shard.
type shardCopy struct {
	*backupRun
	log *flushedLog
	// listed has the destination's objects at the start. intact has those that this run has read or written.
	// damage has those that failed their check.
	listed, intact listing
	damage         map[string]error
	checks         shardChecks
	// previous is the shard's last snapshot, from the run previousRun, or nil.
	previous    *snapshot
	previousRun uint64
}

// copyShard gives a shard a snapshot in r.next, and returns its objects that are then garbage.
func (r *backupRun) copyShard(ctx context.Context, log *flushedLog) (garbage []string, err error) {
	// A conflict is with a worker that this one replaces, or with the server's unconfirmed copy.
	for range maxFailedPassCount {
		c := &shardCopy{backupRun: r, log: log, intact: listing{}, damage: map[string]error{}}
		if garbage, err = c.run(ctx); !isConflict(err) {
			break
		}
	}
	return garbage, err
}

func (c *shardCopy) run(ctx context.Context) (garbage []string, err error) {
	defer c.reportDamage()
	shard := c.log.Shard
	c.listed, err = c.listDestination(ctx, getShardPrefix(shard))
	if err != nil {
		return nil, err
	}
	if err := c.assessLoss(); err != nil {
		return nil, err
	}
	if err := c.loadOwnChecks(ctx); err != nil {
		return nil, err
	}
	next, runNumber, err := c.storeSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	if err := c.storeChecks(ctx); err != nil {
		return nil, err
	}
	for _, key := range next.listKeys() {
		if c.listed.has(key) && c.damage[key] == nil {
			c.countReused(c.listed[key].SizeBytes)
		}
	}
	c.next.snapshotRuns[shard] = runNumber
	unused := maps.Clone(c.listed)
	maps.Copy(unused, c.intact)
	for _, key := range append(next.listKeys(), getSnapshotKey(shard, runNumber), getChecksKey(shard)) {
		delete(unused, key)
	}
	return c.listGarbage(ctx, unused, runNumber)
}

func (c *shardCopy) reportDamage() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, cause := range c.damage {
		outcome := "the earlier generations that need it cannot be restored"
		if c.intact.has(key) {
			outcome = "it was copied again"
		}
		c.warnings[key] = "in the backup, " + record.ConvertError(cause).Message + "; " + outcome
	}
}

// storeSnapshot returns a current snapshot whose objects are all intact, and the run that wrote it.
func (c *shardCopy) storeSnapshot(ctx context.Context) (_ *snapshot, runNumber uint64, _ error) {
	if err := c.loadPrevious(ctx); err != nil {
		return nil, 0, err
	}
	if c.previousRun == c.next.runNumber {
		// Another worker's record of this part may name that snapshot, so it must stay.
		if !c.isPreviousIntact() {
			return nil, 0, fmt.Errorf("the copy of shard %d that this run has made is damaged; "+
				"begin a run with another --run-id", c.log.Shard)
		}
		return c.previous, c.previousRun, nil
	}
	next, err := c.buildSnapshot(ctx)
	if err != nil || next == c.previous {
		return next, c.previousRun, err
	}
	_, err = c.storeObject(ctx, getSnapshotKey(c.log.Shard, c.next.runNumber), next.encode(), "")
	return next, c.next.runNumber, err
}

// loadPrevious also checks the snapshot's objects, and repairs the tables that the source still has.
func (c *shardCopy) loadPrevious(ctx context.Context) (err error) {
	if generations := c.catalog.generations; len(generations) > 0 {
		c.previousRun = generations[len(generations)-1].snapshotRuns[c.log.Shard]
	}
	if c.Part.IsShared() && c.listed.has(getSnapshotKey(c.log.Shard, c.next.runNumber)) {
		c.previousRun = c.next.runNumber
	}
	if c.previousRun == 0 {
		return nil
	}
	previous, err := loadSnapshot(ctx, c.destination, c.catalog.clusterID, c.log.Shard, c.previousRun)
	if record.IsCorruption(err) {
		c.damage[getSnapshotKey(c.log.Shard, c.previousRun)] = err
		return nil
	}
	if err != nil {
		return err
	}
	c.previous = previous
	if err := c.checkReused(ctx, previous); err != nil {
		return err
	}
	for _, key := range previous.listKeys() {
		if !c.listed.has(key) {
			c.damage[key] = record.NewCorruptionError(key, bucket.ErrNotFound)
		}
	}
	_, err = c.copyTables(ctx, previous.manifest, nil, c.listed, c.intact)
	if record.IsCorruption(err) {
		// It counts against the source only if the current manifest names the table too.
		return nil
	}
	return err
}

// checkReused reads the objects of s that the destination lists, unless this run has already.
func (c *shardCopy) checkReused(ctx context.Context, s *snapshot) error {
	objects := slices.DeleteFunc(s.listObjects(), func(object snapshotObject) bool {
		return !c.listed.has(object.key) || c.intact.has(object.key) || c.damage[object.key] != nil
	})
	results, err := c.checkObjects(ctx, c.destination, s, objects, c.checks.objects)
	if err != nil {
		return err
	}
	for index, object := range objects {
		if result := results[index]; result.damage != nil {
			c.damage[object.key] = result.damage
		} else {
			info := c.listed[object.key].ObjectInfo
			c.intact[object.key] = storedObject{info, result.checksum, result.metadataChecksum}
		}
	}
	return nil
}

// canReusePrevious reports whether the previous snapshot is intact and has the content of m and its log
// through end. Checkpoints and merges alone change no content, but an erasure must reach the backup.
func (c *shardCopy) canReusePrevious(m *manifest.Manifest, end record.Position) bool {
	return c.isPreviousIntact() && c.previous.getEnd() == end && c.previous.mayLackWrites == c.log.mayLackWrites &&
		c.previous.manifest.Source.LossTimeMs >= m.Source.LossTimeMs &&
		(c.previous.manifest.ErasedIndex == m.ErasedIndex || !c.previous.hasDeletedData())
}

func (c *shardCopy) isPreviousIntact() bool {
	return c.previous != nil &&
		!slices.ContainsFunc(c.previous.listKeys(), func(key string) bool { return !c.intact.has(key) })
}

// buildSnapshot copies the objects of a snapshot. It follows the source's manifest for as long as merges
// delete tables first; the tables that stay are not copied again.
func (c *shardCopy) buildSnapshot(ctx context.Context) (*snapshot, error) {
	var missingKey string
	for {
		m, err := integrity.ReadManifest(ctx, c.source, c.catalog.clusterID, c.log.Constraint)
		if err == nil {
			err = checkStandbyShard(c.log.current, m)
		}
		if err != nil {
			return nil, err
		}
		if m.ClusterID == "" && m.Sequence > 0 {
			// Format version 1 has no history, which an owner can tell only by the missing cluster ID.
			m.History.StartTimeUs = time.Now().UnixMicro()
		}
		m.ClusterID = c.catalog.clusterID
		next := &snapshot{manifest: m}
		if slices.Contains(next.listKeys(), missingKey) {
			return nil, record.NewCorruptionError(missingKey, bucket.ErrNotFound)
		}
		tail, err := c.log.assembleTail(m.Checkpoint.Position)
		if err != nil {
			return nil, err
		}
		next.mayLackWrites = c.log.mayLackWrites
		if err := c.checkSourceEnd(tail.End()); err != nil {
			return nil, err
		}
		if err := c.recordLossTime(ctx, m, tail); err != nil {
			return nil, err
		}
		hasSameHistory, err := c.compareHistory(ctx, m, tail)
		if err != nil {
			return nil, err
		}
		if hasSameHistory && c.canReusePrevious(m, tail.End()) {
			return c.previous, nil
		}
		if err := c.checkReused(ctx, next); err != nil {
			return nil, err
		}
		if err := c.compareKeptTables(ctx, m); err != nil {
			return nil, err
		}
		missingKey, err = c.copyTables(ctx, m, nil, c.listed, c.intact)
		if err != nil {
			return nil, err
		}
		if missingKey == "" {
			return next, c.copyTail(ctx, next, tail)
		}
	}
}

// checkSourceEnd fails if the source, whose log ends at end, has lost entries of the previous snapshot.
func (c *shardCopy) checkSourceEnd(end record.Position) error {
	if c.previous == nil {
		return nil
	}
	// A failover can discard flushed entries, but only for those of a higher epoch.
	copied := c.previous.getEnd()
	if copied.IsAfter(end) {
		return record.Errorf(record.CodeDataCorrupt,
			"the log ends at revision %v, but the backup has revision %v, so the source has lost objects", end, copied)
	}
	for _, report := range c.log.losses {
		if report.Epoch > copied.Epoch && copied.IsAfter(report.LastPosition) {
			return record.Errorf(record.CodeDataCorrupt, "the source recovered only revision %v, but the backup has "+
				"revision %v; restore what you need of it, then run `qshard acknowledge-losses`",
				report.LastPosition, copied)
		}
	}
	return nil
}

// copyTail adds tail to next. It reuses the previous snapshot's log as far as tail has the same entries.
func (c *shardCopy) copyTail(ctx context.Context, next *snapshot, tail record.Fragment) error {
	if c.previous != nil && c.previous.manifest.Checkpoint.Position.Index <= tail.Previous.Index {
		for _, stored := range c.previous.log {
			isErased := stored.hasDeletion && stored.previous.Index < next.manifest.ErasedIndex
			continuesLog := stored.previous.Index <= tail.Previous.Index && tail.Previous.Index < stored.end.Index
			rest, isFound := cutFragment(tail, stored.end)
			if !isFound || !continuesLog || isErased {
				continue
			}
			if stored.previous == tail.Previous {
				part := record.Fragment{
					Previous: tail.Previous, Entries: tail.Entries[:len(tail.Entries)-len(rest.Entries)],
				}
				if err := c.storeLog(ctx, part); err != nil {
					return err
				}
			}
			if c.intact.has(stored.getKey(c.log.Shard)) {
				next.log, tail = append(next.log, stored), rest
			}
		}
	}
	for len(tail.Entries) > 0 {
		count := 0
		for sizeBytes := 0; count < len(tail.Entries) && sizeBytes < maxLogObjectBytes; count++ {
			sizeBytes += len(tail.Entries[count])
		}
		part := record.Fragment{Previous: tail.Previous, Entries: tail.Entries[:count]}
		stored := describeFragment(part)
		next.log, tail = append(next.log, stored), record.Fragment{Previous: stored.end, Entries: tail.Entries[count:]}
		// An interrupted run may have stored the object.
		if err := c.checkReused(ctx, next); err != nil {
			return err
		}
		if c.intact.has(stored.getKey(c.log.Shard)) {
			if _, err := c.compareLog(ctx, stored, part); err != nil {
				return err
			}
		}
		if err := c.storeLog(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

// storeLog stores part as one object, unless that is intact.
func (c *shardCopy) storeLog(ctx context.Context, part record.Fragment) (err error) {
	key := describeFragment(part).getKey(c.log.Shard)
	if !c.intact.has(key) {
		c.intact[key], err = c.storeObject(ctx, key,
			encodeLog(c.catalog.clusterID, c.log.Shard, part), c.listed[key].ETag)
	}
	return err
}

// listGarbage returns the keys of unused, which the snapshot of nextRun does not need, without the
// objects of the kept generations.
func (c *shardCopy) listGarbage(ctx context.Context, unused listing, nextRun uint64) ([]string, error) {
	for _, kept := range slices.Backward(c.kept) {
		runNumber := kept.snapshotRuns[c.log.Shard]
		if runNumber == nextRun || runNumber == 0 || len(unused) == 0 {
			continue
		}
		nextRun = runNumber
		older, err := loadSnapshot(ctx, c.destination, c.catalog.clusterID, c.log.Shard, runNumber)
		if record.IsCorruption(err) {
			// What it needs is unknown, so everything stays until its generation has expired.
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		for _, key := range append(older.listKeys(), getSnapshotKey(c.log.Shard, runNumber)) {
			delete(unused, key)
		}
	}
	return unused.listKeys(), nil
}
