package peer

import (
	"bytes"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// maxDeltaCount bounds the deltas in Table.deltas. A peer that is further behind gets the whole map.
const maxDeltaCount = 8

// mapProgress is what a link knows of its peer's map.
type mapProgress struct {
	// announcedVersion is the newest version that the peer has announced. It holds across connections.
	announcedVersion uint64
	// expectedVersion is one that the peer has once it has read all that was sent on this connection.
	expectedVersion uint64
	nextRequestAt   time.Duration
}

// mapMessage is the payload of a FrameMap.
type mapMessage struct {
	version uint64
	etag    string
	// body is the whole map, or its delta from the version before. If it is empty, the message is a
	// request for all that follows version.
	body []byte
}

func (m mapMessage) appendTo(dst []byte) []byte {
	return append(codec.AppendBytes(codec.AppendUint64(dst, m.version), m.etag), m.body...)
}

// SetMap sends a newly adopted map on every link. It therefore precedes all frames of its epochs,
// and all heartbeats with its version.
func (t *Table) SetMap(current clustermap.Stored) {
	if current.Version == t.current.Version+1 && len(current.Shards) == len(t.current.Shards) {
		if current.Delta == nil {
			current.Delta = clustermap.EncodeDelta(t.current.Map, current.Map)
		}
		t.deltas = append(t.deltas[max(len(t.deltas)+1-maxDeltaCount, 0):],
			mapMessage{current.Version, current.ETag, current.Delta})
	} else {
		t.deltas = nil
	}
	t.current, t.quorum = current, current.GetQuorum()
	for _, link := range t.links {
		t.sendMaps(link)
	}
}

// GetClusterVersion returns the version whose frames this node may send on any link.
func (t *Table) GetClusterVersion() clusterversion.Version { return t.current.ClusterVersion }

// sendMaps brings the peer from its expected version to the current one.
func (t *Table) sendMaps(link *Link) {
	if !link.IsConnected() || link.maps.expectedVersion >= t.current.Version {
		return
	}
	missingCount := t.current.Version - link.maps.expectedVersion
	link.maps.expectedVersion = t.current.Version
	if missingCount <= uint64(len(t.deltas)) {
		for _, delta := range t.deltas[len(t.deltas)-int(missingCount):] {
			link.Send(wire.FrameMap, delta.appendTo)
		}
		return
	}
	if t.current.Encoded == nil {
		t.current.Encoded = clustermap.Encode(t.current.Map)
	}
	link.Send(wire.FrameMap, mapMessage{t.current.Version, t.current.ETag, t.current.Encoded}.appendTo)
}

// resendMaps treats all that was sent after peerVersion as lost.
func (t *Table) resendMaps(link *Link, peerVersion uint64) {
	link.maps.expectedVersion = peerVersion
	t.sendMaps(link)
}

// HandleMap processes a FrameMap, and returns the map if it is newer than the current one.
func (t *Table) HandleMap(link *Link, payload []byte) (newer clustermap.Stored, err error) {
	d := codec.NewDecoder(payload)
	message := mapMessage{d.ReadUint64(), d.ReadString(), d.ReadRest()}
	if err := d.Finish(); err != nil {
		return clustermap.Stored{}, err
	}
	link.maps.recordAnnouncement(message.version)
	switch {
	case len(message.body) == 0:
		t.resendMaps(link, message.version)
	case message.version <= t.current.Version:
	case !clustermap.IsDelta(message.body):
		return clustermap.NewStored(bucket.Object{Data: bytes.Clone(message.body), ETag: message.etag})
	case message.version == t.current.Version+1:
		return t.applyDelta(link, message), nil
	}
	return clustermap.Stored{}, nil
}

// applyDelta asks for the whole map if the delta fails, because a new connection would repeat the delta.
func (t *Table) applyDelta(link *Link, delta mapMessage) clustermap.Stored {
	next, err := clustermap.ApplyDelta(t.current.Map, delta.body)
	if err != nil {
		t.config.Logger.Error("applying a delta of the cluster map failed", "version", delta.version, "error", err)
		link.Send(wire.FrameMap, mapMessage{version: 0}.appendTo)
		return clustermap.Stored{}
	}
	return clustermap.Stored{Map: next, Delta: bytes.Clone(delta.body), ETag: delta.etag}
}

func (p *mapProgress) recordAnnouncement(version uint64) {
	p.announcedVersion, p.expectedVersion = max(p.announcedVersion, version), max(p.expectedVersion, version)
}

// handleMapVersion processes the map version in a heartbeat. That map was sent before the heartbeat,
// so only its receiver can tell a lost frame from a slow link, and only a request causes a repeat.
func (t *Table) handleMapVersion(link *Link, version uint64) {
	link.maps.recordAnnouncement(version)
	if now := t.executor.Now(); version > t.current.Version && now >= link.maps.nextRequestAt {
		link.maps.nextRequestAt = now + SilenceTimeout
		link.Send(wire.FrameMap, mapMessage{version: t.current.Version}.appendTo)
	}
}
