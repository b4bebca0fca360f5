package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/wuhollow/qshard/client"
)

// outputBufferBytes is the capacity of a pipe on Linux.
const outputBufferBytes = 64 << 10

// recordSource starts a paged call.
type recordSource func(context.Context, *client.Client) iter.Seq2[client.Record, error]

// printRecords prints up to limit records, or all for 0. The timeout applies to the wait for each
// record, so it bounds neither a long listing nor a slow reader of the output.
func printRecords(ctx context.Context, flags *ClientFlags, output io.Writer, limit int, source recordSource,
	appendLine func([]byte, client.Record) []byte,
) error {
	cluster, err := flags.newClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(flags.Timeout, func() { cancel(fmt.Errorf("no reply within --timeout (%v)", flags.Timeout)) })
	defer timer.Stop()

	writer, recordCount := bufio.NewWriterSize(output, outputBufferBytes), 0
	for found, err := range source(ctx, cluster) {
		if err != nil {
			return errors.Join(err, context.Cause(ctx), writer.Flush())
		}
		timer.Stop()
		if _, err := writer.Write(appendLine(writer.AvailableBuffer(), found)); err != nil {
			return err
		}
		if recordCount++; recordCount == limit {
			break
		}
		timer.Reset(flags.Timeout)
	}
	return writer.Flush()
}
