package reader

import (
	"bytes"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// FindFirstKey returns the lowest name from start on that a record or a tombstone of its collection has, or nil.
// The revision is zero for a tombstone.
func (v *View) FindFirstKey(s *Source, start *row.Key) (name []byte, revision record.Position, err error) {
	bounds := getCollectionRange(start.Account, start.Collection)
	bounds.Start.Name = start.Name
	layers, err := v.appendLayers(nil, s, &bounds.Start)
	if err != nil {
		return nil, revision, err
	}
	c := &scan{source: s, layers: layers, bounds: bounds, expectedRowCount: 1, isKeysOnly: true}
	for rows := c.open(v.Memtables); ; {
		switch next, err := rows.Next(); {
		case next == nil:
			return nil, revision, err
		case next.Revision.IsZero():
			// A placeholder precedes a layer's rows.
		case next.IsTombstone:
			return bytes.Clone(next.Name), revision, nil
		default:
			return bytes.Clone(next.Name), next.Revision, nil
		}
	}
}
