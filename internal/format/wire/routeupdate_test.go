package wire_test

import (
	"bytes"
	"errors"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"github.com/wuhollow/qshard/internal/format/wire"
)

func drawDigestedRoutes(t *rapid.T, shardCount int) *wire.Routes {
	routes := &wire.Routes{MapVersion: rapid.Uint64().Draw(t, "version")}
	for _, number := range rapid.SliceOfDistinct(rapid.IntRange(0, 5), rapid.ID).Draw(t, "nodes") {
		routes.Nodes = append(routes.Nodes, wire.RouteNode{ID: strconv.Itoa(number), Address: "host:1"})
	}
	nodeIndexes := rapid.IntRange(wire.NoNode, len(routes.Nodes)-1)
	routes.Controller = nodeIndexes.Draw(t, "controller")
	routes.Owners = rapid.SliceOfN(nodeIndexes, shardCount, shardCount).Draw(t, "owners")
	routes.Digest = wire.ComputeDigest(routes)
	return routes
}

func TestRouteUpdatesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shardCount := rapid.IntRange(1, 300).Draw(t, "shardCount")
		known, routes := drawDigestedRoutes(t, shardCount), drawDigestedRoutes(t, shardCount)
		for _, base := range []*wire.Routes{nil, known} {
			applied, err := wire.ApplyRouteUpdate(known, wire.AppendRouteUpdate(nil, base, routes))
			if err != nil || applied.Digest != routes.Digest ||
				!bytes.Equal(wire.AppendRoutes(nil, applied), wire.AppendRoutes(nil, routes)) {
				t.Fatalf("the update from %+v gave %+v and error %v, expected %+v", base, applied, err, routes)
			}
		}
		unchanged := wire.AppendRouteUpdate(nil, routes, routes)
		_, err := wire.ApplyRouteUpdate(known, unchanged)
		if len(unchanged) != 24 || errors.Is(err, wire.ErrOtherBase) != (known.Digest != routes.Digest) {
			t.Fatalf("unchanged routes take %d bytes, and give error %v with another base", len(unchanged), err)
		}
	})
}

func FuzzApplyRouteUpdate(f *testing.F) {
	known := &wire.Routes{Digest: 1, Nodes: []wire.RouteNode{{ID: "a"}, {ID: "b"}}, Owners: []int{0, 1, wire.NoNode}}
	next := &wire.Routes{Digest: 3, Nodes: []wire.RouteNode{{ID: "b"}, {ID: "c"}}, Owners: []int{1, 0, 0}}
	f.Add(wire.AppendRouteUpdate(nil, known, next))
	f.Add(wire.AppendRouteUpdate(nil, nil, next))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, update []byte) {
		routes, err := wire.ApplyRouteUpdate(known, update)
		if err != nil {
			return
		}
		if _, err := wire.ParseRoutes(wire.AppendRoutes(nil, routes)); err != nil {
			t.Errorf("the update gave the invalid routes %+v", routes)
		}
	})
}
