package reader

import (
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// prefetchRuns loads into the CPU cache what visitRuns reads of each run. That is a chain of about
// eight dependent misses a run, and each pass here takes one link of all the chains together.
func (s *Source) prefetchRuns(runs []manifest.Run, key *row.Key, keyHash *uint64) {
	runs = runs[:min(len(runs), cache.MaxPeekCount)]
	for _, run := range runs {
		prefetch.Load(run[0])
	}
	for _, run := range runs {
		prefetch.LoadBytes(run[0].First.Account, 1)
		prefetch.LoadBytes(run[0].Last.Account, 1)
	}
	keys := make([]cache.Key, 0, cache.MaxPeekCount)
	for _, run := range runs {
		if info := run.FindTable(key); info != nil {
			keys = append(keys, getMetadataKey(info))
		}
	}
	values := s.cache.Peek(keys)
	if keyHash == nil {
		prefetchSearches(values[:len(keys)])
		return
	}
	for _, value := range values {
		if metadata, isCached := value.(*table.Metadata); isCached {
			metadata.PrefetchFilter(*keyHash)
		}
	}
}

// prefetchBlocks does the same for the block of each non-empty span that a scan reads first.
func (s *Source) prefetchBlocks(spans []Span, isReverse bool) {
	keys := make([]cache.Key, 0, cache.MaxPeekCount)
	for _, span := range spans[:min(len(spans), cache.MaxPeekCount)] {
		keys = append(keys, span.getKey(span.getBlockIndex(0, isReverse)))
	}
	values := s.cache.Peek(keys)
	prefetchSearches(values[:len(keys)])
}

// prefetchSearches takes cached blocks or metadata, and nil for those that are not.
func prefetchSearches(values []any) {
	for depth := range table.PrefetchDepthCount {
		for _, value := range values {
			if searched, isCached := value.(interface{ Prefetch(table.PrefetchDepth) }); isCached {
				searched.Prefetch(depth)
			}
		}
	}
}
