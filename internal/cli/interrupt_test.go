package cli

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// expectInterruption runs a command against a node that answers every query with one large record, and interrupts it
// once waitUntilBlocked returns.
func expectInterruption(t *testing.T, output io.Writer, waitUntilBlocked func(), arguments ...string) (message string) {
	t.Helper()
	node := wiretest.Start(t, 1, 1).Nodes[0]
	node.SetHandler(func(request *wiretest.Request) {
		request.ReplyWithPage(record.Page{Rows: []record.Row{{Value: make([]byte, record.MaxValueBytes)}}})
	})
	ctx, cancel := context.WithCancel(t.Context())
	var errorOutput strings.Builder
	exitCodes := make(chan int, 1)
	arguments = append(arguments, "--endpoint", node.Address)
	go func() { exitCodes <- Run(ctx, arguments, &Streams{Output: output, Error: &errorOutput}) }()
	waitUntilBlocked()
	cancel()
	select {
	case exitCode := <-exitCodes:
		if exitCode != exitFailure {
			t.Errorf("%q exited with %d and printed %q, expected 1", arguments, exitCode, errorOutput.String())
		}
	case <-time.After(30 * time.Second):
		t.Fatalf("%q still runs 30 s after its interruption", arguments)
	}
	return errorOutput.String()
}

func createNamedPipe(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func openNamedPipe(t *testing.T, path string, flag int) *os.File {
	file, err := os.OpenFile(path, flag, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	return file
}

func TestInterruptionEndsWaitForWriterOfPipe(t *testing.T) {
	t.Parallel()
	message := expectInterruption(t, io.Discard, func() {}, "import", createNamedPipe(t))
	if !strings.Contains(message, "resume from line 1") {
		t.Errorf("the import printed %q, expected the line from which to resume", message)
	}
}

func TestInterruptionEndsWaitForInputFromPipe(t *testing.T) {
	t.Parallel()
	path := createNamedPipe(t)
	expectInterruption(t, io.Discard, func() { openNamedPipe(t, path, os.O_WRONLY) }, "read", path)
	expectInterruption(t, io.Discard, func() {}, "accounts", "--token-file", path)
}

func TestInterruptionEndsWaitForReaderOfPipe(t *testing.T) {
	t.Parallel()
	pipe := openNamedPipe(t, createNamedPipe(t), os.O_RDWR)
	expectInterruption(t, pipe, func() { _, _ = pipe.Read(make([]byte, 1)) }, "export", "alice")
}

func TestInterruptedConsumerFinishesItsPageForASlowReader(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	command := &parseArguments(t, "changes", "--cursor-file=cursor", "--timeout=3m").Changes
	pipe, page := openNamedPipe(t, createNamedPipe(t), os.O_RDWR), bytes.Repeat([]byte("x"), 4*outputBufferBytes)
	time.AfterFunc(2*defaultStallTimeout, func() { _, _ = io.CopyN(io.Discard, pipe, int64(len(page))) })
	if _, err := limitOutputStalls(ctx, &Streams{Output: pipe}, command).Output.Write(page); err != nil {
		t.Error(err)
	}
}
