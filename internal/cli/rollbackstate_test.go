package cli

import (
	"os"
	"strings"
	"testing"
	"time"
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
