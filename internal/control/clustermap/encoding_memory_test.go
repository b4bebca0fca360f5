package clustermap

import (
	"runtime"
	"testing"
	"unsafe"

	"github.com/wuhollow/qshard/internal/format/record"
)

func measureLiveBytes() int64 {
	var stats runtime.MemStats
	// A pooled compressor outlasts one collection.
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// generateMapWithHistories gives each shard configCount configurations, in historyCount distinct sequences.
func generateMapWithHistories(shardCount, configCount, historyCount int) *Map {
	m := generateMap(1, 4, shardCount)
	for index := range m.Shards {
		m.Shards[index] = Shard{Configs: make([]Config, configCount)}
		for number := range configCount {
			epoch := record.Epoch(index%historyCount + number + 1)
			m.Shards[index].Configs[number] = Config{Epoch: epoch, IsActive: true}
		}
	}
	return m
}

func TestDecodedMapHoldsEachConfigOnce(t *testing.T) {
	const shardCount, configCount = 16384, 4
	encoded := Encode(generateMapWithHistories(shardCount, configCount, shardCount))
	startBytes := measureLiveBytes()
	decoded, err := Decode(encoded)
	if err != nil {
		t.Fatal(err)
	}
	const neededBytes = shardCount * int64(configCount*unsafe.Sizeof(Config{})+unsafe.Sizeof(Shard{}))
	if heldBytes := measureLiveBytes() - startBytes; heldBytes > neededBytes*5/4 {
		t.Errorf("the map holds %d bytes, expected about %d", heldBytes, neededBytes)
	}
	runtime.KeepAlive(decoded)
	runtime.KeepAlive(encoded)
}

// The swaps, polls and checks of two failovers hold their maps at the same time.
func TestMapsInFlightFitSmallestNode(t *testing.T) {
	const shardCount, configCount, historyCount, mapCount, limitBytes = 4096, 6, 200, 12, 6 << 20
	base := generateMapWithHistories(shardCount, 1, 1)
	next := generateMapWithHistories(shardCount, configCount, historyCount)
	encoded, delta := Encode(next), EncodeDelta(base, next)
	for name, decodeMap := range map[string]func() (*Map, error){
		"Decode":     func() (*Map, error) { return Decode(encoded) },
		"ApplyDelta": func() (*Map, error) { return ApplyDelta(base, delta) },
	} {
		held := make([]*Map, mapCount)
		for index := range held {
			var err error
			if held[index], err = decodeMap(); err != nil {
				t.Fatal(err)
			}
		}
		// Measuring the release excludes the allocations of earlier steps.
		liveBytes := measureLiveBytes()
		runtime.KeepAlive(held)
		clear(held)
		if heldBytes := liveBytes - measureLiveBytes(); heldBytes > limitBytes {
			t.Errorf("%d results of %s hold %d bytes, expected at most %d", mapCount, name, heldBytes, limitBytes)
		}
	}
}
