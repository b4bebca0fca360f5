package httpapi

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

func TestExportThatHasYieldedWaitsForSlotBeyondTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{limits: limits{exportSlots: newBudget(1)}}
		x := &exchange{request: &http.Request{}, timeout: time.Second}
		e := &export{server: s, chunkedReply: chunkedReply{exchange: x, hasChunks: true}}
		s.exportSlots.TryAcquire(1)
		var release sync.WaitGroup
		release.Go(func() {
			time.Sleep(2 * x.timeout)
			s.exportSlots.Release(1)
		})
		if err := e.waitForSlot(); err != nil {
			t.Errorf("the export ends with %v, expected it to resume", err)
		}
		release.Wait()
	})
}

func TestSlowExportOutlastsShortageOfMemory(t *testing.T) { checkSlowExport(t, false) }

func TestSlowExportKeepsTheRestOfItsRecord(t *testing.T) { checkSlowExport(t, true) }

func checkSlowExport(t *testing.T, hasMemory bool) {
	e, node, s := startScripted(t)
	// Each record exceeds the buffers of a socket, and has no two equal parts.
	rows := []record.Row{{Key: []byte("a")}, {Key: []byte("b"), Value: []byte("small")}, {Key: []byte("c")}}
	rows[0].Value, rows[2].Value = make([]byte, record.MaxValueBytes), make([]byte, record.MaxValueBytes)
	rand.Read(rows[0].Value)
	rand.Read(rows[2].Value)
	node.SetHandler(func(request *wiretest.Request) {
		page := record.Page{Snapshot: 1}
		for _, row := range rows {
			if row.Collection = []byte("c"); bytes.Compare(row.Key, request.Query().Key) > 0 {
				page.Rows = append(page.Rows, row)
			}
		}
		request.ReplyWithPage(page)
	})
	s.exportSlots.TryAcquire(s.exportSlots.size - 1)
	if !hasMemory {
		s.readAheadBudget.TryAcquire(s.readAheadBudget.size)
	}
	const path = exportPath + "?timeout=1m"
	slow := e.open(e.formatHead(http.MethodGet, path))
	response, err := http.ReadResponse(bufio.NewReader(slow), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	var actual bytes.Buffer
	var expected string
	// The slow export yields to another one at several offsets of both large records.
	for isComplete := false; !isComplete; {
		time.Sleep(stallDelay)
		expected = e.send(http.MethodGet, path, "").expectOK()
		_, err := io.CopyN(&actual, response.Body, 6*chunkBytes)
		if isComplete = errors.Is(err, io.EOF); err != nil && !isComplete {
			t.Fatalf("the slow export ended after %d bytes: %v", actual.Len(), err)
		}
	}
	if actual.String() != expected {
		t.Errorf("the slow export has %d bytes that differ from the expected %d", actual.Len(), len(expected))
	}
}
