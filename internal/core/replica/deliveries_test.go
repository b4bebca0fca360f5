package replica

import (
	"context"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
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

// lossRecorder has UploadMonitor.FollowsPeerLoss of the last segment.
type lossRecorder struct {
	bucket.Store
	followsPeerLoss bool
}

func (s *lossRecorder) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	if monitor := bucket.GetUploadMonitor(ctx); monitor != nil {
		s.followsPeerLoss = monitor.FollowsPeerLoss
	}
	return s.Store.Put(ctx, key, data, expectedETag)
}

func TestLossOfOwnerIsReportedToStoreOfFollower(t *testing.T) {
	f, store := newFixture(t, processes{2, 1, 3}, processes{}), &lossRecorder{Store: memstore.New()}
	*f.host.Stream = *logstream.NewWriter(logstream.WriterConfig{
		Stream:     logstream.Stream{Client: bucket.Client{Store: store, Runtime: &f.executor}, ID: self},
		ShardCount: 1, OnFatal: func(err error) { t.Error(err) }, Logger: f.host.Logger,
	}, &f.executor)
	for _, hasLoss := range []bool{true, false} {
		f.receive(2, wire.FrameDelivery, &protocol.Delivery{Header: f.getHeader(), HasLoss: hasLoss})
		f.host.Stream.Submit(logstream.Batch{OnFlushed: func() {}})
		if f.executor.RunTask(f.executor.CountTasks() - 1); store.followsPeerLoss != hasLoss {
			t.Errorf("FollowsPeerLoss is %v, expected %v", store.followsPeerLoss, hasLoss)
		}
	}
}
