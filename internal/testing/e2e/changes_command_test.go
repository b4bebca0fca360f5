package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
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

func TestSignalRepeatsNoChangeAfterStalledOutput(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	f.runCommand("", "put", "alice", "posts", "1", "text").expectSuccess()
	// These exceed the buffer of a pipe, and are in the same page.
	f.importLines(4, func(name string) string { return formatImportLine(name, "k", strings.Repeat("v", 400<<10)) })
	allChanges := f.runCommand("", "changes", "--since", beforeAllWrites).expectSuccess()
	arguments := []string{"changes", "--since", beforeAllWrites, "--cursor-file", filepath.Join(t.TempDir(), "cursor")}

	reader, writer, err := os.Pipe()
	requireSuccess(t, err)
	defer reader.Close()
	command := newCommand(t, f.Nodes[0].Argv[0])
	command.Args = append(append(command.Args, arguments...), "--endpoint", f.Nodes[0].HTTPURL, "--timeout=8s")
	command.Stdout = writer
	requireSuccess(t, errors.Join(command.Start(), writer.Close()))
	output := bufio.NewReader(reader)
	firstLine, err := output.ReadString('\n')
	requireSuccess(t, errors.Join(err, command.Process.Signal(syscall.SIGTERM)))
	if exitCode := waitForExitCode(t, command); exitCode != 1 {
		t.Errorf("the exit code is %d, expected 1", exitCode)
	}
	rest, err := io.ReadAll(output)
	requireSuccess(t, err)

	// The next run ends the partial line, which is then not valid JSON.
	printed := firstLine + string(rest) + f.runCommand("", arguments...).expectSuccess()
	validLines := slices.DeleteFunc(slices.Collect(strings.Lines(printed)), func(line string) bool {
		return !json.Valid([]byte(line))
	})
	if strings.Join(validLines, "") != allChanges {
		t.Errorf("both runs printed %d changes, expected each of %d once and in order",
			len(validLines), strings.Count(allChanges, "\n"))
	}
}
