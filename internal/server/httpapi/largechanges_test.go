package httpapi

import (
	"bytes"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// serveChange gives every poll one change with a value of valueBytes, and every group one free partition.
func serveChange(node *wiretest.Node, valueBytes *atomic.Int64) {
	partition := record.Row{
		Key: []byte("000"), Revision: scriptedRevision,
		Value: fmt.Appendf(nil, `{"cursor":%q}`, must(change.NewCursor("scripted", 1, 0, 1, time.Now().UnixMicro()))),
	}
	node.SetHandler(func(request *wiretest.Request) {
		switch request.Type {
		case wire.FrameQuery:
			request.ReplyWithPage(record.Page{Rows: []record.Row{partition}})
		case wire.FrameChanges:
			write := record.AppendWriteHeader(nil, &record.WriteHeader{Account: []byte("alice"), OperationCount: 1})
			write = record.AppendOperation(write,
				&record.Operation{Value: bytes.Repeat([]byte("v"), int(valueBytes.Load()))})
			request.Reply(change.AppendReply(nil, &change.Reply{Sections: []change.Section{{
				End:   change.Position{NextIndex: scriptedRevision.Index + 1},
				Items: []change.Item{{Revision: scriptedRevision, Write: write}},
			}}}))
		default:
			request.Acknowledge(scriptedRevision)
		}
	})
}

func TestLargeChangeWaitsForSlot(t *testing.T) {
	for _, path := range []string{"/v1/changes", "/v1/groups/g/poll"} {
		t.Run(path, func(t *testing.T) {
			e, node, s := startScripted(t)
			var valueBytes atomic.Int64
			serveChange(node, &valueBytes)
			poll := "{}"
			if path == "/v1/changes" {
				poll = fmt.Sprintf(`{"since":%q}`, time.Now().Format(time.RFC3339))
			}
			expectChange := func() {
				t.Helper()
				body := e.send(http.MethodPost, path+"?timeout=1m", poll).expectOK()
				if !strings.Contains(body, `"`+strings.Repeat("v", int(valueBytes.Load()))+`"`) {
					t.Errorf("the poll gave %.200s, expected a value of %d bytes", body, valueBytes.Load())
				}
			}
			slots := s.largeChangeSlots
			slots.TryAcquire(slots.size)
			valueBytes.Store(change.MaxReplyBytes)
			expectChange()

			valueBytes.Store(record.MaxValueBytes)
			e.sendOnce(http.MethodPost, path+"?timeout=300ms", poll).
				expectError(http.StatusServiceUnavailable, "unavailable")
			go func() {
				// The semaphore refuses even a size of 0 once the poll waits.
				for slots.TryAcquire(0) && t.Context().Err() == nil {
					time.Sleep(time.Millisecond)
				}
				slots.Release(1)
			}()
			// Each poll needs the slot that the previous one has returned.
			for range 3 {
				expectChange()
			}
		})
	}
}

func TestPollThatHoldsResultBudgetWaitsForNoSlot(t *testing.T) {
	e, node, s := startScripted(t)
	var valueBytes atomic.Int64
	serveChange(node, &valueBytes)
	for _, b := range []budget{s.largeChangeSlots, s.changeSlots, s.resultBudget} {
		b.TryAcquire(b.size)
	}
	valueBytes.Store(change.MaxReplyBytes / 2)
	go func() {
		for s.resultBudget.TryAcquire(0) && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		// The poll has dropped its page, and its repeat meets a large change.
		valueBytes.Store(record.MaxValueBytes)
		s.resultBudget.Release(s.resultBudget.size)
	}()
	poll := fmt.Sprintf(`{"since":%q}`, time.Now().Format(time.RFC3339))
	body := e.sendOnce(http.MethodPost, "/v1/changes?timeout=20s", poll).expectOK()
	if len(body) < record.MaxValueBytes {
		t.Errorf("the reply has %d bytes, expected the large change", len(body))
	}
}

// The test is not parallel, since it measures the heap.
func TestBatchThatAwaitsItsReplyHoldsOnlyItsFrame(t *testing.T) {
	const valueCount = 4
	measureLiveBytes := func() int64 {
		var stats runtime.MemStats
		// The second cycle empties the pools.
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	node := wiretest.Start(t, 1, 1).Nodes[0]
	e := serve(t, NewServer(newConfig(node.Address)))
	var operations []string
	for index := range valueCount {
		operations = append(operations, fmt.Sprintf(`{"op":"put","collection":"c","key":"%d","value":"%s"}`,
			index, strings.Repeat("v", record.MaxValueBytes)))
	}
	const path = "/v1/accounts/alice/writes"
	body := `{"operations":[` + strings.Join(operations, ",") + "]}"
	text := e.formatHead(http.MethodPost, path+"?timeout=1m", fmt.Sprint("Content-Length: ", len(body))) + body
	startBytes := measureLiveBytes()
	connection := e.open(text)
	request := node.Receive()
	// The frame is in the call and the scripted node. The link drops its copy soon after it has written it.
	const maxBytes = valueCount * record.MaxValueBytes * 5 / 2
	heldBytes := measureLiveBytes() - startBytes
	for deadline := time.Now().Add(20 * time.Second); heldBytes > maxBytes && time.Now().Before(deadline); {
		heldBytes = measureLiveBytes() - startBytes
	}
	if heldBytes > maxBytes {
		t.Errorf("the write holds %d bytes, expected at most %d", heldBytes, maxBytes)
	}
	runtime.KeepAlive(text)
	request.Acknowledge(scriptedRevision)
	e.receive(connection, http.MethodPost, path).expectOK()
}
