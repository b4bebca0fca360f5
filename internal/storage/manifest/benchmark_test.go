package manifest

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// newLargeManifest has tableCount tables with AT Protocol keys, and 72 hours of checkpoints at 6 minutes.
func newLargeManifest(tableCount int, tableBytes int64) *Manifest {
	newInfo := func(number int) *table.Info {
		newKey := func(index int) row.Key {
			return row.Key{
				Account: fmt.Appendf(nil, "did:plc:%024d", index), Collection: []byte("app.bsky.feed.post"),
				Name: []byte("3kabcdefghi2z"),
			}
		}
		return &table.Info{
			ID: table.ID{Epoch: 100, Number: uint64(number)}, First: newKey(2 * number), Last: newKey(2*number + 1),
			DataBytes: tableBytes, MetadataBytes: tableBytes / 100,
			RootBytes: 1000, RowCount: tableBytes / 100, MaxIndex: 1 << 30,
		}
	}
	m := &Manifest{Runs: []Run{nil}}
	for number := range tableCount {
		m.Runs[0] = append(m.Runs[0], newInfo(number))
	}
	for number := range 720 {
		m.History.Append(Interval{EndIndex: uint64(number + 1), Runs: []Run{{newInfo(tableCount + number)}}})
	}
	return m
}

func measureHeapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkLargeManifest reports the stored and decoded size, and times a pass that a commit makes twice on
// the event loop.
func BenchmarkLargeManifest(b *testing.B) {
	for _, tableMiB := range []int64{16, 64} {
		for _, shardMB := range []int64{500, 10_000, 500_000} {
			b.Run(fmt.Sprintf("%dMB_in_%dMiB_tables", shardMB, tableMiB), func(b *testing.B) {
				encoded := newLargeManifest(int(shardMB*1e6/(tableMiB<<20)), tableMiB<<20).Encode()
				heapBytes := measureHeapBytes()
				m, err := Decode(0, bucket.Object{Data: encoded})
				if err != nil {
					b.Fatal(err)
				}
				heapBytes = measureHeapBytes() - heapBytes + float64(len(encoded))
				for b.Loop() {
					m.ComputeTotals()
				}
				b.ReportMetric(float64(len(encoded))/1000, "stored-kB")
				b.ReportMetric(heapBytes/1000, "memory-kB")
			})
		}
	}
}
