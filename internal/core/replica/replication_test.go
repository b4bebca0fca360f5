package replica

import (
	"strconv"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func findAccount(shard record.ShardID, shardCount int) string {
	for number := 0; ; number++ {
		account := strconv.Itoa(number)
		if record.SelectShard(record.HashAccount([]byte(account)), shardCount) == shard {
			return account
		}
	}
}

func TestBusyShardDoesNotStarveOthersOnFullLink(t *testing.T) {
	f := newShardedFixture(t, 2, processes{1, 2, 3}, processes{})
	f.host.Limits.TransferBytes = 4000
	for range 100 {
		f.sendWrite(f.encodeWrite(findAccount(0, 2), 1000))
	}
	f.sendWrite(f.encodeWrite(findAccount(1, 2), 1000))
	f.senders[2].TakeFrames()
	f.sendWrite(f.encodeWrite(findAccount(0, 2), 1000))
	for _, frame := range f.senders[2].TakeFrames() {
		message, _ := InspectFrame(frame.Type, frame.Payload)
		if message.Shard == 1 && len(message.Fragment.Entries) == 1 {
			return
		}
	}
	t.Error("the link has drained, but the entry of shard 1 still waits behind those of shard 0")
}

func TestWritesAreRefusedWhileCommitIsLate(t *testing.T) {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.sendWrite(f.encodeWrite("a", 1))
	f.advance(admission.MaxDelay + time.Millisecond)
	f.sendWrite(f.encodeWrite("a", 1))
	f.expectReplies(record.CodeUnavailable)
	f.expectLogEnd(at(1, 1))

	f.acknowledge(2)
	f.advance(0)
	f.sendWrite(f.encodeWrite("a", 1))
	f.acknowledge(2)
	f.expectReplies(record.CodeOK, record.CodeOK)
}

func TestRepeatedRejectionIsResentOnlyAfterInterval(t *testing.T) {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.sendWrite(f.encodeWrite("a", 1))
	for _, isResent := range []bool{true, false, true} {
		sent := protocol.ReadAppend(f.takeLast(2, wire.FrameAppend), nil)
		f.receive(2, wire.FrameAppendReply, &protocol.AppendReply{Header: f.getHeader(), Round: sent.Round})
		if backlogBytes := f.senders[2].Backlog(); (backlogBytes > 0) != isResent {
			t.Fatalf("%d bytes follow the rejection of round %d, expected a resend: %t",
				backlogBytes, sent.Round, isResent)
		}
		if !isResent {
			f.advance(protocol.ResendInterval + time.Millisecond)
		}
	}
}
