package dispatch

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestClientWithoutRoutesIgnoresPushedDifference(t *testing.T) {
	m := newModel(t)
	missed := m.routes
	m.routes = &wire.Routes{}
	if err := m.link.handleFrame(wire.FrameRouteUpdate, wire.AppendRouteUpdate(nil, missed, missed)); err != nil {
		t.Errorf("the client rejected the update: %v", err)
	}
}
