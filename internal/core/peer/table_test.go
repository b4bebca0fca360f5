package peer

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

const (
	testPeer     clustermap.Incarnation = 2
	tickInterval                        = 50 * time.Millisecond
)

// fixture is a Table that watches testPeer, and its Network.
type fixture struct {
	lastTickAt time.Duration
	*testing.T
	executor        tasktest.Executor
	table           *Table
	link            *Link
	sender          wiretest.Recorder
	dialTimes       []time.Duration
	disconnectCount int
}

func (f *fixture) Dial(clustermap.Incarnation, string) {
	f.dialTimes = append(f.dialTimes, f.executor.Time)
}

func (*fixture) Probe(clustermap.Incarnation, string) {}

func (f *fixture) Disconnect(clustermap.Incarnation) { f.disconnectCount++ }

func newMap(version uint64) clustermap.Stored {
	m := &clustermap.Map{ClusterVersion: clusterversion.Newest, Version: version, Shards: make([]clustermap.Shard, 1)}
	return clustermap.Stored{Map: m, Encoded: clustermap.Encode(m), ETag: "etag"}
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t}
	config := Config{
		Network: f, GetWallTimeMs: func() int64 { return f.executor.Time.Milliseconds() },
		GetRevalidationAge: func() time.Duration { return 0 }, Logger: slog.New(slog.DiscardHandler),
	}
	f.table, f.lastTickAt = NewTable(config, &f.executor, newMap(1)), f.executor.Time
	f.link = f.table.Watch(testPeer, "address")
	f.table.HandleConnected(testPeer, &f.sender)
	f.table.HandleDialResult(testPeer, false, 0)
	return f
}

func (f *fixture) advance(duration time.Duration) {
	for range duration / tickInterval {
		f.executor.Time += tickInterval
		f.tick()
	}
}

func (f *fixture) tick() {
	f.table.Tick(f.executor.Time - f.lastTickAt)
	f.lastTickAt = f.executor.Time
}

func (f *fixture) receive(link *Link, message heartbeat) {
	f.Helper()
	f.table.RecordFrame(link)
	if err := f.table.HandleHeartbeat(link, message.appendTo(nil)); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) expectSuspected(expected bool) {
	f.Helper()
	_, suspected := f.table.ListWatched()
	if f.link.IsSuspected() != expected || slices.Contains(suspected, testPeer) != expected {
		f.Fatalf("at %v, IsSuspected = %v and the suspected peers are %v; expected %v",
			f.executor.Time, f.link.IsSuspected(), suspected, expected)
	}
}

func (f *fixture) takeMaps() []wiretest.Frame {
	return slices.DeleteFunc(f.sender.TakeFrames(), func(frame wiretest.Frame) bool {
		return frame.Type != wire.FrameMap
	})
}

func TestSilenceCausesSuspicionThenReconnection(t *testing.T) {
	f := newFixture(t)
	f.advance(SilenceTimeout)
	f.expectSuspected(false)
	f.table.TakeChange()
	if f.table.IsResponsive(testPeer) {
		t.Error("a peer at the silence timeout counts as recently responsive")
	}
	f.advance(tickInterval)
	f.expectSuspected(true)
	if !f.table.TakeChange() || f.table.TakeChange() {
		t.Error("expected exactly one change")
	}
	f.receive(f.link, heartbeat{mapVersion: 1})
	f.expectSuspected(false)
	f.advance(reconnectTimeout + tickInterval)
	if f.disconnectCount != 1 || len(f.dialTimes) != 2 {
		t.Errorf("got %d disconnections and %d dials, expected 1 and 2", f.disconnectCount, len(f.dialTimes))
	}
}

func TestOwnPauseCausesNoSuspicion(t *testing.T) {
	f := newFixture(t)
	f.executor.Time += time.Hour
	f.advance(SilenceTimeout)
	f.expectSuspected(false)
	f.advance(2 * tickInterval)
	f.expectSuspected(true)
}

func TestOneWayPartitionIsSuspectedOnBothSides(t *testing.T) {
	receiver, sender := newFixture(t), newFixture(t)
	receiver.advance(SilenceTimeout + 2*heartbeatInterval)
	for _, frame := range receiver.sender.TakeFrames() {
		if frame.Type == wire.FrameHeartbeat && sender.table.HandleHeartbeat(sender.link, frame.Payload) != nil {
			t.Fatal("a heartbeat is malformed")
		}
	}
	receiver.expectSuspected(true)
	sender.expectSuspected(true)
}

func TestRefusalIsSuspectedAtOnceAndRedialsBackOff(t *testing.T) {
	f := newFixture(t)
	f.table.HandleDisconnected(testPeer)
	f.expectSuspected(false)
	for resultCount := 1; f.executor.Time < 10*time.Second; f.advance(tickInterval) {
		for ; resultCount < len(f.dialTimes); resultCount++ {
			f.table.HandleDialResult(testPeer, true, 0)
		}
		f.expectSuspected(true)
	}
	if last := f.dialTimes[len(f.dialTimes)-2:]; last[1]-last[0] != maxDialDelay || len(f.dialTimes) > 20 {
		t.Errorf("dialed at %v, expected a backoff up to %v", f.dialTimes, maxDialDelay)
	}
	f.table.HandleConnected(testPeer, &f.sender)
	f.expectSuspected(false)
}

func TestReplacementIsRecorded(t *testing.T) {
	f := newFixture(t)
	f.table.HandleDisconnected(testPeer)
	f.table.HandleDialResult(testPeer, false, 9)
	f.expectSuspected(true)
	if f.link.Replacement != 9 {
		t.Errorf("the replacement is %v, expected 9", f.link.Replacement)
	}
}

func TestLinkIsFreedOnceNeitherSideWatches(t *testing.T) {
	f := newFixture(t)
	f.table.Unwatch(func(*Link) bool { return true })
	for _, isWatching := range []bool{true, false} {
		for range 2 * idleTimeout / heartbeatInterval {
			f.receive(f.link, heartbeat{mapVersion: 1, isWatching: isWatching})
			f.advance(heartbeatInterval)
		}
		if f.link.IsConnected() != isWatching || (len(f.table.links)+len(f.table.byIncarnation) > 0) != isWatching {
			t.Errorf("isWatching %v: IsConnected = %v with %d links",
				isWatching, f.link.IsConnected(), len(f.table.links))
		}
	}
}

func TestClusterTimeIgnoresOneClockJump(t *testing.T) {
	for _, test := range []struct {
		offsetsMs  []int64
		expectedMs int64
	}{
		{nil, 0}, {[]int64{1e9}, 0}, {[]int64{-1e9}, -1e9}, {[]int64{1e9, 5}, 5},
		{[]int64{-1e9, 5}, 0}, {[]int64{1e9, 1e9 + 1}, 1e9},
	} {
		f := newFixture(t)
		for index, offsetMs := range test.offsetsMs {
			f.receive(f.table.HandleConnected(clustermap.Incarnation(10+index), &f.sender),
				heartbeat{mapVersion: 1, clockMs: offsetMs})
		}
		if actual := f.table.GetClusterTimeMs(); actual != test.expectedMs {
			t.Errorf("peer offsets %v: the cluster time is %d, expected %d", test.offsetsMs, actual, test.expectedMs)
		}
	}
}

func TestClusterTimeIgnoresOwnClockJumpBeforeNextHeartbeat(t *testing.T) {
	f := newFixture(t)
	for index := range 2 {
		f.receive(f.table.HandleConnected(clustermap.Incarnation(10+index), &f.sender), heartbeat{mapVersion: 1})
	}
	expected := f.table.GetClusterTimeMs()
	f.table.config.GetWallTimeMs = func() int64 { return -time.Hour.Milliseconds() }
	if actual := f.table.GetClusterTimeMs(); actual != expected {
		t.Errorf("the cluster time is %d ms after the jump, expected %d", actual, expected)
	}
}

func TestClusterTimeSurvivesLossOfPeers(t *testing.T) {
	const errorMs = 1e9
	for _, test := range []struct{ ownOffsetMs, lastPeerOffsetMs int64 }{{errorMs, 0}, {-errorMs, 0}, {0, -errorMs}} {
		f := newFixture(t)
		f.table.config.GetWallTimeMs = func() int64 { return f.executor.Time.Milliseconds() + test.ownOffsetMs }
		for index, offsetMs := range []int64{0, test.lastPeerOffsetMs} {
			f.receive(f.table.HandleConnected(clustermap.Incarnation(10+index), &f.sender),
				heartbeat{mapVersion: 1, clockMs: offsetMs})
		}
		for lostCount := range 3 {
			if actual, expected := f.table.GetClusterTimeMs(), f.executor.Time.Milliseconds(); actual != expected {
				t.Errorf("%+v: without %d peers the cluster time is %d, expected %d", test, lostCount, actual, expected)
			}
			f.table.HandleDisconnected(clustermap.Incarnation(10 + lostCount))
			f.advance(heartbeatInterval)
		}
	}
}

func TestClusterTimeIgnoresMinorityWhileOthersAreSilent(t *testing.T) {
	for _, errorMs := range []int64{1e9, -1e9} {
		f := newFixture(t)
		f.table.config.GetWallTimeMs = func() int64 { return f.executor.Time.Milliseconds() + errorMs }
		for index, offsetMs := range []int64{0, 0, 0, errorMs} {
			link := f.table.HandleConnected(clustermap.Incarnation(10+index), &f.sender)
			link.isWatched = true
			f.receive(link, heartbeat{mapVersion: 1, clockMs: offsetMs})
		}
		for lostCount := range 4 {
			if actual, expected := f.table.GetClusterTimeMs(), f.executor.Time.Milliseconds(); actual != expected {
				t.Errorf("without %d peers the cluster time is %d, expected %d", lostCount, actual, expected)
			}
			f.table.HandleDisconnected(clustermap.Incarnation(10 + lostCount))
		}
	}
}

func TestClusterTimeIgnoresFirstHeartbeatsAfterReconnection(t *testing.T) {
	f := newFixture(t)
	connectPeers := func(age time.Duration) {
		for index := range 2 {
			f.receive(f.table.HandleConnected(clustermap.Incarnation(10+index), &f.sender),
				heartbeat{mapVersion: 1, clockMs: (f.executor.Time - age).Milliseconds()})
		}
		if actual, expected := f.table.GetClusterTimeMs(), f.executor.Time.Milliseconds(); actual != expected {
			t.Errorf("after heartbeats of age %v the cluster time is %d, expected %d", age, actual, expected)
		}
	}
	connectPeers(0)
	f.advance(4 * slowRoundTrip)
	connectPeers(3 * slowRoundTrip)
}

func TestLateEchoesMakeLinkSlowAndLeaveClockAlone(t *testing.T) {
	f := newFixture(t)
	receiveDelayed := func(delay time.Duration) {
		f.advance(heartbeatInterval)
		sentAt := f.executor.Time - delay
		f.receive(f.link, heartbeat{mapVersion: 1, clockMs: sentAt.Milliseconds(), sentAt: sentAt, echo: sentAt})
	}
	for delay := time.Duration(0); delay < time.Minute; delay += heartbeatInterval / 2 {
		receiveDelayed(delay)
	}
	f.expectSuspected(false)
	if from, _, _ := f.table.ListSlow(0); !slices.Contains(from, testPeer) {
		t.Error("a link with a delay of a minute is not slow")
	}
	if lagMs := f.executor.Time.Milliseconds() - f.table.GetClusterTimeMs(); lagMs > slowRoundTrip.Milliseconds() {
		t.Errorf("the cluster time lags by %d ms", lagMs)
	}
	for range slowHold/heartbeatInterval + 1 {
		receiveDelayed(0)
	}
	if f.table.IsSlow(f.link) {
		t.Error("the link is still slow after its queue has drained")
	}
}

func TestLateOutboundFramesAreNotAttributedToPeer(t *testing.T) {
	f := newFixture(t)
	for range 4 * slowRoundTrip / heartbeatInterval {
		f.advance(heartbeatInterval)
		f.receive(f.link, heartbeat{mapVersion: 1, sentAt: time.Hour + f.executor.Time})
	}
	if from, to, _ := f.table.ListSlow(0); len(from) > 0 || !slices.Contains(to, testPeer) {
		t.Errorf("frames are slow from %v and to %v, expected only the second to name the peer", from, to)
	}
}

func TestConnectionThatDeliversNothingToPeerIsReplaced(t *testing.T) {
	f := newFixture(t)
	for range reconnectTimeout/heartbeatInterval + 1 {
		f.receive(f.link, heartbeat{mapVersion: 1, sentAt: f.executor.Time, isSilent: true})
		f.advance(heartbeatInterval)
	}
	if f.disconnectCount != 1 {
		t.Errorf("got %d disconnections, expected 1", f.disconnectCount)
	}
}

func TestSlowLinkIsListedAtEveryInterval(t *testing.T) {
	for _, interval := range []time.Duration{slowHold / 2, slowHold, 2 * slowHold} {
		f := newFixture(t)
		f.table.RecordLateEntries(f.link)
		f.executor.Time += interval - time.Millisecond
		if _, to, _ := f.table.ListSlow(interval); len(to) != 1 {
			t.Errorf("interval %v: the next list misses the slow link", interval)
		}
		f.executor.Time += max(interval, slowHold)
		if _, to, _ := f.table.ListSlow(interval); len(to) != 0 {
			t.Errorf("interval %v: the link is still listed", interval)
		}
	}
}

func TestHeartbeatsThatWaitedForOwnPauseLeaveClockAlone(t *testing.T) {
	f := newFixture(t)
	f.advance(heartbeatInterval)
	sentAt := f.executor.Time
	message := heartbeat{mapVersion: 1, clockMs: sentAt.Milliseconds(), sentAt: sentAt, echo: sentAt}
	f.receive(f.link, message)
	other := f.table.HandleConnected(testPeer+1, &f.sender)
	f.receive(other, message)

	f.executor.Time += 3 * time.Second
	f.tick()
	f.receive(f.link, message)
	f.receive(other, message)
	if actual, expected := f.table.GetClusterTimeMs(), f.executor.Time.Milliseconds(); actual != expected {
		t.Errorf("the cluster time is %d ms, expected %d", actual, expected)
	}
}

func TestBucketTimeDecidesBetweenTwoClocks(t *testing.T) {
	const bucketTimeMs, errorMs = 1e9, 30_000
	for _, clocksMs := range [][2]int64{{0, -errorMs}, {-errorMs, 0}, {0, errorMs}, {errorMs, 0}} {
		f := newFixture(t)
		f.table.config.GetWallTimeMs = func() int64 { return bucketTimeMs + clocksMs[0] }
		f.table.config.GetBucketTimeMs = func() int64 { return bucketTimeMs }
		f.receive(f.link, heartbeat{mapVersion: 1, clockMs: bucketTimeMs + clocksMs[1]})
		if actual := f.table.GetClusterTimeMs(); actual != bucketTimeMs {
			t.Errorf("clock errors %v: the cluster time is %d, expected the bucket's", clocksMs, actual)
		}
	}
}
