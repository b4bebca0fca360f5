package storagesteps

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

const (
	largeAccount     = "did:web:large.example"
	largeRecordCount = 1_000_000
)

// measureLargeAccount imports, lists and exports one account, and times writes to others of its shard.
func (r *runner) measureLargeAccount(ctx context.Context) error {
	var neighbors []string
	for index := 0; len(neighbors) < 100; index++ {
		if account := "did:web:neighbor" + strconv.Itoa(index); r.getShard(account) == r.getShard(largeAccount) {
			neighbors = append(neighbors, account)
		}
	}
	for _, phase := range []struct {
		name string
		run  func() error
	}{
		{"import", func() error { return r.importLargeAccount(ctx) }},
		{"list", func() error {
			return r.checkLargeAccount(r.Client.Records(ctx, largeAccount, collection, client.ListOptions{Limit: 1000}))
		}},
		{"export", func() error { return r.checkLargeAccount(r.Client.Export(ctx, largeAccount)) }},
		{"HTTP export", func() error {
			return sendRequest(ctx, http.MethodGet, r.Processes.Nodes[0].HTTPURL+"/v1/accounts/"+largeAccount+"/export",
				nil, nil, io.Discard)
		}},
	} {
		result, startedAt := make(chan error, 1), time.Now()
		go func() { result <- phase.run() }()
		var all latencies
		for len(result) == 0 {
			const rate = 500
			results, err := runCalls(ctx, rate, rate, func(ctx context.Context, index int) error {
				return r.writeProbe(ctx, neighbors[index%len(neighbors)])
			})
			if err != nil {
				return err
			}
			all = append(all, results...)
		}
		if err := <-result; err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
		slices.Sort(all)
		r.LogEvent("%s: %.0f s; writes to other accounts of the shard: %v",
			phase.name, time.Since(startedAt).Seconds(), all)
	}
	return nil
}

func (r *runner) importLargeAccount(ctx context.Context) error {
	command := r.newCommand("import", "-")
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	writer := bufio.NewWriter(input)
	for index := 0; index < largeRecordCount && err == nil; index++ {
		stored := client.Record{
			Collection: collection, Key: getKey(index), Value: r.getValue(largeAccount, getKey(index)),
		}
		_, err = writer.Write(jsonl.AppendRecord(writer.AvailableBuffer(), largeAccount, stored))
	}
	// The peak of a child that has ended includes its parent's, so it is read while the child runs.
	peakBytes, peakErr := testcluster.ReadPeakMemoryBytes(command.Process.Pid)
	r.LogEvent("peak RSS of qshard import: %d MiB", peakBytes>>20)
	return errors.Join(peakErr, writer.Flush(), input.Close(), command.Wait())
}

func (r *runner) checkLargeAccount(records iter.Seq2[client.Record, error]) error {
	count := 0
	for stored, err := range records {
		if err != nil {
			return err
		}
		stored.Key = getKey(count)
		if err := r.checkValue(largeAccount, stored); err != nil {
			return err
		}
		count++
	}
	if count != largeRecordCount {
		return fmt.Errorf("the account has %d records, expected %d", count, largeRecordCount)
	}
	return nil
}
