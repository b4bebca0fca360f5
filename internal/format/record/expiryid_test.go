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

func TestExpiryIsRecognizedThroughChainOfStandbys(t *testing.T) {
	position := Position{Epoch: 2, Index: 42}
	for id, expected := range map[RequestID]bool{NewExpiryRequestID(1_800_000_000_000, 3, position): true, {1}: false} {
		encoded := AppendWriteHeader(nil, &WriteHeader{ID: id, Account: []byte("a"), OperationCount: 1})
		encoded = AppendOperation(encoded, &Operation{Collection: []byte("c"), Key: []byte("k"), Delete: true})
		entry := NewWriteEntry(nil, position, 1, encoded)
		for count := range uint64(3) {
			source := SourcePosition{NextIndex: entry.Position().Index + 1}
			received := AppendSourceEntry(nil, EntryWrite, 1, &source, entry.GetWriteForStandby(3).Encoded)
			entry = SetSourceEntryPosition(nil, received, Position{Epoch: 9, Index: 100 + count}, 0)
			if write := entry.Write(); entry.IsExpiry(write.ID) != expected || !expected && write.ID != id {
				t.Errorf("standby %d has the ID %x, expected IsExpiry to be %t", count, write.ID, expected)
			}
		}
	}
}
