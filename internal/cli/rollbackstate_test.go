package cli

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
)

func TestUnreadableRollbackStartIsAnError(t *testing.T) {
	for expected, damage := range map[string]func(*rollbackState) error{
		"is empty": func(s *rollbackState) error { return os.Truncate(s.path, 0) },
		// Unlike a lack of permission, this also fails for root.
		"read the start": func(s *rollbackState) error {
			if err := os.RemoveAll(s.directory); err != nil {
				return err
			}
			return os.WriteFile(s.directory, nil, 0o600)
		},
	} {
		state := newRollbackState(t.TempDir(), "cluster", time.Now())
		if err := state.saveStart("start", nil); err != nil {
			t.Fatal(err)
		}
		if err := damage(state); err != nil {
			t.Fatal(err)
		}
		if start, err := state.loadStart(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("loadStart returned %q and %v, expected an error with %q", start, err, expected)
		}
	}
}

func TestUnfinishedRollbackOfAnotherClusterIsAnError(t *testing.T) {
	directory, at := t.TempDir(), time.Now()
	source := newRollbackState(directory, "source", at)
	if err := source.saveStart("start", nil); err != nil {
		t.Fatal(err)
	}
	if _, err := newRollbackState(directory, "standby", at).loadStart(); !errors.Is(err, client.ErrCursorExpired) ||
		!strings.Contains(err.Error(), source.directory) {
		t.Errorf("the error is %v, expected cursor_expired with the directory %s", err, source.directory)
	}
	later := newRollbackState(directory, "standby", at.Add(time.Second))
	if start, err := later.loadStart(); start != "" || err != nil {
		t.Errorf("another time gave %q and %v", start, err)
	}
	if err := source.removeStart(); err != nil {
		t.Fatal(err)
	}
	if start, err := newRollbackState(directory, "standby", at).loadStart(); start != "" || err != nil {
		t.Errorf("a finished rollback gave %q and %v", start, err)
	}
}
