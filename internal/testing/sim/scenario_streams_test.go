package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Both followers lack the log's start, and the successor lacks its last entry too.
func TestStreamReadDoesNotWaitForFetches(t *testing.T) {
	c := startClusterWithLogs(t, 6, 1)
	dropFrames := func(frameType wire.FrameType, to *Process) *Rule {
		return c.InterceptFrames(func(frame *Frame) Action {
			if frame.Type == frameType && (to == nil || frame.To == to) {
				return Drop
			}
			return Pass
		})
	}
	put := func() { c.Execute(c.NewPut(c.FindAccount(0, 0), "key", strings.Repeat("v", 4000))) }
	dropFrames(wire.FrameBackfillReply, nil)
	owner, followers := c.GetOwner(0), c.GetFollowers(0)
	var successor *Process
	for _, follower := range followers {
		follower.Crash()
		c.RunFor(5 * time.Second)
		put()
		c.RunFor(5 * time.Second)
		for _, substitute := range c.GetFollowers(0) {
			if successor == nil && substitute != followers[1] {
				successor = substitute
			}
		}
	}
	appends, fetches := dropFrames(wire.FrameAppend, successor), dropFrames(wire.FrameFetchReply, successor)
	put()
	hasReadStream := false
	c.InterceptRequests(func(request *BucketRequest) Action {
		isSegmentGet := request.Method == MethodGet && strings.Contains(request.Key, "/log/")
		hasReadStream = hasReadStream || isSegmentGet && request.Process == successor
		return Pass
	})
	owner.Crash()
	c.RunFor(recovery.FetchTimeout)
	if c.GetOwner(0) != successor || !hasReadStream {
		t.Errorf("%s took over, and %s read a stream: %v", c.GetOwner(0).Node.ID, successor.Node.ID, hasReadStream)
	}
	appends.Remove()
	fetches.Remove()
	c.RequireWritable()
}
