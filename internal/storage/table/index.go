package table

import (
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// Location describes a stored part of a table. DecodedBytes and RowCount apply only to a block.
type Location struct {
	Offset                              int64
	StoredBytes, DecodedBytes, RowCount int
	// Checksum is the part's located checksum. Version 1 has none for a block.
	Checksum uint32
}

// End returns the offset after the part.
func (l Location) End() int64 { return l.Offset + int64(l.StoredBytes) }

// Contains reports whether all of part is within l.
func (l Location) Contains(part Location) bool {
	return l.Offset <= part.Offset && part.End() <= l.End()
}

// Slice returns the bytes of part, given those of l. They are too few if stored is truncated.
func (l Location) Slice(stored []byte, part Location) []byte {
	rest := stored[min(part.Offset-l.Offset, int64(len(stored))):]
	return rest[:min(part.StoredBytes, len(rest))]
}

// addLocation appends a row of an Index.
func (w *blockWriter) addLocation(lastKey *row.Key, l Location) {
	value := codec.AppendUvarint(codec.AppendUvarint(make([]byte, 0, 32), uint64(l.Offset)), uint64(l.StoredBytes))
	value = codec.AppendUvarint(codec.AppendUvarint(value, uint64(l.DecodedBytes)), uint64(l.RowCount))
	w.add(&row.Row{Key: *lastKey, Value: codec.AppendUint32(value, l.Checksum)})
}

// Index lists consecutive parts of a table, blocks or partitions, with the last key of each.
type Index struct{ entries Block }

// parseIndex checks that the parts are contiguous and within section.
func parseIndex(encoded []byte, section Location) (Index, error) {
	entries, err := parseBlock(encoded)
	parsed := Index{entries}
	var end int64
	for index := range parsed.Count() {
		location := parsed.GetLocation(index)
		isBounded := max(uint(location.StoredBytes), uint(location.DecodedBytes), uint(location.RowCount)) <= maxBlockBytes
		if !isBounded || location.Offset > maxTableBytes || !section.Contains(location) ||
			location.StoredBytes < blockTrailerBytes || index > 0 && location.Offset != end {
			return Index{}, codec.ErrMalformed
		}
		end = location.End()
	}
	return parsed, err
}

// Count returns the number of parts.
func (x *Index) Count() int { return x.entries.rows.getCount() }

// GetLocation returns the location of a part.
func (x *Index) GetLocation(index int) Location {
	var entry row.Row
	x.entries.readRow(index, &entry)
	d := codec.NewDecoder(entry.Value)
	return Location{int64(d.ReadUvarint()), int(d.ReadUvarint()), int(d.ReadUvarint()), int(d.ReadUvarint()), d.ReadUint32()}
}

// GetLastKey returns the last key of a part.
func (x *Index) GetLastKey(index int) (key row.Key) {
	x.entries.readKey(index, &key)
	return key
}

// Search returns the first part that does not end before key, or Count().
func (x *Index) Search(key *row.Key) int { return x.entries.search(0, key) }

// SearchRange returns the parts that may hold keys within bounds.
func (x *Index) SearchRange(bounds *row.Range) row.Interval {
	found := x.entries.searchRange(bounds)
	return row.Interval{Start: found.Start, End: min(found.End+1, x.Count())}
}
