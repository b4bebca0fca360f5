package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
)

// runStage is how far a catalog or its copy has followed one run.
type runStage int

const (
	otherRun runStage = iota
	claimed
	finished
	confirmed
)

// getStage returns that of the run that has nonce.
func (c *catalog) getStage(nonce uint64) runStage {
	switch {
	case c.nonce == ^nonce:
		return confirmed
	case c.nonce != nonce:
		return otherRun
	case c.hasFinishedRun():
		return finished
	}
	return claimed
}

// claimOrJoin is claimCatalog, which a worker repeats if another of its run has claimed the catalog meanwhile.
func (r *backupRun) claimOrJoin(ctx context.Context, clusterID string, shardCount int) error {
	err := r.claimCatalog(ctx, clusterID, shardCount)
	if err == nil || !r.Part.IsShared() {
		return err
	}
	c, loadErr := loadCatalog(ctx, r.destination.WithMaxAttempts(firstAttemptCount))
	if loadErr != nil || c.getStage(r.nonce) == otherRun {
		return err
	}
	return r.claimCatalog(ctx, clusterID, shardCount)
}

// claimCatalog fences any earlier run, which could otherwise delete objects that this one reuses. A worker
// whose run has the catalog joins it.
func (r *backupRun) claimCatalog(ctx context.Context, clusterID string, shardCount int) (err error) {
	if r.nonce = rand.Uint64(); r.Part.IsShared() {
		r.nonce = r.Part.hashRunID()
	}
	r.catalog, err = loadCatalog(ctx, r.destination.WithMaxAttempts(firstAttemptCount))
	if errors.Is(err, bucket.ErrNotFound) {
		r.catalog, err = &catalog{clusterID: clusterID}, r.checkEmptyDestination(ctx)
	}
	if err != nil {
		return err
	}
	if r.catalog.clusterID != clusterID {
		return fmt.Errorf("the destination holds a backup of cluster %s, but the source is cluster %s",
			r.catalog.clusterID, clusterID)
	}
	if r.catalog.hasUnknownShardCount {
		if err := r.catalog.rebuildGenerations(ctx, r.destination, shardCount); err != nil {
			return err
		}
	}
	isJoining := r.catalog.getStage(r.nonce) != otherRun
	// The time of a rebuilt generation is no start time.
	if count := len(r.catalog.generations); !isJoining && count > 0 && !r.catalog.generations[count-1].isRebuilt() {
		// A start time in the future comes from a wrong clock, and must not block backups until then.
		lastTime := r.catalog.generations[count-1].getStartTime()
		if lastTime.After(r.invocationTime) && !lastTime.After(time.Now()) {
			return errSuperseded
		}
	}
	if err := r.maybeCheckDestination(ctx); err != nil {
		return err
	}
	if !isJoining {
		if err := r.checkRunIsNew(ctx); err != nil {
			return err
		}
		r.catalog.runCount, r.catalog.nonce = max(r.catalog.runCount, r.catalog.unlistedRun)+1, r.nonce
		if err := r.storeCatalog(ctx); err != nil {
			return err
		}
	}
	if err := r.storeRunID(ctx); err != nil {
		return err
	}
	return r.storeCatalogCopy(ctx)
}

func (r *backupRun) storeCatalog(ctx context.Context) (err error) {
	r.catalog.etag, err = r.destination.Swap(ctx, catalogKey, r.catalog.encode(), r.catalog.etag)
	if isConflict(err) {
		return errSuperseded
	}
	return err
}

// storeCatalogCopy precedes every deletion, so the copy names only generations whose objects exist.
func (r *backupRun) storeCatalogCopy(ctx context.Context) error {
	for {
		copied, etag, err := loadCatalogObject(ctx, r.destination, catalogCopyKey)
		switch {
		case err == nil && copied.runCount > r.catalog.runCount:
			return errSuperseded
		case err == nil && copied.runCount == r.catalog.runCount &&
			copied.getStage(r.nonce) >= r.catalog.getStage(r.nonce):
			// Another worker of this run is as far, or further.
			return nil
		case err != nil && !record.IsCorruption(err) && !errors.Is(err, bucket.ErrNotFound):
			return err
		}
		_, err = r.destination.Swap(ctx, catalogCopyKey, r.catalog.encode(), etag)
		if !isConflict(err) {
			return err
		}
	}
}

// confirmCatalogCopy inverts the copy's nonce, which tells a rollback of the run's last swap from an interruption
// before it. A failure is only a warning, because a repeated run would expire one more generation.
func (r *backupRun) confirmCatalogCopy(ctx context.Context) {
	r.catalog.nonce = ^r.nonce
	if err := r.storeCatalogCopy(ctx); err != nil && !errors.Is(err, errSuperseded) {
		r.warnings[catalogCopyKey] = fmt.Sprintf(
			"%q does not confirm this run, so a rollback of %q could hide its generation: %v",
			catalogCopyKey, catalogKey, err)
	}
}
