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
	// LossTimesMs has the time of each shard's last loss report in the backup's history, or 0. Clones share it.
	LossTimesMs []int64
	// FirstEpoch is the one that the restore gave all shards.
	FirstEpoch record.Epoch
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
	for shard, end := range o.LogEnds {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(end.Epoch)), end.Index)
		dst = codec.AppendUvarint(dst, uint64(o.LossTimesMs[shard]))
	}
	return codec.AppendUvarint(dst, uint64(o.FirstEpoch))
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
	origin.LogEnds, origin.LossTimesMs = make([]record.Position, len(m.Shards)), make([]int64, len(m.Shards))
	for shard := range origin.LogEnds {
		origin.LogEnds[shard] = record.Position{Epoch: record.ReadEpoch(&d.Decoder), Index: d.ReadUvarint()}
		origin.LossTimesMs[shard] = int64(d.ReadUvarint())
	}
	origin.FirstEpoch = record.ReadEpoch(&d.Decoder)
	return origin
}
