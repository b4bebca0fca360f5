package replica

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestFollowerLeavesDeliveredEntriesToOwner(t *testing.T) {
	const slow, fast, followerDelay = 3 * time.Second, time.Second, 1750 * time.Millisecond
	for name, test := range map[string]struct {
		latency     time.Duration
		sender      clustermap.Incarnation
		last        record.Position
		isNewEpoch  bool
		expectedAge time.Duration
	}{
		"all entries":         {slow, 2, at(1, 2), false, logstream.MaxUnflushedAge},
		"only the first":      {slow, 2, at(1, 1), false, followerDelay},
		"another log":         {slow, 2, at(2, 2), false, followerDelay},
		"not from the owner":  {slow, 3, at(1, 2), false, followerDelay},
		"in an earlier epoch": {slow, 2, at(1, 2), true, followerDelay},
		"own PUTs are fast":   {fast, 2, at(1, 2), false, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, processes{2, 1, 3}, processes{})
			f.host.Stream.RecordLatency(test.latency)
			f.receiveAppend(2, newFragment(at(0, 0), 1, 1), at(0, 0))
			f.receive(test.sender, wire.FrameDelivery, &protocol.Delivery{Header: f.getHeader(), Last: test.last})
			if test.isNewEpoch {
				f.beginEpoch(processes{2, 1, 4}, processes{})
			}
			var age time.Duration
			for ; f.host.Stream.IsIdle() && age < time.Minute; age += 50 * time.Millisecond {
				f.advance(50 * time.Millisecond)
			}
			if age != test.expectedAge {
				t.Errorf("the follower flushed after %v, expected %v", age, test.expectedAge)
			}
		})
	}
}
