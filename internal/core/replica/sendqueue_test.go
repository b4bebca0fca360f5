package replica

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestLargeMessagesTakeTurnsForSendBuffers(t *testing.T) {
	const valueBytes = 200_000
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.changeMap(func(m *clustermap.Map) { m.Shards[0].Current().Learners[0] = 4 })
	f.host.Limits.TransferBytes, f.host.Limits.SendBytes = valueBytes/2, valueBytes
	expectEntryCounts := func(step string, expected ...int) {
		t.Helper()
		f.host.Advance(time.Hour)
		for index, count := range expected {
			if backlog := f.senders[2+index].Backlog(); backlog/valueBytes != count {
				t.Errorf("%s: process %d has a backlog of %d bytes, expected %d entries", step, 2+index, backlog, count)
			}
		}
	}
	f.sendWrite(f.encodeWrite("alice", valueBytes))
	expectEntryCounts("one link that exceeds the limit blocks no second one", 1, 1, 0, 0)
	for range 2 {
		f.receive(5, wire.FrameFetch, &protocol.Fetch{Header: f.getHeader(), Last: at(1, 1)})
	}
	expectEntryCounts("only a fetch on an empty link needs no capacity", 1, 1, 0, 1)
	f.senders[2].TakeFrames()
	f.senders[3].TakeFrames()
	expectEntryCounts("the waiting entry has capacity", 0, 0, 1, 1)
	f.senders[5].TakeFrames()
	expectEntryCounts("the waiting fetch has an empty link", 0, 0, 1, 1)
}
