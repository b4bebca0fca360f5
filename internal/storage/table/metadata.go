package table

import (
	"cmp"
	"fmt"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/row"
)

var metadataFormat = codec.Format{Magic: "QTBL", Version: 1}

// footerBytes is the size of the metadata length that ends a table. Readers use the manifest; the
// footer keeps a table readable without one.
const footerBytes = 4

// BlockLocation describes a stored block.
type BlockLocation struct {
	Offset                              int64
	StoredBytes, DecodedBytes, RowCount int
}

// End returns the offset after the block.
func (l BlockLocation) End() int64 { return l.Offset + int64(l.StoredBytes) }

func (l BlockLocation) appendTo(dst []byte) []byte {
	dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(l.Offset)), uint64(l.StoredBytes))
	return codec.AppendUvarint(codec.AppendUvarint(dst, uint64(l.DecodedBytes)), uint64(l.RowCount))
}

// Metadata is the index, directory and filter of a table. It is immutable, and is used in its
// stored form, so it takes no more memory than its size in the bucket.
type Metadata struct {
	Info *Info
	// index has a row for each block, with the block's last key and its location as the value.
	index     Block
	directory directory
	filter    filter
}

// ParseMetadata verifies the stored metadata of a table. The result aliases stored.
func ParseMetadata(info *Info, stored []byte) (*Metadata, error) {
	payload, err := metadataFormat.Open(stored)
	if err != nil {
		return nil, fmt.Errorf("table metadata: %w", err)
	}
	if info.ID.computeChecksum(info.DataBytes, payload) != info.MetadataChecksum {
		return nil, fmt.Errorf("%w: the table metadata differs from the checksum in the manifest", codec.ErrMalformed)
	}
	d := codec.NewDecoder(payload)
	index, indexErr := parseBlock(d.ReadBytes())
	accounts, directoryErr := parseDirectory(d.ReadBytes())
	metadata := &Metadata{Info: info, index: index, directory: accounts, filter: d.ReadBytes()}
	if cmp.Or(d.Finish(), indexErr, directoryErr) != nil || len(metadata.filter) < filterGroupBytes || !metadata.hasContiguousBlocks() {
		return nil, fmt.Errorf("table metadata: %w", codec.ErrMalformed)
	}
	return metadata, nil
}

func (m *Metadata) hasContiguousBlocks() bool {
	var end int64
	for index := range m.BlockCount() {
		location := m.GetLocation(index)
		if location.Offset != end || location.StoredBytes < blockTrailerBytes ||
			max(uint(location.StoredBytes), uint(location.DecodedBytes), uint(location.RowCount)) > maxBlockBytes {
			return false
		}
		end = location.End()
	}
	return end == m.Info.DataBytes
}

// BlockCount returns the number of data blocks.
func (m *Metadata) BlockCount() int { return m.index.rows.getCount() }

// GetLocation returns the location of a block.
func (m *Metadata) GetLocation(blockIndex int) BlockLocation {
	var entry row.Row
	m.index.readRow(blockIndex, &entry)
	d := codec.NewDecoder(entry.Value)
	return BlockLocation{int64(d.ReadUvarint()), int(d.ReadUvarint()), int(d.ReadUvarint()), int(d.ReadUvarint())}
}

// GetLastKey returns the last key of a block.
func (m *Metadata) GetLastKey(blockIndex int) (key row.Key) {
	m.index.readKey(blockIndex, &key)
	return key
}

// FindBlock returns the block that may hold key, whose hash is keyHash.
func (m *Metadata) FindBlock(key *row.Key, keyHash uint64) (blockIndex int, mayContain bool) {
	if !m.MayContain(keyHash) {
		return 0, false
	}
	blockIndex = m.index.search(0, key)
	return blockIndex, blockIndex < m.BlockCount()
}

// FindBlocks returns the half-open interval of the blocks that may hold keys within bounds.
func (m *Metadata) FindBlocks(bounds *row.Range) (start, end int) {
	start, end = m.index.searchRange(bounds)
	return start, min(end+1, m.BlockCount())
}

// MayContain reports whether the filter passes the key with the hash keyHash.
func (m *Metadata) MayContain(keyHash uint64) bool { return m.filter.mayContain(keyHash) }

// MayContainKey reports whether the filter passes key.
func (m *Metadata) MayContainKey(key *row.Key) bool { return m.MayContain(key.Hash()) }

// PrefetchFilter loads what MayContain reads.
func (m *Metadata) PrefetchFilter(keyHash uint64) { prefetch.Load(m.filter.getGroup(keyHash)) }

// Prefetch loads what FindAccount and FindBlocks read at depth.
func (m *Metadata) Prefetch(depth PrefetchDepth) {
	m.directory.restarts.prefetch(depth)
	m.index.Prefetch(depth)
}

// FindAccount stores the Revision and DeletionIndex of an account in dst, if the table has it.
func (m *Metadata) FindAccount(name []byte, dst *row.Row) bool { return m.directory.find(name, dst) }

// IterateAccounts returns the account rows from bounds.Start.Account up to bounds.End.
func (m *Metadata) IterateAccounts(bounds *row.Range) row.Iterator {
	return &directoryIterator{decoder: m.directory.seek(bounds.Start.Account), bounds: bounds}
}
