package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// ErrInvalid marks a manifest that must not be stored. Only a bug produces one.
var ErrInvalid = errors.New("a bug has produced an invalid manifest, which was not stored")

// Change is what the jobs of one commit may do to Previous.
type Change struct {
	Previous *Manifest
	// Inputs are the tables that the jobs have rewritten, and Outputs those that they have stored.
	Inputs, Outputs []*table.Info
}

// EncodeValidated returns the stored form of m. It returns ErrInvalid unless that form decodes to a
// consistent manifest, which change can have made.
func (m *Manifest) EncodeValidated(change Change) ([]byte, error) {
	data := m.encodeStored()
	decoded, err := DecodeStored(change.Previous.Shard, bucket.Object{Data: data}, m, nil)
	if err == nil {
		if m.List == change.Previous.List {
			// The commit that added the list has checked its tables.
			decoded, change.Previous = decoded.getRoot(), change.Previous.getRoot()
		}
		err = cmp.Or(m.checkList(), decoded.checkIndexes(),
			decoded.checkProgress(change.Previous), decoded.checkTables(change))
	}
	if err != nil {
		// Decode's error is not wrapped, because no stored object is damaged.
		return nil, fmt.Errorf("%w: version %d: %s", ErrInvalid, m.Sequence, err.Error())
	}
	return data, nil
}

// checkList checks that the list would bring back no table that m has replaced, and repeats none.
func (m *Manifest) checkList() error {
	if m.List == nil {
		return nil
	}
	if !m.List.isPartOf(m) {
		return fmt.Errorf("%s has tables that begin no run", m.List.ID.ObjectKey())
	}
	for _, info := range m.getRoot().ListCurrentTables() {
		if m.List.hasID(info.ID) && m.List.runs[info.ID] == nil {
			return fmt.Errorf("%s is named twice", info.ID.ObjectKey())
		}
	}
	return nil
}

// checkIndexes checks that nothing in m is beyond its checkpoint or its epoch.
func (m *Manifest) checkIndexes() error {
	endIndex, historyIndex := m.Checkpoint.Position.Index, m.History.StartIndex
	if count := len(m.History.Intervals); count > 0 {
		historyIndex = m.History.Intervals[count-1].EndIndex
	}
	if max(m.ErasedIndex, m.HeadsIndex, m.NextHeads.Index, historyIndex) > endIndex {
		return fmt.Errorf("ErasedIndex is %d, HeadsIndex %d, "+
			"NextHeads.Index %d and the history's end %d, expected at most the checkpoint's index %d",
			m.ErasedIndex, m.HeadsIndex, m.NextHeads.Index, historyIndex, endIndex)
	}
	for info := range m.AllTables() {
		if lastIndex := max(info.MaxIndex, info.MaxDeletionIndex); lastIndex > endIndex || info.ID.Epoch > m.Epoch {
			return fmt.Errorf("%s reaches log index %d, expected at most index %d and epoch %d",
				info.ID.ObjectKey(), lastIndex, endIndex, m.Epoch)
		}
	}
	for _, info := range m.Heads {
		if info.MaxIndex > m.HeadsIndex {
			return fmt.Errorf("%s reaches log index %d, expected at most HeadsIndex %d",
				info.ID.ObjectKey(), info.MaxIndex, m.HeadsIndex)
		}
	}
	return nil
}

// checkProgress checks that no counter of m is below that of previous.
func (m *Manifest) checkProgress(previous *Manifest) error {
	if m.Sequence != previous.Sequence+1 || !m.IsDescendantOf(previous) {
		return fmt.Errorf("epoch %d and revision %s do not follow epoch %d and revision %s of version %d",
			m.Epoch, m.Checkpoint.Position, previous.Epoch, previous.Checkpoint.Position, previous.Sequence)
	}
	return cmp.Or(
		checkMonotonic("HorizonMs", m.HorizonMs, previous.HorizonMs),
		checkMonotonic("ErasedIndex", m.ErasedIndex, previous.ErasedIndex),
		// A HeadsIndex of 0 has removed the heads.
		checkMonotonic("HeadsIndex", cmp.Or(m.HeadsIndex, previous.HeadsIndex), previous.HeadsIndex),
		checkMonotonic("History.StartIndex", m.History.StartIndex, previous.History.StartIndex))
}

func checkMonotonic[T int64 | uint64](name string, value, previous T) error {
	if value < previous {
		return fmt.Errorf("%s is %d, expected at least the previous %d", name, value, previous)
	}
	return nil
}

// checkTables checks that m names only stored tables, each once besides the history, and that a
// table leaves the runs only as the input of a job. Collection would delete any other for good.
func (m *Manifest) checkTables(change Change) error {
	isStored := change.Previous.CollectTableIDs()
	for _, info := range change.Outputs {
		isStored[info.ID] = true
	}
	current := m.ListCurrentTables()
	for _, info := range slices.Concat(current, m.History.ListTables()) {
		if !isStored[info.ID] {
			return fmt.Errorf("%s is neither in the previous version nor the output of a job", info.ID.ObjectKey())
		}
	}
	isCurrent := map[table.ID]bool{}
	for _, info := range current {
		if isCurrent[info.ID] {
			return fmt.Errorf("%s is named twice", info.ID.ObjectKey())
		}
		isCurrent[info.ID] = true
	}
	isKeptOrRewritten := map[table.ID]bool{}
	for _, info := range append(slices.Concat(m.Runs...), change.Inputs...) {
		isKeptOrRewritten[info.ID] = true
	}
	for _, info := range slices.Concat(change.Previous.Runs...) {
		if !isKeptOrRewritten[info.ID] {
			return fmt.Errorf("%s has left the runs, although no job has rewritten it", info.ID.ObjectKey())
		}
	}
	return nil
}
