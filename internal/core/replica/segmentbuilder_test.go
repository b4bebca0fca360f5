package replica

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestDividedFlushIsDurableInLogOrder(t *testing.T) {
	const writeCount, valueBytes = 10, 10_000
	f := newFixture(t, processes{1, 2, 3}, processes{})
	for range writeCount {
		f.sendWrite(f.encodeWrite("alice", valueBytes))
	}
	f.acknowledge(2)
	f.host.Limits.SegmentBytes = 2 * valueBytes
	f.advance(f.host.Stream.GetOwnerDelay())
	var durablePoints []record.Position
	for s := f.host.shards[0]; !f.host.Stream.IsIdle(); {
		previous := s.durable
		if f.executor.RunTask(0); s.durable != previous {
			durablePoints = append(durablePoints, s.durable)
		}
	}
	if len(durablePoints) != 3 || durablePoints[2] != at(1, writeCount) {
		t.Errorf("the durable points were %v, expected three that end at index %d", durablePoints, writeCount)
	}
}
