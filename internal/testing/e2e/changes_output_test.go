package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
)

func TestChangeIsNotJoinedToPartialLineOfKilledRun(t *testing.T) {
	f, directory := startFixture(t, devcluster.Config{NodeCount: 3}), t.TempDir()
	path := filepath.Join(directory, "changes.jsonl")
	requireSuccess(t, os.WriteFile(path, []byte(`{"kind":"wri`), 0o600))
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	requireSuccess(t, err)
	defer output.Close()
	for range 2 {
		f.runCommand("", "put", "alice", "posts", "1", "text").expectSuccess()
		command := newCommand(t, f.Nodes[0].Argv[0], "changes", "--endpoint", f.Nodes[0].HTTPURL,
			"--since", beforeAllWrites, "--cursor-file", filepath.Join(directory, "cursor"))
		command.Stdout = output
		requireSuccess(t, command.Run())
	}
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	lines := strings.Split(string(content), "\n")
	if len(lines) != 4 || !json.Valid([]byte(lines[1])) || !json.Valid([]byte(lines[2])) {
		t.Errorf("the output is %q, expected the partial line and two whole ones", content)
	}
}
