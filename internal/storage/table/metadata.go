package table

import (
	"fmt"
	"sort"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// Metadata is the partitions of a table for a pass over much of it: all, or those that a range of keys needs. It
// numbers the blocks across those partitions, and is immutable.
type Metadata struct {
	Info *Info
	root *Root
	// partitions begin with the table's at firstIndex.
	partitions []*Partition
	firstIndex int
	// blockStarts has the number of each partition's first block, and then the number of blocks.
	blockStarts []int
}

// ParseMetadata verifies the bytes at info.GetMetadataLocation. The result aliases stored.
func ParseMetadata(info *Info, stored []byte) (*Metadata, error) {
	section := info.GetMetadataLocation()
	root := new(Root)
	if err := root.Parse(info, section.Slice(stored, info.GetRootLocation())); err != nil {
		return nil, err
	}
	m, err := parsePartitions(info, root, row.Interval{End: root.Count()}, section, stored)
	if err == nil && !m.areBlocksContiguous() {
		return nil, fmt.Errorf("table metadata: %w", codec.ErrMalformed)
	}
	return m, err
}

func (r *Root) findPartitions(bounds *row.Range) row.Interval {
	start := r.FindPartition(&bounds.Start)
	return row.Interval{Start: start, End: max(r.FindPartition(&bounds.End), start) + 1}
}

// LocatePartitions returns the bytes that ParsePartitions takes.
func (r *Root) LocatePartitions(bounds *row.Range) Location {
	indexes := r.findPartitions(bounds)
	return r.GetLocation(indexes.Start).Cover(r.GetLocation(indexes.End - 1))
}

// ParsePartitions is ParseMetadata for a result that is asked only about keys within bounds.
func (r *Root) ParsePartitions(info *Info, bounds *row.Range, stored []byte) (*Metadata, error) {
	return parsePartitions(info, r, r.findPartitions(bounds), r.LocatePartitions(bounds), stored)
}

func parsePartitions(info *Info, root *Root, indexes row.Interval, section Location, stored []byte) (*Metadata, error) {
	m := &Metadata{Info: info, root: root, firstIndex: indexes.Start, blockStarts: []int{0}}
	for index := indexes.Start; index < indexes.End; index++ {
		location := root.GetLocation(index)
		p := new(Partition)
		if err := p.Parse(info, location, section.Slice(stored, location)); err != nil {
			return nil, err
		}
		m.partitions, m.blockStarts = append(m.partitions, p), append(m.blockStarts, m.BlockCount()+p.Count())
	}
	return m, nil
}

// findPartition returns the index in m.partitions of Root.FindPartition.
func (m *Metadata) findPartition(key *row.Key) int {
	return max(m.root.FindPartition(key)-m.firstIndex, 0)
}

// areBlocksContiguous reports whether the blocks fill both sections, in order.
func (m *Metadata) areBlocksContiguous() bool {
	info, isContiguous := m.Info, true
	coldEnd, hotEnd := int64(0), info.GetHotLocation().Offset
	advance := func(block Location) {
		end := &coldEnd
		if info.IsHot(block) {
			end = &hotEnd
		}
		if block.StoredBytes > 0 {
			isContiguous, *end = isContiguous && block.Offset == *end, block.End()
		}
	}
	var coldBlocks, hotBlocks []Location
	for _, p := range m.partitions {
		coldBlocks, hotBlocks = coldBlocks[:0], hotBlocks[:0]
		for index := range p.Count() {
			entry, isHot := p.readEntry(index)
			advance(entry.Values)
			if isHot {
				hotBlocks = append(hotBlocks, entry.Location)
			} else {
				coldBlocks = append(coldBlocks, entry.Location)
			}
		}
		for _, block := range append(hotBlocks, coldBlocks...) {
			advance(block)
		}
	}
	return isContiguous && coldEnd == info.GetHotLocation().Offset && hotEnd == info.DataBytes
}

// BlockCount returns the number of data blocks.
func (m *Metadata) BlockCount() int { return m.blockStarts[len(m.blockStarts)-1] }

func (m *Metadata) locateBlock(blockIndex int) (p *Partition, indexInPartition int) {
	index := sort.SearchInts(m.blockStarts, blockIndex+1) - 1
	return m.partitions[index], blockIndex - m.blockStarts[index]
}

// GetEntry returns the locations of a block and its values.
func (m *Metadata) GetEntry(blockIndex int) BlockEntry {
	p, index := m.locateBlock(blockIndex)
	return p.GetEntry(index)
}

// GetStoredBytes returns the size of a block with its values.
func (m *Metadata) GetStoredBytes(blockIndex int) int64 {
	entry := m.GetEntry(blockIndex)
	return int64(entry.StoredBytes + entry.Values.StoredBytes)
}

// GetLastKey returns the last key of a block.
func (m *Metadata) GetLastKey(blockIndex int) row.Key {
	p, index := m.locateBlock(blockIndex)
	return p.GetLastKey(index)
}

// searchBlock returns the first block that does not end before key, or BlockCount().
func (m *Metadata) searchBlock(key *row.Key) int {
	index := m.findPartition(key)
	return m.blockStarts[index] + m.partitions[index].Search(key)
}

// FindBlocks returns the half-open interval of the blocks that may hold keys within bounds.
func (m *Metadata) FindBlocks(bounds *row.Range) (start, end int) {
	start = m.searchBlock(&bounds.Start)
	return start, min(max(start, m.searchBlock(&bounds.End))+1, m.BlockCount())
}

// MayContainKey reports whether the filter passes key.
func (m *Metadata) MayContainKey(key *row.Key) bool {
	return m.partitions[m.findPartition(key)].MayContain(key.Hash())
}

// FindAccount stores the Revision and DeletionIndex of an account in dst, if the table has it.
func (m *Metadata) FindAccount(name []byte, dst *row.Row) bool {
	var account Account
	isFound := m.partitions[m.findPartition(&row.Key{Account: name})].FindAccount(name, &account)
	dst.Revision, dst.DeletionIndex = account.Revision, account.DeletionIndex
	return isFound
}

// IterateAccounts returns the account rows from bounds.Start.Account up to bounds.End.
func (m *Metadata) IterateAccounts(bounds *row.Range) row.Iterator {
	return m.root.IterateAccounts(bounds, func(index int) (*Partition, error) {
		return m.partitions[index-m.firstIndex], nil
	})
}
