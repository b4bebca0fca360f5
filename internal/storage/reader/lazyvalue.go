package reader

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// lazyValue is a value that is either in data, or at pointer in the table info.
type lazyValue struct {
	data    []byte
	info    *table.Info
	pointer table.ValuePointer
}

// locateValue takes the row that a scan of keys has returned last. The result stays valid throughout the read.
func locateValue(next *row.Row) lazyValue {
	if i, isStored := next.Loader.(*layerIterator); isStored {
		return lazyValue{bytes.Clone(next.Value), i.cursor.info, i.block.LocateValue(i.rowIndex)}
	}
	return lazyValue{data: next.Value}
}

func (v *lazyValue) getSize() int { return len(v.data) + v.pointer.GetSize() }

func (v *lazyValue) loadData(s *Source) ([]byte, error) {
	if v.pointer.IsZero() {
		return v.data, nil
	}
	stored := part{extent: extent{v.info, v.pointer.Block}}
	block, err := valueBlocks.load(s, &stored, func() error { return s.fetchToDisk(stored.extent) })
	if err != nil {
		return nil, err
	}
	return block.GetValue(&v.pointer), nil
}

// valueRound collects the GETs of values that may lie far apart in their tables.
type valueRound struct {
	source    *Source
	extents   []extent
	sizeBytes int
}

func (r *valueRound) addValue(v *lazyValue) {
	next := extent{v.info, v.pointer.Block}
	if v.pointer.IsZero() || r.source.isDecoded(next) || r.source.isLocal(next) {
		return
	}
	index := slices.IndexFunc(r.extents, func(e extent) bool {
		skippedBytes := e.Cover(next.Location).StoredBytes - e.StoredBytes - next.StoredBytes
		return e.info == next.info && skippedBytes <= maxNeighbourValueBytes
	})
	if index < 0 {
		r.extents, r.sizeBytes = append(r.extents, next), r.sizeBytes+next.StoredBytes
		return
	}
	covering := r.extents[index].Cover(next.Location)
	r.sizeBytes += covering.StoredBytes - r.extents[index].StoredBytes
	r.extents[index].Location = covering
}
