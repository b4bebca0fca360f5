package admission

import (
	"fmt"
	"testing"
	"time"
)

func TestFloodOfStalledShardLeavesMemoryForLightAccount(t *testing.T) {
	for _, floodBytes := range []int{100, 32 << 10, 500_000} {
		var c Controller
		var shard Shard
		load := Load{
			Buffer: Memory{FreeBytes: 1 << 30}, Memtables: Memory{FreeBytes: 2 << 20, ReserveBytes: 1 << 20},
			IsStalled: true,
		}
		for now := time.Duration(0); now < 90*time.Second; now += 50 * time.Millisecond {
			admitWrite := func(account string, sizeBytes int) bool {
				isAdmitted := beginTestRequest(&c, &shard, account, now).AdmitWrite(sizeBytes, &load) == nil
				if isAdmitted {
					load.Memtables.FreeBytes -= int64(sizeBytes)
				}
				return isAdmitted
			}
			for index := range 50 {
				admitWrite(fmt.Sprint("flood", index), floodBytes)
			}
			if now%time.Second == 0 && !admitWrite("light", 100) {
				t.Fatalf("beside writes of %d bytes, the light account was refused after %v", floodBytes, now)
			}
		}
	}
}
