package reader

import (
	"slices"

	"github.com/wuhollow/qshard/internal/storage/table"
)

// The bucket limits and bills requests, not bytes.
const (
	// maxNeighbourBytes bounds what a GET takes of an account's other records on each side.
	maxNeighbourBytes = 128 << 10
	// maxNeighbourValueBytes replaces it for values that are stored apart. A full disk would keep none of the rest.
	maxNeighbourValueBytes = 32 << 10
	// maxSkippedBytes is the most that a GET takes between cold and hot blocks to save another.
	maxSkippedBytes = 128 << 10
)

// round collects the GETs that a read of one account sends together: for each table, one of its cold blocks and
// one of its hot blocks, or one of both.
type round struct {
	source      *Source
	account     []byte
	needsValues bool

	extents []extent
	// partitions has, for each extent, the partition of its first block.
	partitions []*table.Partition
	// localBlocks are those that the read needs too, and that are on disk.
	localBlocks []part
}

// addBlock adds what is not local of a block of partition, and of its values.
func (r *round) addBlock(block *part, partition *table.Partition) {
	switch {
	case r.source.isDecoded(block.extent):
	case r.source.isLocal(block.extent):
		r.localBlocks = append(r.localBlocks, *block)
	default:
		r.addExtent(block.extent, partition)
	}
	values := extent{block.info, block.values}
	if r.needsValues && values.DecodedBytes > 0 && !r.source.isLocal(values) {
		r.addExtent(values, partition)
	}
}

// fetch first reads the local blocks of about a page. What it stores could evict them, and cost a second round.
func (r *round) fetch() error {
	const maxLocalBlockCount = 16
	for index := range min(len(r.localBlocks), maxLocalBlockCount) {
		if _, err := blocks.find(r.source, &r.localBlocks[index]); err != nil {
			return err
		}
	}
	return r.source.fetchToDisk(r.listWidened()...)
}

func (r *round) addExtent(next extent, partition *table.Partition) {
	index := slices.IndexFunc(r.extents, func(e extent) bool {
		skippedBytes := e.Cover(next.Location).StoredBytes - e.StoredBytes - next.StoredBytes
		isSameSection := e.info.IsHot(e.Location) == e.info.IsHot(next.Location)
		return e.info == next.info && (isSameSection || skippedBytes <= maxSkippedBytes)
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
	bounds, hasDisk := getAccountRange(r.account, nil, nil), r.source.cache.HasDisk()
	for index, partition := range r.partitions {
		needed, widened := r.extents[index], &r.extents[index].Location
		addNeighbour := func(part table.Location, marginBytes int64) {
			start, end := max(part.Offset, needed.Offset-marginBytes), min(part.End(), needed.End()+marginBytes)
			if start < end && needed.info.IsHot(part) == needed.info.IsHot(needed.Location) {
				*widened = widened.Cover(table.Location{Offset: start, StoredBytes: int(end - start)})
			}
		}
		for blocks := partition.SearchRange(&bounds); !blocks.IsEmpty(); {
			blockIndex := blocks.TakeNext(false)
			entry := partition.GetEntry(blockIndex)
			// The account's keys may go on in the next partition.
			if blockIndex == 0 || blockIndex == partition.Count()-1 {
				addNeighbour(locateAdjacentKeys(needed.info, entry), maxNeighbourBytes)
			}
			if hasDisk || entry.Values.StoredBytes > 0 {
				addNeighbour(entry.Location, maxNeighbourBytes)
			}
			if hasDisk && r.needsValues {
				addNeighbour(entry.Values, maxNeighbourValueBytes)
			}
		}
	}
	return r.extents
}

// locateAdjacentKeys returns the section of a key block if its neighbours are mostly keys too, and otherwise nothing.
func locateAdjacentKeys(info *table.Info, entry table.BlockEntry) table.Location {
	isHot, valueBytes := info.IsHot(entry.Location), entry.Values.StoredBytes
	switch {
	case valueBytes == 0 || isHot == info.IsHot(entry.Values) && valueBytes > entry.StoredBytes:
		return table.Location{}
	case isHot:
		return info.GetHotLocation()
	}
	return info.GetColdLocation()
}
