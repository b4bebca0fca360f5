package record

import "testing"

func TestDeletionTakesOnlyOneMarkerAndItsChangeNone(t *testing.T) {
	marker := Operation{
		Collection: []byte(BackfillMarkerCollection), Key: []byte(FormatDeletionMarkerKey(1)), Delete: true,
	}
	userDelete := Operation{Collection: marker.Collection, Key: []byte("k"), Delete: true}
	markerPut := Operation{Collection: marker.Collection, Key: marker.Key}
	for index, operations := range [][]Operation{{marker}, {userDelete}, {markerPut}, {marker, userDelete}} {
		encoded := AppendWriteHeader(nil, &WriteHeader{
			ID: RequestID{6: 0x70, 8: 0x80}, Account: []byte("alice"), DeleteAccount: true,
			OperationCount: len(operations),
		})
		for _, operation := range operations {
			encoded = AppendOperation(encoded, &operation)
		}
		write, err := ParseWrite(encoded)
		if (err == nil) != (index == 0) {
			t.Errorf("a deletion with the operations %+v gave %v", operations, err)
		}
		change := ViewWrite(write.EncodeAsChange())
		if err == nil && (!change.DeleteAccount || change.OperationCount != 0) {
			t.Errorf("the change is %+v, expected a deletion without operations", change.WriteHeader)
		}
	}
}
