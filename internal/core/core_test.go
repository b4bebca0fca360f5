package core

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestAdminRequests(t *testing.T) {
	for body, expected := range map[string]record.Code{
		`{"action":"status"}`:                         record.CodeOK,
		`{"action":"placement","shard":3}`:            record.CodeOK,
		`{"action":"placement","shard":4}`:            record.CodeInvalidArgument,
		`{"action":"placement","shard":-1}`:           record.CodeInvalidArgument,
		`{"action":"drain","node":"n2"}`:              record.CodeOK,
		`{"action":"drain","node":"absent"}`:          record.CodeNotFound,
		`{"action":"declare-dead","node":"n1"}`:       record.CodeInvalidArgument,
		`{"action":"declare-dead","node":"n2"}`:       record.CodeInvalidArgument,
		`{"action":"unknown"}`:                        record.CodeInvalidArgument,
		`{`:                                           record.CodeInvalidArgument,
		strings.Repeat(" ", status.MaxRequestBytes+1): record.CodeTooLarge,
	} {
		f := newFixture(t)
		err := f.sendRequest(wire.FrameAdmin, []byte(body))
		// A drain needs an update of the map, and that needs supporters.
		for process := clustermap.Incarnation(2); process <= processCount; process++ {
			err = errors.Join(err, f.core.HandlePeerFrame(process, wire.FrameReport, []byte("{}")))
		}
		f.advance(4 * tickInterval)
		if actual := f.takeCodes(); err != nil || !slices.Equal(actual, []record.Code{expected}) {
			t.Errorf("%.50s: got %v, %v; expected %v", body, actual, err, expected)
		}
	}
}

func TestDryRunAcknowledgesNoLoss(t *testing.T) {
	for body, expected := range map[string]int{
		`{"action":"acknowledge-losses"}`: 1, `{"action":"acknowledge-losses","dry_run":true}`: 0,
	} {
		f := newFixture(t)
		frame := encodeMapFrame(func(m *clustermap.Map) { m.LossReports = []clustermap.LossReport{{Epoch: 1}} })
		err := errors.Join(f.core.HandlePeerFrame(2, wire.FrameMap, frame),
			f.sendRequest(wire.FrameAdmin, []byte(body)))
		if actual := len(f.core.requests.ListAcknowledgedLosses()); err != nil || actual != expected {
			t.Errorf("%s: got %d acknowledged losses, %v; expected %d", body, actual, err, expected)
		}
	}
}

func TestShardListBeyondFrameLimitIsRefused(t *testing.T) {
	f := newFixture(t)
	// Process 2 is a replica of every shard.
	frame := encodeMapFrame(func(m *clustermap.Map) {
		m.Members[1].ID += strings.Repeat("a", wire.MaxPayloadBytes/testShardCount)
	})
	err := errors.Join(f.core.HandlePeerFrame(2, wire.FrameMap, frame),
		f.sendRequest(wire.FrameAdmin, []byte(`{"action":"shards"}`)))
	f.advance(0)
	if actual := f.takeCodes(); err != nil || !slices.Equal(actual, []record.Code{record.CodeTooLarge}) {
		t.Errorf("got %v, %v; expected too_large", actual, err)
	}
}

// One read from a socket can hold 20,000 such requests, and all are answered before the next write.
func TestPipelinedRoutesRequestsAreRefusedAtBacklogLimit(t *testing.T) {
	f := newFixture(t)
	err := f.core.HandlePeerFrame(2, wire.FrameMap, encodeMapFrame(func(m *clustermap.Map) {
		m.Members[1].Address = strings.Repeat("a", 5000)
	}))
	if err != nil {
		t.Fatal(err)
	}
	for range 20_000 {
		if err := f.sendRequest(wire.FrameRoutes, nil); err != nil {
			t.Fatal(err)
		}
	}
	if f.client.Backlog() > 2*wire.MaxPayloadBytes {
		t.Fatalf("the replies take %d bytes", f.client.Backlog())
	}
	codes := f.takeCodes()
	if !slices.Equal(slices.Compact(codes), []record.Code{record.CodeOK, record.CodeUnavailable}) {
		t.Errorf("got %v, expected routes and then refusals", slices.Compact(codes))
	}
}

func TestProcessExitsOnceMapExcludesIt(t *testing.T) {
	for name, change := range map[string]func(*clustermap.Map){
		"dead":    func(m *clustermap.Map) { m.Members[0].State = clustermap.Dead },
		"removed": func(m *clustermap.Map) { m.Members = m.Members[1:]; m.IndexMembers() },
	} {
		f := newFixture(t)
		err := errors.Join(f.sendRequest(wire.FrameWrite, encodeWrite(ownedShard)),
			f.core.HandlePeerFrame(2, wire.FrameMap, encodeMapFrame(change)))
		if err != nil || len(f.exitErrs) != 1 || f.exitErrs[0] == nil {
			t.Errorf("%s: got error %v and exits %v, expected one exit with an error", name, err, f.exitErrs)
		}
		if codes := f.takeCodes(); !slices.Equal(codes, []record.Code{record.CodeOutcomeUnknown}) {
			t.Errorf("%s: the waiting write got %v", name, codes)
		}
	}
}

// An exit would discard the unflushed writes.
func TestMapOfOtherClusterIsIgnored(t *testing.T) {
	f := newFixture(t)
	err := f.core.HandlePeerFrame(2, wire.FrameMap, encodeMapFrame(func(m *clustermap.Map) { m.ClusterID = "other" }))
	if err != nil || len(f.exitErrs) > 0 || f.core.GetMap().ClusterID == "other" {
		t.Errorf("got error %v, exits %v and cluster %s", err, f.exitErrs, f.core.GetMap().ClusterID)
	}
}

func TestIsolatedProcessStopsWithCleanSeal(t *testing.T) {
	f := newFixture(t)
	if err := f.sendRequest(wire.FrameWrite, encodeWrite(ownedShard)); err != nil {
		t.Fatal(err)
	}
	f.core.BeginStop()
	if f.core.CheckReady() == nil {
		t.Error("a stopping node is ready")
	}
	f.advance(2 * drainTimeout)
	if len(f.exitErrs) != 1 || f.exitErrs[0] != nil {
		t.Fatalf("got exits %v, expected one clean exit", f.exitErrs)
	}
	contents, err := logstream.Stream{Client: f.core.bucket, ID: 1}.Read(t.Context(),
		&logstream.Request{Window: &logstream.Window{}, Shards: []record.ShardID{ownedShard}})
	if err != nil || !contents.IsClean || contents.Logs[ownedShard] == nil {
		t.Errorf("the stream holds %+v, %v; expected the write and a clean seal", contents, err)
	}
}
