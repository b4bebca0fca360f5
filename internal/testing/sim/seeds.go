package sim

import (
	"context"
	"iter"
	"runtime"
	"sync"
)

// ballastBytes is untouched memory for each worker, which makes collections rare. A seed's live heap
// varies from 1 to 20 MB, so with a high GOGC the runtime would keep releasing and faulting in pages.
const ballastBytes = 64 << 20

// maxLeadCount is how many seeds each worker may run ahead of a slow one.
const maxLeadCount = 32

// RunSeeds runs count seeds from firstSeed on, parallelism at a time, and yields their results in
// the order of the seeds. It raises the process's garbage collection target meanwhile.
func RunSeeds(firstSeed, count uint64, parallelism int) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		defer runtime.KeepAlive(make([]byte, parallelism*ballastBytes))
		ctx, stop := context.WithCancel(context.Background())
		slots := make(chan struct{}, parallelism)
		pending := make(chan chan Result, parallelism*maxLeadCount)
		var workers sync.WaitGroup
		defer workers.Wait()
		defer stop()
		workers.Go(func() {
			defer close(pending)
			for offset := range count {
				result := make(chan Result, 1)
				slots <- struct{}{}
				if ctx.Err() != nil {
					return
				}
				select {
				case <-ctx.Done():
					return
				case pending <- result:
				}
				workers.Go(func() {
					result <- RunSeed(firstSeed+offset, nil)
					<-slots
				})
			}
		})
		for result := range pending {
			if !yield(<-result) {
				return
			}
		}
	}
}
