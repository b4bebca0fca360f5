package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// The first requests fail soon, because a flag may be wrong. Later ones outlast about a minute of errors.
	firstAttemptCount, laterAttemptCount = bucket.JobAttemptCount, 160

	parallelShardCount = 256
	parallelTableCount = 16
	// maxBufferBytes bounds the tables and log objects that are being copied.
	maxBufferBytes = 512 << 20
	// maxLogObjectBytes is about the most that a recovery reads at once.
	maxLogObjectBytes = 4 << 20
)

// Progress counts the work of one transfer. Any goroutine may load it.
type Progress struct {
	DoneShardCount, ShardCount atomic.Int64
	// Reused objects were in the destination already.
	CopiedCount, CopiedBytes, ReusedCount, ReusedBytes atomic.Int64
}

// Transfer is one backup or one restore.
type Transfer struct {
	Progress

	source, destination bucket.Client
	runtime             task.Runtime
	buffer              *semaphore.Weighted
}

// NewTransfer returns a Transfer that reads source and writes destination.
func NewTransfer(source, destination bucket.Store) *Transfer {
	runtime := task.Goroutines{}
	return &Transfer{
		source:      bucket.Client{Store: source, Runtime: runtime, MaxAttempts: laterAttemptCount},
		destination: bucket.Client{Store: destination, Runtime: runtime, MaxAttempts: laterAttemptCount},
		runtime:     runtime, buffer: semaphore.NewWeighted(maxBufferBytes),
	}
}

var errHoldsCluster = errors.New("the destination holds a cluster, expected an empty prefix")

// checkEmptyDestination ignores what a node's check of the bucket leaves behind.
func (t *Transfer) checkEmptyDestination(ctx context.Context) error {
	// A cluster can have too many objects to list.
	if _, err := t.destination.Get(ctx, clustermap.Key, bucket.Range{Length: 1}); err == nil {
		return errHoldsCluster
	}
	objects, err := t.destination.WithMaxAttempts(firstAttemptCount).List(ctx, "")
	if index := slices.IndexFunc(objects, func(object bucket.ObjectInfo) bool { return !strings.HasPrefix(object.Key, "probe/") }); index >= 0 {
		return fmt.Errorf("the destination holds the object %s, expected an empty prefix", objects[index].Key)
	}
	return err
}

func (t *Transfer) listDestination(ctx context.Context, prefix string) (bucket.Listing, error) {
	objects, err := t.destination.List(ctx, prefix)
	return bucket.NewListing(objects), err
}

func (t *Transfer) createObject(ctx context.Context, key string, data []byte) error {
	if err := t.destination.Create(ctx, key, data); err != nil {
		return fmt.Errorf("write to the destination: %w", err)
	}
	t.CopiedCount.Add(1)
	t.CopiedBytes.Add(int64(len(data)))
	return nil
}

func (t *Transfer) countReused(sizeBytes int64) {
	t.ReusedCount.Add(1)
	t.ReusedBytes.Add(sizeBytes)
}

// copyObject stores the result of read, which has about sizeBytes, once there is memory for it.
func (t *Transfer) copyObject(ctx context.Context, key string, sizeBytes int64, read func() ([]byte, error)) error {
	sizeBytes = min(sizeBytes, maxBufferBytes)
	if err := t.buffer.Acquire(ctx, sizeBytes); err != nil {
		return err
	}
	defer t.buffer.Release(sizeBytes)
	data, err := read()
	if err != nil {
		return err
	}
	return t.createObject(ctx, key, data)
}

// copyTables verifies and copies the tables of m that are not in present, and adds them to it. It goes
// on after a table that the source lacks, and returns its key.
func (t *Transfer) copyTables(ctx context.Context, m *manifest.Manifest, present bucket.Listing) (missingKey string, _ error) {
	tables := slices.Collect(m.AllTables())
	isMissing := make([]bool, len(tables))
	if err := t.runtime.RunParallel(ctx, len(tables), parallelTableCount, func(ctx context.Context, index int) error {
		info, key := tables[index], tables[index].ID.ObjectKey()
		if err := present.CheckObject(key, info.SizeBytes()); err == nil {
			return nil
		} else if !errors.Is(err, bucket.ErrNotFound) {
			return fmt.Errorf("object %s of the destination: %w; delete it, and it is copied again", key, err)
		}
		err := t.copyObject(ctx, key, info.SizeBytes(), func() ([]byte, error) { return storage.ReadTable(ctx, t.source, info, m.Checkpoint.Position) })
		if isMissing[index] = errors.Is(err, bucket.ErrNotFound); isMissing[index] {
			return nil
		}
		return err
	}); err != nil {
		return "", err
	}
	for index, info := range tables {
		if isMissing[index] {
			missingKey = info.ID.ObjectKey()
		} else {
			present[info.ID.ObjectKey()] = info.SizeBytes()
		}
	}
	return missingKey, nil
}
