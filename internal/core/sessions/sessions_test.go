package sessions_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/sessions"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func newRoutes(version uint64, owners ...int) *wire.Routes {
	return &wire.Routes{MapVersion: version, Nodes: []wire.RouteNode{{ID: "a"}, {ID: "b"}}, Owners: owners}
}

func newTable() *sessions.Table {
	table := sessions.NewTable(sessions.Config{
		GetNow: func() time.Duration { return 0 }, GetCreditFactor: func() float64 { return 1 },
		IsSaturated: func() bool { return true },
	})
	table.SetRoutes(newRoutes(1, 0, 0), true)
	return table
}

func expectFrames(t *testing.T, recorder *wiretest.Recorder, expected ...wire.FrameType) []wiretest.Frame {
	t.Helper()
	frames := recorder.TakeFrames()
	if !slices.EqualFunc(frames, expected, func(f wiretest.Frame, e wire.FrameType) bool { return f.Type == e }) {
		t.Fatalf("the frames are %v, expected the types %v", frames, expected)
	}
	return frames
}

func TestPreviousClientsGetOnlyVersions(t *testing.T) {
	table, client := newTable(), new(wiretest.Recorder)
	table.Open(client, 0).RecordFrame(wire.FrameWrite, 1<<20)
	expectFrames(t, client, wire.FrameMapVersion)
	table.SetRoutes(newRoutes(2, 0, 1), true)
	expectFrames(t, client, wire.FrameMapVersion)
	table.Close(client)
	table.SetRoutes(newRoutes(3, 1, 1), true)
	expectFrames(t, client)
}

func TestOnlySubscribersGetPushes(t *testing.T) {
	table, client := newTable(), new(wiretest.Recorder)
	session := table.Open(client, 1)
	expectFrames(t, client, wire.FrameMapVersion, wire.FrameCredit)
	// The client is ahead of the node.
	known := newRoutes(2, 0, 1)
	known.Digest = wire.ComputeDigest(known)
	table.HandleSubscribe(client, 7, codec.AppendUint64(codec.AppendUint64(nil, known.MapVersion), known.Digest))
	table.SetRoutes(newRoutes(2, 0, 1), true)
	expectFrames(t, client, wire.FrameReply)

	table.HandleCancel(client, 8)
	table.SetRoutes(newRoutes(3, 1, 1), true)
	routes, err := wire.ApplyRouteUpdate(known, expectFrames(t, client, wire.FrameRouteUpdate)[0].Payload)
	if err != nil || routes.MapVersion != 3 || !slices.Equal(routes.Owners, []int{1, 1}) {
		t.Errorf("the push gave %+v and error %v", routes, err)
	}

	table.HandleCancel(client, 7)
	table.SetRoutes(newRoutes(4, 1, 0), true)
	expectFrames(t, client)
	session.RecordFrame(wire.FramePing, 8)
	session.RecordFrame(wire.FramePing, 8)
	expectFrames(t, client, wire.FrameMapVersion)
}

func TestWindowsShrinkAsConnectionsBecomeActive(t *testing.T) {
	table, clients := newTable(), make([]wiretest.Recorder, 100)
	var opened []*sessions.Session
	for index := range clients {
		opened = append(opened, table.Open(&clients[index], 1))
	}
	table.Open(new(wiretest.Recorder), 1).RecordFrame(wire.FrameWrite, 1<<20)
	table.Advance()
	for _, session := range slices.Concat(opened, opened) {
		session.RecordFrame(wire.FrameQuery, 100)
	}
	for index := range clients {
		frames := clients[index].TakeFrames()
		if limit, _ := wire.ParseNumberFrame(frames[len(frames)-1].Payload); limit > 20<<10 || limit < 8<<10 {
			t.Fatalf("connection %d has the credit limit %d, expected 8 to 20 KiB", index, limit)
		}
	}
}

func TestSaturatedLoopKeepsLargeWindowsWhileItsBatchesAreSmall(t *testing.T) {
	for batchSize, expected := range map[int]bool{60: false, 200: true} {
		table, client := newTable(), new(wiretest.Recorder)
		session := table.Open(client, 1)
		for range 20 {
			table.Advance()
			for range batchSize {
				session.RecordFrame(wire.FrameQuery, 100)
			}
		}
		frames := client.TakeFrames()
		limit, _ := wire.ParseNumberFrame(frames[len(frames)-1].Payload)
		if actual := wire.IsOverloadCredit(int64(limit)); actual != expected {
			t.Errorf("with %d requests in each iteration, overload is %t", batchSize, actual)
		}
	}
}

func TestPoolOfOverloadedNodeGrowsWithItsIterations(t *testing.T) {
	for iterationTime, expectedBytes := range map[time.Duration]uint64{
		time.Millisecond: 128 << 10, 100 * time.Millisecond: 512 << 10, time.Second: 1 << 20,
	} {
		var now time.Duration
		table := sessions.NewTable(sessions.Config{
			GetNow: func() time.Duration { return now }, GetCreditFactor: func() float64 { return 1 },
			IsSaturated: func() bool { return true },
		})
		table.SetRoutes(newRoutes(1, 0, 0), true)
		table.Open(new(wiretest.Recorder), 1).RecordFrame(wire.FrameWrite, 1<<20)
		now = iterationTime
		table.Advance()
		client := new(wiretest.Recorder)
		table.Open(client, 1)
		frames := client.TakeFrames()
		limit, _ := wire.ParseNumberFrame(frames[len(frames)-1].Payload)
		if (limit+1)>>10 != expectedBytes>>10 || !wire.IsOverloadCredit(int64(limit)) {
			t.Errorf("iterations of %v give credit %d, expected %d and overload", iterationTime, limit, expectedBytes)
		}
	}
}

// The node reads a whole window in each iteration, which takes as long as that input costs.
func TestIterationsOfOverloadedNodeStayShort(t *testing.T) {
	const costPerMs, maxIterationTime = 12 << 10, 25 * time.Millisecond
	var now, iterationTime time.Duration
	table := sessions.NewTable(sessions.Config{
		GetNow: func() time.Duration { return now }, GetCreditFactor: func() float64 { return 1 },
		IsSaturated: func() bool { return true },
	})
	table.SetRoutes(newRoutes(1, 0, 0), true)
	client := new(wiretest.Recorder)
	session := table.Open(client, 1)
	var limit, sentCost uint64
	for ; now < 5*time.Second; now += iterationTime {
		for _, frame := range client.TakeFrames() {
			if frame.Type == wire.FrameCredit {
				limit, _ = wire.ParseNumberFrame(frame.Payload)
			}
		}
		// As in the transport, an iteration's input has a limit.
		startCost := sentCost
		for ; sentCost < min(limit, startCost+512<<10); sentCost += wire.CallCostBytes {
			session.RecordFrame(wire.FrameQuery, 0)
		}
		table.Advance()
		iterationTime = time.Duration(max(sentCost-startCost, 1)) * time.Millisecond / costPerMs
		if now > 2*time.Second && iterationTime > maxIterationTime {
			t.Fatalf("the iteration at %v takes %v, expected at most %v", now, iterationTime, maxIterationTime)
		}
	}
}
