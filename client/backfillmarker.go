package client

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"

	"github.com/wuhollow/qshard/internal/format/record"
)

// markerCollection sorts before the usual names, so that a page of changed keys between those has no marker.
const markerCollection = record.BackfillMarkerCollection

// newMarker has a unique key, because a query of changed keys gives only the last revision of each.
func (b *Backfill) newMarker() Operation {
	return Operation{Collection: markerCollection, Key: record.FormatMarkerKey(b.sinceUs, rand.Uint64()), Delete: true}
}

// removeMarkedWrites removes from changes the writes that have a marker of the backfill's time. It reads the
// markers after the changes, so it also finds a write of an earlier run that has only just arrived.
func (b *Backfill) removeMarkedWrites(ctx context.Context, changes *liveChanges, account string) error {
	first := RecordName{Collection: markerCollection, Key: record.FormatMarkerKey(b.sinceUs, 0)}
	last := RecordName{Collection: markerCollection, Key: record.FormatMarkerKey(b.sinceUs, math.MaxUint64)}
	shard, end := b.selectShard(account), formatRangeEnd(last)
	for hasMore := !changes.isAccountDeleted; hasMore && len(changes.names) > 0; {
		page, err := b.queryChangedKeys(ctx, account, first, end)
		if err != nil {
			return err
		}
		for _, row := range page.Rows {
			b.own.addAlias(shard, row.Revision)
			first.Key = string(row.Key)
		}
		maps.DeleteFunc(changes.names, func(_ RecordName, position record.Position) bool {
			return b.mayReplace(shard, position)
		})
		hasMore = page.HasMore
	}
	return nil
}
