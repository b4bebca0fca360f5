package clustermap

import (
	"fmt"

	"github.com/klauspost/compress/zstd"

	"github.com/wuhollow/qshard/internal/codec"
	"github.com/wuhollow/qshard/internal/record"
)

const (
	// MaxShardCount bounds the shards of a cluster, so that a map fits one frame.
	MaxShardCount = 1 << 16

	maxDecodedBytes = 64 << 20
)

var (
	format = codec.Format{Magic: "QMAP", Version: 1}
	// The map is compressed because every node sends each version to its peers. The constructors
	// fail only on invalid options.
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<17), zstd.WithLowerEncoderMem(true))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxDecodedBytes), zstd.WithDecoderConcurrency(0))
)

// Encode returns the stored form of m.
func Encode(m *Map) []byte {
	body := codec.AppendUint64(codec.AppendBytes(nil, m.ClusterID), m.Version)
	body = codec.AppendBool(codec.AppendUint64(body, uint64(m.Controller)), m.IsInSync)
	body = codec.AppendUvarint(body, uint64(len(m.Members)))
	for index := range m.Members {
		body = appendMember(body, &m.Members[index])
	}
	body = codec.AppendUvarint(body, uint64(len(m.Shards)))
	for index := range m.Shards {
		body = m.appendShard(body, &m.Shards[index])
	}
	body = codec.AppendUvarint(body, uint64(len(m.LossReports)))
	for _, report := range m.LossReports {
		body = codec.AppendUvarint(codec.AppendUvarint(body, uint64(report.Shard)), uint64(report.Epoch))
		body = codec.AppendUint64(record.AppendPosition(body, report.LastPosition), uint64(report.TimeMs))
	}
	return format.End(compressor.EncodeAll(body, format.Begin(nil)), 0)
}

func appendMember(dst []byte, member *Member) []byte {
	dst = codec.AppendUint64(dst, uint64(member.Incarnation))
	for _, field := range []string{member.ID, member.Rack, member.Feed, member.Address, member.Endpoint, member.Version} {
		dst = codec.AppendBytes(dst, field)
	}
	dst = codec.AppendBool(append(dst, byte(member.State)), member.IsDraining)
	return codec.AppendBool(codec.AppendBool(dst, member.IsDecommissioned), member.IsCollected)
}

// appendShard writes each participant as its index in Members plus 1, and an unused slot as 0.
func (m *Map) appendShard(dst []byte, shard *Shard) []byte {
	dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(shard.DurableEpoch)), uint64(len(shard.Configs)))
	for index := range shard.Configs {
		config := &shard.Configs[index]
		dst = codec.AppendBool(codec.AppendUvarint(dst, uint64(config.Epoch)), config.IsActive)
		for _, participant := range config.Participants() {
			reference := 0
			if memberIndex, ok := m.memberIndexes[participant]; ok {
				reference = memberIndex + 1
			}
			dst = codec.AppendUvarint(dst, uint64(reference))
		}
	}
	return dst
}

// Decode is the inverse of Encode.
func Decode(encoded []byte) (*Map, error) {
	compressed, err := format.Open(encoded)
	if err != nil {
		return nil, err
	}
	body, err := decompressor.DecodeAll(compressed, nil)
	if err != nil {
		return nil, fmt.Errorf("decompress: %w", err)
	}
	return decodeBody(body)
}

func decodeBody(body []byte) (*Map, error) {
	d := codec.NewDecoder(body)
	m := &Map{ClusterID: d.ReadString(), Version: d.ReadUint64(), Controller: Incarnation(d.ReadUint64()), IsInSync: d.ReadBool()}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		m.Members = append(m.Members, readMember(&d))
	}
	m.IndexMembers()
	shardCount := d.ReadCount()
	if shardCount < 1 || shardCount > MaxShardCount {
		return nil, fmt.Errorf("%w: shard count %d", codec.ErrMalformed, shardCount)
	}
	m.Shards = make([]Shard, shardCount)
	configs := make([]Config, 0, shardCount)
	for index := range m.Shards {
		m.Shards[index].DurableEpoch = record.Epoch(d.ReadUvarint())
		start := len(configs)
		for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
			configs = append(configs, m.readConfig(&d))
		}
		m.Shards[index].Configs = configs[start:len(configs):len(configs)]
	}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		m.LossReports = append(m.LossReports, LossReport{
			Shard: record.ShardID(d.ReadUvarint()), Epoch: record.Epoch(d.ReadUvarint()),
			LastPosition: record.ReadPosition(&d), TimeMs: int64(d.ReadUint64()),
		})
	}
	return m, d.Finish()
}

func readMember(d *codec.Decoder) Member {
	return Member{
		Identity: Identity{
			Incarnation: Incarnation(d.ReadUint64()), ID: d.ReadString(), Rack: d.ReadString(), Feed: d.ReadString(),
			Address: d.ReadString(), Endpoint: d.ReadString(), Version: d.ReadString(),
		},
		State: MemberState(d.ReadUint8()), IsDraining: d.ReadBool(), IsDecommissioned: d.ReadBool(), IsCollected: d.ReadBool(),
	}
}

func (m *Map) readConfig(d *codec.Decoder) Config {
	config := Config{Epoch: record.Epoch(d.ReadUvarint()), IsActive: d.ReadBool()}
	var participants [6]Incarnation
	for slot := range participants {
		if reference := d.ReadUvarint(); reference > uint64(len(m.Members)) {
			d.Fail()
		} else if reference > 0 {
			participants[slot] = m.Members[reference-1].Incarnation
		}
	}
	config.Replicas, config.Witnesses = [3]Incarnation(participants[:3]), [3]Incarnation(participants[3:])
	return config
}
