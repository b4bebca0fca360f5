package httpapi

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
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
