package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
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
