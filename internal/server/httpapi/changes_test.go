package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/server/security"
)

// exhaustResultBudget holds the budget until a request waits for it, which makes TryAcquire fail.
func exhaustResultBudget(t *testing.T, s *server) {
	s.resultBudget.TryAcquire(s.resultBudget.size)
	go func() {
		for s.resultBudget.TryAcquire(0) && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		s.resultBudget.Release(s.resultBudget.size)
	}()
}

func TestRepeatedFirstPollKeepsItsStart(t *testing.T) {
	e, node, s := startScripted(t)
	writes := make(chan []byte, 100)
	node.SetHandler(func(request *wiretest.Request) {
		writes <- request.Clone().Body
		request.Acknowledge(scriptedRevision)
	})
	e.send(http.MethodPut, recordPath, strings.Repeat("v", chunkBytes)).expectOK()
	item := change.Item{Revision: scriptedRevision, TimeUs: time.Now().UnixMicro(), Write: <-writes}

	// The write commits after the first cursor has been opened.
	var mutex sync.Mutex
	nextIndex := item.Revision.Index
	node.SetHandler(func(request *wiretest.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		var section change.Section
		if poll := must(change.ParseRequest(request.Body, 1)); poll.Positions[0].NextIndex == item.Revision.Index {
			section.Items, nextIndex = []change.Item{item}, item.Revision.Index+1
		}
		section.End.NextIndex = nextIndex
		request.Reply(change.AppendReply(nil,
			&change.Reply{NowUs: time.Now().UnixMicro(), Sections: []change.Section{section}}))
	})
	exhaustResultBudget(t, s)
	if body := e.send(http.MethodPost, "/v1/changes", `{"wait":"20s"}`).expectOK(); !strings.Contains(body, "alice") {
		t.Errorf("the poll gave %.200s, expected the write of alice", body)
	}
}

func TestPollCollectsFullPageOnlyWithSlot(t *testing.T) {
	const changeCount = 10
	e, node, s := startScripted(t)
	// Each change fills a small page.
	write := record.AppendWriteHeader(nil, &record.WriteHeader{Account: []byte("alice"), OperationCount: 1})
	write = record.AppendOperation(write, &record.Operation{Value: make([]byte, smallPageBytes)})
	section := change.Section{End: change.Position{NextIndex: changeCount + 1}}
	for index := range uint64(changeCount) {
		section.Items = append(section.Items, change.Item{
			Revision: record.Position{Epoch: 1, Index: index + 1},
			Write:    write,
		})
	}
	node.SetHandler(func(request *wiretest.Request) {
		request.Reply(change.AppendReply(nil,
			&change.Reply{NowUs: time.Now().UnixMicro(), Sections: []change.Section{section}}))
	})
	poll := fmt.Sprintf(`{"since":%q}`, time.Now().Format(time.RFC3339))
	head := e.formatHead(http.MethodPost, "/v1/changes", fmt.Sprint("Content-Length: ", len(poll)))
	for _, expected := range []int{changeCount, 1} {
		startTime := time.Now()
		connection := e.open(head + poll)
		// A wait for a slot precedes the first byte. The transfer and the validation of the body do not count.
		_ = must(connection.SyscallConn()).Read(func(fd uintptr) bool {
			count, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
			return count > 0
		})
		if elapsed := time.Since(startTime); elapsed >= time.Second {
			t.Errorf("the poll for %d changes took %v, as if it had waited for a slot", expected, elapsed)
		}
		body := e.receive(connection, http.MethodPost, "/v1/changes").expectOK()
		if count := strings.Count(body, `"alice"`); count != expected {
			t.Errorf("the poll gave %d changes, expected %d", count, expected)
		}
		s.changeSlots.TryAcquire(s.changeSlots.size)
	}
}

// Owners keep little history in memory, so a repeated read waits until they have loaded it again.
func TestPollReadsEachChangeOnce(t *testing.T) {
	write := record.AppendWriteHeader(nil, &record.WriteHeader{Account: []byte("alice"), OperationCount: 1})
	write = record.AppendOperation(write, &record.Operation{Value: bytes.Repeat([]byte("v"), smallPageBytes/2)})
	for name, isBudgetExhausted := range map[string]bool{"free budget": false, "exhausted budget": true} {
		t.Run(name, func(t *testing.T) {
			e, node, s := startScripted(t)
			var sentCount atomic.Int64
			node.SetHandler(func(request *wiretest.Request) {
				poll := must(change.ParseRequest(request.Body, 1))
				section := change.Section{End: change.Position{NextIndex: max(poll.Positions[0].NextIndex, 1)}}
				for sizeBytes := 0; sizeBytes < poll.MaxBytes; sizeBytes += len(write) {
					revision := record.Position{Epoch: 1, Index: section.End.NextIndex}
					section.Items = append(section.Items, change.Item{Revision: revision, Write: write})
					section.End.NextIndex++
				}
				section.State = change.HasMore
				sentCount.Add(int64(len(section.Items)))
				request.Reply(change.AppendReply(nil,
					&change.Reply{NowUs: time.Now().UnixMicro(), Sections: []change.Section{section}}))
			})
			if isBudgetExhausted {
				exhaustResultBudget(t, s)
			}
			poll := fmt.Sprintf(`{"since":%q}`, time.Now().Format(time.RFC3339))
			count := strings.Count(e.send(http.MethodPost, "/v1/changes?timeout=1m", poll).expectOK(), `"alice"`)
			if expected := (record.MaxPageBytes + len(write) - 1) / len(write); count != expected ||
				sentCount.Load() != int64(count) {
				t.Errorf("the page has %d changes and the owner sent %d, expected %d",
					count, sentCount.Load(), expected)
			}
		})
	}
}

func TestResultAboveSmallestBudgetIsReadOnce(t *testing.T) {
	s, readCount := &server{limits: newLimits(96<<20, 0)}, 0
	_, reservedBytes, err := readWithinBudget(t.Context(), s, new(exchange),
		reserveAfter(func(context.Context) (struct{}, int, error) {
			readCount++
			return struct{}{}, record.MaxPageBytes + 1, nil
		}))
	if err != nil || readCount != 1 || reservedBytes != s.resultBudget.size {
		t.Errorf("%d reads reserved %d bytes with the error %v, expected 1 read and %d bytes",
			readCount, reservedBytes, err, s.resultBudget.size)
	}
}

func TestPollThatLosesEveryLeaseRepliesAfterItsWait(t *testing.T) {
	e, node, _ := startScripted(t)
	write := record.AppendWriteHeader(nil, &record.WriteHeader{Account: []byte("alice"), DeleteAccount: true})
	partition := record.Row{
		Key: []byte("000"), Revision: scriptedRevision,
		Value: fmt.Appendf(nil, `{"cursor":%q}`, must(change.NewCursor("scripted", 1, 0, 1, time.Now().UnixMicro()))),
	}
	node.SetHandler(func(request *wiretest.Request) {
		switch request.Type {
		case wire.FrameQuery:
			request.ReplyWithPage(record.Page{Rows: []record.Row{partition}})
		case wire.FrameChanges:
			request.Reply(change.AppendReply(nil, &change.Reply{Sections: []change.Section{{
				End:   change.Position{NextIndex: scriptedRevision.Index + 1},
				Items: []change.Item{{Revision: scriptedRevision, Write: write}},
			}}}))
		default:
			request.Refuse(record.CodeConditionFailed)
		}
	})
	e.sendOnce(http.MethodPost, "/v1/groups/g/poll?timeout=20s", `{"wait":"10ms"}`).
		expectBody(`{"changes":[],"has_more":true,"stalled_shard_count":0}`)
}

// The test holds the slots, as polls do that wait for the bucket.
func TestSmallLivePageNeedsNoSlot(t *testing.T) {
	e, node, s := startScripted(t)
	s.changeSlots.TryAcquire(s.changeSlots.size)
	write := record.AppendWriteHeader(nil, &record.WriteHeader{Account: []byte("alice"), DeleteAccount: true})
	reply := &change.Reply{NowUs: time.Now().UnixMicro(), Sections: []change.Section{{
		End: change.Position{NextIndex: 3},
		Items: []change.Item{
			{Revision: record.Position{Epoch: 1, Index: 1}, Write: write},
			{Revision: record.Position{Epoch: 1, Index: 2}, Write: write},
		},
	}}}
	node.SetHandler(func(request *wiretest.Request) { request.Reply(change.AppendReply(nil, reply)) })
	body := e.send(http.MethodPost, "/v1/changes", fmt.Sprintf(`{"since":%q}`, time.Now().Format(time.RFC3339)))
	if count := strings.Count(body.expectOK(), `"alice"`); count != 2 {
		t.Errorf("the page has %d of 2 changes", count)
	}
}

func TestRequestToStartingNodeWaitsWithinItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, err := security.NewGuard("", false)
		if err != nil {
			t.Fatal(err)
		}
		server := NewServer(Config{Guard: guard, MemoryLimitBytes: 1 << 30})
		time.AfterFunc(3*time.Second, RefuseUntilOpened(server))
		for _, test := range []struct {
			path           string
			expectedStatus int
		}{
			{"/healthz", http.StatusOK},
			{"/readyz/node", http.StatusServiceUnavailable},
			{"/v1/discovery?timeout=1s", http.StatusServiceUnavailable},
			{"/v1/discovery", http.StatusOK},
		} {
			recorder := httptest.NewRecorder()
			server.Handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "http://localhost"+test.path, nil))
			if recorder.Code != test.expectedStatus {
				t.Errorf("%s gave %d %s, expected %d", test.path, recorder.Code, recorder.Body, test.expectedStatus)
			}
		}
	})
}
