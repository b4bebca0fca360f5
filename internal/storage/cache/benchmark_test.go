package cache

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/storage/table"
)

func measureHeapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkCatalog gives a node of 16 GiB and 4 TB the tables of old data, with the index of each on disk.
func BenchmarkCatalog(b *testing.B) {
	for _, tableCount := range []int{100_000, 500_000} {
		claims, data := createLargeClaims(tableCount), make([]byte, 8<<20)
		c := newNullCache(b, Config{MemoryLimitBytes: 16 << 30 * 12 / 100, DiskLimitBytes: 4e12})
		var tables []*table.Info
		for _, claim := range claims {
			tables = append(tables, claim.Manifest.ListCurrentTables()...)
		}
		emptyBytes := measureHeapBytes()
		c.Update(0, claims, time.Minute)
		for _, info := range tables {
			index := c.AlignFetch(info, info.GetHotLocation().Cover(info.GetMetadataLocation()))
			c.WriteDisk(info, index, data[:index.StoredBytes])
		}
		catalogBytes := measureHeapBytes() - emptyBytes
		b.Run(fmt.Sprint(tableCount, "/update"), func(b *testing.B) {
			for b.Loop() {
				c.Update(0, nil, time.Minute)
				c.MeasureBacklogs()
				c.ListErasedIndexes()
			}
			b.ReportMetric(catalogBytes/float64(tableCount), "B/table")
		})
		b.Run(fmt.Sprint(tableCount, "/takeover"), func(b *testing.B) {
			for b.Loop() {
				claims[0].Role = RoleOwner + RoleSuccessor - claims[0].Role
				c.Update(0, claims[:1], time.Minute)
			}
		})
		b.Run(fmt.Sprint(tableCount, "/reserve"), func(b *testing.B) {
			for b.Loop() {
				info := tables[rand.IntN(len(tables))]
				c.RecordMiss(info, table.Location{StoredBytes: 1}, table.Location{}, nil)
				c.ReserveDownload(8<<20, LaneBackground)
			}
		})
		b.Run(fmt.Sprint(tableCount, "/read"), func(b *testing.B) {
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					info := tables[rand.IntN(len(tables))]
					if !c.HasOnDisk(info, info.GetMetadataLocation()) {
						b.Error("the metadata is not stored")
					}
					c.ReadDisk(b.Context(), info, table.Location{Offset: info.DataBytes, StoredBytes: 64})
				}
			})
		})
	}
}
