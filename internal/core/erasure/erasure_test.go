package erasure

import (
	"bytes"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	testLifetime = time.Minute
	startMs      = 1_800_000_000_000
)

type permitsFixture struct {
	*Permits
	t           *testing.T
	nowMs       int64
	now         time.Duration
	hasMapFault bool
	sent        [][]byte
}

func newPermitsFixture(t *testing.T, version clusterversion.Version) *permitsFixture {
	f := &permitsFixture{t: t, nowMs: startMs}
	f.Permits = NewPermits(PermitsConfig{
		GetBucketTimeMs: func() int64 { return f.nowMs }, HasMapFault: func() bool { return f.hasMapFault },
		GetNow: func() time.Duration { return f.now },
		Send: func(_ clustermap.Incarnation, _ wire.FrameType, appendPayload func([]byte) []byte) {
			f.sent = append(f.sent, appendPayload(nil))
		},
	})
	f.SetMap(&clustermap.Map{Version: 1, ClusterVersion: version}, testLifetime)
	return f
}

// expectExpiry takes -1 for bucket.ErrExpired.
func (f *permitsFixture) expectExpiry(priority bucket.Priority, expectedMs int64) {
	f.t.Helper()
	expiryMs, err := f.GetExpiry(bucket.WithPriority(f.t.Context(), priority))
	if errors.Is(err, bucket.ErrExpired) {
		expiryMs = -1
	}
	if expiryMs != expectedMs {
		f.t.Errorf("the expiry is %d (%v), expected %d", expiryMs, err, expectedMs)
	}
}

func TestPermitCountsFromStartOfReadAndWaitsForItsMap(t *testing.T) {
	f := newPermitsFixture(t, clusterversion.V5)
	f.nowMs += 10_000
	f.RecordRead(startMs, 2)
	f.expectExpiry(bucket.PriorityFlush, -1)
	f.SetMap(&clustermap.Map{Version: 2}, testLifetime)
	f.expectExpiry(bucket.PriorityFlush, startMs+60_000)
	f.nowMs = startMs + 60_000
	f.expectExpiry(bucket.PriorityFlush, -1)
}

func TestPermitOutlastsEachAcknowledgementByThirdOfLifetime(t *testing.T) {
	f := newPermitsFixture(t, clusterversion.V5)
	f.RecordRead(startMs, 1)
	for elapsedMs, expected := range map[int64][2]bool{
		19_000: {false, true}, 39_000: {true, true}, 41_000: {true, false},
	} {
		f.nowMs = startMs + elapsedMs
		if actual := [2]bool{f.NeedsRead(), f.CheckWritable() == nil}; actual != expected {
			t.Errorf("after %d ms, NeedsRead and writability are %v, expected %v", elapsedMs, actual, expected)
		}
	}
}

func TestPeerGetsSameExpiryOnlyFromVersion5(t *testing.T) {
	for version, expectedMs := range map[clusterversion.Version]int64{
		clusterversion.V4: -1, clusterversion.V5: startMs + 60_000,
	} {
		sender, receiver := newPermitsFixture(t, version), newPermitsFixture(t, version)
		sender.RecordRead(startMs, 1)
		sender.AddPeer(2)
		sender.Tick()
		receiver.nowMs += 30_000
		for _, payload := range sender.sent {
			if err := receiver.HandleFrame(payload); err != nil || len(sender.sent) > 1 {
				t.Fatalf("%d frames gave %v, expected one and no error", len(sender.sent), err)
			}
		}
		receiver.expectExpiry(bucket.PriorityFlush, expectedMs)
	}
}

func TestPermitIsShortenedOnceWhenDateFalls(t *testing.T) {
	f := newPermitsFixture(t, clusterversion.V5)
	f.nowMs += time.Hour.Milliseconds()
	f.RecordRead(f.nowMs, 1)
	wrong := f.held
	f.nowMs = startMs
	f.Tick()
	if err := f.HandleFrame(wrong.appendTo(nil)); err != nil {
		t.Fatal(err)
	}
	f.nowMs += 30_000
	f.Tick()
	f.expectExpiry(bucket.PriorityFlush, startMs+60_000)
}

func TestExpiredPermitStaysExpiredWhenDateFalls(t *testing.T) {
	f := newPermitsFixture(t, clusterversion.V5)
	f.RecordRead(startMs, 1)
	f.now += testLifetime
	f.DropExpiredPermit()
	f.expectExpiry(bucket.PriorityFlush, startMs+60_000)
	f.now += testLifetime
	f.DropExpiredPermit()
	f.expectExpiry(bucket.PriorityFlush, -1)
	f.RecordRead(startMs, 1)
	f.DropExpiredPermit()
	f.expectExpiry(bucket.PriorityFlush, startMs+60_000)
}

func TestOnlyFlushesGoWithoutExpiryDuringMapFault(t *testing.T) {
	f := newPermitsFixture(t, clusterversion.V5)
	f.hasMapFault = true
	f.expectExpiry(bucket.PriorityFlush, 0)
	f.expectExpiry(bucket.PriorityCheckpoint, -1)
}

// newMap has processes 1 to 4, of which down is down, and one shard with a durable epoch for the last replicas.
func newMap(
	version uint64, epoch record.Epoch, down clustermap.Incarnation, replicas [3]clustermap.Incarnation,
) *clustermap.Map {
	m := &clustermap.Map{Version: version, Shards: []clustermap.Shard{
		{Configs: []clustermap.Config{{Epoch: epoch, Replicas: replicas}}, DurableEpoch: epoch},
	}}
	for process := clustermap.Incarnation(1); process <= 4; process++ {
		member := clustermap.Member{Identity: clustermap.Identity{Incarnation: process, ID: process.String()}}
		if process == down {
			member.State = clustermap.Down
		}
		m.Members = append(m.Members, member)
	}
	m.IndexMembers()
	return m
}

func TestHolderWithoutWatermarkDelaysErasureUntilItsPutsExpire(t *testing.T) {
	before, after := [3]clustermap.Incarnation{1, 2, 3}, [3]clustermap.Incarnation{1, 2, 4}
	for name, test := range map[string]struct {
		next                          *clustermap.Map
		isSettledSoon, isSettledLater bool
	}{
		"departed and up":   {newMap(2, 2, 0, after), true, true},
		"departed and down": {newMap(2, 2, 3, after), false, true},
		"holder is down":    {newMap(2, 1, 3, before), false, false},
		"other is down":     {newMap(2, 1, 4, before), true, true},
		"unseen epoch":      {newMap(3, 3, 0, before), false, true},
	} {
		var d departures
		first := newMap(1, 1, 0, before)
		d.observeMap(nil, first, 0, testLifetime)
		if d.findUnsettledCause(first, 0, testLifetime-1, testLifetime) == "" {
			t.Errorf("%s: a new process counts the shard as settled", name)
		}
		d.observeMap(first, test.next, time.Hour, testLifetime)
		for elapsed, expected := range map[time.Duration]bool{
			testLifetime - 1: test.isSettledSoon, testLifetime: test.isSettledLater,
		} {
			if cause := d.findUnsettledCause(test.next, 0, time.Hour+elapsed, testLifetime); cause == "" != expected {
				t.Errorf("%s: after %v the cause is %q, expected to be settled: %t", name, elapsed, cause, expected)
			}
		}
	}
}

func newTestWatermark() *watermark {
	w := &watermark{expiryMs: startMs}
	position := record.Position{Epoch: 2, Index: 10}
	w.addMark(shardMark{shard: 0, cacheErasedIndex: math.MaxUint64})
	w.addMark(shardMark{shard: 1, stored: position, cacheErasedIndex: math.MaxUint64})
	w.addMark(shardMark{shard: 2, unflushed: position, cacheErasedIndex: math.MaxUint64})
	w.addMark(shardMark{shard: 3, cacheErasedIndex: 9})
	return w
}

func TestWatermarkCoversOnlyEarlierDeletionsUntilItExpires(t *testing.T) {
	w, err := decodeWatermark(newTestWatermark().encode())
	if err != nil || len(w.marks) != 3 {
		t.Fatalf("decoding gave %+v and %v, expected 3 marks", w, err)
	}
	for shard, expected := range []holding{holdsNothing, holdsStoredEntries, holdsUnflushedEntries, holdsTables} {
		find := func(index uint64, nowMs int64) holding {
			return w.findHolding(record.ShardID(shard), record.Position{Epoch: 2, Index: index}, nowMs)
		}
		actual := [3]holding{find(9, startMs), find(10, startMs), find(9, startMs+1)}
		if actual != [3]holding{holdsNothing, expected, holdsUnknown} {
			t.Errorf("shard %d gives %v for an earlier deletion, a later one, and after the expiry", shard, actual)
		}
	}
}

func FuzzWatermark(f *testing.F) {
	f.Add(newTestWatermark().encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeWatermark(data)
		if err != nil {
			return
		}
		again, err := decodeWatermark(decoded.encode())
		if err != nil || !bytes.Equal(again.encode(), decoded.encode()) {
			t.Errorf("%+v does not survive its encoding: %v", decoded, err)
		}
	})
}
