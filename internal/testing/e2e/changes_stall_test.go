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
)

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
