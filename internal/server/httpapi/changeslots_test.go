package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestPollCollectsFullPageOnlyWithSlot(t *testing.T) {
	const changeCount = 10
	e, node, s := startScripted(t)
	// Each change fills a small page.
	write := record.AppendWriteHeader(nil, &record.WriteHeader{Account: []byte("alice"), OperationCount: 1})
	write = record.AppendOperation(write, &record.Operation{Value: make([]byte, smallPageBytes)})
	section := change.Section{End: change.Position{NextIndex: changeCount + 1}}
	for index := range uint64(changeCount) {
		section.Items = append(section.Items, change.Item{
			Revision: record.Position{Epoch: 1, Index: index + 1},
			Write:    write,
		})
	}
	node.SetHandler(func(request *wiretest.Request) {
		request.Reply(change.AppendReply(nil,
			&change.Reply{NowUs: time.Now().UnixMicro(), Sections: []change.Section{section}}))
	})
	poll := fmt.Sprintf(`{"since":%q}`, time.Now().Format(time.RFC3339))
	head := e.formatHead(http.MethodPost, "/v1/changes", fmt.Sprint("Content-Length: ", len(poll)))
	for _, expected := range []int{changeCount, 1} {
		startTime := time.Now()
		connection := e.open(head + poll)
		// A wait for a slot precedes the first byte. The transfer and the validation of the body do not count.
		_ = must(connection.SyscallConn()).Read(func(fd uintptr) bool {
			count, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
			return count > 0
		})
		if elapsed := time.Since(startTime); elapsed >= time.Second {
			t.Errorf("the poll for %d changes took %v, as if it had waited for a slot", expected, elapsed)
		}
		body := e.receive(connection, http.MethodPost, "/v1/changes").expectOK()
		if count := strings.Count(body, `"alice"`); count != expected {
			t.Errorf("the poll gave %d changes, expected %d", count, expected)
		}
		s.changeSlots.TryAcquire(s.changeSlots.size)
	}
}
