package record

import (
	"bytes"
	"testing"
)

func TestChangeOmitsMarkerOfBackfill(t *testing.T) {
	encode := func(ifUnchangedAfter Position, operations ...Operation) []byte {
		encoded := AppendWriteHeader(nil, &WriteHeader{
			Account: []byte("a"), OperationCount: len(operations), IfUnchangedAfter: ifUnchangedAfter,
		})
		for _, operation := range operations {
			encoded = AppendOperation(encoded, &operation)
		}
		return encoded
	}
	none, logEnd := Position{}, Position{Epoch: 1}
	put := Operation{Collection: []byte("c"), Key: []byte("k"), Value: []byte("v")}
	marker := Operation{Collection: []byte(BackfillMarkerCollection), Key: []byte("17-0123456789abcdef"), Delete: true}
	userDelete := Operation{Collection: marker.Collection, Key: []byte("k"), Delete: true}
	for _, test := range []struct{ stored, expected []byte }{
		{encode(logEnd, put, marker), encode(none, put)},
		{encode(logEnd, marker, put, marker), encode(none, marker, put)},
		{encode(logEnd, marker), encode(none, marker)},
		{encode(logEnd, put, userDelete), encode(none, put, userDelete)},
		{encode(none, put, marker), encode(none, put, marker)},
	} {
		write := ViewWrite(test.stored)
		if actual := write.EncodeAsChange(); !bytes.Equal(actual, test.expected) {
			t.Errorf("the change is %q, expected %q", actual, test.expected)
		}
	}
}
