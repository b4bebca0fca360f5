package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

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
