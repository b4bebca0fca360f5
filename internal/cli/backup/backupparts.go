package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

var (
	runStartFormat   = codec.Format{Magic: "QBRS", Version: 1}
	backupPartFormat = codec.Format{Magic: "QBPT", Version: 1}

	errRunEnded = errors.New("the run with this --run-id has ended, and a new one needs another")
)

// backupPart is the result of copying some shards.
type backupPart struct {
	// generation has no snapshot of the other shards.
	generation
	// mapVersion is that of the map with the generation's timelines and settings.
	mapVersion uint64
	// garbage has the destination's objects that no generation needs once this one is in the catalog.
	garbage []string
	// damage is that of the first skipped shard. mapErr says that the source's map lacks an epoch or a process of
	// its streams.
	damage, mapErr error
}

func (p *backupPart) encode() []byte {
	data := codec.AppendBytes(backupPartFormat.Begin(nil), (&catalog{generations: []generation{p.generation}}).encode())
	data = appendKeys(codec.AppendUvarint(data, p.mapVersion), p.garbage)
	for _, err := range []error{p.damage, p.mapErr} {
		data = codec.AppendBytes(data, cmp.Or(err, errors.New("")).Error())
	}
	return backupPartFormat.End(data, 0)
}

func decodeBackupPart(d *codec.Decoder, shardCount int) backupPart {
	c, err := decodeObject("", d.ReadBytes(), catalogFormat, decodeCatalog)
	if err != nil || len(c.generations) != 1 || len(c.generations[0].snapshotRuns) != shardCount {
		d.Fail()
		return backupPart{}
	}
	p := backupPart{generation: c.generations[0], mapVersion: d.ReadUvarint(), garbage: readKeys(d)}
	for _, err := range []*error{&p.damage, &p.mapErr} {
		if message := d.ReadString(); message != "" {
			*err = errors.New(message)
		}
	}
	return p
}

// mergeParts is deterministic, so two workers that find the same records store the same catalog.
func mergeParts(parts []backupPart) backupPart {
	merged := parts[0]
	for _, part := range parts[1:] {
		for shard, runNumber := range part.snapshotRuns {
			merged.snapshotRuns[shard] = max(merged.snapshotRuns[shard], runNumber)
		}
		if part.mapVersion > merged.mapVersion {
			merged.mapVersion, merged.timelines, merged.settings = part.mapVersion, part.timelines, part.settings
		}
		merged.maxEpoch = max(merged.maxEpoch, part.maxEpoch)
		merged.skipped = append(merged.skipped, part.skipped...)
		merged.garbage = append(merged.garbage, part.garbage...)
		merged.damage, merged.mapErr = cmp.Or(merged.damage, part.damage), cmp.Or(merged.mapErr, part.mapErr)
	}
	return merged
}

// describeDamage returns the error of a run whose generation may lack writes, or nil.
func (p *backupPart) describeDamage() (damage error) {
	if len(p.skipped) > 0 {
		damage = fmt.Errorf("%d of the source's %d shards are damaged and were not backed up, "+
			"and 'qshard verify' names all their objects; shard %d: %w",
			len(p.skipped), len(p.snapshotRuns), p.skipped[0].shard, p.damage)
	}
	// No cluster starts on such a map, so a backup and a restore are its repair.
	if p.mapErr != nil {
		damage = errors.Join(damage,
			fmt.Errorf("the generation may lack the writes of epochs that the source's map lacks: %w", p.mapErr))
	}
	return damage
}

// joinStart returns the start time of the run's first worker. No worker reads a shard before that is stored, so
// every snapshot of the run is later, also one that a replaced worker has left.
func (r *backupRun) joinStart(ctx context.Context, ownTime time.Time) (time.Time, error) {
	key := getRunPrefix(r.catalog.runCount) + "start"
	arguments := fmt.Sprintf("--part-count %d --keep %d", r.Part.Count, r.keepCount)
	data := codec.AppendBytes(codec.AppendUint64(runStartFormat.Begin(nil), uint64(ownTime.UnixMilli())), arguments)
	err := r.destination.Create(ctx, key, runStartFormat.End(data, 0))
	conflict, hasBegun := errors.AsType[*bucket.ConflictError](err)
	if !hasBegun {
		return ownTime, err
	}
	var firstTime time.Time
	firstArguments, err := decodeObject(key, conflict.Current.Data, runStartFormat, func(d *codec.Decoder) string {
		firstTime = time.UnixMilli(int64(d.ReadUint64()))
		return d.ReadString()
	})
	return firstTime, cmp.Or(err, r.Part.checkArguments(firstArguments, arguments))
}

func (r *backupRun) loadBackupParts(ctx context.Context, shardCount int) ([]backupPart, []int, error) {
	return loadParts(ctx, r.Transfer, r.catalog.runCount, backupPartFormat,
		func(d *codec.Decoder) backupPart { return decodeBackupPart(d, shardCount) })
}

// addRepairedShards gives p, the record of an earlier attempt, the snapshots of repeat for the shards that p has
// skipped. It adds no garbage, so the generation is intact whichever of the two a concurrent last worker has read.
func (p *backupPart) addRepairedShards(repeat *backupPart) (hasChanged bool) {
	previous := slices.Clone(p.skipped)
	p.skipped = slices.DeleteFunc(p.skipped, func(skipped skippedShard) bool {
		if repeat.isSkipped(skipped.shard) {
			return false
		}
		p.snapshotRuns[skipped.shard] = repeat.snapshotRuns[skipped.shard]
		return true
	})
	if len(p.skipped) == len(previous) {
		return false
	}
	if len(p.skipped) == 0 {
		p.damage = nil
	} else if p.skipped[0] != previous[0] {
		p.damage = repeat.damage
	}
	if repeat.mapVersion > p.mapVersion {
		p.mapVersion, p.timelines, p.settings = repeat.mapVersion, repeat.timelines, repeat.settings
	}
	p.maxEpoch, p.mapErr = max(p.maxEpoch, repeat.maxEpoch), cmp.Or(p.mapErr, repeat.mapErr)
	return true
}

func (g *generation) isSkipped(shard record.ShardID) bool {
	return slices.ContainsFunc(g.skipped, func(skipped skippedShard) bool { return skipped.shard == shard })
}

// storeBackupPart makes r.next the record that counts for the part: the first, with the shards that repeats have added.
func (r *backupRun) storeBackupPart(ctx context.Context) error {
	key, own := r.Part.getKey(r.catalog.runCount, r.Part.Index), r.next
	for etag := ""; ; {
		_, err := r.destination.Swap(ctx, key, r.next.encode(), etag)
		conflict, hasRecord := errors.AsType[*bucket.ConflictError](err)
		if !hasRecord {
			return err
		}
		if etag = conflict.Current.ETag; etag == "" {
			return nil // The run has ended.
		}
		r.next, err = decodeObject(key, conflict.Current.Data, backupPartFormat,
			func(d *codec.Decoder) backupPart { return decodeBackupPart(d, len(own.snapshotRuns)) })
		if err != nil || !r.next.addRepairedShards(&own) {
			return err
		}
	}
}

// checkEndedRun returns an error if g, which another worker has added, lacks a shard of this part.
func (r *backupRun) checkEndedRun(g *generation) error {
	err := r.next.describeDamage()
	if index := slices.IndexFunc(r.shards, g.isSkipped); err == nil && index >= 0 {
		return fmt.Errorf("%w; its generation has skipped shard %d", errRunEnded, r.shards[index])
	}
	return err
}

// finishPart records r.next, and ends the run if no other part is missing.
func (r *backupRun) finishPart(ctx context.Context) (Result, error) {
	runNumber := r.catalog.runCount
	if err := r.storeBackupPart(ctx); err != nil {
		return Result{}, err
	}
	parts, missingIndexes, err := r.loadBackupParts(ctx, len(r.next.snapshotRuns))
	if err == nil && len(missingIndexes) == 0 {
		merged := mergeParts(parts)
		if err = r.addGeneration(ctx, &merged); err == nil {
			return r.finishRun(ctx, &merged)
		}
	}
	// Another worker may have ended the run and deleted the records, or another run may have begun.
	later, loadErr := loadCatalog(ctx, r.destination)
	switch {
	case loadErr != nil:
		return Result{}, cmp.Or(err, loadErr)
	case later.runCount != runNumber || later.getStage(r.nonce) == otherRun:
		return Result{}, errSuperseded
	case later.hasFinishedRun():
		added := &later.generations[len(later.generations)-1]
		return r.describeResult(later, added), r.checkEndedRun(added)
	case err != nil:
		return Result{}, err
	}
	result := r.describeResult(later, &r.next.generation)
	result.MissingParts = missingIndexes
	return result, r.next.describeDamage()
}

// resumeEndedRun replaces a worker that was interrupted after it had added the generation. Otherwise it fails,
// because a schedule that repeats a run ID must not seem to make backups.
func (r *backupRun) resumeEndedRun(ctx context.Context) (Result, error) {
	last := &r.catalog.generations[len(r.catalog.generations)-1]
	parts, missingIndexes, err := r.loadBackupParts(ctx, len(last.snapshotRuns))
	if err != nil && !isMissingOrDamaged(err) {
		return Result{}, err
	}
	// Workers that were paused until after the end may have stored other records.
	if err == nil && len(missingIndexes) == 0 {
		if merged := mergeParts(parts); slices.Equal(merged.snapshotRuns, last.snapshotRuns) {
			return r.finishRun(ctx, &merged)
		}
	}
	return Result{}, fmt.Errorf("%w; it has added the generation of %s", errRunEnded, formatTime(last.startTimeMs))
}
