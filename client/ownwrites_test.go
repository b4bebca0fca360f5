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
	own, err := loadOwnWrites(state, 1, 2)
	if err != nil {
		t.Fatal(err)
	}
	if err := own.openDeletion("alice"); err != nil {
		t.Fatal(err)
	}
	resumed, err := loadOwnWrites(bytes.NewBuffer(state.synced), 1, 2)
	if err != nil || !resumed.hasOpenDeletion("alice") {
		t.Fatalf("the synced state lacks the open deletion, with error %v", err)
	}

	// This backfill has no writer, so it panics if it sends the deletion.
	state.syncErr = syscall.EIO
	err = (&Backfill{own: own}).sendDeletion(t.Context(), "bob", record.Position{})
	if !errors.Is(err, ErrUnavailable) {
		t.Fatalf("a deletion with a failed sync gave %v, expected ErrUnavailable", err)
	}
}
