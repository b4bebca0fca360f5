package changefeed

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/change"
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
