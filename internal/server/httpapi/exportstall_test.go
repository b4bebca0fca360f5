package httpapi

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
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

// pacedWriter takes chunkDuration for each write, and then applies the write deadline.
type pacedWriter struct {
	http.ResponseWriter
	chunkDuration time.Duration
	deadline      atomic.Pointer[time.Time]
}

func (w *pacedWriter) SetWriteDeadline(deadline time.Time) error {
	w.deadline.Store(&deadline)
	return nil
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	time.Sleep(w.chunkDuration)
	if !time.Now().Before(*w.deadline.Load()) {
		return 0, os.ErrDeadlineExceeded
	}
	return len(data), nil
}

// sendWithoutMemoryToYield sends a large record while another export waits for the slot.
func sendWithoutMemoryToYield(t *testing.T, chunkDuration time.Duration) (err error) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{limits: limits{exportSlots: newBudget(1), readAheadBudget: newBudget(1)}}
		e := &export{server: s, chunkedReply: chunkedReply{
			exchange: &exchange{request: &http.Request{}, writer: &pacedWriter{chunkDuration: chunkDuration}},
			buffer:   make([]byte, 10*chunkBytes), hasChunks: true,
		}}
		e.tryAcquireSlot()
		go func() { _ = s.exportSlots.Acquire(t.Context(), 1) }()
		defer func() { err, _ = recover().(error) }()
		e.sendUnlessStalled()
	})
	return err
}

func TestExportWithoutMemoryToYieldEndsOnlyWithoutProgress(t *testing.T) {
	for chunkDuration, expected := range map[time.Duration]error{
		stallTimeout * 3 / 4: nil, transferTimeout - time.Second: http.ErrAbortHandler,
	} {
		if err := sendWithoutMemoryToYield(t, chunkDuration); !errors.Is(err, expected) {
			t.Errorf("with %v for a chunk, the send ends with %v, expected %v", chunkDuration, err, expected)
		}
	}
}

func TestSlowExportOutlastsShortageOfMemory(t *testing.T) {
	knownbug.ExpectFailure(t, "steady-exports-are-aborted", "abort", sendWithoutMemoryToYield(t, 2*stallTimeout))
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

func TestExportWithoutMemoryToYieldUsesSendBuffer(t *testing.T) {
	e, node, s := startScripted(t)
	node.SetHandler(func(request *wiretest.Request) {
		row := record.Row{Collection: []byte("c"), Key: []byte("k"), Value: bytes.Repeat([]byte("v"), 700_000)}
		request.ReplyWithPage(record.Page{Rows: []record.Row{row}, Snapshot: 1})
	})
	s.exportSlots.TryAcquire(s.exportSlots.size - 1)
	s.readAheadBudget.TryAcquire(s.readAheadBudget.size)
	const path = exportPath + "?timeout=1m"
	stalled := e.open(e.formatHead(http.MethodGet, path))
	for s.exportSlots.TryAcquire(1) {
		s.exportSlots.Release(1)
		time.Sleep(time.Millisecond)
	}
	expected := e.send(http.MethodGet, path, "").expectOK()
	if actual := e.receive(stalled, http.MethodGet, path).expectOK(); actual != expected {
		t.Errorf("the stalled export has %d bytes, expected %d", len(actual), len(expected))
	}
}
