package sim

import (
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
)

// ballastBytes is untouched memory for each worker, which makes collections rare. A seed's live heap
// varies from 1 to 20 MB, so with a high GOGC the runtime would keep releasing and faulting in pages.
const ballastBytes = 64 << 20

// RunSeeds runs count seeds from firstSeed on, parallelism at a time, and yields their results in
// any order. It raises the process's garbage collection target meanwhile.
func RunSeeds(firstSeed, count uint64, parallelism int) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		defer runtime.KeepAlive(make([]byte, parallelism*ballastBytes))
		var startedCount atomic.Uint64
		var workers sync.WaitGroup
		results := make(chan Result)
		for range parallelism {
			workers.Go(func() {
				for offset := startedCount.Add(1) - 1; offset < count; offset = startedCount.Add(1) - 1 {
					results <- RunSeed(firstSeed+offset, nil)
				}
			})
		}
		go func() {
			workers.Wait()
			close(results)
		}()
		shouldContinue := true
		for result := range results {
			shouldContinue = shouldContinue && yield(result)
			if !shouldContinue {
				startedCount.Store(count)
			}
		}
	}
}
