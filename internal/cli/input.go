package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/wuhollow/qshard/internal/cli/importer"
	"github.com/wuhollow/qshard/internal/format/jsonl"
)

// standardInputName stands for standard input where a file name or a value is expected.
const standardInputName = "-"

// openInterruptible returns a reader of what copyInput writes. Its Read is interrupted by Close or by the end of ctx,
// which a read of a terminal or a pipe is not. The copying goroutine ends with the input.
func openInterruptible(ctx context.Context, copyInput func(io.Writer) (int64, error)) io.ReadCloser {
	reader, writer := io.Pipe()
	stop := context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
	go func() {
		defer stop()
		_, err := copyInput(writer)
		writer.CloseWithError(err)
	}()
	return reader
}

func openStandardInput(ctx context.Context, streams *Streams) io.ReadCloser {
	return openInterruptible(ctx, func(output io.Writer) (int64, error) { return io.Copy(output, streams.Input) })
}

func openInput(ctx context.Context, streams *Streams, path string) (io.ReadCloser, error) {
	if path == standardInputName {
		return openStandardInput(ctx, streams), nil
	}
	if info, err := os.Stat(path); err != nil || info.Mode().IsRegular() {
		return os.Open(path)
	}
	// Opening a named pipe also blocks, until it has a writer.
	return openInterruptible(ctx, func(output io.Writer) (int64, error) {
		file, err := os.Open(path)
		if err != nil {
			return 0, err
		}
		defer file.Close()
		return io.Copy(output, file)
	}), nil
}

func isBlank(line string) bool { return strings.TrimSpace(line) == "" }

// readLines passes each line that is not blank to consume, without its line ending.
func readLines(ctx context.Context, streams *Streams, path string, consume func(line string) error) error {
	return readAllLines(ctx, streams, path, func(line string) error {
		if isBlank(line) {
			return nil
		}
		return consume(line)
	})
}

// readAllLines is readLines with the blank lines.
func readAllLines(ctx context.Context, streams *Streams, path string, consume func(line string) error) error {
	input, err := openInput(ctx, streams, path)
	if err != nil {
		return err
	}
	defer input.Close()
	scanner, lineNumber := bufio.NewScanner(importer.DecodeText(input)), 1
	scanner.Buffer(nil, jsonl.MaxLineBytes+len("\r\n")) // That also fits the change cursor of the most shards.
	for ; scanner.Scan(); lineNumber++ {
		if err := consume(scanner.Text()); err != nil {
			return fmt.Errorf("%s: line %d: %w", path, lineNumber, err)
		}
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return fmt.Errorf("%s: line %d is longer than the limit of %d bytes", path, lineNumber, jsonl.MaxLineBytes)
	} else if err != nil {
		return fmt.Errorf("%s: line %d: %w", path, lineNumber, err)
	}
	return nil
}
