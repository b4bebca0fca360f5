package client

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
)

// volatileState is a state file of which a power cut leaves only synced.
type volatileState struct {
	bytes.Buffer
	synced  []byte
	syncErr error
}

func (s *volatileState) Sync() error {
	if s.syncErr == nil {
		s.synced = bytes.Clone(s.Bytes())
	}
	return s.syncErr
}

func TestMarkOfAccountDeletionIsSyncedBeforeItIsSent(t *testing.T) {
	state := &volatileState{}
	own, err := loadOwnWrites(state, "cluster", "", 2)
	if err != nil {
		t.Fatal(err)
	}
	if err := own.openDeletion("alice"); err != nil {
		t.Fatal(err)
	}
	resumed, err := loadOwnWrites(bytes.NewBuffer(state.synced), "cluster", "", 2)
	if err != nil || !resumed.hasOpenDeletion("alice") {
		t.Fatalf("the synced state lacks the open deletion, with error %v", err)
	}

	// This backfill has no writer, so it panics if it sends the deletion.
	state.syncErr = syscall.EIO
	err = (&Backfill{own: own}).sendUnmarkedDeletion(t.Context(), "bob", record.Position{})
	if !errors.Is(err, ErrUnavailable) {
		t.Fatalf("a deletion with a failed sync gave %v, expected ErrUnavailable", err)
	}
}

func TestMarkerOfEarlyTimeIsOmittedFromChanges(t *testing.T) {
	marker := (&Backfill{sinceUs: 1}).newMarker()
	encoded := record.AppendWriteHeader(nil, &record.WriteHeader{Account: []byte("a"), OperationCount: 2})
	for _, collection := range []string{"c", marker.Collection} {
		encoded = record.AppendOperation(encoded,
			&record.Operation{Collection: []byte(collection), Key: []byte(marker.Key), Delete: true})
	}
	if write := record.ViewWrite(encoded); bytes.Contains(write.EncodeAsChange(), []byte(marker.Collection)) {
		t.Errorf("the change has the marker %q", marker.Key)
	}
}
