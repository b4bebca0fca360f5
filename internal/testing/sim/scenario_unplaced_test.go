package sim

import (
	"testing"
	"time"
)

// Each start of the only running node begins a timeline. A map whose timelines do not rise cannot be decoded.
func TestColdStartsBeforeFirstPlacementRaiseTimelinesWithAnyClock(t *testing.T) {
	t.Parallel()
	c := NewCluster(NewSettings(3), nil)
	defer c.Close()
	for _, n := range c.Nodes[1:] {
		n.Process.Crash()
	}
	for _, offset := range []time.Duration{time.Hour, 0} {
		c.RunFor(FailoverDeadline)
		c.Nodes[0].ClockOffset = offset
		c.Nodes[0].Restart()
	}
	c.RunFor(FailoverDeadline)
	if timelines := c.GetMap().Timelines; c.Err() != nil || len(timelines) != 2 {
		t.Fatalf("got the timelines %v and the violation %v, expected two timelines", timelines, c.Err())
	}
	for _, n := range c.Nodes[1:] {
		n.Restart()
	}
	if c.RequireWritable(); c.Err() != nil {
		t.Fatal(c.Err())
	}
}
