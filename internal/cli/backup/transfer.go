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
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// The first requests fail soon, because a flag may be wrong. Later ones outlast about a minute of errors.
	firstAttemptCount, laterAttemptCount = bucket.JobAttemptCount, 160

	parallelShardCount = 256
	parallelTableCount = 16
	// DefaultBufferBytes bounds the tables and log objects that are being copied, unless SetBufferBytes is called.
	DefaultBufferBytes = 512 << 20
	// maxLogObjectBytes is about the most that a recovery reads at once.
	maxLogObjectBytes = 4 << 20

	probePrefix = "probe/"
)

// Progress counts the work of one transfer. Any goroutine may load it.
type Progress struct {
	DoneShardCount, ShardCount atomic.Int64
	// Reused objects were in the destination already.
	CopiedCount, CopiedBytes, ReusedCount, ReusedBytes atomic.Int64
	// ServerCopiedCount is the part of CopiedCount that was not uploaded.
	ServerCopiedCount atomic.Int64
}

// Transfer is one backup, restore or verification.
type Transfer struct {
	Progress
	Part Part
	// CopyOnServer, unless nil, may copy from the source to the destination. It is probed before its use.
	CopyOnServer bucket.CopyFunc
	// AllowsSkippedShards lets Restore take a generation in which some shards are older or empty.
	AllowsSkippedShards bool
	// AboveRevision is exceeded by all new revisions of the cluster that Restore makes.
	AboveRevision record.Position
	// AsStandby makes that cluster a standby of the one that was backed up.
	AsStandby bool
	// CheckDestination, unless nil, precedes the first write. Only the store's conditions fence an overlapping run,
	// which could otherwise replace the catalog with one whose objects are deleted.
	CheckDestination func(context.Context) error
	// GetDestinationTimeMs, unless nil, returns a lower bound of the destination's Unix time, or 0 if it has none. The
	// writes of Restore then expire.
	GetDestinationTimeMs func() int64

	source, destination bucket.Client
	runtime             task.Runtime
	buffer              *semaphore.Weighted
	bufferBytes         int64
	copier              serverCopier
}

// NewTransfer returns a Transfer that reads source and writes destination.
func NewTransfer(source, destination bucket.Store) *Transfer {
	return NewTransferWithRuntime(source, destination, task.Goroutines{})
}

// NewTransferWithRuntime is NewTransfer with another source of goroutines and delays.
func NewTransferWithRuntime(source, destination bucket.Store, runtime task.Runtime) *Transfer {
	t := &Transfer{
		source:      bucket.Client{Store: source, Runtime: runtime, MaxAttempts: laterAttemptCount},
		destination: bucket.Client{Store: destination, Runtime: runtime, MaxAttempts: laterAttemptCount},
		runtime:     runtime, copier: serverCopier{slots: semaphore.NewWeighted(parallelCopyCount)},
	}
	t.SetBufferBytes(DefaultBufferBytes)
	return t
}

// SetBufferBytes must precede the transfer. Each table is one request, so this also bounds the connections in use.
func (t *Transfer) SetBufferBytes(sizeBytes int64) {
	t.buffer, t.bufferBytes = semaphore.NewWeighted(sizeBytes), sizeBytes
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
		return !isDirectory && !strings.HasPrefix(object.Key, probePrefix)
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

// storedObject is an object, and what is known of it if it was verified.
type storedObject struct {
	bucket.ObjectInfo
	// checksum is that of all of a table's bytes. metadataChecksum is the manifest's, which identifies the table.
	checksum, metadataChecksum uint32
}

// listing indexes objects by key.
type listing map[string]storedObject

// findVerified returns the entry for object in a listing of verified ones. One key can have held other tables.
func (l listing) findVerified(object snapshotObject) (_ storedObject, isFound bool) {
	verified, isFound := l[object.key]
	return verified, isFound && (object.table == nil || object.table.MetadataChecksum == verified.metadataChecksum)
}

func (l listing) has(key string) bool { return l[key].Key != "" }

func (l listing) listKeys() []string { return slices.Sorted(maps.Keys(l)) }

func (t *Transfer) listDestination(ctx context.Context, prefix string) (listing, error) {
	objects, err := t.destination.List(ctx, prefix)
	listed := make(listing, len(objects))
	for _, object := range objects {
		listed[object.Key] = storedObject{ObjectInfo: object}
	}
	return listed, err
}

// storeObject creates an object, or replaces the damaged one that has replacedETag.
func (t *Transfer) storeObject(
	ctx context.Context, key string, data []byte, replacedETag string,
) (storedObject, error) {
	etag, err := t.destination.Swap(ctx, key, data, replacedETag)
	if err != nil {
		return storedObject{}, fmt.Errorf("write to the destination: %w", err)
	}
	t.countCopied(int64(len(data)))
	return storedObject{ObjectInfo: bucket.ObjectInfo{Key: key, SizeBytes: int64(len(data)), ETag: etag}}, nil
}

func (t *Transfer) countCopied(sizeBytes int64) {
	t.CopiedCount.Add(1)
	t.CopiedBytes.Add(sizeBytes)
}

func (t *Transfer) countReused(sizeBytes int64) {
	t.ReusedCount.Add(1)
	t.ReusedBytes.Add(sizeBytes)
}

// withBuffer calls work, which holds about sizeBytes, once there is memory for it.
func (t *Transfer) withBuffer(ctx context.Context, sizeBytes int64, work func() error) error {
	sizeBytes = min(sizeBytes, t.bufferBytes)
	if err := t.buffer.Acquire(ctx, sizeBytes); err != nil {
		return err
	}
	defer t.buffer.Release(sizeBytes)
	return work()
}
