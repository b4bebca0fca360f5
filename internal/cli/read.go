package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
)

// readBatchSize bounds the results that wait to be printed.
const readBatchSize = 256

// ReadCommand runs the gets and lists of a file concurrently, and prints a line for each.
type ReadCommand struct {
	ClientFlags
	Atomic bool   `help:"Let the reads of each account see one revision of it."`
	File   string `arg:"" help:"JSON Lines file of reads, as in POST /v1/reads, or - for standard input."`
}

// Run implements the command.
func (c *ReadCommand) Run(ctx context.Context, streams *Streams) error {
	var reads []client.Read
	err := readLines(ctx, streams, c.File, func(line string) error {
		var body jsonl.Read
		if err := jsonl.Decode("the line", []byte(line), &body); err != nil {
			return err
		}
		read, err := body.Convert()
		reads = append(reads, read)
		return err
	})
	if err != nil {
		return err
	}
	return c.printWithClient(streams.Output, func(cluster *client.Client, output *bufio.Writer) error {
		failureCount := 0
		read, batchSize := cluster.ReadMany, readBatchSize
		if c.Atomic {
			read, batchSize = cluster.ReadAtomic, max(len(reads), 1)
		}
		for batch := range slices.Chunk(reads, batchSize) {
			batchContext, cancel := context.WithTimeout(ctx, c.Timeout)
			results := read(batchContext, batch)
			cancel()
			for _, result := range results {
				if result.Err != nil && !errors.Is(result.Err, client.ErrNotFound) {
					failureCount++
				}
				line := jsonl.AppendResult(output.AvailableBuffer(), &result, func(line []byte) []byte { return line })
				if _, err := output.Write(append(line, '\n')); err != nil {
					return err
				}
			}
		}
		if failureCount > 0 {
			return fmt.Errorf("%d of %d reads failed", failureCount, len(reads))
		}
		return nil
	})
}
