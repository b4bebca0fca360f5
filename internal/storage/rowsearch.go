package storage

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/compaction"
)

// maxRetainedSearchCount bounds rowSearches.empty.
const maxRetainedSearchCount = 8

// rowSearches lets the checks of one erasure share a compaction.RowSearch. That of a large account, which was written
// again after its deletion, can outlast the timeout of any one check.
type rowSearches struct {
	waiters map[rowSearchKey][]func(isFound bool, err error)
	// empty has the last searches that found no row, the oldest first. No later write can change that result.
	empty []rowSearchKey
}

type rowSearchKey struct {
	// accountDigest stands for the name, which must not outlive the erasure.
	accountDigest [sha256.Size]byte
	deletion      record.Position
}

// findUnerasedRow tells done whether a table has a row of account that is not after deletion. It needs the manifest.
func (s *Shard) findUnerasedRow(account []byte, deletion record.Position, done func(isFound bool, err error)) {
	e, m, searches := s.engine, s.manifest, &s.erasures.searches
	key := rowSearchKey{sha256.Sum256(account), deletion}
	if slices.Contains(searches.empty, key) {
		done(false, nil)
		return
	}
	if searches.waiters == nil {
		searches.waiters = map[rowSearchKey][]func(bool, error){}
	}
	searches.waiters[key] = append(searches.waiters[key], done)
	if len(searches.waiters[key]) > 1 {
		return
	}
	search := compaction.RowSearch{Account: account, Deletion: deletion, ErasedIndex: s.GetErasedIndex()}
	e.executor.Spawn(func(ctx context.Context) func() {
		isFound, err := search.FindRow(e.newBackgroundSource(ctx, bucket.PriorityRead), m)
		return func() {
			s.explainFailure(err, func(err error) { searches.finishSearch(key, isFound, err) })
		}
	})
}

func (r *rowSearches) finishSearch(key rowSearchKey, isFound bool, err error) {
	waiters := r.waiters[key]
	delete(r.waiters, key)
	if !isFound && err == nil {
		r.empty = append(r.empty[max(len(r.empty)+1-maxRetainedSearchCount, 0):], key)
	}
	for _, done := range waiters {
		done(isFound, err)
	}
}
