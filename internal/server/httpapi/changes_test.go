package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/server/security"
)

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
	// The budget is exhausted until the poll waits for it, which makes TryAcquire fail.
	s.resultBudget.TryAcquire(s.resultBudget.size)
	go func() {
		for s.resultBudget.TryAcquire(0) && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		s.resultBudget.Release(s.resultBudget.size)
	}()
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
