package httpapi

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func formatPuts(count int, escapedValue string) string {
	operations := make([]string, count)
	for index := range operations {
		operations[index] = fmt.Sprintf(`{"op":"put","collection":"c","key":"%d","value":"%s"}`, index, escapedValue)
	}
	return `{"operations":[` + strings.Join(operations, ",") + "]}"
}

func (e endpoint) putChunked(value string) reply {
	head := e.formatHead(http.MethodPut, recordPath, "Transfer-Encoding: chunked")
	return e.receive(e.open(fmt.Sprintf("%s%x\r\n%s\r\n0\r\n\r\n", head, len(value), value)),
		http.MethodPut, recordPath)
}

func TestBodiesUpToTheLimitsArriveWhole(t *testing.T) {
	e, node, _ := startScripted(t)
	writes := recordWrites(node)
	for _, size := range []int{1, smallBodyBytes, smallBodyBytes + 1, smallBodyBytes + 2, record.MaxValueBytes} {
		value := strings.Repeat("0123456", size)[:size]
		for _, r := range []reply{e.send(http.MethodPut, recordPath, value), e.putChunked(value)} {
			r.expectOK()
			if string(getFirstOperation(<-writes).Value) != value {
				t.Errorf("a value of %d bytes has changed", size)
			}
		}
	}
	e.send(http.MethodPost, batchPath, formatPuts(record.MaxOperationCount, "")).expectOK()
	e.send(http.MethodPost, batchPath, formatPuts(4, strings.Repeat(`\u0001`, record.MaxValueBytes))).expectOK()
}

func TestBodiesOverTheLimitsAreRefused(t *testing.T) {
	e, node, _ := startScripted(t)
	writes := recordWrites(node)
	largest := strings.Repeat("a", record.MaxValueBytes)
	e.send(http.MethodPut, recordPath, largest+"a").expectTooLarge()
	e.putChunked(largest + "a").expectTooLarge()
	e.send(http.MethodPost, batchPath, formatPuts(record.MaxOperationCount+1, "")).expectTooLarge()
	e.send(http.MethodPost, batchPath, formatPuts(1, largest+"a")).expectTooLarge()
	e.send(http.MethodPost, batchPath, formatPuts(5, largest)).expectTooLarge()
	// This client reads only after an upload that overflows the sockets' buffers.
	e.send(http.MethodPut, recordPath, strings.Repeat(largest, 40)).expectTooLarge()
	// These clients have sent no body yet.
	for _, header := range []string{"Accept: */*", "Expect: 100-continue"} {
		connection := e.open(e.formatHead(http.MethodPost, batchPath, "Content-Length: 10000000000", header))
		e.receive(connection, http.MethodPost, batchPath).expectTooLarge()
	}
	expectNoWrite(t, writes)
}

func TestTruncatedBodyIsNotStored(t *testing.T) {
	e, node, _ := startScripted(t)
	writes := recordWrites(node)
	for _, size := range []int{10, 2 * smallBodyBytes} {
		connection := e.open(e.formatHead(http.MethodPut, recordPath,
			fmt.Sprint("Content-Length: ", size)) + strings.Repeat("a", size-1))
		_ = connection.CloseWrite()
		e.receive(connection, http.MethodPut, recordPath).expectInvalid("unexpected EOF")
	}
	expectNoWrite(t, writes)
}

func TestExhaustedBodyBudgetRefusesOnlyLargeBodies(t *testing.T) {
	e, node, s := startScripted(t)
	recordWrites(node)
	large := strings.Repeat("a", smallBodyBytes+1)
	e.send(http.MethodPost, batchPath, large).expectInvalid()
	if s.bodyBudget.Acquire(clustertest.NewContext(t), s.bodyBudget.size) != nil {
		t.Fatal("a finished request still holds a part of the budget")
	}
	e.send(http.MethodPut, recordPath+"?timeout=10ms", large).expectError(http.StatusTooManyRequests, "buffer_full")
	e.send(http.MethodPut, recordPath, large[1:]).expectOK()
}

func TestSmallNodeLimitsBatchBodyButTakesLargestWrite(t *testing.T) {
	e, node, _ := startScripted(t, func(c *Config) { c.MemoryLimitBytes = 96 << 20 })
	recordWrites(node)
	encodeBatch := func(member, value string) string {
		var operations []string
		for index := range 4 {
			operations = append(operations,
				fmt.Sprintf(`{"op":"put","collection":"c","key":"%d",%q:"%s"}`, index, member, value))
		}
		return `{"operations":[` + strings.Join(operations, ",") + `]}`
	}
	e.send(http.MethodPost, batchPath,
		encodeBatch("value_base64", base64.StdEncoding.EncodeToString(make([]byte, 1<<20)))).expectOK()
	e.send(http.MethodPost, batchPath, encodeBatch("value", strings.Repeat(`\u0000`, 1<<19))).expectError(
		http.StatusRequestEntityTooLarge, "too_large")
}

func TestRequestsThatWaitForBucketDelayNoPlainWrite(t *testing.T) {
	const put = `{"operations":[{"op":"put","collection":"c","key":"k",`
	for name, request := range map[string]struct{ method, path, header, bodyFormat string }{
		"If-None-Match":  {http.MethodPut, recordPath, "If-None-Match: *", "%s"},
		"earlyCondition": {http.MethodPost, batchPath, "Accept: */*", put + `"if_absent":true,"value":"%s"}]}`},
		"lateCondition": {
			http.MethodPost, batchPath, "Accept: */*",
			put + `"value":"%s","if_revision" : "` + scriptedRevision.String() + `"}]}`,
		},
		"reads": {http.MethodPost, "/v1/reads", "Accept: */*", `{"reads":[%s{"account":"a","collection":"c"}]}`},
	} {
		for _, sizeBytes := range []int{smallBodyBytes / 2, 8 * smallBodyBytes} {
			t.Run(fmt.Sprint(name, "/", sizeBytes), func(t *testing.T) {
				e, node, s := startScripted(t, func(c *Config) { c.MemoryLimitBytes = 96 << 20 })
				var heldCount atomic.Int64
				node.SetHandler(func(received *wiretest.Request) {
					if bytes.Contains(received.Body, []byte("plain")) {
						received.Acknowledge(scriptedRevision)
					} else {
						heldCount.Add(1)
					}
				})
				budgetBytes := s.bodyBudget.size
				if sizeBytes < smallBodyBytes {
					budgetBytes = s.smallBodyBudget.size
				}
				body := fmt.Sprintf(request.bodyFormat, strings.Repeat(" ", sizeBytes))
				head := e.formatHead(request.method, request.path+"?timeout=1m",
					request.header, fmt.Sprint("Content-Length: ", len(body)))
				fittingCount := budgetBytes / int64(len(body))
				for range fittingCount + 2 {
					e.open(head + body)
				}
				// Each write is larger than any capacity that the other requests can leave in a full budget.
				for count := 0; count < 20 && !t.Failed(); count++ {
					e.send(http.MethodPut, recordPath+"?timeout=20s", "plain"+body).expectOK()
				}
				if heldCount.Load() == 0 {
					t.Error("no waiting request has reached the node")
				}
			})
		}
	}
}
