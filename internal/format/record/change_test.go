package record

import (
	"bytes"
	"testing"
)

func TestChangeOmitsMarkerOfBackfill(t *testing.T) {
	encode := func(operations ...Operation) []byte {
		encoded := AppendWriteHeader(nil, &WriteHeader{Account: []byte("a"), OperationCount: len(operations)})
		for _, operation := range operations {
			encoded = AppendOperation(encoded, &operation)
		}
		return encoded
	}
	put := Operation{Collection: []byte("c"), Key: []byte("k"), Value: []byte("v")}
	marker := Operation{Collection: []byte(BackfillMarkerCollection), Key: []byte("k"), Delete: true}
	for _, test := range []struct{ stored, expected []byte }{
		{encode(put, marker), encode(put)}, {encode(marker, put), encode(put)}, {encode(marker), encode(marker)},
	} {
		write := ViewWrite(test.stored)
		if actual := write.EncodeAsChange(); !bytes.Equal(actual, test.expected) {
			t.Errorf("the change is %q, expected %q", actual, test.expected)
		}
	}
}
