package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const durableEntryCount = 20

func (f *fixture) takeAppends(follower clustermap.Incarnation) (messages []protocol.Append) {
	for _, frame := range f.senders[follower].TakeFrames() {
		if frame.Type == wire.FrameAppend {
			d := codec.NewDecoder(frame.Payload)
			header := protocol.ReadHeader(&d)
			message := protocol.ReadAppend(&d, nil)
			message.Header = header
			messages = append(messages, message)
		}
	}
	return messages
}

// answerAppends accepts the appends that were sent to follower. If isNew, it rejects those that start no log.
func (f *fixture) answerAppends(follower clustermap.Incarnation, isNew bool) {
	for _, message := range f.takeAppends(follower) {
		reply := protocol.AppendReply{Header: message.Header, Round: message.Round}
		if !isNew || message.Fragment.Previous.Index == 0 {
			reply.IsAccepted, reply.End = true, message.Fragment.End()
		}
		f.receive(follower, wire.FrameAppendReply, &reply)
	}
}

// newResendFixture returns the owner of two shards, of which the first has a durable log of several link backlogs.
func newResendFixture(t *testing.T) *fixture {
	f := newShardedFixture(t, 2, processes{1, 2, 3}, processes{4, 5, 6})
	for range durableEntryCount {
		f.sendWrite(f.encodeWrite(findAccount(0, 2), 1000))
		f.advance(testRoundTrip)
		f.answerAppends(2, false)
		f.answerAppends(3, false)
	}
	o := f.host.shards[0].owner
	o.flushedIndex = durableEntryCount
	o.advanceDurable()
	f.advance(0)
	f.host.Limits.TransferBytes = 4000
	return f
}

func TestResentLogDelaysNeitherItsShardNorOthers(t *testing.T) {
	f := newResendFixture(t)
	f.beginEpoch(processes{1, 2, 4}, processes{3, 5, 6})
	f.answerAppends(4, true)
	f.answerAppends(2, false)
	f.advance(testRoundTrip / 10)
	f.acknowledgeHedge(3)
	f.acknowledgeHedge(5)
	if commitIndex := f.host.shards[0].owner.commitIndex; commitIndex <= durableEntryCount {
		t.Errorf("commitIndex is %d, expected that the witnesses commit the start entry", commitIndex)
	}

	for range 3 {
		f.sendWrite(f.encodeWrite(findAccount(1, 2), 1000))
	}
	f.takeAppends(4)
	f.host.Advance(time.Hour)
	var shards []record.ShardID
	for _, message := range f.takeAppends(4) {
		shards = append(shards, message.Shard)
	}
	if expected := []record.ShardID{0, 1, 1, 1}; !slices.Equal(shards, expected) {
		t.Errorf("the drained link got appends of shards %v, expected %v", shards, expected)
	}
}

func TestOneOfTwoNewFollowersSkipsDurableLogOnFullLink(t *testing.T) {
	f := newResendFixture(t)
	f.beginEpoch(processes{1, 4, 5}, processes{2, 3, 6})
	f.answerAppends(4, true)
	f.answerAppends(5, true)
	f.takeAppends(4)
	f.takeAppends(5)
	f.host.Advance(time.Hour)
	skipped, resent := f.takeAppends(4)[0].Fragment.Previous, f.takeAppends(5)[0].Fragment.Previous
	if skipped.Index != durableEntryCount || resent.Index >= durableEntryCount {
		t.Errorf("the followers' next entries follow %v and %v, expected index %d and a lower one",
			skipped, resent, durableEntryCount)
	}
}
