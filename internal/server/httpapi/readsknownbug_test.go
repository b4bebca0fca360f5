package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// sendBatchedReads needs 20 batches, whose replies take 100 ms. A read of the account "silent" gets none.
func sendBatchedReads(t *testing.T, firstAccount string, timeout time.Duration) (body string, elapsed time.Duration) {
	const valueBytes = 1000
	e, node, s := startScripted(t)
	s.readAheadBudget.TryAcquire(s.readAheadBudget.size - 6*valueBytes)
	node.SetHandler(func(request *wiretest.Request) {
		if string(request.Query().Account) != "silent" {
			time.AfterFunc(100*time.Millisecond, func() {
				request.ReplyWithPage(record.Page{Rows: []record.Row{{Value: make([]byte, valueBytes)}}})
			})
		}
	})
	const readFormat = `{"account":%q,"collection":"c","key":"k"}`
	reads := fmt.Sprintf(readFormat, firstAccount) + strings.Repeat(","+fmt.Sprintf(readFormat, "healthy"), 99)
	startTime := time.Now()
	body = e.send(http.MethodPost, fmt.Sprint("/v1/reads?timeout=", timeout), `{"reads":[`+reads+`]}`).expectOK()
	return body, time.Since(startTime)
}

func TestReadsThatProgressDoNotTimeOut(t *testing.T) {
	body, _ := sendBatchedReads(t, "healthy", time.Second)
	var err error
	if failureCount := strings.Count(body, `"unavailable"`); failureCount > 0 {
		err = fmt.Errorf("%d reads of a healthy shard are unavailable", failureCount)
	}
	knownbug.ExpectFailure(t, "many-reads-fail-when-healthy", "are unavailable", err)
}

func TestUnansweredReadGetsWholeTimeout(t *testing.T) {
	const timeout = 16 * time.Second
	body, elapsed := sendBatchedReads(t, "silent", timeout)
	var err error
	if elapsed < timeout && strings.Contains(body, `"unavailable"`) {
		err = fmt.Errorf("a read failed within %v, before its timeout of %v", elapsed, timeout)
	}
	knownbug.ExpectIntermittentFailure(t, "many-reads-halve-timeout", "before its timeout", err)
}
