package clustermap

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func generateMap(seed uint64, memberCount, shardCount int) *Map {
	random := rand.New(rand.NewPCG(seed, 0))
	flip := func() bool { return random.IntN(2) == 0 }
	m := &Map{
		ClusterID: "cluster", Version: random.Uint64(), Controller: Incarnation(random.Uint64()), IsInSync: flip(),
	}
	m.ClusterVersion = clusterversion.Oldest
	if seed%4 != 0 {
		m.ClusterVersion, m.CreatedMs, m.EpochTimeMs = clusterversion.Newest, int64(seed), int64(2*seed)
		m.Settings = settings.NewRecord(settings.Assignments{"history-retention": fmt.Sprint(seed%1000, "s")})
	}
	if seed%2 != 0 {
		m.Timelines, m.IsRestored = record.Timelines{{FirstEpoch: 5, ID: record.TimelineID(seed)}}, seed%4 == 1
	}
	if seed%4 == 1 {
		m.Requests = m.Requests.Add(record.RequestID{5: 1}, RequestApplied).Add(record.RequestID{5: 9}, RequestApplied)
	}
	if seed%4 == 3 {
		m.Source = Source{
			ClusterID: "source", Endpoints: []string{"a", "b"}, Handover: record.HandoverForced,
			PromotionEpoch: record.Epoch(seed % 3), LossReportCount: 2, LossTimeMs: 3,
		}
	}
	if seed%8 != 0 {
		m.EpochSkips, m.EpochTimeMs = []EpochSkip{{1, 5, seed%3 == 0}, {7, record.Epoch(seed), false}}, int64(2*seed)
	}
	participants := []Incarnation{0}
	for index := range memberCount {
		identity := Identity{
			Incarnation(random.Uint64() | 1), fmt.Sprintf("n%03d", index/2), "rack", "feed", "host:1", "192.0.2.1:1",
			"v1", "", Capacity{},
		}
		node := Node{fmt.Sprintf("n%03d", index), "rack", "feed", TypicalWeight}
		if m.ClusterVersion >= clusterversion.V5 {
			identity.KernelID, node.Weight = fmt.Sprint("boot ", index), 1+index
			m.DrainedIDs = append(m.DrainedIDs[:min(index, 2)], node.ID)
			identity.Capacity = Capacity{8, 1 << 35, int64(index) << 30, index}
			m.EarlierQuorums = append(m.EarlierQuorums[:min(index, 1)],
				Quorum{LastVersion: seed, Voters: []Incarnation{identity.Incarnation, 7}, Majority: 2})
		}
		m.Members = append(m.Members, Member{
			identity, MemberState(random.IntN(3)), flip(), flip(), flip(), flip(),
			identity.KernelID != "" && index%3 == 1,
		})
		participants = append(participants, identity.Incarnation)
		m.Target.Nodes = append(m.Target.Nodes, node)
		m.Target.Copysets = append(m.Target.Copysets,
			Copyset{[3]int{index, index - 1, 0}, [3]int{random.IntN(memberCount), NoNode, NoNode}})
	}
	m.IndexMembers()
	for index := range shardCount {
		shard := Shard{Configs: []Config{}}
		for range random.IntN(4) {
			config := Config{Epoch: shard.Current().Epoch + 1 + record.Epoch(random.IntN(300)), IsActive: flip()}
			for slot := range 3 {
				config.Replicas[slot], config.Witnesses[slot] =
					participants[random.IntN(len(participants))], participants[random.IntN(len(participants))]
			}
			config.Learners[index%3], config.NextOwner = participants[random.IntN(len(participants))],
				participants[random.IntN(len(participants))]
			shard = Shard{append(shard.Configs, config), shard.Current().Epoch}
		}
		m.Shards = append(m.Shards, shard)
		if random.IntN(4) == 0 {
			m.LossReports = append(m.LossReports, LossReport{
				record.ShardID(index), 7, record.Position{Epoch: 6, Index: random.Uint64()}, random.Int64(), flip(),
				flip(),
			})
		}
		if memberCount > 0 {
			m.Target.Shards = append(m.Target.Shards, Assignment{random.IntN(memberCount), random.IntN(memberCount)})
		}
	}
	if m.IsRestored {
		m.Origin = Origin{ClusterID: "source", TimeMs: 4, BackupTimeMs: 3, FirstEpoch: 5}
		for index := range uint64(shardCount) {
			m.Origin.LogEnds = append(m.Origin.LogEnds, record.Position{Epoch: 3, Index: 1000 * index})
			m.Origin.LossTimesMs = append(m.Origin.LossTimesMs, int64(index))
		}
	}
	return m
}

func TestEncodeRoundTrips(t *testing.T) {
	for seed := range uint64(100) {
		expected := generateMap(seed, int(seed*2), int(1+seed))
		if actual, err := Decode(Encode(expected)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed %d: got %+v, %v; expected %+v", seed, actual, err, expected)
		}
	}
}

func TestLargestMapFitsOneFrame(t *testing.T) {
	if size := len(Encode(generateMap(1, 1000, MaxShardCount))); size > wire.MaxPayloadBytes/2 {
		t.Errorf("the map has %d bytes, expected at most half a frame", size)
	}
}

func TestDecodeRejectsEveryDamagedByteAndTruncation(t *testing.T) {
	encoded := Encode(generateMap(1, 6, 8))
	for offset := range encoded {
		damaged := bytes.Clone(encoded)
		damaged[offset] ^= 0x10
		for _, input := range [][]byte{damaged, encoded[:offset]} {
			if _, err := Decode(input); err == nil {
				t.Fatalf("damage at offset %d was accepted", offset)
			}
		}
	}
}

func TestAppendingToDecodedConfigsLeavesOtherShardsIntact(t *testing.T) {
	expected := generateMap(2, 6, 50)
	actual, err := Decode(Encode(expected))
	if err != nil {
		t.Fatal(err)
	}
	for _, shard := range actual.Shards {
		_ = append(shard.Configs, Config{Epoch: 9999})
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Error("an append overwrote another shard's configurations")
	}
}

func TestShardHistory(t *testing.T) {
	shard := Shard{
		Configs: []Config{{Epoch: 2, IsActive: true}, {Epoch: 4, IsActive: true}, {Epoch: 5}}, DurableEpoch: 4,
	}
	if shard.Current().Epoch != 5 || shard.GetLastActive().Epoch != 4 ||
		!slices.Equal(shard.ListUnsuperseded(), shard.Configs[1:]) {
		t.Errorf("current %v, last active %v, unsuperseded %v",
			shard.Current(), shard.GetLastActive(), shard.ListUnsuperseded())
	}
	through := shard.GetCheckpointedPosition()
	if !through.IsAfter(record.Position{Epoch: 1, Index: 1 << 60}) ||
		!(record.Position{Epoch: 2, Index: 1}).IsAfter(through) {
		t.Errorf("GetCheckpointedPosition = %v, expected it to cover epoch 1 and nothing of epoch 2", through)
	}
}

// FuzzDecode mutates the body, because a mutation of the stored form only fails the checksum.
func FuzzDecode(f *testing.F) {
	for seed := range uint64(4) {
		compressed, _ := format.Open(Encode(generateMap(seed, 3, 3)))
		body, _ := decompressor.DecodeAll(compressed, nil)
		f.Add(body, uint8(1))
		f.Add(compressed, uint8(0))
	}
	f.Fuzz(func(t *testing.T, body []byte, version uint8) {
		_, _ = Decode(format.End(append(format.Begin(nil), body...), 0))
		first, err := decodeBody(&decoder{Decoder: codec.NewDecoder(body), version: 1 + version%format.Version})
		if err != nil {
			return
		}
		if second, err := Decode(Encode(first)); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("got %+v, %v; expected %+v", second, err, first)
		}
	})
}
