package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// newGets returns 1,000 gets whose keys are their indexes. The first firstCount are of the account "first".
func newGets(firstCount int) []client.Read {
	reads := make([]client.Read, 1000)
	for index := range reads {
		reads[index] = client.Read{Account: "other", Collection: "posts", Key: fmt.Sprint(index)}
		if index < firstCount {
			reads[index].Account = "first"
		}
	}
	return reads
}

func replyWithValue(request *wiretest.Request, sizeBytes int) {
	request.ReplyWithPage(record.Page{Rows: []record.Row{{Value: make([]byte, sizeBytes)}}})
}

// expectResults requires the error expected for the reads of the account "first", and success for the others.
func expectResults(t *testing.T, c *client.Client, reads []client.Read, expected error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	for index, result := range c.ReadMany(ctx, reads) {
		if reads[index].Account == "first" {
			expectError(t, result.Err, expected)
		} else {
			expectError(t, result.Err)
		}
	}
}

func TestUnansweredReadsFailNoOtherRead(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		cluster.Nodes[0].SetHandler(func(request *wiretest.Request) {
			if string(request.Query().Account) != "first" {
				replyWithValue(request, 1)
			}
		})
		expectResults(t, c, newGets(1), client.ErrUnavailable)
		expectResults(t, c, newGets(900), client.ErrUnavailable)
	})
}

func TestReadManyRepeatsRefusalsOnlyOfAccountsThatAreServed(t *testing.T) {
	options := client.Options{FailFastWhenFull: true}
	runScripted(t, options, func(t *testing.T, nodes *wiretest.Cluster, c *client.Client) {
		var otherCount, firstCount atomic.Int64
		nodes.Nodes[0].SetHandler(func(request *wiretest.Request) {
			if string(request.Query().Account) == "first" {
				firstCount.Add(1)
			} else if number := otherCount.Add(1); number < 50 || number > 100 {
				replyWithValue(request, 1)
				return
			}
			request.Fail(record.NewRefusal(record.CodeBufferFull, record.CauseAccount, time.Millisecond, "scripted"))
		})
		expectResults(t, c, newGets(10), client.ErrBufferFull)
		if firstCount.Load() > 10 {
			t.Errorf("10 reads of an account that is refused made %d attempts", firstCount.Load())
		}
	})
}

func TestNoReadIsSentAfterReserveHasRefusedALaterOne(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		const windowSize = 128
		var results []client.ReadResult
		pending := startCall(t, func(ctx context.Context) error {
			results = c.ReadManyWithin(ctx, newGets(0), func(sizeBytes int) bool { return sizeBytes < 1000 })
			return nil
		})
		requests := map[string]*wiretest.Request{}
		for range windowSize {
			request := cluster.Nodes[0].Receive()
			requests[string(request.Query().Key)] = request
		}
		cluster.Nodes[0].SetHandler(func(request *wiretest.Request) { replyWithValue(request, 1) })
		replyWithValue(requests[fmt.Sprint(windowSize-1)], 1000)
		for index := range windowSize - 1 {
			replyWithValue(requests[fmt.Sprint(index)], 1)
		}
		pending.expect()
		for _, result := range results[windowSize-1:] {
			expectError(t, result.Err, client.ErrNotReserved)
		}
	})
}
