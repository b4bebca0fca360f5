package storage

import "github.com/wuhollow/qshard/internal/storage/manifest"

// CommitEdit queues a job without tables, so that a test can imitate a bug.
func (s *Shard) CommitEdit(edit func(*manifest.Manifest), finish func(error)) {
	s.enqueueEdit(func(next *manifest.Manifest) bool {
		edit(next)
		return true
	}, finish)
}
