package table

import (
	"bytes"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/prefetch"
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

// Cover returns the smallest range that contains both l and other.
func (l Location) Cover(other Location) Location {
	offset := min(l.Offset, other.Offset)
	return Location{Offset: offset, StoredBytes: int(max(l.End(), other.End()) - offset)}
}

// Slice returns the bytes of part, given those of l. They are too few if stored is truncated.
func (l Location) Slice(stored []byte, part Location) []byte {
	rest := stored[min(part.Offset-l.Offset, int64(len(stored))):]
	return rest[:min(part.StoredBytes, len(rest))]
}

// BlockEntry is a block's row in the index of its partition.
type BlockEntry struct {
	Location
	// Values covers the value blocks of its rows. It is zero before format version 3.
	Values Location
}

// addLocations appends a row of an Index. isHot marks the offsets as those of the hot section.
func (w *blockWriter) addLocations(lastKey *row.Key, isHot bool, locations ...Location) {
	value := make([]byte, 0, 64)
	for _, l := range locations {
		value = codec.AppendUvarint(codec.AppendUvarint(value, uint64(l.Offset)), uint64(l.StoredBytes))
		value = codec.AppendUvarint(codec.AppendUvarint(value, uint64(l.DecodedBytes)), uint64(l.RowCount))
		value = codec.AppendUint32(value, l.Checksum)
	}
	if isHot {
		value = append(value, 1)
	}
	w.add(&row.Row{Key: *lastKey, Value: value})
}

func readLocation(d *codec.Decoder) Location {
	offset := int64(d.ReadUvarint())
	return Location{offset, int(d.ReadUvarint()), int(d.ReadUvarint()), int(d.ReadUvarint()), d.ReadUint32()}
}

// isValidPart reports whether l is bounded and within section, and follows previous unless that is zero.
func (l Location) isValidPart(section, previous Location) bool {
	isBounded := max(uint(l.StoredBytes), uint(l.DecodedBytes), uint(l.RowCount)) <= maxBlockBytes
	return isBounded && l.Offset <= maxTableBytes && section.Contains(l) && l.StoredBytes >= blockTrailerBytes &&
		(previous.StoredBytes == 0 || l.Offset == previous.End())
}

// Index lists consecutive parts of a table, blocks or partitions, with the last key of each.
type Index struct {
	entries  Block
	accounts namePrefixes
	// cold and hot are where the stored offsets count from.
	cold, hot baseOffsets
}

type baseOffsets struct{ parts, values int32 }

// stripe is where consecutive parts and their values may be stored.
type stripe struct{ parts, values Location }

// parse checks that the parts of each stripe are contiguous and within it, and so are their values, or that
// they have none.
func (x *Index) parse(encoded []byte, cold, hot stripe, hasValues bool) error {
	if err := x.parseEntries(encoded); err != nil {
		return err
	}
	var previousCold, previousHot BlockEntry
	for index := range x.Count() {
		entry, isHot := x.readEntry(index)
		bounds, previous := &cold, &previousCold
		if isHot {
			bounds, previous = &hot, &previousHot
		}
		areValuesValid := entry.Values == Location{}
		if hasValues {
			areValuesValid = entry.Values.isValidPart(bounds.values, previous.Values)
		}
		if !areValuesValid || !entry.isValidPart(bounds.parts, previous.Location) {
			return codec.ErrMalformed
		}
		*previous = entry
	}
	return nil
}

func (x *Index) parseEntries(encoded []byte) error {
	if err := x.entries.parseRows(encoded); err != nil {
		return err
	}
	x.accounts = newNamePrefixes(func(yield func([]byte) bool) {
		for index := 0; index < x.Count() && yield(x.GetLastKey(index).Account); index++ {
		}
	})
	return nil
}

// Count returns the number of parts.
func (x *Index) Count() int { return x.entries.rows.getCount() }

// GetLocation returns the location of a part.
func (x *Index) GetLocation(index int) Location { return x.GetEntry(index).Location }

// GetEntry returns the locations of a block and its values.
func (x *Index) GetEntry(index int) BlockEntry {
	entry, _ := x.readEntry(index)
	return entry
}

func (x *Index) readEntry(index int) (entry BlockEntry, isHot bool) {
	d := codec.NewDecoder(x.entries.readValue(index))
	entry.Location = readLocation(&d)
	if d.Len() > 0 {
		entry.Values = readLocation(&d)
	}
	base, isHot := x.cold, d.Len() > 0
	if isHot {
		base = x.hot
	}
	entry.Offset += int64(base.parts)
	entry.Values.Offset += int64(base.values)
	return entry, isHot
}

// GetLastKey returns the last key of a part.
func (x *Index) GetLastKey(index int) (key row.Key) {
	x.entries.readKey(index, &key)
	return key
}

// Search returns the first part that does not end before key, or Count().
func (x *Index) Search(key *row.Key) int {
	return x.SearchCandidates(x.FindCandidates(key.Account), key)
}

// SearchRange returns the parts that may hold keys within bounds.
func (x *Index) SearchRange(bounds *row.Range) row.Interval {
	start := x.Search(&bounds.Start)
	last := max(start, x.Search(&bounds.End))
	if start < last && last < x.Count() && x.followsCollection(last, &bounds.End) {
		last--
	}
	return row.Interval{Start: start, End: min(last+1, x.Count())}
}

// followsCollection reports whether a block is known to begin after the collection of key, because it is cold and
// follows hot rows of that. A first page would otherwise need the cold keys of the next collection.
func (x *Index) followsCollection(index int, key *row.Key) bool {
	if x.hot == (baseOffsets{}) {
		return false
	}
	if _, isHot := x.readEntry(index); isHot {
		return false
	}
	_, isPreviousHot := x.readEntry(index - 1)
	previous := x.GetLastKey(index - 1)
	return isPreviousHot && bytes.Equal(previous.Collection, key.Collection) &&
		bytes.Equal(previous.Account, key.Account)
}

// A read of several indexes takes each of these steps of a Search for all of them before the next, so that the misses
// of the processor's caches overlap.

// PrefetchPrefixes precedes FindCandidates.
func (x *Index) PrefetchPrefixes() { x.accounts.prefetch() }

// FindCandidates returns the parts that may end within account.
func (x *Index) FindCandidates(account []byte) row.Interval {
	return x.accounts.findCandidates(account)
}

// PrefetchOffsets precedes PrefetchCandidates.
func (x *Index) PrefetchOffsets(candidates row.Interval) {
	prefetch.LoadBytes(x.entries.rows.offsets[4*candidates.Start:], 4*(candidates.End-candidates.Start+2))
}

// PrefetchCandidates loads the rows of candidates and of the next part, which are the results of SearchCandidates.
func (x *Index) PrefetchCandidates(candidates row.Interval) {
	// A row's account and collection precede the first row that has them.
	const typicalNameBytes = 48
	rows := &x.entries.rows
	if candidates.Start == rows.getCount() {
		return
	}
	end := uint64(len(rows.data))
	if candidates.End+1 < rows.getCount() {
		end = min(end, rows.getOffset(candidates.End+1))
	}
	start := max(min(rows.getOffset(candidates.Start), end), typicalNameBytes) - typicalNameBytes
	prefetch.LoadBytes(rows.data[start:end], 2*maxPrefetchBytes)
}

// SearchCandidates is Search, given the result of FindCandidates.
func (x *Index) SearchCandidates(candidates row.Interval, key *row.Key) int {
	return x.entries.search(candidates, key)
}
