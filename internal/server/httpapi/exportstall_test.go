package httpapi

import (
	"bytes"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestLoneStalledExportReadsEachPageOnce(t *testing.T) {
	e, node, s := startScripted(t)
	// The export exceeds the buffers of a socket.
	const pageCount = 100
	var queryCount atomic.Int64
	node.SetHandler(func(request *wiretest.Request) {
		if request.Query().Kind == record.QueryExport {
			queryCount.Add(1)
		}
		key := append(request.Query().Key, 'k')
		row := record.Row{Collection: []byte("c"), Key: key, Value: bytes.Repeat([]byte("v"), 160<<10)}
		request.ReplyWithPage(record.Page{Rows: []record.Row{row}, Snapshot: 1, HasMore: len(key) < pageCount})
	})
	s.exportSlots.TryAcquire(s.exportSlots.size - 1)
	connection := e.open(e.formatHead(http.MethodGet, exportPath))
	time.Sleep(10 * stallDelay)
	lineCount := strings.Count(e.receive(connection, http.MethodGet, exportPath).expectOK(), "\n")
	if lineCount != pageCount || queryCount.Load() != pageCount {
		t.Errorf("the export has %d lines from %d queries, expected %d each", lineCount, queryCount.Load(), pageCount)
	}
}
