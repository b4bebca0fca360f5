package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/server/security"
)

func TestConditionalReads(t *testing.T) {
	e, node, _ := startScripted(t)
	node.SetHandler(func(request *wiretest.Request) {
		request.ReplyWithPage(record.Page{
			Rows: []record.Row{{Value: []byte("text"), Revision: scriptedRevision}}, Revision: scriptedRevision,
		})
	})
	current, other := `"`+scriptedRevision.String()+`"`, `"`+record.Position{Epoch: 1, Index: 1}.String()+`"`
	for header, status := range map[string]int{
		"If-None-Match: " + current: 304, "If-None-Match: " + other + ", W/" + current: 304, "If-None-Match: *": 304,
		"If-None-Match: " + other: 200, "If-None-Match:": 200, "If-Match: " + current: 200,
		"If-Match: " + other: 412, "If-Match: W/" + current: 412,
	} {
		for _, path := range []string{recordPath, exportPath} {
			r := e.send(http.MethodGet, path, "", header)
			if r.status != status || (r.header.Get("ETag") == current) != (status != 412) ||
				strings.Contains(r.body, "text") != (status == 200) {
				t.Errorf("%s with %s gave %d %q and ETag %s, expected %d",
					path, header, r.status, r.body, r.header.Get("ETag"), status)
			}
		}
	}
	e.send(http.MethodGet, exportPath+"?at=", "").expectInvalid("RFC 3339")
}

func TestDataRepliesHaveServerTiming(t *testing.T) {
	e, node, _ := startScripted(t)
	node.SetHandler(func(request *wiretest.Request) {
		request.SendTiming(wire.Timing{Replicating: 1020 * time.Microsecond, Bucket: 300 * time.Millisecond})
		request.Refuse(record.CodeNotFound)
	})
	for _, method := range []string{http.MethodGet, http.MethodPut} {
		timing := e.send(method, recordPath, "").header.Get("Server-Timing")
		if !strings.HasPrefix(timing, "queue;dur=") ||
			!strings.Contains(timing, ", replication;dur=1.020, bucket;dur=300.000, total;dur=") {
			t.Errorf("%s has Server-Timing %q", method, timing)
		}
	}
}

func TestReadsOfAnySizeArriveInOrder(t *testing.T) {
	e, node, s := startScripted(t)
	node.SetHandler(func(request *wiretest.Request) {
		if sizeBytes, err := strconv.Atoi(string(request.Query().Collection)); err != nil {
			request.Refuse(record.CodeNotFound)
		} else {
			request.ReplyWithPage(record.Page{
				Rows: []record.Row{{Key: []byte("k"), Value: bytes.Repeat([]byte("v"), sizeBytes)}},
			})
		}
	})
	reads, expected := []string{
		`"collection":"absent","key":"k"`, `"collection":"1","key":""`, `"collection":"1","key":"k","limit":1`,
		`"collection":"1","limit":0`,
	},
		[]string{"not_found", "invalid_argument", "invalid_argument", "invalid_argument"}
	for index := range 40 {
		sizeBytes := []int{0, index, record.MaxValueBytes / 4}[index%3]
		reads = append(reads, fmt.Sprintf(`"collection":"%d","key":"k"`, sizeBytes),
			fmt.Sprintf(`"collection":"%d","reverse":true`, sizeBytes))
		expected = append(expected, fmt.Sprint("record ", sizeBytes), fmt.Sprint("page ", sizeBytes))
	}
	// The second round has no read-ahead budget, which it gets only if the first has released all of it.
	for range 2 {
		var body struct {
			Results []struct {
				Code    string
				Value   *string
				Records []struct{ Value string }
			}
		}
		request := `{"reads":[{"account":"a",` + strings.Join(reads, `},{"account":"a",`) + `}]}`
		err := json.Unmarshal([]byte(e.send(http.MethodPost, "/v1/reads?timeout=1m", request).expectOK()), &body)
		if err != nil || len(body.Results) != len(reads) {
			t.Fatalf("the reply has %d results and error %v", len(body.Results), err)
		}
		for index, result := range body.Results {
			actual := result.Code
			if result.Value != nil {
				actual = fmt.Sprint("record ", len(*result.Value))
			} else if len(result.Records) == 1 {
				actual = fmt.Sprint("page ", len(result.Records[0].Value))
			}
			if actual != expected[index] {
				t.Errorf("result %d is %s, expected %s", index, actual, expected[index])
			}
		}
		if s.readAheadBudget.size > 0 {
			_, s.readAheadBudget.size = s.readAheadBudget.Acquire(t.Context(), s.readAheadBudget.size), 0
		}
	}
	e.send(http.MethodPost, "/v1/reads", `{"reads":[]}`).expectBody(`{"results":[]}`)
	e.send(http.MethodPost, "/v1/reads", `{}`).expectInvalid("reads is missing")
	e.send(http.MethodPost, "/v1/reads", `{"reads":[{"kye":"k"}]}`).expectInvalid("kye")
	e.send(http.MethodPost, "/v1/reads", `{"reads":[{}`+strings.Repeat(",{}", maxReadCount)+`]}`).expectTooLarge()
}

func TestStalledExportYieldsItsSlotAndResumes(t *testing.T) {
	e, node, s := startScripted(t)
	// The export exceeds the buffers of a socket.
	const rowCount, rowsPerPage = 2000, 20
	node.SetHandler(func(request *wiretest.Request) {
		lastKey, _ := strconv.Atoi(string(request.Query().Key))
		page := record.Page{Snapshot: 1, HasMore: lastKey+rowsPerPage < rowCount}
		for key := lastKey + 1; key <= min(lastKey+rowsPerPage, rowCount); key++ {
			page.Rows = append(page.Rows, record.Row{
				Collection: []byte("c"), Key: fmt.Append(nil, key), Value: bytes.Repeat([]byte("v"), 8<<10),
			})
		}
		request.ReplyWithPage(page)
	})
	s.exportSlots.TryAcquire(s.exportSlots.size - 1)
	var connections []net.Conn
	for range 3 {
		connections = append([]net.Conn{e.open(e.formatHead(http.MethodGet, exportPath))}, connections...)
	}
	for _, connection := range connections {
		key := 0
		for line := range strings.Lines(e.receive(connection, http.MethodGet, exportPath).expectOK()) {
			key++
			if !strings.Contains(line[:100], fmt.Sprintf(`"key":"%d"`, key)) {
				t.Fatalf("line %d is %.100s", key, line)
			}
		}
		if key != rowCount {
			t.Errorf("the export has %d lines, expected %d", key, rowCount)
		}
	}
}

func TestShutdownEndsLongPoll(t *testing.T) {
	t.Parallel()
	node := wiretest.Start(t, 1, 1).Nodes[0]
	httpServer := NewServer(newConfig(node.Address))
	e := serve(t, httpServer)
	const body = `{"wait":"1m"}`
	poll := e.open(e.formatHead(http.MethodPost, "/v1/changes", fmt.Sprint("Content-Length: ", len(body))) + body)
	node.Receive()
	go func() { _ = httpServer.Shutdown(t.Context()) }()
	e.receive(poll, http.MethodPost, "/v1/changes").expectError(http.StatusServiceUnavailable, "unavailable")
}

func TestShutdownRefusesWaitingRead(t *testing.T) {
	t.Parallel()
	node := wiretest.Start(t, 1, 1).Nodes[0]
	httpServer := NewServer(newConfig(node.Address))
	e, target := serve(t, httpServer), "/v1/accounts/alice?wait=1m&after="+scriptedRevision.String()
	wait := e.open(e.formatHead(http.MethodGet, target))
	node.Receive()
	node.SetHandler(func(request *wiretest.Request) {
		if request.Query().Kind == record.QueryAccount {
			request.ReplyWithPage(record.Page{Revision: scriptedRevision})
		}
	})
	go func() { _ = httpServer.Shutdown(t.Context()) }()
	e.receive(wait, http.MethodGet, target).expectError(http.StatusServiceUnavailable, "unavailable", "stopping")
}

func TestReadOutsideScopeDeniesAllAtomicReadsOfItsAccount(t *testing.T) {
	list := &readList{scope: &security.Scope{Collections: []string{"own"}}}
	err := decodeBody([]byte(`{"reads":[{"account":"a","collection":"own"},{"account":"b","collection":"own","key":""},
		{"account":"b","collection":"own"},{"account":"a","collection":"other"},{"account":"a","collection":"own"},
		{"account":"c","collection":"own"}]}`), &readsBody{Reads: list})
	if err != nil {
		t.Fatal(err)
	}
	list.denyWholeAccounts()
	denied := record.CodePermissionDenied
	expected := map[int]record.Code{0: denied, 1: record.CodeInvalidArgument, 3: denied, 4: denied}
	hasCode := func(err error, code record.Code) bool { return record.ConvertError(err).Code == code }
	if !maps.EqualFunc(list.refusals, expected, hasCode) || len(list.reads) != 2 || list.reads[1].Account != "c" {
		t.Errorf("the reads are %+v and the refusals %v, expected the codes %v", list.reads, list.refusals, expected)
	}
}

// sendBatchedReads needs 20 batches: 0.9 s for the first, and 2.5 s in all. The account "silent" gets no reply.
func sendBatchedReads(t *testing.T, firstAccount string, timeout time.Duration) (body string, elapsed time.Duration) {
	const valueBytes = 1000
	e, node, s := startScripted(t)
	s.readAheadBudget.TryAcquire(s.readAheadBudget.size - 6*valueBytes)
	node.SetHandler(func(request *wiretest.Request) {
		if string(request.Query().Account) != "silent" {
			time.Sleep(9 * time.Millisecond)
			request.ReplyWithPage(record.Page{Rows: []record.Row{{Value: make([]byte, valueBytes)}}})
		}
	})
	const readFormat = `{"account":%q,"collection":"c","key":"%d"}`
	reads := fmt.Sprintf(readFormat, firstAccount, 0)
	for index := 1; index < 100; index++ {
		reads += "," + fmt.Sprintf(readFormat, "healthy", index)
	}
	startTime := time.Now()
	body = e.send(http.MethodPost, fmt.Sprint("/v1/reads?timeout=", timeout), `{"reads":[`+reads+`]}`).expectOK()
	return body, time.Since(startTime)
}

func TestReadsThatProgressDoNotTimeOut(t *testing.T) {
	body, _ := sendBatchedReads(t, "healthy", 2*time.Second)
	if failureCount := strings.Count(body, `"unavailable"`); failureCount > 0 {
		t.Errorf("%d reads of a healthy shard are unavailable", failureCount)
	}
}

func TestUnansweredReadGetsWholeTimeout(t *testing.T) {
	const timeout = 16 * time.Second
	body, elapsed := sendBatchedReads(t, "silent", timeout)
	if elapsed < timeout && strings.Contains(body, `"unavailable"`) {
		t.Errorf("a read failed within %v, before its timeout of %v", elapsed, timeout)
	}
}

func TestBatchesThatTimeOutLeaveTimeForReadsFromMemory(t *testing.T) {
	expired, cancel := context.WithDeadline(t.Context(), time.Now())
	defer cancel()
	for timeout, expected := range map[time.Duration]time.Duration{
		5 * time.Second: 500 * time.Millisecond, 100 * time.Millisecond: 100 * time.Millisecond,
	} {
		source := resultSource{exchange: &exchange{timeout: timeout}}
		for range 20 {
			source.maybeHalveTimeout(expired)
		}
		if source.exchange.timeout != expected {
			t.Errorf("a timeout of %v has become %v, expected %v", timeout, source.exchange.timeout, expected)
		}
	}
}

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
