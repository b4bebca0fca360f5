package security_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/server/security"
)

func TestChangeIsReportedOnceItIsStable(t *testing.T) {
	layout := security.Layout{Directory: t.TempDir()}
	requireNoError(t, security.Generate(layout.Directory, nil))
	guard, err := security.NewGuard(layout.GetNodeDirectory(), false)
	requireNoError(t, err)
	path := filepath.Join(layout.GetNodeDirectory(), "token-hashes")
	original, err := os.ReadFile(path)
	requireNoError(t, err)
	firstLine, _, _ := strings.Cut(string(original), "\n")
	for index, step := range []struct {
		content    string
		isExpected bool
	}{
		{string(original), false},
		{string(original), false},
		{firstLine, false}, // A copy in progress.
		{string(original) + "\n", false},
		{string(original) + "\n", true},
		{string(original) + "\n", false},
		{"malformed", false},
		{"malformed", true},
		{"malformed", false},
	} {
		requireNoError(t, os.WriteFile(path, []byte(step.content), 0o600))
		isChanged := guard.PollChange()
		if isChanged != step.isExpected {
			t.Fatalf("step %d: PollChange returned %v, expected %v", index, isChanged, step.isExpected)
		}
		if isChanged {
			_ = guard.Reload()
		}
	}
}
