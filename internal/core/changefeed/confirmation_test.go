package changefeed

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestUnconfirmedShardIsNotCaughtUp(t *testing.T) {
	f := newFixture(t, 1)
	f.shards[0].isCutOff, f.cursor.Positions[0].NextIndex, f.cursor.Positions[1].NextIndex = true, 1, 1
	f.sendRequest(1, 100, 0)
	sections := f.expectReply(2 * confirmationTimeout).Sections
	if len(sections) != 1 || sections[0].End.Shard != 0 || sections[0].State != change.Failed {
		t.Errorf("the sections are %+v, expected only a failure of shard 0", sections)
	}
}

func TestConfirmedIdleShardDropsNoItemsOfSlowerShard(t *testing.T) {
	f := newFixture(t, 1)
	f.shards[0] = fakeShard{durableIndex: 1, isCutOff: true}
	f.sendRequest(1, 100, 0)
	if replies := f.runFor(confirmationTimeout / 2); len(replies) > 0 {
		t.Fatal("the reply has not waited for the only shard with items")
	}
	f.shards[0].isCutOff = false
	if sections := f.expectReply(stragglerTimeout).Sections; len(sections[0].Items) != 1 {
		t.Errorf("the sections are %+v, expected the item of shard 0", sections)
	}
}

func TestUnconfirmedItemsHaveBoundedMemory(t *testing.T) {
	const pollCount = 100
	f := newFixture(t, 1)
	f.shards[0] = fakeShard{durableIndex: 1, valueBytes: change.MaxReplyBytes, isCutOff: true}
	for callID := range uint64(pollCount) {
		f.sendRequest(callID, 100, 0)
	}
	f.runFor(confirmationTimeout / 2)
	count := 0
	for _, p := range f.confirming {
		if p.countItemBytes() > 0 {
			count++
		}
	}
	if count*change.MaxReplyBytes > minResultBytes {
		t.Errorf("%d polls hold %d bytes each, expected %d in all", count, change.MaxReplyBytes, minResultBytes)
	}
	f.Cancel(&f.client, 0)
	f.shards[0].isCutOff = false
	replyCount := 0
	for range pollCount {
		for _, reply := range f.runFor(2 * time.Millisecond) {
			if replyCount++; len(reply.Body) < change.MaxReplyBytes {
				t.Fatalf("a reply has %d bytes and the failure %v, expected the item", len(reply.Body), reply.Failure)
			}
		}
	}
	if replyCount != pollCount-1 || f.resultBytes != 0 {
		t.Errorf("%d polls have a reply with resultBytes %d, expected %d and 0",
			replyCount, f.resultBytes, pollCount-1)
	}
}

func TestConsumersOfUnconfirmedShardDelayOthersBriefly(t *testing.T) {
	const stalledCount = 40
	f := newFixture(t, 1)
	f.shards[0] = fakeShard{durableIndex: 1, valueBytes: change.MaxReplyBytes, isCutOff: true}
	f.shards[1] = fakeShard{durableIndex: 1}
	for callID := range uint64(stalledCount) {
		f.sendRequest(callID, 100, 0)
	}
	request := f.cursor.NewRequest([]record.ShardID{1})
	request.MaxCount = 100
	f.HandleRequest(&f.client, stalledCount, change.AppendRequest(nil, request))
	if sections := f.expectReply(confirmationTimeout * 3 / 4).Sections; len(sections[0].Items) != 1 {
		t.Errorf("the sections are %+v, expected the item of shard 1", sections)
	}
	replies := f.runFor(2 * confirmationTimeout)
	for _, reply := range replies {
		if parsed, err := change.ParseReply(reply.Body); err != nil || parsed.Sections[0].State != change.Failed {
			t.Fatalf("a reply is %+v with the error %v, expected a failure of shard 0", parsed, err)
		}
	}
	if len(replies) != stalledCount || f.resultBytes != 0 || f.positionCount != 0 {
		t.Errorf("%d polls have a reply with resultBytes %d and positionCount %d, expected %d, 0 and 0",
			len(replies), f.resultBytes, f.positionCount, stalledCount)
	}
}
