package reader

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/storage/table"
)

// The bucket limits and bills requests, not bytes.
const (
	// maxNeighbourBytes bounds what a GET takes of an account's other records on each side.
	maxNeighbourBytes = 128 << 10
	// maxNeighbourValueBytes replaces it for values that are stored apart. A full disk would keep none of the rest.
	maxNeighbourValueBytes = 32 << 10
	// maxSkippedBytes is the most that a GET takes between values and keys to save another.
	maxSkippedBytes = 128 << 10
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
		skippedBytes := e.Cover(next.Location).StoredBytes - e.StoredBytes - next.StoredBytes
		return e.info == next.info && (e.isInKeys() == next.isInKeys() || skippedBytes <= maxSkippedBytes)
	})
	if index < 0 {
		r.extents, r.partitions = append(r.extents, next), append(r.partitions, partition)
	} else {
		r.extents[index].Location = r.extents[index].Cover(next.Location)
	}
}

// listWidened returns the extents with the account's neighbouring records. Values are added only if a disk
// can keep them; keys also serve this read if it meets tombstones.
func (r *round) listWidened() []extent {
	for index, partition := range r.partitions {
		e := &r.extents[index]
		if !r.source.cache.HasDisk() && !e.isInKeys() {
			continue
		}
		start, end := r.locateAccount(*e, partition)
		marginBytes := int64(maxNeighbourBytes)
		if e.info.KeyBytes > 0 && !e.isInKeys() {
			marginBytes = maxNeighbourValueBytes
		}
		start, end = max(start, e.Offset-marginBytes), min(end, e.End()+marginBytes)
		if start < end {
			e.Location = e.Cover(table.Location{Offset: start, StoredBytes: int(end - start)})
		}
	}
	return r.extents
}

// locateAccount returns the offsets between which the account lies in the section of e. If it reaches an
// edge of partition, it may go on to that edge of the section.
func (r *round) locateAccount(e extent, partition *table.Partition) (start, end int64) {
	blocks := partition.SearchRange(new(getAccountRange(r.account, nil, nil)))
	if blocks.IsEmpty() {
		return 0, 0
	}
	section, locate := e.info.GetValueLocation(), partition.GetLocation
	if e.isInKeys() {
		section = e.info.GetKeyLocation()
	} else if e.info.KeyBytes > 0 {
		locate = func(index int) table.Location { return partition.GetEntry(index).Values }
	}
	start, end = locate(blocks.Start).Offset, locate(blocks.End-1).End()
	if bytes.Equal(partition.GetLastKey(0).Account, r.account) {
		start = section.Offset
	}
	if bytes.Equal(partition.GetLastKey(partition.Count()-1).Account, r.account) {
		end = section.End()
	}
	return start, end
}
