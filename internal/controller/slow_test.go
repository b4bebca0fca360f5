package controller

import (
	"testing"

	"github.com/wuhollow/qshard/internal/clustermap"
	"github.com/wuhollow/qshard/internal/replica"
)

// newMapWithOwnerDown returns one shard whose owner, member 1, is down.
func newMapWithOwnerDown() *clustermap.Map {
	m := &clustermap.Map{Shards: []clustermap.Shard{newShard(processes{1, 2, 3})}}
	for member := range clustermap.Incarnation(4) {
		m.Members = append(m.Members, clustermap.Member{Identity: clustermap.Identity{Incarnation: member + 1}})
	}
	m.Members[0].State = clustermap.Down
	m.IndexMembers()
	return m
}

func TestFollowerWithGapDoesNotSucceedOwner(t *testing.T) {
	u := &update{next: newMapWithOwnerDown()}
	for gapBytes, expected := range map[[2]int64]int{{0, 0}: 0, {9, 0}: 1, {0, 9}: 2, {1, 9}: 2} {
		if slot := u.findNewFollower(&u.next.Shards[0], &replica.ShardReport{GapBytes: gapBytes}); slot != expected {
			t.Errorf("with gaps of %v bytes, slot %d is passed over, expected %d", gapBytes, slot, expected)
		}
	}
}

func TestSlowOwnerStaysWhileBothFollowersLackItsLog(t *testing.T) {
	const largeBytes = maxTakeoverBytes + 1
	m := membership{Controller: &Controller{current: clustermap.Stored{Map: newMapWithOwnerDown()}}}
	for gapBytes, expected := range map[[2]int64]bool{{1, 1}: true, {largeBytes, 0}: true, {largeBytes, largeBytes}: false} {
		m.supporters = []receivedReport{{sender: 1, Report: &Report{Shards: []replica.ShardReport{{GapBytes: gapBytes}}}}}
		if actual := m.isWorthEvicting(1); actual != expected {
			t.Errorf("with gaps of %v bytes, isWorthEvicting = %v, expected %v", gapBytes, actual, expected)
		}
	}
	if m.isWorthEvicting(4) {
		t.Error("a member without shards is worth evicting")
	}
}
