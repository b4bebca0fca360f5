package reader

import (
	"slices"

	"github.com/wuhollow/qshard/internal/storage/table"
)

// The bucket limits and bills requests, not bytes.
const (
	// maxNeighbourBytes bounds what a GET takes of an account's other records on each side.
	maxNeighbourBytes = 128 << 10
	// maxGapBytes is the most that a GET takes between values and keys to save another.
	maxGapBytes = 128 << 10
)

// round collects the GETs that a read of one account sends together: for each table, one of keys and one
// of values, or one of both.
type round struct {
	source      *Source
	account     []byte
	needsValues bool

	extents []extent
	// partitions has, for each extent, the partition of its first block.
	partitions []*table.Partition
}

func (e extent) isInKeys() bool { return e.Offset >= e.info.GetKeyLocation().Offset }

// addBlock adds what is not local of a block of partition, and of its values.
func (r *round) addBlock(block *part, partition *table.Partition) {
	if !r.source.isDecoded(block.extent) && !r.source.isLocal(block.extent) {
		r.addExtent(block.extent, partition)
	}
	values := extent{block.info, block.values}
	if r.needsValues && values.DecodedBytes > 0 && !r.source.isLocal(values) {
		r.addExtent(values, partition)
	}
}

func (r *round) addExtent(next extent, partition *table.Partition) {
	index := slices.IndexFunc(r.extents, func(e extent) bool {
		gapBytes := e.Cover(next.Location).StoredBytes - e.StoredBytes - next.StoredBytes
		return e.info == next.info && (e.isInKeys() == next.isInKeys() || gapBytes <= maxGapBytes)
	})
	if index < 0 {
		r.extents, r.partitions = append(r.extents, next), append(r.partitions, partition)
	} else {
		r.extents[index].Location = r.extents[index].Cover(next.Location)
	}
}

// listWidened returns the extents with the account's neighbouring records, if a disk can keep those.
func (r *round) listWidened() []extent {
	bounds := getAccountRange(r.account, nil, nil)
	for index, partition := range r.partitions {
		e, blocks := &r.extents[index], partition.SearchRange(&bounds)
		if blocks.IsEmpty() || !r.source.cache.HasDisk() {
			continue
		}
		first, last := partition.GetEntry(blocks.Start), partition.GetEntry(blocks.End-1)
		account := first.Cover(last.Location)
		if first.Values.StoredBytes > 0 && !e.isInKeys() {
			account = first.Values.Cover(last.Values)
		}
		start, end := max(account.Offset, e.Offset-maxNeighbourBytes), min(account.End(), e.End()+maxNeighbourBytes)
		if start < end {
			e.Location = e.Cover(table.Location{Offset: start, StoredBytes: int(end - start)})
		}
	}
	return r.extents
}
