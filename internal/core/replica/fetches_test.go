package replica

import (
	"testing"

	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestFetchesFromOnePeerAreBounded(t *testing.T) {
	const minCount, shardCount = recovery.FetchWindowCount, 4*recovery.FetchWindowCount + 1
	for name, test := range map[string]struct {
		logBytes       int
		expectedCounts []int
	}{
		"long logs":   {1 << 20, []int{minCount, minCount, minCount, minCount, 1, 0}},
		"medium logs": {512 << 10, []int{minCount, 2 * minCount, minCount + 1, 0}},
		"short logs":  {0, []int{minCount, shardCount - minCount, 0}},
	} {
		t.Run(name, func(t *testing.T) { checkFetchRounds(t, shardCount, test.logBytes, test.expectedCounts) })
	}
}

func checkFetchRounds(t *testing.T, shardCount, logBytes int, expectedCounts []int) {
	f := newShardedFixture(t, shardCount, processes{2, 3, 4}, processes{})
	f.beginEpoch(processes{1, 3, 4}, processes{})
	for shard := range record.ShardID(shardCount) {
		f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{
			Header: protocol.Header{Shard: shard, Epoch: 2}, End: at(1, 1),
		})
	}
	for round, expectedCount := range expectedCounts {
		var headers []protocol.Header
		for _, frame := range f.senders[2].TakeFrames() {
			if d := codec.NewDecoder(frame.Payload); frame.Type == wire.FrameFetch {
				headers = append(headers, protocol.ReadHeader(&d))
			}
		}
		if len(headers) != expectedCount {
			t.Fatalf("%d fetches were sent in round %d, expected %d", len(headers), round, expectedCount)
		}
		for _, header := range headers {
			f.receive(2, wire.FrameFetchReply, &protocol.Fetch{
				Header: header, Last: at(1, 1), Fragment: newSizedFragment(0, 1, logBytes),
			})
		}
	}
	if _, recoveringCount, _ := f.host.CountShards(); recoveringCount != 0 {
		t.Errorf("%d shards still recover, expected none", recoveringCount)
	}
}

func TestFetchRepliesShrinkAndEndAsLinkFills(t *testing.T) {
	const entryCount, valueBytes, fetchCount = 10, 10_000, 100
	f := newFixture(t, processes{1, 2, 3}, processes{})
	for range entryCount {
		f.sendWrite(f.encodeWrite("a", valueBytes))
	}
	f.host.Limits.TransferBytes = valueBytes
	f.beginEpoch(processes{4, 2, 3}, processes{})
	f.senders[4].TakeFrames()
	for range fetchCount {
		f.receive(4, wire.FrameFetch, &protocol.Fetch{Header: f.getHeader(), Last: at(1, entryCount)})
	}
	var entryCounts []int
	for _, frame := range f.senders[4].TakeFrames() {
		if frame.Type == wire.FrameFetchReply {
			message, _ := InspectFrame(frame.Type, frame.Payload)
			entryCounts = append(entryCounts, len(message.Fragment.Entries))
		}
	}
	if len(entryCounts) < recovery.FetchWindowCount || len(entryCounts) > fetchCount/2 ||
		entryCounts[0] != 4 || entryCounts[1] != 1 {
		t.Errorf("the replies have %v entries, expected 4 and then 1, in %d to %d replies",
			entryCounts, recovery.FetchWindowCount, fetchCount/2)
	}
}
