package dispatch

import (
	"bytes"
	"testing"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// encodeRouteFrames returns new routes as a push, and as the reply to a request that it makes pending.
func (m *model) encodeRouteFrames() (push, reply []byte) {
	m.link.HasChecksums = true
	m.requestRoutes(m.now)
	m.Advance()
	update := wire.AppendRouteUpdate(nil, nil, &wire.Routes{
		MapVersion: 2, Digest: 1, Nodes: []wire.RouteNode{{Address: "node"}, {Address: "inner"}}, Owners: []int{0, 1},
	})
	push = wire.EndFrame(append(wire.BeginFrame(nil, wire.FrameRouteUpdate), update...), 0)
	reply = wire.AppendReply(nil, m.link.routeRequest.attempt.callID, update)
	return wire.AddClientChecksums(push, 0), wire.AddClientChecksums(reply, 0)
}

func TestDamagedRoutesEndTheConnection(t *testing.T) {
	m := newModel(t)
	push, reply := m.encodeRouteFrames()
	for _, frame := range [][]byte{push, reply} {
		for bit := range 8 * (len(frame) - wire.ChecksumBytes) {
			damaged := bytes.Clone(frame)
			damaged[bit/8] ^= 1 << (bit % 8)
			if _, err := m.link.HandleInput(damaged); err == nil || m.routes.MapVersion != 1 {
				t.Fatalf("a flip of bit %d gave the routes %+v and the error %v", bit, m.routes, err)
			}
		}
	}
}

func TestRepeatedlyDamagedRoutesAreNeverAdopted(t *testing.T) {
	m := newModel(t)
	push, reply := m.encodeRouteFrames()
	for index, frame := range [][]byte{push, push, reply, reply} {
		_, err := m.link.HandleInput(bytes.ReplaceAll(frame, []byte("inner"), []byte("outer")))
		if err == nil || m.routes.MapVersion != 1 {
			t.Errorf("frame %d gave the routes %+v and the error %v", index, m.routes, err)
		}
	}
}

func TestClientWithoutRoutesIgnoresPushedDifference(t *testing.T) {
	m := newModel(t)
	missed := m.routes
	m.routes = &wire.Routes{}
	if err := m.link.handleFrame(wire.FrameRouteUpdate, wire.AppendRouteUpdate(nil, missed, missed)); err != nil {
		t.Errorf("the client rejected the update: %v", err)
	}
}
