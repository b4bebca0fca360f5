package httpapi

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// The difference is one record, and then pages of one record each until the request's timeout has passed. Only pages
// of expired records restart that timeout.
func TestRollbackOutlastsItsTimeoutOnlyAmongExpiredRecords(t *testing.T) {
	const timeout, pageDelay = 3 * time.Second, 50 * time.Millisecond
	target := fmt.Sprintf("/v1/accounts/alice/rollback?timeout=%v&at=%s",
		timeout, time.Now().UTC().Format(time.RFC3339))
	for name, areExpired := range map[string]bool{"expired": true, "changed": false} {
		t.Run(name, func(t *testing.T) {
			e, node, _ := startScripted(t)
			var startedAt atomic.Pointer[time.Time]
			node.SetHandler(func(request *wiretest.Request) {
				switch request.Type {
				case wire.FrameQuery:
					index, _ := strconv.Atoi(string(request.Query().Key))
					row := record.Row{
						Collection: []byte("posts"), Key: fmt.Appendf(nil, "%06d", index+1), Revision: scriptedRevision,
					}
					if index == 0 {
						startedAt.Store(new(time.Now()))
					}
					if index == 0 || !areExpired {
						row.Value = record.AppendDifference(nil, record.Difference{ExistsNow: true})
					}
					time.Sleep(pageDelay)
					request.ReplyWithPage(record.Page{
						Rows: []record.Row{row}, Revision: scriptedRevision,
						HasMore: !areExpired || time.Since(*startedAt.Load()) < timeout+10*pageDelay,
					})
				case wire.FrameWrite:
					request.Acknowledge(scriptedRevision)
				default:
					request.Reply(change.AppendReply(nil, &change.Reply{
						NowUs:    time.Now().UnixMicro(),
						Sections: []change.Section{{End: change.Position{NextIndex: 100, OpeningEpoch: 2}}},
					}))
				}
			})
			if !areExpired {
				e.send(http.MethodPost, target, "").expectError(http.StatusServiceUnavailable, "unavailable")
				return
			}
			// A stall can exceed the timeout of one page. A timeout that never restarts fails every attempt.
			r := e.send(http.MethodPost, target, "")
			for attemptCount := 1; attemptCount < 5 && r.isUnavailable(); attemptCount++ {
				r = e.send(http.MethodPost, target, "")
			}
			if body := r.expectOK(); !strings.Contains(body, `"deleted":{"count":1,`) {
				t.Errorf("the rollback gave %s, expected one deletion", body)
			}
		})
	}
}
