package sim

import (
	"testing"
	"time"
)

func TestScenarioStarvedOwnerHandsOverUntilItRecovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, NewSettings(6))
	owner, isStarved := c.GetOwner(0), true
	var starve func()
	starve = func() {
		if isStarved {
			owner.Pause()
			c.After(90*time.Millisecond, owner.Resume)
			c.After(100*time.Millisecond, starve)
		}
	}
	starve()
	startBusyShard(c, 0)
	if !c.RunUntil(10*time.Second, func() bool { return c.GetOwner(0) != owner }) {
		t.Fatalf("%v is still the owner after 10 s with a tenth of its processor time", owner)
	}
	if c.RunUntil(time.Minute, func() bool { return c.GetOwner(0) == owner }) ||
		!c.GetMap().Shards[0].Current().HasReplica(owner.Incarnation) {
		t.Fatalf("%v is not a follower while it is starved", owner)
	}
	isStarved = false
	if !c.RunUntil(time.Minute, func() bool { return c.GetOwner(0) == owner }) {
		t.Errorf("%v is not the owner again a minute after its recovery", owner)
	}
}
