package clustermap

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
)

// standbyEpochLead separates a standby's epochs from those that its source reaches by failovers. It is that of a
// restore. See journal/decisions/standby-follows-source.md.
const standbyEpochLead = 1 << 21

// Source is the cluster that a standby follows.
type Source struct {
	ClusterID string
	// Endpoints are those that the standby was created with. A node's flag overrides them. Clones share them.
	Endpoints []string
	// Handover is the highest that an operator has asked for.
	Handover record.Handover
	// PromotionEpoch is 0 until the standby becomes a primary, and then the first of that timeline. LossReportCount
	// shards got a loss report for it.
	PromotionEpoch  record.Epoch
	LossReportCount int
	// LossTimeMs is that of the source's newest loss report that the standby had passed by then, or 0.
	LossTimeMs int64
}

// IsStandby reports whether the cluster follows a source, and so refuses writes.
func (m *Map) IsStandby() bool { return m.Source.ClusterID != "" && m.Source.PromotionEpoch == 0 }

// CheckStandbyShardCount returns an error unless each shard of a standby has one source shard.
func CheckStandbyShardCount(shardCount, sourceShardCount int) error {
	if sourceShardCount < 1 || shardCount < 1 || shardCount%sourceShardCount != 0 {
		return fmt.Errorf("the standby has %d shards, expected a multiple of its source's %d",
			shardCount, sourceShardCount)
	}
	return nil
}

// LoadOrCreateStandby is LoadOrCreate for a standby. It calls describe only to create the cluster.
func LoadOrCreateStandby(
	ctx context.Context, client bucket.Client, self Identity, shardCount int, endpoints []string,
	describe func() (_ pull.Source, now time.Time, _ error),
) (Stored, error) {
	stored, err := loadOrCreate(ctx, client, self, shardCount, self.GetSupportedVersion(), func(first *Map) error {
		source, now, err := describe()
		if err != nil {
			return err
		}
		return first.initializeStandby(source, endpoints, now)
	})
	if err == nil && stored.Source.ClusterID == "" {
		err = fmt.Errorf("--standby-of is set, but the bucket holds cluster %s, which was not created as a standby; "+
			"use an empty bucket, or the result of 'qshard restore --as-standby'", stored.ClusterID)
	}
	return stored, err
}

// initializeStandby begins a timeline, which keeps any revision of the source from satisfying a condition.
func (m *Map) initializeStandby(source pull.Source, endpoints []string, now time.Time) error {
	if err := CheckStandbyShardCount(len(m.Shards), source.ShardCount); err != nil {
		return err
	}
	epoch := source.Epoch + standbyEpochLead
	if epoch+standbyEpochLead < source.Epoch {
		return fmt.Errorf("the source's epoch is %d, which leaves none for a standby", source.Epoch)
	}
	m.Source, m.EpochTimeMs = Source{ClusterID: source.ClusterID, Endpoints: slices.Clone(endpoints)}, now.UnixMilli()
	m.RecordEpochSkip(epoch)
	// The creator's incarnation is random.
	m.Timelines = m.Timelines.Extend(record.Timeline{FirstEpoch: epoch, ID: record.TimelineID(m.Controller)})
	return nil
}

func appendSource(dst []byte, source *Source) []byte {
	dst = append(codec.AppendBytes(dst, source.ClusterID), byte(source.Handover))
	dst = codec.AppendUint32(codec.AppendUint32(dst, uint32(source.PromotionEpoch)), uint32(source.LossReportCount))
	dst = codec.AppendUint64(dst, uint64(source.LossTimeMs))
	dst = codec.AppendUvarint(dst, uint64(len(source.Endpoints)))
	for _, endpoint := range source.Endpoints {
		dst = codec.AppendBytes(dst, endpoint)
	}
	return dst
}

func readSource(d *codec.Decoder) Source {
	source := Source{
		ClusterID: d.ReadString(), Handover: record.Handover(d.ReadUint8()),
		PromotionEpoch: record.Epoch(d.ReadUint32()), LossReportCount: int(d.ReadUint32()),
		LossTimeMs: int64(d.ReadUint64()),
	}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		source.Endpoints = append(source.Endpoints, d.ReadString())
	}
	if source.ClusterID == "" {
		d.Fail()
	}
	return source
}
