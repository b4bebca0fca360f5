package record

import "testing"

func TestStandbyRecognizesExpiryOfItsSource(t *testing.T) {
	position := Position{Epoch: 70_001, Index: 42}
	id := NewExpiryRequestID(1_800_000_000_000, 3, position)
	for nextIndex, expected := range map[uint64]bool{position.Index + 1: true, position.Index + 2: false} {
		entry := Entry(AppendSourceEntry(nil, EntryWrite, 1, &SourcePosition{NextIndex: nextIndex}, nil))
		if entry.IsExpiry(id) != expected {
			t.Errorf("IsExpiry is %v for an entry that precedes the source's index %d", !expected, nextIndex)
		}
	}
	if !NewEntry(position, EntryWrite, nil).IsExpiry(id) || NewEntry(Position{1, 42}, EntryWrite, nil).IsExpiry(id) {
		t.Error("an owner's expiry must be recognized at its position, and at no other")
	}
}
