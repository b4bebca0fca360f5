package httpapi

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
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

func TestConnectionsAreBounded(t *testing.T) {
	e, _, s := startScripted(t)
	s.connectionCount.Store(maxConnectionCount - 1)
	e.receive(e.open(e.formatHead(http.MethodGet, "/healthz")), http.MethodGet, "/healthz").expectOK()
	if _, err := e.open("").Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("a connection over the limit gave %v, expected EOF", err)
	}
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
