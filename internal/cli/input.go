package cli

import (
	"context"
	"io"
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
