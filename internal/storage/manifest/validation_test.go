package manifest

import (
	"errors"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestEncodeValidated(t *testing.T) {
	for name, test := range map[string]struct {
		edit            func(*Manifest, *Change)
		expectedMessage string
	}{
		"unchanged": {func(*Manifest, *Change) {}, ""},
		"rewritten table": {func(m *Manifest, change *Change) {
			m.Runs[1][0].ID.Number = 99
			change.Inputs, change.Outputs = change.Previous.Runs[1][:1], m.Runs[1][:1]
		}, ""},
		"overlapping merges": {
			func(m *Manifest, _ *Change) { m.Merges = append(m.Merges, Merge{Start: 1, End: 2}) }, "shards/7/manifest",
		},
		"tables out of order": {
			func(m *Manifest, _ *Change) { m.Runs[1][0], m.Runs[1][1] = m.Runs[1][1], m.Runs[1][0] },
			"shards/7/manifest",
		},
		"other shard":             {func(m *Manifest, _ *Change) { m.Shard++ }, "belongs to shard 8"},
		"heads beyond checkpoint": {func(m *Manifest, _ *Change) { m.NextHeads.Index = 41 }, "NextHeads.Index 41"},
		"table beyond checkpoint": {
			func(m *Manifest, _ *Change) { m.Runs[1][0].MaxIndex = 41 }, "reaches log index 41",
		},
		"table beyond heads": {func(m *Manifest, _ *Change) { m.Heads[0].MaxIndex = 31 }, "at most HeadsIndex 30"},
		"same sequence":      {func(m *Manifest, _ *Change) { m.Sequence-- }, "do not follow"},
		"lower epoch":        {func(m *Manifest, _ *Change) { m.Epoch-- }, "do not follow"},
		"lower erased index": {func(m *Manifest, _ *Change) { m.ErasedIndex-- }, "ErasedIndex is 4"},
		"unknown table":      {func(m *Manifest, _ *Change) { m.Heads[0].ID.Number = 99 }, "2-99 is neither"},
		"duplicate table":    {func(m *Manifest, _ *Change) { m.Runs = append(m.Runs, m.Runs[0]) }, "named twice"},
		"dropped table":      {func(m *Manifest, _ *Change) { m.Runs[1] = m.Runs[1][1:] }, "2-1 has left the runs"},
	} {
		m, change := newExample(), Change{Previous: newExample()}
		m.Sequence++
		test.edit(m, &change)
		_, err := m.EncodeValidated(change)
		if test.expectedMessage == "" && err == nil {
			continue
		}
		if test.expectedMessage == "" || !errors.Is(err, ErrInvalid) ||
			record.IsCorruption(err) || !strings.Contains(err.Error(), test.expectedMessage) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.expectedMessage)
		}
	}
}
