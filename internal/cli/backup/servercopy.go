package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/wuhollow/qshard/internal/bucket"
)

const (
	// parallelCopyCount leaves half of a store's requests in flight to the other writes.
	parallelCopyCount = 256
	// After maxFailedCopyCount copies have failed with no success in between, all further tables are uploaded.
	maxFailedCopyCount    = 32
	copyProbeAttemptCount = 4
)

// serverCopier is what a Transfer knows about the copies of its destination's server.
type serverCopier struct {
	// probeKeys name small objects of the source without users' data.
	probeKeys []string
	probeOnce sync.Once
	// isUsable and hasChecksums are the results of the probe.
	isUsable, hasChecksums bool
	failedCount            atomic.Int64
	slots                  *semaphore.Weighted
}

// canCopyOnServer probes the server in its first call.
func (t *Transfer) canCopyOnServer(ctx context.Context) bool {
	c := &t.copier
	c.probeOnce.Do(func() {
		for attempt := 0; t.CopyOnServer != nil && !c.isUsable && attempt < copyProbeAttemptCount; attempt++ {
			c.isUsable, c.hasChecksums = t.probeServerCopy(ctx, c.probeKeys[attempt%len(c.probeKeys)])
		}
	})
	return c.isUsable && c.failedCount.Load() < maxFailedCopyCount
}

// probeServerCopy reports whether a copy has the source's content, and replaces no object. Some stores enforce
// conditions only on a PUT with a body.
func (t *Transfer) probeServerCopy(ctx context.Context, sourceKey string) (isUsable, hasChecksum bool) {
	original, err := t.source.Get(ctx, sourceKey, bucket.Range{})
	if err != nil {
		return false, false
	}
	key := probePrefix + rand.Text()
	// A leftover is harmless.
	defer func() { _ = t.destination.WithMaxAttempts(firstAttemptCount).Delete(ctx, []string{key}) }()
	copied, err := t.CopyOnServer(ctx, sourceKey, original.ETag, key)
	if err != nil || !isIntactCopy(copied, original.ETag, bucket.ComputeChecksum(original.Data)) {
		return false, false
	}
	if _, err := t.CopyOnServer(ctx, sourceKey, original.ETag, key); !errors.Is(err, bucket.ErrPreconditionFailed) {
		return false, false
	}
	// A change of the source would explain that refusal too.
	later, err := t.source.Get(ctx, sourceKey, bucket.Range{Length: 1})
	return err == nil && later.ETag == original.ETag, copied.HasChecksum
}

// isIntactCopy compares ETags only without a checksum, because those of encrypted objects differ.
func isIntactCopy(copied bucket.Copy, sourceETag string, checksum uint32) bool {
	if copied.HasChecksum {
		return copied.Checksum == checksum
	}
	return copied.ETag == sourceETag
}

// copyOnServer returns the ETag of the object that it has created, if any. Unless that isIntact, the caller must
// upload the table. An error is that of reading source.
func (t *Transfer) copyOnServer(ctx context.Context, source *tableSource) (etag string, isIntact bool, _ error) {
	c := &t.copier
	// An ETag can outlast damage, so it stands only for bytes that were just read.
	needsRead := !source.isVerified || !c.hasChecksums
	if needsRead {
		if err := t.withBuffer(ctx, source.estimateBytes(), func() error {
			_, err := source.read(ctx)
			return err
		}); err != nil {
			return "", false, err
		}
	}
	if err := c.slots.Acquire(ctx, 1); err != nil {
		return "", false, err
	}
	defer c.slots.Release(1)
	copied, err := t.CopyOnServer(ctx, source.key, source.verified.ETag, source.key)
	if err == nil && (needsRead || copied.HasChecksum) &&
		isIntactCopy(copied, source.verified.ETag, source.verified.checksum) {
		c.failedCount.Store(0)
		t.countCopied(source.verified.SizeBytes)
		t.ServerCopiedCount.Add(1)
		return copied.ETag, true, nil
	}
	// These two are about one table, and not about the server.
	if !errors.Is(err, bucket.ErrPreconditionFailed) && !errors.Is(err, bucket.ErrNotFound) {
		c.failedCount.Add(1)
	}
	return copied.ETag, false, nil
}
