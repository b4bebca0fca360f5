package record

import (
	"bytes"
	"testing"
)

const markerKey = "1799500000000000-0123456789abcdef"

func encodeOperations(operations ...Operation) []byte {
	encoded := AppendWriteHeader(nil, &WriteHeader{Account: []byte("a"), OperationCount: len(operations)})
	for _, operation := range operations {
		encoded = AppendOperation(encoded, &operation)
	}
	return encoded
}

func TestChangeOmitsMarkerOfBackfill(t *testing.T) {
	put := Operation{Collection: []byte("c"), Key: []byte("k"), Value: []byte("v")}
	marker := Operation{Collection: []byte(BackfillMarkerCollection), Key: []byte(markerKey), Delete: true}
	userDelete := Operation{Collection: marker.Collection, Key: []byte("k"), Delete: true}
	for _, test := range []struct{ stored, expected []Operation }{
		{[]Operation{put, marker}, []Operation{put}},
		{[]Operation{marker, put}, []Operation{put}},
		{[]Operation{marker}, []Operation{marker}},
		{[]Operation{userDelete, put}, []Operation{userDelete, put}},
		{[]Operation{userDelete, marker}, []Operation{userDelete}},
	} {
		write, expected := ViewWrite(encodeOperations(test.stored...)), encodeOperations(test.expected...)
		if actual := write.EncodeAsChange(); !bytes.Equal(actual, expected) {
			t.Errorf("the change is %q, expected %q", actual, expected)
		}
	}
}

func TestOnlyPutOfMarkerNameIsRefused(t *testing.T) {
	for _, test := range []struct {
		collection, key     string
		isDelete, isRefused bool
	}{
		{BackfillMarkerCollection, markerKey, false, true}, {BackfillMarkerCollection, markerKey, true, false},
		{BackfillMarkerCollection, "k", false, false}, {"c", markerKey, false, false},
	} {
		write := ViewWrite(encodeOperations(
			Operation{Collection: []byte(test.collection), Key: []byte(test.key), Delete: test.isDelete}))
		if err := write.validateOperations(); err != nil != test.isRefused {
			t.Errorf("%+v gives %v", test, err)
		}
	}
}
