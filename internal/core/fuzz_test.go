package core

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// FuzzHandleClientFrame checks that a request either closes its connection or gets exactly one reply.
func FuzzHandleClientFrame(f *testing.F) {
	for shard := range record.ShardID(testShardCount) {
		f.Add(uint8(wire.FrameWrite), encodeWrite(shard))
	}
	for kind := range record.QueryExport + 1 {
		query := record.Query{
			Kind: kind, Account: findAccount(ownedShard), Collection: []byte("c"), Key: []byte("k"), Limit: 10,
		}
		f.Add(uint8(wire.FrameQuery), record.AppendQuery(nil, &query))
	}
	read := record.Query{Kind: record.QueryRecords, Collection: []byte("c"), Limit: 10}
	f.Add(uint8(wire.FrameQuery), record.AppendQuery(nil, &record.Query{
		Kind: record.QueryAtomic, Account: findAccount(ownedShard), Key: record.AppendAtomicRead(nil, read),
	}))
	for _, action := range []string{"status", "shards", "placement", "drain", "declare-dead"} {
		f.Add(uint8(wire.FrameAdmin), []byte(`{"action":"`+action+`","node":"n2","shard":1,"dry_run":false}`))
	}
	f.Add(uint8(wire.FrameRoutes), []byte{})
	f.Add(uint8(wire.FrameAppend), []byte{})
	f.Fuzz(func(t *testing.T, frameType uint8, body []byte) {
		node, expectedCount := newFixture(t), 1
		if err := node.sendRequest(wire.FrameWrite, encodeWrite(ownedShard)); err != nil {
			t.Fatal(err)
		}
		// The second copy meets the state that the first has left.
		for range 2 {
			if node.sendRequest(wire.FrameType(frameType), body) == nil && frameType != uint8(wire.FrameCancel) {
				expectedCount++
			}
		}
		node.advance(0)
		// A read may wait for a later revision, and then for its confirmation.
		for range 2 {
			node.executor.Time += time.Minute
			node.advance(0)
		}
		if codes := node.takeCodes(); len(codes) != expectedCount {
			t.Fatalf("got replies %v, expected %d", codes, expectedCount)
		}
	})
}

// encodeStep returns one step of FuzzHandlePeerFrame's input: a sender, a frame type and a payload.
func encodeStep(from byte, frameType wire.FrameType, payloadParts ...[]byte) []byte {
	return codec.AppendBytes([]byte{from - 2, byte(frameType)}, slices.Concat(payloadParts...))
}

func listPeerSeeds() [][]byte {
	encodeHeader := func(shard, epoch uint32) []byte {
		return codec.AppendUint32(codec.AppendUint32(nil, shard), epoch)
	}
	encodeFragment := func(shard record.ShardID) []byte {
		return record.AppendFragment(nil, record.Fragment{
			Entries: []record.Entry{
				record.NewEntry(record.Position{Epoch: 1, Index: 1}, record.EntryWrite, encodeWrite(shard)),
			},
		})
	}
	first := record.AppendPosition(nil, record.Position{Epoch: 1, Index: 1})
	zero := record.AppendPosition(nil, record.Position{})
	round := codec.AppendUint64(nil, 1)
	index := codec.AppendUint64(nil, 0)
	checkpoint := record.AppendCheckpoint(nil, record.Checkpoint{})
	accepted := encodeStep(2, wire.FrameAppendReply, encodeHeader(ownedShard, 1), round, []byte{1, 0}, first, index)
	appended := encodeStep(2, wire.FrameAppend, encodeHeader(followedShard, 1),
		round, first, checkpoint, encodeFragment(followedShard))
	hedgeReply := slices.Concat(encodeHeader(ownedShard, 1), round, []byte{1, 0}, first, index)
	return [][]byte{
		encodeStep(2, wire.FrameHeartbeat, round, codec.AppendUint64(nil, testTimeMs), round, round,
			[]byte{1, 0, 0, 0}, round, []byte{0}),
		encodeStep(2, wire.FrameMap, encodeMapFrame(func(m *clustermap.Map) { m.Members[5].State = clustermap.Down })),
		encodeStep(2, wire.FrameReport, []byte(
			`{"MapController":1,"Replaces":[3],"Suspected":[4],"Drain":[5],"DeclareDead":[4],"RequestCounts":[[1,9]],`+
				`"Join":{"Incarnation":2,"ID":"n2"},"Shards":[{"Shard":1,"Epoch":1,"DurableEpoch":1,`+
				`"CheckpointEpoch":1,"CanStart":true,"LossAfter":{"Index":1}}]}`)),
		slices.Concat(appended, appended, encodeStep(3, wire.FrameLogQuery, encodeHeader(followedShard, 1)),
			encodeStep(3, wire.FrameFetch, encodeHeader(followedShard, 1), first, index, zero, []byte{0})),
		slices.Concat(accepted, encodeStep(4, wire.FrameHedgeReply, hedgeReply),
			encodeStep(5, wire.FrameHedgeReply, hedgeReply)),
		slices.Concat(encodeStep(2, wire.FrameLogAnswer,
			encodeHeader(recoveringShard, 2), zero, first, first, checkpoint, []byte{0}),
			encodeStep(2, wire.FrameFetchReply, encodeHeader(recoveringShard, 2), first, index,
				encodeFragment(recoveringShard))),
		slices.Concat(encodeStep(2, wire.FrameHedge, encodeHeader(witnessedShard, 1),
			round, zero, zero, encodeFragment(witnessedShard)),
			encodeStep(3, wire.FrameFetch, encodeHeader(witnessedShard, 1), first, index, zero, []byte{0})),
		slices.Concat(encodeStep(2, wire.FrameAppend, encodeHeader(followedShard, 1),
			round, first, checkpoint, first, []byte{0}),
			encodeStep(2, wire.FrameGapFillReply, encodeHeader(followedShard, 1), first, index,
				encodeFragment(followedShard)),
			encodeStep(2, wire.FrameGapFill, encodeHeader(ownedShard, 1), first, index, zero, []byte{0})),
		slices.Concat(encodeStep(2, wire.FrameConfirm, round, index, index),
			encodeStep(2, wire.FrameConfirmReply, round, index, round)),
	}
}

// runPeerSteps returns the number of frames that the process refused.
func runPeerSteps(t testing.TB, steps []byte) (refusedCount int) {
	node := newFixture(t)
	if err := node.sendRequest(wire.FrameWrite, encodeWrite(ownedShard)); err != nil {
		t.Fatal(err)
	}
	for d := codec.NewDecoder(steps); d.Len() > 0 && len(node.exitErrs) == 0; node.advance(tickInterval) {
		from := 2 + clustermap.Incarnation(d.ReadUint8()%processCount)
		frameType := wire.FrameType(d.ReadUint8())
		payload := d.ReadBytes()
		if node.core.HandlePeerFrame(from, frameType, payload) != nil {
			refusedCount++
		}
	}
	node.executor.Time += time.Minute
	node.advance(tickInterval)
	node.core.GetSnapshot().View.GetCluster()
	for index := range node.senders {
		node.senders[index].TakeFrames()
	}
	return refusedCount
}

func TestPeerSeedsAreWellFormed(t *testing.T) {
	for index, seed := range listPeerSeeds() {
		if refusedCount := runPeerSteps(t, seed); refusedCount > 0 {
			t.Errorf("seed %d has %d malformed frames", index, refusedCount)
		}
	}
}

// FuzzHandlePeerFrame checks that no sequence of frames panics a process in any of its roles.
func FuzzHandlePeerFrame(f *testing.F) {
	for _, seed := range listPeerSeeds() {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, steps []byte) { runPeerSteps(t, steps) })
}
