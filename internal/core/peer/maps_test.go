package peer

import (
	"reflect"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// newConnectedPair returns two tables at version 1 that have exchanged their first frames.
func newConnectedPair(t *testing.T) (sender, receiver *fixture) {
	sender, receiver = newFixture(t), newFixture(t)
	receiver.deliver(sender.sender.TakeFrames())
	sender.deliver(receiver.sender.TakeFrames())
	return sender, receiver
}

// deliver handles frames as package core does, and returns the kinds of the map frames among them.
func (f *fixture) deliver(frames []wiretest.Frame) (kinds []string) {
	f.Helper()
	for _, frame := range frames {
		f.table.RecordFrame(f.link)
		if frame.Type == wire.FrameHeartbeat {
			if err := f.table.HandleHeartbeat(f.link, frame.Payload); err != nil {
				f.Fatal(err)
			}
			continue
		}
		newer, err := f.table.HandleMap(f.link, frame.Payload)
		if err != nil {
			f.Fatal(err)
		}
		if newer.Map != nil {
			f.table.SetMap(newer)
		}
		switch body := frame.Payload[9+frame.Payload[8]:]; {
		case len(body) == 0:
			kinds = append(kinds, "request")
		case clustermap.IsDelta(body):
			kinds = append(kinds, "delta")
		default:
			kinds = append(kinds, "whole")
		}
	}
	return kinds
}

// expectMaps delivers what other has sent, and requires that both then have the same map.
func (f *fixture) expectMaps(other *fixture, expectedKinds ...string) {
	f.Helper()
	if kinds := f.deliver(other.sender.TakeFrames()); !slices.Equal(kinds, expectedKinds) {
		f.Fatalf("the map frames are %v, expected %v", kinds, expectedKinds)
	}
	actual, expected := f.table.current, other.table.current
	if actual.ETag != expected.ETag ||
		!reflect.DeepEqual(clustermap.Encode(actual.Map), clustermap.Encode(expected.Map)) {
		f.Fatalf("the map is %+v, expected %+v", actual.Map, expected.Map)
	}
}

func TestNextVersionTravelsAsDeltaAndDoesNotReturn(t *testing.T) {
	sender, receiver := newConnectedPair(t)
	sender.table.SetMap(newMap(2))
	receiver.expectMaps(sender, "delta")
	sender.expectMaps(receiver)
	sender.table.SetMap(newMap(4))
	receiver.expectMaps(sender, "whole")
}

func TestSlowLinkGetsEachVersionOnce(t *testing.T) {
	sender, receiver := newConnectedPair(t)
	sender.table.SetMap(newMap(2))
	for range 10 * SilenceTimeout / heartbeatInterval {
		sender.advance(heartbeatInterval)
		receiver.advance(heartbeatInterval)
		receiver.table.RecordFrame(receiver.link)
		sender.deliver(receiver.sender.TakeFrames())
	}
	receiver.expectMaps(sender, "delta")
	sender.expectMaps(receiver)
}

func TestLostDeltaIsRequestedOnce(t *testing.T) {
	sender, receiver := newConnectedPair(t)
	sender.table.SetMap(newMap(2))
	sender.takeMaps()
	sender.table.SetMap(newMap(3))
	sender.advance(3 * heartbeatInterval)
	receiver.deliver(sender.sender.TakeFrames())
	if kinds := sender.deliver(receiver.sender.TakeFrames()); !slices.Equal(kinds, []string{"request"}) {
		t.Fatalf("the map frames are %v, expected one request", kinds)
	}
	receiver.expectMaps(sender, "delta", "delta")
}

func TestNewConnectionStartsWithMissingMaps(t *testing.T) {
	for missingCount, expectedKinds := range map[uint64][]string{
		0: nil, 2: {"delta", "delta"}, maxDeltaCount + 1: {"whole"},
	} {
		sender, receiver := newConnectedPair(t)
		for index := range missingCount {
			sender.table.SetMap(clustermap.Stored{Map: newMap(2 + index).Map, ETag: "etag"})
		}
		sender.takeMaps()
		sender.table.HandleConnected(testPeer, &sender.sender)
		receiver.expectMaps(sender, expectedKinds...)
		sender.expectMaps(receiver)
	}
}

func TestDeltaOnDifferentBaseIsReplacedByWholeMap(t *testing.T) {
	sender, receiver := newConnectedPair(t)
	receiver.table.current.Shards[0].DurableEpoch++
	sender.table.SetMap(newMap(2))
	receiver.deliver(sender.sender.TakeFrames())
	if receiver.table.current.Version != 1 {
		t.Fatal("the delta was applied")
	}
	sender.deliver(receiver.sender.TakeFrames())
	receiver.expectMaps(sender, "whole")
}
