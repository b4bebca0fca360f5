package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestSignalRepeatsNoChangeAfterStalledOutput(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	f.runCommand("", "put", "alice", "posts", "1", "text").expectSuccess()
	// These exceed the buffer of a pipe, and are in the same page.
	f.importLines(4, func(name string) string { return formatImportLine(name, "k", strings.Repeat("v", 400<<10)) })
	f.runCommand("", "changes", "--since", beforeAllWrites).expectSuccess()
	arguments := []string{"changes", "--since", beforeAllWrites, "--cursor-file", filepath.Join(t.TempDir(), "cursor")}

	reader, writer, err := os.Pipe()
	requireSuccess(t, err)
	defer reader.Close()
	command := newCommand(t, f.Nodes[0].Argv[0])
	command.Args = append(append(command.Args, arguments...), "--endpoint", f.Nodes[0].HTTPURL, "--timeout=8s")
	command.Stdout = writer
	requireSuccess(t, errors.Join(command.Start(), writer.Close()))
	firstLine, err := bufio.NewReader(reader).ReadString('\n')
	requireSuccess(t, errors.Join(err, command.Process.Signal(syscall.SIGTERM)))
	exitCode := waitForExitCode(t, command)

	if strings.Contains(f.runCommand("", arguments...).expectSuccess(), firstLine) {
		err = fmt.Errorf("after exit code %d, the next run repeats %s", exitCode, firstLine)
	}
	knownbug.ExpectFailure(t, "stalled-consumer-repeats-page", "after exit code 1, the next run repeats", err)
}
