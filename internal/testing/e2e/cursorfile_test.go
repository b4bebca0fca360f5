package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestCursorFileLeavesNoGap(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3})
	target, link := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link")
	readChanges := func(path string, arguments ...string) commandResult {
		return f.runCommand("", append([]string{"changes", "--cursor-file", path}, arguments...)...)
	}
	expectChangeCount := func(result commandResult, expected int) {
		t.Helper()
		if output := result.expectSuccess(); strings.Count(output, "\n") != expected {
			t.Errorf("%q printed %q, expected %d changes", result.arguments, output, expected)
		}
	}
	requireSuccess(t, os.Symlink(target, link))
	readChanges(link).expectFailure("dangling link")
	expectChangeCount(readChanges(target), 0)
	requireSuccess(t, os.Chmod(target, 0o600))
	f.runCommand("", "put", "alice", "posts", "1", "text").expectSuccess()
	expectChangeCount(readChanges(link), 1)
	expectChangeCount(readChanges(target), 0)
	info, err := os.Stat(target)
	requireSuccess(t, err)
	if info.Mode() != 0o600 {
		t.Errorf("the cursor file has mode %v, expected 0600", info.Mode())
	}

	for _, blank := range []string{"", "\ufeff\r\n"} {
		requireSuccess(t, os.WriteFile(target, []byte(blank), 0o600))
		readChanges(link).expectFailure("is empty")
	}
	expectChangeCount(readChanges(link, "--since", beforeAllWrites), 1)
	readChanges(t.TempDir()).expectFailure("not a regular file")
	readChanges(filepath.Join(t.TempDir(), "absent", "cursor")).expectFailure("no such file")
}

func TestFollowerEndsWhenTheClusterIsReplaced(t *testing.T) {
	const nodeCount = 3
	ports, err := devcluster.ReservePorts(2*nodeCount + 1)
	requireSuccess(t, err)
	t.Cleanup(ports.Release)
	config := devcluster.Config{NodeCount: nodeCount, BasePort: ports.First}
	f, cursorFile := startFixture(t, config), filepath.Join(t.TempDir(), "cursor")
	results := make(chan commandResult, 1)
	go func() { results <- f.runCommand("", "changes", "--follow", "--cursor-file", cursorFile) }()
	clustertest.WaitUntil(t, func() error {
		_, err := os.Stat(cursorFile)
		return err
	})
	f.runCommand("", "changes", "--cursor-file", cursorFile).expectFailure("another process uses")

	f.Kill()
	clustertest.Start(t, config)
	(<-results).expectFailure("cursor_expired")
}
