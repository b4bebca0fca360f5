package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// startSlowDownload receives a result of the largest size, at a chunk every 10 s.
func (s *echoSession) startSlowDownload() <-chan error {
	download := func(x *exchange) error {
		body, reservedBytes, err := readWithinBudget(x.startTimeout(), s.server, x, reserveAfter(readLargestResult))
		defer s.server.releaseResult(reservedBytes)
		x.reply(http.StatusOK, binaryType, body)
		return err
	}
	s.server.routes = append(s.server.routes,
		route{method: http.MethodGet, segments: []string{"large"}, handle: download})
	s.sendParts(0, "GET /large HTTP/1.1\r\nHost: localhost\r\n\r\n")
	result := make(chan error, 1)
	go func() {
		var err error
		for count := 0; err == nil && count < record.MaxPageBytes/chunkBytes; count++ {
			time.Sleep(10 * time.Second)
			_, err = io.CopyN(io.Discard, s.replies, chunkBytes)
		}
		result <- err
	}()
	return result
}

func readLargestResult(context.Context) ([]byte, int, error) {
	return make([]byte, record.MaxPageBytes), record.MaxPageBytes, nil
}

func TestSlowDownloadEndsOnlyIfItsMemoryIsNeeded(t *testing.T) {
	for _, otherTimeout := range []time.Duration{0, 5 * time.Second, time.Minute} {
		runEchoSession(t, func(s *echoSession) {
			s.server.resultBudget.TryAcquire(s.server.resultBudget.size - record.MaxPageBytes)
			result := s.startSlowDownload()
			time.Sleep(time.Second)
			if otherTimeout > 0 {
				other := &exchange{request: &http.Request{}, timeout: otherTimeout}
				_, _, err := readWithinBudget(other.startTimeout(), s.server, other, reserveAfter(readLargestResult))
				if (err == nil) != (otherTimeout > transferTimeout) {
					s.t.Errorf("a read with a timeout of %v gave %v", otherTimeout, err)
				}
			}
			if err := <-result; (err != nil) != (otherTimeout > 0) {
				s.t.Errorf("the download gave %v beside a read that waits for %v", err, otherTimeout)
			}
		})
	}
}

func TestSlowUploadReleasesBudgetToWaitingRequest(t *testing.T) {
	runEchoSession(t, func(s *echoSession) {
		parts := slices.Repeat([]string{strings.Repeat("a", progressBytes)}, 40)
		parts[0] = fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", echoHead, len(parts)*progressBytes, parts[0])
		s.sendParts(2*time.Second, parts...)
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(s.t.Context(), transferTimeout)
		defer cancel()
		if err := s.server.bodyBudget.Acquire(ctx, s.server.bodyBudget.size); err != nil {
			s.t.Fatalf("the upload still holds its share after a wait of %v", transferTimeout)
		}
		s.expectReply(http.StatusServiceUnavailable, true)
	})
}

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
