// Package recordtest builds log positions and runs for tests.
package recordtest

import "github.com/wuhollow/qshard/internal/format/record"

// NewPosition returns the position with epoch and index.
func NewPosition(epoch record.Epoch, index uint64) record.Position {
	return record.Position{Epoch: epoch, Index: index}
}

// NewRun returns a run after previous that has one entry without a body for each of epochs.
func NewRun(previous record.Position, epochs ...record.Epoch) record.Run {
	run := record.Run{Previous: previous}
	for _, epoch := range epochs {
		run.Entries = append(run.Entries, record.NewEntry(NewPosition(epoch, run.End().Index+1), record.EntryStart, nil))
	}
	return run
}
