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
	// localValues are expected to take no GET, and have localBytes together.
	localValues []*lazyValue
	localBytes  int64
}

func (r *valueRound) addValue(v *lazyValue) {
	switch block := (extent{v.info, v.pointer.Block}); {
	case v.pointer.IsZero():
	case r.source.isDecoded(block) || r.source.isLocal(block):
		r.localValues, r.localBytes = append(r.localValues, v), r.localBytes+int64(v.getSize())
	default:
		r.addExtent(block)
	}
}

// fetch leaves no value that takes a GET. It first copies the local ones, because the caches may evict them at any
// time, also for what this round stores, and one further GET would drop the results of the round.
func (r *valueRound) fetch() error {
	for _, v := range r.localValues {
		stored := part{extent: extent{v.info, v.pointer.Block}}
		switch block, err := valueBlocks.find(r.source, &stored); {
		case err != nil:
			return err
		case block == nil:
			r.addExtent(stored.extent)
		default:
			*v = lazyValue{data: bytes.Clone(block.GetValue(&v.pointer))}
		}
	}
	if len(r.extents) == 0 {
		return nil
	}
	return r.source.fetchToDisk(r.extents...)
}

func (r *valueRound) addExtent(next extent) {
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
