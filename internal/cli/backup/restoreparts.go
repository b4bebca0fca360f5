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

var restorePartFormat = codec.Format{Magic: "QRPT", Version: 1}

// missingPartsError has the indexes of the parts for which a restore waits.
type missingPartsError struct{ indexes []int }

func (e *missingPartsError) Error() string { return fmt.Sprintf("the parts %v are missing", e.indexes) }

// joinGeneration returns the start of the generation that the run's first worker has chosen, or else latestTime.
// Otherwise a backup that ends between the starts of two workers would make one supersede the other.
func (r *restoreRun) joinGeneration(ctx context.Context, c *catalog, latestTime time.Time) (time.Time, error) {
	r.runID, r.arguments = r.Part.RunID, fmt.Sprintf("--part-count %d", r.Part.Count)
	if !latestTime.IsZero() {
		r.arguments += " --at " + latestTime.UTC().Format(time.RFC3339Nano)
	}
	if r.AboveRevision != (record.Position{}) {
		r.arguments += fmt.Sprintf(" --above-revision %v", r.AboveRevision)
	}
	if r.AsStandby {
		r.arguments += " --as-standby"
	}
	found, _, err := r.loadMarker(ctx)
	if errors.Is(err, bucket.ErrNotFound) || err == nil && found.runID != r.runID {
		return latestTime, nil
	}
	index := slices.IndexFunc(c.generations, func(g generation) bool { return g.runNumber == found.runNumber })
	if index < 0 {
		return time.Time{}, cmp.Or(err, r.newGenerationError())
	}
	return c.generations[index].getStartTime(), err
}

func (r *restoreRun) newGenerationError() error {
	return fmt.Errorf("the run %q restores another generation, which has expired or is in another backup; "+
		"repeat all parts with a new --run-id", r.runID)
}

// finishPart records that r.ownShards are restored. It returns a missingPartsError unless all others are too.
func (r *restoreRun) finishPart(ctx context.Context) error {
	// The records are the initial owner's, so they are of one generation, and no takeover has followed them.
	runNumber := uint64(r.initialOwner)
	data := restorePartFormat.End(appendKeys(restorePartFormat.Begin(nil), r.garbage), 0)
	if err := r.storePart(ctx, runNumber, data); err != nil {
		return err
	}
	parts, missingIndexes, err := loadParts(ctx, r.Transfer, runNumber, restorePartFormat, readKeys)
	if len(missingIndexes) > 0 {
		return cmp.Or(r.checkMarker(ctx), error(&missingPartsError{missingIndexes}))
	}
	r.garbage = slices.Concat(parts...)
	return err
}
