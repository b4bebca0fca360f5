package peer

import (
	"bytes"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/clustermap"
	"github.com/wuhollow/qshard/internal/codec"
	"github.com/wuhollow/qshard/internal/wire"
)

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

// handleMapVersion processes the map version in a heartbeat, and repeats a map that seems lost.
func (t *Table) handleMapVersion(link *Link, version uint64) {
	if version > link.mapVersion || t.executor.Now()-link.mapSentAt > SilenceTimeout {
		link.mapVersion = version
	}
	t.maybeSendMap(link)
}
