// Package recordtest builds log positions and fragments for tests.
package recordtest

import "github.com/wuhollow/qshard/internal/format/record"

// NewPosition returns the position with epoch and index.
func NewPosition(epoch record.Epoch, index uint64) record.Position {
	return record.Position{Epoch: epoch, Index: index}
}

// NewFragment returns a fragment after previous that has one entry without a body for each of epochs.
func NewFragment(previous record.Position, epochs ...record.Epoch) record.Fragment {
	fragment := record.Fragment{Previous: previous}
	for _, epoch := range epochs {
		fragment.Entries = append(fragment.Entries,
			record.NewEntry(NewPosition(epoch, fragment.End().Index+1), record.EntryStart, nil))
	}
	return fragment
}
