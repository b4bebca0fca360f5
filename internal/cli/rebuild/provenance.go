package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
)

// The number in a marker's key, where a backfill has its time, is the source's epoch plus one of these. All such times
// are in January 1970.
const (
	partialMarkerBase  = 1 << 32
	completeMarkerBase = 2 << 32
	markerBaseEnd      = 3 << 32
)

// ErrInUse is about an account that a run must not change. The copy may have been complete before.
var ErrInUse = errors.New("another writer has changed it in the destination. " +
	"The destination must be a restored copy that has no other writers; if a test has created the account, delete it")

// marker is the delete of a reserved key, by which a write of a run is found in the destination's history.
type marker struct {
	// revision is that of the last write with the marker. source is the revision in the damaged cluster that it copies.
	revision, source record.Position
	// isComplete says that the account then had exactly the records of source.
	isComplete bool
}

func buildMarkerOperation(key string) client.Operation {
	return client.Operation{Collection: record.BackfillMarkerCollection, Key: key, Delete: true}
}

func (m marker) buildOperation() client.Operation {
	base := int64(partialMarkerBase)
	if m.isComplete {
		base = completeMarkerBase
	}
	return buildMarkerOperation(record.FormatMarkerKey(base+int64(m.source.Epoch), m.source.Index))
}

func parseMarker(row *record.Row) (_ marker, isValid bool) {
	var number, index uint64
	_, err := fmt.Sscanf(string(row.Key), "%d-%x", &number, &index)
	return marker{
		revision: row.Revision, source: record.Position{Epoch: record.Epoch(number), Index: index},
		isComplete: number >= completeMarkerBase,
	}, err == nil
}

// provenance relates an account of the destination to the damaged cluster's log.
type provenance struct {
	shard *shardHistory
	// revision is empty for an absent account.
	revision client.Revision
	// markers are those since the account's last deletion, in the order of their writes. Their sources never fall.
	markers []marker
}

// getLastMarker returns the zero value if there is none.
func (p provenance) getLastMarker() marker {
	if len(p.markers) == 0 {
		return marker{}
	}
	return p.markers[len(p.markers)-1]
}

// getLatestSource returns a position after which the account has nothing of the damaged cluster.
func (p provenance) getLatestSource() record.Position {
	return record.MaxPosition(p.shard.backupEnd, p.getLastMarker().source)
}

// getCompleteSource returns a position through which the account has every write of the damaged cluster.
func (p provenance) getCompleteSource() record.Position {
	for _, m := range slices.Backward(p.markers) {
		if m.isComplete {
			return m.source
		}
	}
	return p.shard.backupEnd
}

// getSource returns the position as of which the write with a revision has the damaged cluster's state.
func (p provenance) getSource(revision client.Revision) record.Position {
	position := getPosition(revision)
	if !position.IsAfter(p.shard.backupEnd) {
		return position
	}
	index, _ := slices.BinarySearchFunc(p.markers, position, func(m marker, target record.Position) int {
		return m.revision.Compare(target)
	})
	if index == len(p.markers) {
		return p.getLatestSource()
	}
	return p.markers[index].source
}

// loadProvenance takes an account's revision in the destination. It returns ErrInUse unless runs and expiries have
// made all of the account's changes there. Each write of a run is conditional on this check, so it starts at the last.
func (j *Job) loadProvenance(ctx context.Context, account string, revision client.Revision) (provenance, error) {
	shard, err := j.getShardHistory(ctx, account)
	p := provenance{shard: shard, revision: revision}
	if err != nil || revision != "" && !getPosition(revision).IsAfter(shard.backupEnd) {
		return p, err
	}
	p.markers, err = j.loadMarkers(ctx, account, shard.backupEnd)
	checked := record.MaxPosition(shard.backupEnd, p.getLastMarker().revision)
	if err == nil && getPosition(revision).IsAfter(checked) {
		err = j.checkOnlyExpiries(ctx, account, p, checked)
	}
	if errors.Is(err, client.ErrCursorExpired) {
		err = fmt.Errorf("the destination's history no longer reaches back to its restore, "+
			"so its own writes cannot be checked; restore again, and raise its %s as soon as it has started: %w",
			settings.HistoryRetentionName, err)
	}
	return p, err
}

// loadMarkers returns ErrInUse if the account's last deletion is another writer's.
func (j *Job) loadMarkers(ctx context.Context, account string, backupEnd record.Position) ([]marker, error) {
	query := j.buildChangesQuery(account, backupEnd.Index)
	query.Collection = []byte(record.BackfillMarkerCollection)
	query.Key = []byte(record.FormatMarkerKey(partialMarkerBase, 0))
	query.End = []byte(record.BackfillMarkerCollection + "\x00" +
		record.FormatMarkerKey(markerBaseEnd-1, math.MaxUint64))
	var markers []marker
	for hasMore := true; hasMore; {
		page, err := j.query(ctx, j.Restored, query)
		if err != nil {
			return nil, err
		}
		if deletionIndex := page.Snapshot; deletionIndex > backupEnd.Index {
			return nil, ErrInUse
		}
		for _, row := range page.Rows {
			// The backup has the markers of an earlier rebuild, if one has made the damaged cluster.
			if m, isValid := parseMarker(&row); isValid && m.revision.IsAfter(backupEnd) {
				markers = append(markers, m)
			}
			query.Key = row.Key
		}
		hasMore = page.HasMore
	}
	slices.SortFunc(markers, func(a, b marker) int { return a.revision.Compare(b.revision) })
	return slices.Compact(markers), nil
}

// checkOnlyExpiries requires that the account has no edit after the position checked. It returns errOvertaken if
// another run has written since p was loaded, and ErrInUse for any other edit.
func (j *Job) checkOnlyExpiries(ctx context.Context, account string, p provenance, checked record.Position) error {
	edits, err := j.queryEdits(ctx, account, checked)
	if err != nil || !hasEdit(&edits) {
		return err
	}
	revision, err := j.getRevision(ctx, j.Restored, account)
	if err != nil || revision == "" {
		return cmp.Or(err, errOvertaken)
	}
	return cmp.Or(j.checkLastMarker(ctx, account, p), ErrInUse)
}

// checkLastMarker returns errOvertaken unless the account's last marker is still that of p.
func (j *Job) checkLastMarker(ctx context.Context, account string, p provenance) error {
	markers, err := j.loadMarkers(ctx, account, p.shard.backupEnd)
	if err == nil && (provenance{markers: markers}).getLastMarker() != p.getLastMarker() {
		return errOvertaken
	}
	return err
}

// queryEdits finds the first of the account's changes in the destination after a position, other than expiries.
func (j *Job) queryEdits(ctx context.Context, account string, after record.Position) (record.Page, error) {
	query := j.buildChangesQuery(account, after.Index)
	query.SelectsEdits, query.Limit = true, 1
	return j.query(ctx, j.Restored, query)
}

// hasEdit takes a result of queryEdits, whose Snapshot is the index of an account deletion.
func hasEdit(edits *record.Page) bool { return len(edits.Rows) > 0 || edits.Snapshot != 0 }
