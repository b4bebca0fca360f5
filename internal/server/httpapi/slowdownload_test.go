package httpapi

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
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
