package reader

import (
	"github.com/wuhollow/qshard/internal/storage/row"
)

// FindFirstKey returns the record or tombstone of start's collection with the lowest name from start on, without
// its value. The name is nil if there is none, and the revision is zero for a tombstone.
func (v *View) FindFirstKey(s *Source, start *row.Key) (found row.Row, _ error) {
	bounds := getCollectionRange(start.Account, start.Collection)
	bounds.Start.Name = start.Name
	layers, err := v.appendLayers(nil, s, &bounds.Start)
	if err != nil {
		return found, err
	}
	c := &scan{source: s, layers: layers, bounds: bounds, expectedRowCount: 1, isKeysOnly: true}
	for rows := c.open(v.Memtables); ; {
		switch next, err := rows.Next(); {
		case next == nil:
			return found, err
		case next.Revision.IsZero():
			// A placeholder precedes a layer's rows.
		case next.IsTombstone:
			return row.Row{Key: next.Clone()}, nil
		default:
			return row.Row{Key: next.Clone(), Revision: next.Revision, ExpiresAtMs: next.ExpiresAtMs}, nil
		}
	}
}
