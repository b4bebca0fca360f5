package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/integrity"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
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

// Transfer is one backup, restore or verification.
type Transfer struct {
	Progress
	// AllowsSkippedShards lets Restore take a generation in which some shards are older or empty.
	AllowsSkippedShards bool
	// AboveRevision is exceeded by all new revisions of the cluster that Restore makes.
	AboveRevision record.Position
	// CheckDestination, unless nil, precedes the first write. Only the store's conditions fence an overlapping run,
	// which could otherwise replace the catalog with one whose objects are deleted.
	CheckDestination func(context.Context) error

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

func isConflict(err error) bool {
	_, isFound := errors.AsType[*bucket.ConflictError](err)
	return isFound
}

// checkEmptyDestination ignores what a node's check of the bucket leaves behind, and the empty objects with
// which consoles and file system gateways mark a directory.
func (t *Transfer) checkEmptyDestination(ctx context.Context) error {
	// A cluster can have too many objects to list.
	if _, err := t.destination.Get(ctx, clustermap.Key, bucket.Range{Length: 1}); err == nil {
		return errHoldsCluster
	}
	objects, err := t.destination.WithMaxAttempts(firstAttemptCount).List(ctx, "")
	index := slices.IndexFunc(objects, func(object bucket.ObjectInfo) bool {
		isDirectory := object.SizeBytes == 0 && (object.Key == "" || strings.HasSuffix(object.Key, "/"))
		return !isDirectory && !strings.HasPrefix(object.Key, "probe/")
	})
	if index >= 0 {
		return fmt.Errorf("the destination holds the object %s, expected an empty prefix", objects[index].Key)
	}
	return err
}

// maybeCheckDestination writes to the destination, so it follows the checks of what that holds.
func (t *Transfer) maybeCheckDestination(ctx context.Context) error {
	if t.CheckDestination == nil {
		return nil
	}
	return t.CheckDestination(ctx)
}

// listing indexes objects by key.
type listing map[string]bucket.ObjectInfo

func (l listing) has(key string) bool { return l[key].Key != "" }

func (l listing) listKeys() []string { return slices.Sorted(maps.Keys(l)) }

func (t *Transfer) listDestination(ctx context.Context, prefix string) (listing, error) {
	objects, err := t.destination.List(ctx, prefix)
	listed := make(listing, len(objects))
	for _, object := range objects {
		listed[object.Key] = object
	}
	return listed, err
}

// storeObject creates an object, or replaces the damaged one that has replacedETag.
func (t *Transfer) storeObject(
	ctx context.Context, key string, data []byte, replacedETag string,
) (bucket.ObjectInfo, error) {
	etag, err := t.destination.Swap(ctx, key, data, replacedETag)
	if err != nil {
		return bucket.ObjectInfo{}, fmt.Errorf("write to the destination: %w", err)
	}
	t.CopiedCount.Add(1)
	t.CopiedBytes.Add(int64(len(data)))
	return bucket.ObjectInfo{Key: key, SizeBytes: int64(len(data)), ETag: etag}, nil
}

func (t *Transfer) countReused(sizeBytes int64) {
	t.ReusedCount.Add(1)
	t.ReusedBytes.Add(sizeBytes)
}

// withBuffer calls work, which holds about sizeBytes, once there is memory for it.
func (t *Transfer) withBuffer(ctx context.Context, sizeBytes int64, work func() error) error {
	sizeBytes = min(sizeBytes, maxBufferBytes)
	if err := t.buffer.Acquire(ctx, sizeBytes); err != nil {
		return err
	}
	defer t.buffer.Release(sizeBytes)
	return work()
}

// copyTables verifies and copies the tables of m that are not in intact, over any object in listed,
// and adds them to intact. It goes on after a table that is damaged in the source or missing from
// it, and returns the first damage, or else the key of a missing table.
func (t *Transfer) copyTables(
	ctx context.Context, m *manifest.Manifest, listed, intact listing,
) (missingKey string, _ error) {
	tables := slices.Collect(m.AllTables())
	tables = slices.DeleteFunc(tables, func(info *table.Info) bool { return intact.has(info.ID.ObjectKey()) })
	copied, readErrors := make([]bucket.ObjectInfo, len(tables)), make([]error, len(tables))
	err := t.runtime.RunParallel(ctx, len(tables), parallelTableCount, func(ctx context.Context, index int) error {
		info, key := tables[index], tables[index].ID.ObjectKey()
		return t.withBuffer(ctx, info.SizeBytes(), func() error {
			data, err := integrity.ReadTable(ctx, t.source, info, m.Checkpoint.Position)
			if errors.Is(err, bucket.ErrNotFound) || record.IsCorruption(err) {
				readErrors[index] = err
				return nil
			}
			if err == nil {
				copied[index], err = t.storeObject(ctx, key, data, listed[key].ETag)
			}
			return err
		})
	})
	if err != nil {
		return "", err
	}
	for index, readErr := range readErrors {
		switch {
		case readErr == nil:
			intact[copied[index].Key] = copied[index]
		case errors.Is(readErr, bucket.ErrNotFound):
			missingKey = tables[index].ID.ObjectKey()
		case err == nil:
			err = readErr
		}
	}
	return missingKey, err
}
