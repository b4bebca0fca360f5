package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/wuhollow/qshard/internal/cli/importer"
)

// standardInputName stands for standard input where a file name or a value is expected.
const standardInputName = "-"

// openStandardInput returns a reader whose Read is interrupted by Close or by the end of ctx, which
// a read of a terminal or an inherited pipe is not. The copying goroutine ends with the input.
func openStandardInput(ctx context.Context, streams *Streams) io.ReadCloser {
	reader, writer := io.Pipe()
	stop := context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
	go func() {
		defer stop()
		_, err := io.Copy(writer, streams.Input)
		writer.CloseWithError(err)
	}()
	return reader
}

func openInput(ctx context.Context, streams *Streams, path string) (io.ReadCloser, error) {
	if path == standardInputName {
		return openStandardInput(ctx, streams), nil
	}
	return os.Open(path)
}

// readLines passes each line that is not blank to consume, without its line ending.
func readLines(ctx context.Context, streams *Streams, path string, consume func(line string) error) error {
	input, err := openInput(ctx, streams, path)
	if err != nil {
		return err
	}
	defer input.Close()
	scanner, lineNumber := bufio.NewScanner(importer.DecodeText(input)), 1
	for ; scanner.Scan(); lineNumber++ {
		if line := scanner.Text(); strings.TrimSpace(line) != "" {
			if err := consume(line); err != nil {
				return fmt.Errorf("%s: line %d: %w", path, lineNumber, err)
			}
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("%s: line %d: %w", path, lineNumber, err)
	}
	return nil
}
