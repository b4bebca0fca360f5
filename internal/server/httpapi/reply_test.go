package httpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestErrorsHaveTheirStatuses(t *testing.T) {
	e, node, _ := startScripted(t)
	failWith := func(failure *record.Error) {
		node.SetHandler(func(request *wiretest.Request) { request.Fail(failure) })
	}
	for code, status := range map[record.Code]int{
		record.CodeInvalidArgument: 400, record.CodeNotFound: 404,
		record.CodeRequestExpired: 409, record.CodeConditionFailed: 412,
		record.CodeBufferFull: 429, record.CodeDataCorrupt: 500,
	} {
		failWith(record.Errorf(code, "the cause"))
		r := e.send(http.MethodPut, recordPath+"?timeout=1m", "text")
		r.expectError(status, code.String(), "the cause")
		if strings.Contains(r.body, "operation_index") || (r.header.Get("Retry-After") != "") != (status == 429) {
			t.Errorf("%s gave %s with Retry-After %q", code, r.body, r.header.Get("Retry-After"))
		}
	}
	failWith(record.NewConditionError(0))
	e.send(http.MethodPut, recordPath, "text").expectError(412, "condition_failed", `"operation_index":0`)

	failWith(record.Errorf(record.CodeOutcomeUnknown, "the cause"))
	e.resendWhile(reply.isUnavailable, http.MethodPut, recordPath+"?timeout=500ms", "text").expectError(504,
		"outcome_unknown")
	r := e.send(http.MethodGet, recordPath+"?timeout=20ms", "")
	r.expectError(503, "unavailable")
	if r.header.Get("Retry-After") == "" {
		t.Error("503 has no Retry-After")
	}
}

func TestValueIsNeverServedAsAPage(t *testing.T) {
	e, node, _ := startScripted(t)
	node.SetHandler(func(request *wiretest.Request) {
		request.ReplyWithPage(record.Page{Rows: []record.Row{{Value: []byte("<html>"), Revision: scriptedRevision}}})
	})
	r := e.send(http.MethodGet, recordPath, "")
	r.expectBody("<html>")
	for name, expected := range map[string]string{
		"Content-Type": "application/octet-stream", "X-Content-Type-Options": "nosniff", "Cache-Control": "no-store",
		"Cross-Origin-Resource-Policy": "same-origin", "ETag": `"` + scriptedRevision.String() + `"`,
	} {
		if actual := r.header.Get(name); actual != expected {
			t.Errorf("%s is %q, expected %q", name, actual, expected)
		}
	}
	e.send(http.MethodHead, recordPath, "").expectBody("")
	e.send(http.MethodGet, recordPath, "", "Origin: http://example.com").expectError(
		http.StatusForbidden, "permission_denied")
}

// serveExport answers with pageCount pages of one row, and then calls end.
func serveExport(node *wiretest.Node, pageCount, valueBytes int, end func(*wiretest.Request)) {
	node.SetHandler(func(request *wiretest.Request) {
		cursor := request.Query().Key
		if len(cursor) == pageCount {
			end(request)
			return
		}
		row := record.Row{
			Collection: []byte("c"), Key: append(cursor, 'k'), Value: bytes.Repeat([]byte("v"), valueBytes),
		}
		request.ReplyWithPage(record.Page{Rows: []record.Row{row}, Snapshot: 1, HasMore: true})
	})
}

func TestFailedExportCannotPassForComplete(t *testing.T) {
	e, node, _ := startScripted(t)
	refuse := func(request *wiretest.Request) { request.Refuse(record.CodeDataCorrupt) }
	serveExport(node, 2, 10, refuse)
	e.send(http.MethodGet, exportPath, "").expectError(http.StatusInternalServerError, "data_corrupt")

	for code, end := range map[string]func(*wiretest.Request){
		"data_corrupt": refuse, "unavailable": func(*wiretest.Request) {},
	} {
		serveExport(node, 2, chunkBytes, end)
		r := e.resendWhile(func(r reply) bool {
			return strings.Contains(r.body, `{"code":"unavailable"`) &&
				(code != "unavailable" || strings.Count(r.body, "\n") < 3)
		}, http.MethodGet, exportPath+"?timeout=1s", "")
		lines := strings.Split(strings.TrimSpace(r.body), "\n")
		lastLine := lines[len(lines)-1]
		if r.bodyError == nil || len(lines) != 3 || !strings.HasPrefix(lastLine, `{"code":"`+code) {
			t.Errorf("the export has %d lines, ends with %.100s, and gave error %v", len(lines), lastLine, r.bodyError)
		}
	}
}

func TestServerTimeoutsCutSlowClientsButNotLongExports(t *testing.T) {
	t.Parallel()
	const timeout = 500 * time.Millisecond
	node := wiretest.Start(t, 1, 1).Nodes[0]
	httpServer := NewServer(newConfig(node.Address))
	httpServer.ReadHeaderTimeout, httpServer.ReadTimeout, httpServer.WriteTimeout = timeout, timeout, timeout
	e := serve(t, httpServer)
	queried, markQueried := context.WithCancel(clustertest.NewContext(t))
	released, release := context.WithCancel(t.Context())
	node.SetHandler(func(request *wiretest.Request) {
		markQueried()
		<-released.Done()
		request.ReplyWithPage(record.Page{Rows: []record.Row{{Value: make([]byte, chunkBytes)}}})
	})
	export := e.open(e.formatHead(http.MethodGet, exportPath))
	<-queried.Done()

	// The timeouts of these two begin after that of the export, so it has passed when they end.
	slowHead := e.open("GET /healthz HTTP/1.1\r\n")
	slowBody := e.open(e.formatHead(http.MethodPut, recordPath, "Content-Length: 2") + "a")
	e.receive(slowBody, http.MethodPut, recordPath).expectError(http.StatusServiceUnavailable, "unavailable", "timeout")
	if _, err := io.ReadAll(slowHead); err != nil {
		t.Errorf("a connection with an incomplete head gave %v, expected that it is closed", err)
	}
	release()
	e.receive(export, http.MethodGet, exportPath).expectOK()
}

func TestExhaustedResultBudgetRefusesOnlyLargeResults(t *testing.T) {
	e, node, s := startScripted(t)
	node.SetHandler(func(request *wiretest.Request) {
		sizeBytes := must(strconv.Atoi(string(request.Query().Collection)))
		request.ReplyWithPage(record.Page{Rows: []record.Row{{Value: make([]byte, sizeBytes)}}})
	})
	large := fmt.Sprint("/v1/accounts/alice/records/", chunkBytes+encodingBytes)
	small := fmt.Sprint("/v1/accounts/alice/records/", chunkBytes)
	for _, key := range []string{"", "/k"} {
		e.send(http.MethodGet, large+key, "").expectOK()
		if err := s.resultBudget.Acquire(t.Context(), s.resultBudget.size); err != nil {
			t.Fatal(err)
		}
		waiting := e.open(e.formatHead(http.MethodGet, large+key+"?timeout=1m"))
		e.send(http.MethodGet, large+key+"?timeout=100ms", "").expectError(http.StatusServiceUnavailable, "unavailable")
		e.send(http.MethodGet, small+key, "").expectOK()
		s.resultBudget.Release(s.resultBudget.size)
		e.receive(waiting, http.MethodGet, large+key).expectOK()
	}
}

func TestExportsAreBounded(t *testing.T) {
	e, node, s := startScripted(t)
	serveExport(node, 3, chunkBytes, func(request *wiretest.Request) { request.ReplyWithPage(record.Page{}) })
	s.exportSlots.TryAcquire(s.exportSlots.size - 1)
	for range 2 {
		if lineCount := strings.Count(e.send(http.MethodGet, exportPath, "").expectOK(), "\n"); lineCount != 3 {
			t.Errorf("the export has %d lines, expected 3", lineCount)
		}
	}
	if err := s.exportSlots.Acquire(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	isEarlierTimeout := func(r reply) bool { return r.isUnavailable() && !strings.Contains(r.body, "limit") }
	e.resendWhile(isEarlierTimeout, http.MethodGet, exportPath+"?timeout=200ms", "").expectError(
		http.StatusServiceUnavailable, "unavailable", "limit")
}

func TestReadinessNeedsTheNodeAndTheCluster(t *testing.T) {
	var isNodeReady atomic.Bool
	e, node, _ := startScripted(t, func(config *Config) {
		config.CheckReady = func() error {
			if isNodeReady.Load() {
				return nil
			}
			return errors.New("joining")
		}
	})
	reportStatus := func(body string) {
		node.SetHandler(func(request *wiretest.Request) { request.Reply([]byte(body)) })
	}
	reportStatus(`{"ready": true}`)
	e.send(http.MethodGet, "/readyz", "").expectError(http.StatusServiceUnavailable, "unavailable", "joining")
	e.send(http.MethodGet, "/healthz", "").expectOK()
	isNodeReady.Store(true)
	e.resendWhile(func(r reply) bool { return strings.Contains(r.body, "no node has reported") },
		http.MethodGet, "/readyz", "").expectOK()
	reportStatus(`{"ready": false, "loss_reports": null}`)
	e.send(http.MethodGet, "/readyz", "").expectError(http.StatusServiceUnavailable, "unavailable")
	if body := e.send(http.MethodGet, "/v1/status", "").expectOK(); !strings.Contains(body, `"loss_reports":[]`) {
		t.Errorf("the status is %s, expected an empty array of loss reports", body)
	}
}

func TestExportWaitsForSlotWithoutSnapshot(t *testing.T) {
	e, node, s := startScripted(t)
	s.exportSlots.TryAcquire(s.exportSlots.size)
	rows := []record.Row{
		{Collection: []byte("c"), Key: []byte("a"), Value: []byte("outdated")},
		{Collection: []byte("c"), Key: []byte("b"), Value: bytes.Repeat([]byte("v"), chunkBytes)},
	}
	var isReleased atomic.Bool
	node.SetHandler(func(request *wiretest.Request) {
		switch query := request.Query(); {
		case query.Kind == record.QueryRelease:
			request.ReplyWithPage(record.Page{})
			if !isReleased.Swap(true) {
				s.exportSlots.Release(1)
			}
		case len(query.Key) > 0: // The next page may be requested ahead.
		case isReleased.Load():
			request.ReplyWithPage(record.Page{Rows: rows[1:]})
		default:
			request.ReplyWithPage(record.Page{Rows: rows, Snapshot: 1, HasMore: true})
		}
	})
	body := e.send(http.MethodGet, exportPath, "").expectOK()
	if strings.Count(body, "\n") != 1 || strings.Contains(body, "outdated") {
		t.Errorf("the export starts with %.200s, expected only the record of the second snapshot", body)
	}
}
