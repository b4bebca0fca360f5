package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestAllBatchesOfReadsShareOneTimeout(t *testing.T) {
	t.Parallel()
	const timeout, shardCount, readCount, valueBytes = 8 * time.Second, 2, 100, 1000
	isStalled := func(account []byte) bool { return record.SelectShard(record.HashAccount(account), shardCount) == 0 }
	node := wiretest.Start(t, 1, shardCount).Nodes[0]
	node.SetHandler(func(request *wiretest.Request) {
		if request.Type == wire.FrameQuery && !isStalled(request.Query().Account) {
			request.ReplyWithPage(record.Page{Rows: []record.Row{{Value: make([]byte, valueBytes)}}})
		}
	})
	httpServer := NewServer(newConfig(node.Address))
	httpServer.Handler.(*server).readAheadBudget = newBudget(5 * valueBytes)
	e := serve(t, httpServer)
	var reads []string
	for index := range readCount {
		reads = append(reads, fmt.Sprintf(`{"account":"%d","collection":"c","key":"k"}`, index))
	}

	startTime := time.Now()
	text := e.send(http.MethodPost, fmt.Sprint("/v1/reads?timeout=", timeout),
		`{"reads":[`+strings.Join(reads, ",")+`]}`).expectOK()
	if elapsed := time.Since(startTime); elapsed > 2*timeout {
		t.Errorf("the request took %v with a timeout of %v", elapsed, timeout)
	}
	var body struct{ Results []struct{ Code string } }
	if err := json.Unmarshal([]byte(text), &body); err != nil || len(body.Results) != readCount {
		t.Fatalf("the reply has %d results and error %v", len(body.Results), err)
	}
	for index, result := range body.Results {
		expected := ""
		if isStalled(fmt.Append(nil, index)) {
			expected = "unavailable"
		}
		if result.Code != expected {
			t.Errorf("read %d has code %q, expected %q", index, result.Code, expected)
		}
	}
}

func TestColdReadDoesNotFailLaterWarmReadOfItsShard(t *testing.T) {
	e, node, s := startScripted(t)
	node.SetHandler(func(request *wiretest.Request) {
		if string(request.Query().Key) != "cold" {
			request.ReplyWithPage(record.Page{Rows: []record.Row{{Value: []byte("text")}}})
		}
	})
	// Without this budget, no result of the first batch is kept.
	s.readAheadBudget.TryAcquire(s.readAheadBudget.size)
	body := e.send(http.MethodPost, "/v1/reads?timeout=2s", `{"reads":[{"account":"a","collection":"c","key":"cold"},`+
		`{"account":"a","collection":"c","key":"warm"}]}`).expectOK()
	if strings.Count(body, `"unavailable"`) != 1 || !strings.Contains(body, `"text"`) {
		t.Errorf("got %s, expected that only the first read fails", body)
	}
}
