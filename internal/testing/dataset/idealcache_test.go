package dataset

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
)

const pageBytes = 4 << 10

type filePage struct {
	fileName string
	index    int64
}

// tracingFileSystem records the pages that are read.
type tracingFileSystem struct {
	cachetest.FileSystem
	pages map[filePage]bool
}

func (f *tracingFileSystem) ReadAt(name string, data []byte, offset int64) error {
	for index := offset / pageBytes; index*pageBytes < offset+int64(len(data)); index++ {
		f.pages[filePage{name, index}] = true
	}
	return f.FileSystem.ReadAt(name, data, offset)
}

func (f *tracingFileSystem) TryReadAt(name string, data []byte, offset int64) bool {
	return f.ReadAt(name, data, offset) == nil
}

// BenchmarkIdealCache estimates the bound of BenchmarkSmallDisk: the misses of a disk that knows each account's
// popularity, and holds the most probable pages. A read costs one GET for each table of which it lacks a page.
func BenchmarkIdealCache(b *testing.B) {
	const drawCount, samplesPerAccount, readCount = 2_000_000, 40, 50_000
	n, random := newCachedNode(b, memstore.New(), 0), rand.New(rand.NewPCG(1, 0))
	files := &tracingFileSystem{pages: map[filePage]bool{}}
	n.openCache(cache.Config{FileSystem: files, ChunkBytes: pageBytes})
	n.fillCache(0, math.MaxInt64)

	drawCounts, weights := make([]int, n.shape.CountAccounts()), map[filePage]float64{}
	for range drawCount {
		drawCounts[n.drawOwnAccount(random)]++
	}
	for index, count := range drawCounts {
		sampleCount := min(count, 1)*samplesPerAccount + count/samplesPerAccount
		for range sampleCount {
			files.pages = map[filePage]bool{}
			n.readAccount(uint32(index), drawRead, random)
			for page := range files.pages {
				weights[page] += float64(count) / float64(sampleCount)
			}
		}
	}
	pages := slices.SortedFunc(maps.Keys(weights), func(a, b filePage) int {
		return cmp.Compare(weights[b], weights[a])
	})
	for _, page := range pages[min(int(n.diskBytes/pageBytes), len(pages)):] {
		delete(weights, page)
	}

	getCount := 0
	for range readCount {
		files.pages = map[filePage]bool{}
		n.readAccount(n.drawOwnAccount(random), drawRead, random)
		missedFiles := map[string]bool{}
		for page := range files.pages {
			if weights[page] == 0 {
				missedFiles[page.fileName] = true
			}
		}
		getCount += len(missedFiles)
	}
	b.ReportMetric(100*float64(getCount)/readCount, "GETs/100")
}
