package peer

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/clustermap"
	"github.com/wuhollow/qshard/internal/codec"
	"github.com/wuhollow/qshard/internal/wire"
)

type heartbeat struct {
	mapVersion uint64
	clockMs    int64
	// isWatching keeps open a connection that only the sender needs.
	isWatching bool
	// isSilent says that the sender does not hear the receiver, which exposes a one-way partition.
	isSilent        bool
	isBucketStalled bool
}

func (h *heartbeat) appendTo(dst []byte) []byte {
	dst = codec.AppendUint64(codec.AppendUint64(dst, h.mapVersion), uint64(h.clockMs))
	return codec.AppendBool(codec.AppendBool(codec.AppendBool(dst, h.isWatching), h.isSilent), h.isBucketStalled)
}

func (t *Table) sendHeartbeat(link *Link) {
	message := heartbeat{
		mapVersion: t.current.Version, clockMs: t.config.GetWallTimeMs(), isWatching: link.isWatched,
		isSilent: t.isSilent(link), isBucketStalled: t.IsBucketStalled,
	}
	link.Send(wire.FrameHeartbeat, message.appendTo)
}

// HandleHeartbeat processes a FrameHeartbeat.
func (t *Table) HandleHeartbeat(link *Link, payload []byte) error {
	d := codec.NewDecoder(payload)
	message := heartbeat{d.ReadUint64(), int64(d.ReadUint64()), d.ReadBool(), d.ReadBool(), d.ReadBool()}
	if err := d.Finish(); err != nil {
		return err
	}
	message.clockMs -= t.executor.Now().Milliseconds()
	t.hasChanged = t.hasChanged || message.isBucketStalled != link.remote.isBucketStalled
	link.remote = message
	if message.isWatching {
		link.lastWatchedAt = t.executor.Now()
	}
	if message.mapVersion > link.mapVersion || t.executor.Now()-link.mapSentAt > SilenceTimeout {
		link.mapVersion = message.mapVersion
	}
	t.maybeSendMap(link)
	t.updateSuspicion(link)
	return nil
}

// SetMap sends a newly adopted map on every link. It therefore precedes all frames of its epochs.
func (t *Table) SetMap(current clustermap.Stored) {
	t.current = current
	for _, link := range t.links {
		t.maybeSendMap(link)
	}
}

func (t *Table) maybeSendMap(link *Link) {
	if !link.IsConnected() || link.mapVersion >= t.current.Version {
		return
	}
	link.mapVersion, link.mapSentAt = t.current.Version, t.executor.Now()
	link.Send(wire.FrameMap, func(dst []byte) []byte {
		return append(codec.AppendBytes(codec.AppendUint64(dst, t.current.Version), t.current.ETag), t.current.Encoded...)
	})
}

// HandleMap processes a FrameMap, and returns the map if it is newer than the current one.
func (t *Table) HandleMap(link *Link, payload []byte) (newer clustermap.Stored, err error) {
	d := codec.NewDecoder(payload)
	version, etag, encoded := d.ReadUint64(), d.ReadBytes(), d.ReadRest()
	link.mapVersion, link.mapSentAt = max(link.mapVersion, version), t.executor.Now()
	if err := d.Finish(); err != nil || version <= t.current.Version {
		return clustermap.Stored{}, err
	}
	return clustermap.NewStored(bucket.Object{Data: bytes.Clone(encoded), ETag: string(etag)})
}

// GetClusterTimeMs returns the median of the wall clocks of this node and its peers, or the slower
// of two, so that one clock's jump neither expires nor admits request IDs.
func (t *Table) GetClusterTimeMs() int64 {
	// Offsets refer to the monotonic clock, so a jump of this node's wall clock moves only its own.
	nowMs := t.executor.Now().Milliseconds()
	offsets := append(t.offsetScratch[:0], t.config.GetWallTimeMs()-nowMs)
	for _, link := range t.links {
		if link.IsConnected() && !link.isSuspected && link.remote.mapVersion > 0 {
			offsets = append(offsets, link.remote.clockMs)
		}
	}
	slices.Sort(offsets)
	t.offsetScratch = offsets
	return nowMs + offsets[(len(offsets)-1)/2]
}
