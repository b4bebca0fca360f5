package replica

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestLargeMessagesTakeTurnsForSendBuffers(t *testing.T) {
	const valueBytes = 200_000
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.host.Limits.TransferBytes, f.host.Limits.SendBytes = valueBytes, valueBytes*3/2
	f.sendWrite(f.encodeWrite("alice", valueBytes))
	f.receive(4, wire.FrameFetch, &protocol.Fetch{Header: f.getHeader(), Last: at(1, 1)})
	for index, frameType := range []wire.FrameType{wire.FrameAppend, wire.FrameAppend, wire.FrameFetchReply} {
		sender := &f.senders[2+index]
		if queuedBytes := f.host.Peers.CountBacklogBytes(); sender.Backlog() < valueBytes || queuedBytes >= 2*valueBytes {
			t.Fatalf("turn %d: its link has %d of %d queued bytes, expected one entry in all",
				index, sender.Backlog(), queuedBytes)
		}
		if frames := sender.TakeFrames(); frames[len(frames)-1].Type != frameType {
			t.Errorf("turn %d sent frame type %d, expected %d", index, frames[len(frames)-1].Type, frameType)
		}
		f.host.Advance(time.Hour)
	}
}
