package record_test

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestRevisionsSortLikePositions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := positions.Draw(t, "a"), positions.Draw(t, "b")
		order := strings.Compare(a.String(), b.String())
		expectSame(t, []any{a.Compare(b), a.IsAfter(b), record.MaxPosition(a, b)},
			[]any{order, order > 0, max(a.String(), b.String())})
		parsed, err := record.ParsePosition(a.String())
		expectSame(t, []any{parsed, err}, []any{a, nil})
	})
	for _, revision := range []string{
		"", "1", strings.Repeat("0", 23), strings.Repeat("0", 26), strings.Repeat("g", 24),
	} {
		if _, err := record.ParsePosition(revision); getCode(err) != record.CodeInvalidArgument {
			t.Errorf("revision %q gave error %v", revision, err)
		}
	}
}

func TestAccountHashIsStable(t *testing.T) {
	// The XXH64 of "abc" with seed 0. Another hash would move every stored account.
	expectSame(t, record.HashAccount([]byte("abc")), uint64(0x44bc2cf5ad770999))
	expectSame(t, record.SelectShard(0x44bc2cf5ad770999, 4096), 0x999)
}

func TestCheckpointRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		checkpoint := rapid.Make[record.Checkpoint]().Draw(t, "checkpoint")
		d := codec.NewDecoder(record.AppendCheckpoint(nil, checkpoint))
		expectSame(t, []any{record.ReadCheckpoint(&d), d.Finish()}, []any{checkpoint, nil})
	})
}

func TestEntryBodies(t *testing.T) {
	position := record.Position{Epoch: 3, Index: 9}
	write := record.ViewWrite(
		encodeWrite(record.WriteHeader{ID: exampleID, Account: []byte("alice")}, makePuts(2, 3)...))
	entry := record.NewEntry(position, record.EntryWrite, write.Encoded)
	expectSame(t, []any{entry.Position(), entry.Kind(), entry.Write()}, []any{position, record.EntryWrite, write})
	for _, index := range []int{record.NoOperation, 0, record.MaxOperationCount - 1} {
		rejection := record.NewEntry(position, record.EntryRejection, record.EncodeRejection(&write, index)).Rejection()
		expectSame(t, rejection, record.Rejection{
			ID: exampleID, AccountHash: record.HashAccount(write.Account), Digest: write.Digest(),
			OperationIndex: index,
		})
	}
}

// encodeFragment takes each entry's epoch and index, after the position (2, 10).
func encodeFragment(entryPositions ...[2]uint64) (record.Fragment, []byte) {
	fragment := record.Fragment{Previous: record.Position{Epoch: 2, Index: 10}}
	for _, position := range entryPositions {
		fragment.Entries = append(fragment.Entries, record.NewEntry(record.Position{
			Epoch: record.Epoch(position[0]), Index: position[1],
		}, record.EntryStart, nil))
	}
	return fragment, record.AppendFragment(nil, fragment)
}

func TestFragmentMustBeContiguous(t *testing.T) {
	for _, test := range []struct {
		positions [][2]uint64
		isValid   bool
	}{
		{nil, true},
		{[][2]uint64{{2, 11}, {4, 12}, {4, 13}}, true},
		{[][2]uint64{{2, 10}}, false},
		{[][2]uint64{{2, 11}, {2, 13}}, false},
		{[][2]uint64{{3, 11}, {2, 12}}, false},
	} {
		fragment, encoded := encodeFragment(test.positions...)
		d := codec.NewDecoder(encoded)
		decoded := record.ReadFragment(&d, nil)
		if isValid := d.Finish() == nil; isValid != test.isValid {
			t.Errorf("validity of fragment %v is %t", test.positions, isValid)
		} else if isValid {
			expectSame(t, decoded, fragment)
		}
	}
}

func FuzzReadFragment(f *testing.F) {
	_, encoded := encodeFragment([2]uint64{2, 11}, [2]uint64{3, 12})
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		d := codec.NewDecoder(encoded)
		fragment := record.ReadFragment(&d, nil)
		expectSame(t, fragment.End().Index, fragment.Previous.Index+uint64(len(fragment.Entries)))
		for _, entry := range fragment.Entries {
			// The bodies are unchecked, so their accessors must tolerate any bytes.
			write := entry.Write()
			_, _ = collectOperations(&write), entry.Rejection()
		}
	})
}
