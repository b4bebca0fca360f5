package clustermap

import (
	"runtime"
	"testing"
	"unsafe"

	"github.com/wuhollow/qshard/internal/format/record"
)

func measureLiveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestDecodedMapHoldsEachConfigOnce(t *testing.T) {
	const shardCount, configCount = 16384, 4
	m := generateMap(1, 4, shardCount)
	for index := range m.Shards {
		m.Shards[index] = Shard{Configs: make([]Config, configCount)}
		for number := range configCount {
			m.Shards[index].Configs[number] = Config{Epoch: record.Epoch(number + 1), IsActive: true}
		}
	}
	encoded := Encode(m)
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
