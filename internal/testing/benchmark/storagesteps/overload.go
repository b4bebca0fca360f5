package storagesteps

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

const maxOverloadConnectionCount = 8000

// overload is a request that each of many connections repeats without a pause. A connection of the
// Go client has callerCount requests at once. HTTP requests all go to the first node.
type overload struct {
	name                         string
	connectionCount, callerCount int
	send                         func(ctx context.Context, c *client.Client) error
}

// drawEnd returns a bound beyond all keys, which keeps lists from sharing a request.
func drawEnd() string { return fmt.Sprint("z", rand.Uint64()) }

func (r *runner) listOverloads(largest []client.Operation, pagedAccounts []string) []overload {
	pickAccount := func() string { return getAccount(rand.N(r.Accounts)) }
	pickPagedAccount := func() string { return pagedAccounts[rand.N(len(pagedAccounts))] }
	write := func(operations []client.Operation) func(context.Context, *client.Client) error {
		return func(ctx context.Context, c *client.Client) error {
			return dropResult(c.Write(ctx, client.Write{Account: pickAccount(), Operations: operations}))
		}
	}
	sendHTTP := func(method string, getAccount func() string, path string, body []byte) func(context.Context,
		*client.Client) error {
		return func(ctx context.Context, _ *client.Client) error {
			target := strings.NewReplacer("*", getAccount(), "END", drawEnd()).Replace(path)
			return sendRequest(ctx, method, r.Processes.Nodes[0].HTTPURL+target, nil, body, io.Discard)
		}
	}
	const recordsPath = "/v1/accounts/*/records/" + scratchCollection
	small := []client.Operation{{Collection: scratchCollection, Key: "small", Value: largest[0].Value[:1024]}}
	encodedValue := base64.StdEncoding.EncodeToString(largest[0].Value)
	return []overload{
		{"Go client, 4 MiB pages", 32, 4, func(ctx context.Context, c *client.Client) error {
			return dropResult(c.List(ctx, pickPagedAccount(), scratchCollection, client.ListOptions{End: drawEnd()}))
		}},
		{"HTTP, 4 MiB pages", 256, 0, sendHTTP(http.MethodGet, pickPagedAccount, recordsPath+"?end=END", nil)},
		{"HTTP, 1 MiB values", 256, 0, func(ctx context.Context, _ *client.Client) error {
			// A revision that no record has keeps the reads from sharing a request.
			absent := record.Position{Epoch: 1, Index: 1<<62 + rand.Uint64N(1<<62)}
			target := r.Processes.Nodes[0].HTTPURL + strings.Replace(recordsPath, "*", pickPagedAccount(), 1) + "/0"
			header := http.Header{"If-None-Match": {strconv.Quote(absent.String())}}
			return sendRequest(ctx, http.MethodGet, target, header, nil, io.Discard)
		}},
		{"HTTP, exports", 256, 0, sendHTTP(http.MethodGet, pickPagedAccount, "/v1/accounts/*/export", nil)},
		{"Go client, shard lists", 32, 16, func(ctx context.Context, c *client.Client) error {
			return dropResult(c.GetShards(ctx))
		}},
		{"HTTP, shard lists", 256, 0, sendHTTP(http.MethodGet, pickAccount, "/v1/shards", nil)},
		{"HTTP, account lists", 256, 0, sendHTTP(http.MethodGet, pickAccount, "/v1/accounts?limit=1000", nil)},
		{"HTTP, metrics", 256, 0, sendHTTP(http.MethodGet, pickAccount, "/metrics", nil)},
		{"Go client, 4 MiB writes", 64, 2, write(largest)},
		{
			"HTTP, 4 MiB writes", 128, 0, sendHTTP(http.MethodPost, pickAccount, "/v1/accounts/*/writes",
				encodeBatch("value_base64", encodedValue)),
		},
		{"HTTP, 24 MiB bodies", 32, 0, sendHTTP(http.MethodPost, pickAccount, "/v1/accounts/*/writes",
			encodeBatch("value", strings.Repeat(`\u0001`, record.MaxValueBytes)))},
		{"Go client, flood of 1 KiB writes", 64, 256, write(small)},
		{
			"HTTP, flood of 16 KiB writes", maxOverloadConnectionCount, 0,
			sendHTTP(http.MethodPut, pickAccount, recordsPath+"/small", largest[0].Value[:16<<10]),
		},
	}
}

func dropResult[T any](_ T, err error) error { return err }

// encodeBatch returns the JSON of four puts, each with value as its member.
func encodeBatch(member, value string) []byte {
	var operations []string
	for index := range 4 {
		operations = append(operations, fmt.Sprintf(`{"op":"put","collection":%q,"key":"%d",%q:"%s"}`,
			scratchCollection, index, member, value))
	}
	return []byte(`{"operations":[` + strings.Join(operations, ",") + `]}`)
}

// measureOverload runs each overload in turn. Refusals are expected, and only memory is checked.
func (r *runner) measureOverload(ctx context.Context) error {
	var largest []client.Operation
	var value []byte
	for len(value) < record.MaxValueBytes {
		value = append(value, r.getValue("overload", getKey(len(value)))...)
	}
	for index := range 4 {
		largest = append(largest, client.Operation{
			Collection: scratchCollection, Key: fmt.Sprint(index), Value: value[:record.MaxValueBytes-64],
		})
	}
	pagedAccounts := make([]string, 64)
	for index := range pagedAccounts {
		pagedAccounts[index] = "did:web:paged" + getKey(index)
		if _, err := r.Client.Write(ctx, client.Write{Account: pagedAccounts[index], Operations: largest}); err != nil {
			return err
		}
	}
	for _, load := range r.listOverloads(largest, pagedAccounts) {
		if !strings.Contains(load.name, r.Overload) {
			continue
		}
		if err := r.runOverload(ctx, load); err != nil {
			return err
		}
		r.CheckMemory(load.name)
	}
	return nil
}

func (r *runner) runOverload(ctx context.Context, load overload) error {
	const failureDelay = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, r.Duration)
	defer cancel()
	defer httpClient.CloseIdleConnections()
	var callers sync.WaitGroup
	var successCount, failureCount atomic.Int64
	var lastFailure atomic.Pointer[error]
	for range load.connectionCount {
		var c *client.Client
		if load.callerCount > 0 {
			var err error
			c, err = client.New(r.GetClientOptions())
			if err != nil {
				return err
			}
			defer c.Close()
		}
		for range max(load.callerCount, 1) {
			callers.Go(func() {
				for ctx.Err() == nil {
					if err := load.send(ctx, c); err == nil {
						successCount.Add(1)
					} else if sleep(ctx, failureDelay) == nil {
						failureCount.Add(1)
						lastFailure.Store(&err)
					}
				}
			})
		}
	}
	callers.Wait()
	r.LogEvent("%s, %d connections: %d served, %d failed",
		load.name, load.connectionCount, successCount.Load(), failureCount.Load())
	if err := lastFailure.Load(); err != nil {
		r.LogEvent("  last failure: %.200v", *err)
	}
	return nil
}
