package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// The test holds the slots, as polls do that wait for the bucket.
func TestSmallLivePageNeedsNoSlot(t *testing.T) {
	e, node, s := startScripted(t)
	s.changeSlots.TryAcquire(s.changeSlots.size)
	write := record.AppendWriteHeader(nil, &record.WriteHeader{Account: []byte("alice"), DeleteAccount: true})
	reply := &change.Reply{NowUs: time.Now().UnixMicro(), Sections: []change.Section{{
		End: change.Position{NextIndex: 3},
		Items: []change.Item{
			{Revision: record.Position{Epoch: 1, Index: 1}, Write: write},
			{Revision: record.Position{Epoch: 1, Index: 2}, Write: write},
		},
	}}}
	node.SetHandler(func(request *wiretest.Request) { request.Reply(change.AppendReply(nil, reply)) })
	body := e.send(http.MethodPost, "/v1/changes", fmt.Sprintf(`{"since":%q}`, time.Now().Format(time.RFC3339)))
	if count := strings.Count(body.expectOK(), `"alice"`); count != 2 {
		t.Errorf("the page has %d of 2 changes", count)
	}
}
