package shardlog

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Chain is the log that leads to a position, assembled backward. Each fragment names its predecessor,
// so whatever a stale owner wrote is either a duplicate or never reached.
type Chain struct {
	// pieces holds the entries in (missing.Index, end.Index], newest piece first.
	pieces       [][]record.Entry
	missing, end record.Position
	// searchIndex is where MaybePrependAny found the last piece.
	searchIndex int
}

// NewChain returns a chain that ends at end and has no entries yet.
func NewChain(end record.Position) Chain { return Chain{missing: end, end: end} }

// End returns the position of the chain's last entry.
func (c *Chain) End() record.Position { return c.end }

// Missing returns the position of the newest entry that the chain lacks.
func (c *Chain) Missing() record.Position { return c.missing }

// MaybePrepend takes the part of fragment that ends at the missing entry, if there is one.
func (c *Chain) MaybePrepend(fragment record.Fragment) bool {
	count := c.missing.Index - fragment.Previous.Index
	if c.missing.Index <= fragment.Previous.Index || count > uint64(len(fragment.Entries)) ||
		fragment.Entries[count-1].Position() != c.missing {
		return false
	}
	c.pieces, c.missing = append(c.pieces, fragment.Entries[:count]), fragment.Previous
	return true
}

// MaybePrependAny searches fragments backward from the last match, where a stream has the predecessor.
func (c *Chain) MaybePrependAny(fragments []record.Fragment) bool {
	for range fragments {
		c.searchIndex = (c.searchIndex + len(fragments) - 1) % len(fragments)
		if c.MaybePrepend(fragments[c.searchIndex]) {
			return true
		}
	}
	return false
}

// GetFragment returns the entries of the chain in log order.
func (c *Chain) GetFragment() record.Fragment {
	pieces := slices.Clone(c.pieces)
	slices.Reverse(pieces)
	return record.Fragment{Previous: c.missing, Entries: slices.Concat(pieces...)}
}

// FindFragmentAfter returns the entries after previous, if the chain passes through it.
func (c *Chain) FindFragmentAfter(previous record.Position) (fragment record.Fragment, isFound bool) {
	if previous.Index < c.missing.Index || previous.Index > c.end.Index {
		return record.Fragment{}, false
	}
	fragment = c.GetFragment()
	if count := previous.Index - c.missing.Index; count > 0 {
		fragment = record.Fragment{Previous: fragment.Entries[count-1].Position(), Entries: fragment.Entries[count:]}
	}
	return fragment, fragment.Previous == previous
}

// CountEntryBytes returns the memory that entries take in a Log.
func CountEntryBytes(entries []record.Entry) (sizeBytes int64) {
	for _, entry := range entries {
		sizeBytes += int64(len(entry)) + EntryOverheadBytes
	}
	return sizeBytes
}

// DetachEntries replaces each of entries by a copy, so that they outlive the frame that they alias.
func DetachEntries(entries []record.Entry) {
	for index, entry := range entries {
		entries[index] = bytes.Clone(entry)
	}
}
