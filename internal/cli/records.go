package cli

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"iter"

	"github.com/wuhollow/qshard/client"
)

// outputBufferBytes is the capacity of a pipe on Linux.
const outputBufferBytes = 64 << 10

// printWithClient flushes what print has written, even if it fails.
func (f *ClientFlags) printWithClient(output io.Writer, print func(*client.Client, *bufio.Writer) error) error {
	cluster, err := f.newClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	writer := bufio.NewWriterSize(output, outputBufferBytes)
	return cmp.Or(print(cluster, writer), writer.Flush())
}

// printElements prints up to limit elements of a paged call, or all for 0. The timeout applies to the
// wait for each of them.
func printElements[T any](ctx context.Context, flags *ClientFlags, output io.Writer, limit int,
	source func(*client.Client, context.Context) iter.Seq2[T, error], appendLine func([]byte, T) []byte,
) error {
	return flags.printWithClient(output, func(cluster *client.Client, output *bufio.Writer) error {
		count, open := 0, func(ctx context.Context) iter.Seq2[T, error] { return source(cluster, ctx) }
		for element, err := range client.WithElementTimeout(ctx, flags.Timeout, open) {
			if err == nil {
				_, err = output.Write(appendLine(output.AvailableBuffer(), element))
			}
			count++
			if err != nil || count == limit {
				return err
			}
		}
		return nil
	})
}
