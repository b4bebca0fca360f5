package clustermap

import (
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// IsRestore reports whether m is no process, and only names the log stream that a restore wrote.
func (m *Member) IsRestore() bool { return m.Address == "" && m.State == Dead }

// Origin says where a restored cluster's history leaves that of the cluster that was backed up. It never changes.
type Origin struct {
	ClusterID string
	// TimeMs is the Unix time of the restore, by the clock of its machine.
	TimeMs int64
	// BackupTimeMs is the earliest at which a shard's copy began, or 0 if a shard has none.
	BackupTimeMs int64
	// LogEnds has each shard's last position in the backup. Clones share it.
	LogEnds []record.Position
}

func (m *Map) encodesOrigin() bool { return m.IsRestored && m.ClusterVersion >= clusterversion.V6 }

func (m *Map) appendOrigin(dst []byte) []byte {
	if !m.encodesOrigin() {
		return dst
	}
	return m.Origin.appendTo(dst)
}

func (o *Origin) appendTo(dst []byte) []byte {
	if dst = codec.AppendBytes(dst, o.ClusterID); o.ClusterID == "" {
		return dst
	}
	dst = codec.AppendUint64(codec.AppendUint64(dst, uint64(o.TimeMs)), uint64(o.BackupTimeMs))
	for _, end := range o.LogEnds {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(end.Epoch)), end.Index)
	}
	return dst
}

// readOrigin follows the header and the shards of m.
func (m *Map) readOrigin(d *decoder) (origin Origin) {
	if !m.encodesOrigin() {
		return origin
	}
	if origin.ClusterID = d.ReadString(); origin.ClusterID == "" {
		return origin
	}
	origin.TimeMs, origin.BackupTimeMs = int64(d.ReadUint64()), int64(d.ReadUint64())
	origin.LogEnds = make([]record.Position, len(m.Shards))
	for shard := range origin.LogEnds {
		origin.LogEnds[shard] = record.Position{Epoch: record.ReadEpoch(&d.Decoder), Index: d.ReadUvarint()}
	}
	return origin
}
