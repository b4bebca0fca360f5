package reader

import (
	"github.com/wuhollow/qshard/internal/storage/row"
)

// FindFirstRecord returns the lowest record within bounds that has not expired by nowMs, without its value. The name
// is nil if there is none. A search of only memtables never fails.
func (v *View) FindFirstRecord(s *Source, bounds *row.Range, nowMs int64) (found row.Row, _ error) {
	layers, err := v.appendLayers(nil, s, &bounds.Start)
	if err != nil || len(layers)+len(v.Memtables) == 0 {
		return found, err
	}
	memory, work := s.getScanMemory(), pageWriter{source: s}
	defer memory.release()
	memory.scan = scan{source: s, layers: layers, bounds: *bounds, expectedRowCount: 1, isKeysOnly: true}
	for rows := memory.scan.openIn(memory, v.Memtables); err == nil; {
		var next *row.Row
		switch next, err = rows.Next(); {
		case next == nil:
			return found, err
		case !next.IsTombstone && !next.IsDue(nowMs):
			return row.Row{Key: next.Clone(), Revision: next.Revision, ExpiresAtMs: next.ExpiresAtMs}, nil
		case len(layers) > 0:
			err = work.countWork(1)
		}
	}
	return found, err
}
