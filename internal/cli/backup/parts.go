package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// partsPrefix has the objects through which the workers of a run learn of each other, by the run's number.
const partsPrefix = "parts/"

// runsPrefix has an object for each run ID whose workers have claimed the destination.
const runsPrefix = "runs/"

// Part is one worker's share of a command. The zero Part is all of it.
type Part struct {
	// Index is below Count.
	Index, Count int
	// RunID is the same for all workers of one backup or restore.
	RunID string
}

// IsShared reports whether other workers may have other parts.
func (p Part) IsShared() bool { return p.Count > 0 }

// ListShards returns the part's range of a cluster's shards, or only onlyShard unless that is nil.
func (p Part) ListShards(shardCount int, onlyShard *record.ShardID) (shards []record.ShardID, _ error) {
	switch {
	case onlyShard != nil && int(*onlyShard) >= shardCount:
		return nil, fmt.Errorf("--shard is %d, expected 0 to %d", *onlyShard, shardCount-1)
	case onlyShard != nil:
		return []record.ShardID{*onlyShard}, nil
	case p.Count > shardCount:
		return nil, fmt.Errorf("--part-count is %d, expected at most the number of shards, %d", p.Count, shardCount)
	}
	count := max(p.Count, 1)
	for shard := p.Index * shardCount / count; shard < (p.Index+1)*shardCount/count; shard++ {
		shards = append(shards, record.ShardID(shard))
	}
	return shards, nil
}

// checkArguments compares the flags that all workers must share with those of the first.
func (p Part) checkArguments(first, own string) error {
	if first != own {
		return fmt.Errorf("the run %q began with %s, but this worker has %s", p.RunID, first, own)
	}
	return nil
}

func (p Part) hashRunID() uint64 { return xxhash.Sum64String(p.RunID) }

func (p Part) getRunIDKey() string { return fmt.Sprintf("%s%016x", runsPrefix, p.hashRunID()) }

// storeRunID follows a worker's claim or join.
func (t *Transfer) storeRunID(ctx context.Context) error {
	if !t.Part.IsShared() {
		return nil
	}
	if err := t.destination.Create(ctx, t.Part.getRunIDKey(), []byte(t.Part.RunID)); !isConflict(err) {
		return err
	}
	return nil
}

// checkRunIsNew precedes a claim. A late worker must not begin its run again: that would supersede the later run, and
// wait for parts whose workers have already succeeded.
func (t *Transfer) checkRunIsNew(ctx context.Context) error {
	if !t.Part.IsShared() {
		return nil
	}
	_, err := t.destination.Get(ctx, t.Part.getRunIDKey(), bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) {
		return nil
	}
	return cmp.Or(err,
		fmt.Errorf("a later run has followed the run %q; a new one needs another --run-id", t.Part.RunID))
}

func getRunPrefix(runNumber uint64) string { return fmt.Sprintf("%s%d/", partsPrefix, runNumber) }

func (p Part) getKey(runNumber uint64, index int) string {
	return fmt.Sprintf("%s%d-of-%d", getRunPrefix(runNumber), index, p.Count)
}

// storePart records that the part is done. Of two workers with one part, the first one's record counts.
func (t *Transfer) storePart(ctx context.Context, runNumber uint64, data []byte) error {
	if err := t.destination.Create(ctx, t.Part.getKey(runNumber, t.Part.Index), data); !isConflict(err) {
		return err
	}
	return nil
}

// loadParts returns the records of all parts, or else the indexes of those that have none. Each worker calls it
// after storePart, so at least the last one finds them all.
func loadParts[T any](
	ctx context.Context, t *Transfer, runNumber uint64, format codec.Format, decode func(*codec.Decoder) T,
) (parts []T, missingIndexes []int, _ error) {
	listed, err := t.listDestination(ctx, getRunPrefix(runNumber))
	if err != nil {
		return nil, nil, err
	}
	for index := range t.Part.Count {
		if !listed.has(t.Part.getKey(runNumber, index)) {
			missingIndexes = append(missingIndexes, index)
		}
	}
	if len(missingIndexes) > 0 {
		return nil, missingIndexes, nil
	}
	parts = make([]T, t.Part.Count)
	err = t.runtime.RunParallel(ctx, len(parts), parallelShardCount, func(ctx context.Context, index int) (err error) {
		parts[index], err = loadObject(ctx, t.destination, t.Part.getKey(runNumber, index), format, decode)
		return err
	})
	return parts, nil, err
}

// listPartKeys returns the keys under partsPrefix of the runs through maxRunNumber.
func (t *Transfer) listPartKeys(ctx context.Context, maxRunNumber uint64) (keys []string, _ error) {
	objects, err := t.destination.List(ctx, partsPrefix)
	for _, object := range objects {
		var runNumber uint64
		if _, err := fmt.Sscanf(object.Key, partsPrefix+"%d/", &runNumber); err == nil && runNumber <= maxRunNumber {
			keys = append(keys, object.Key)
		}
	}
	return keys, err
}

func appendKeys(data []byte, keys []string) []byte {
	data = codec.AppendUvarint(data, uint64(len(keys)))
	for _, key := range keys {
		data = codec.AppendBytes(data, key)
	}
	return data
}

func readKeys(d *codec.Decoder) (keys []string) {
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		keys = append(keys, d.ReadString())
	}
	return keys
}
