package storage

import (
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// ApplyWithCRCDigest applies an EntryWrite as an owner did before cluster version 4.
func (s *Shard) ApplyWithCRCDigest(entry record.Entry) {
	write := entry.Write()
	request := dedupe.DescribeWrite(entry.Position(), &write)
	request.Outcome.Digest = write.Digest()
	s.addWrite(entry, entry.Position(), &request, &write)
}

// CommitEdit queues a job without tables, so that a test can imitate a bug.
func (s *Shard) CommitEdit(edit func(*manifest.Manifest), finish func(error)) {
	s.enqueueEdit(func(next *manifest.Manifest) bool {
		edit(next)
		return true
	}, finish)
}

// GetPinnedBytes returns the size of the retired memtables that snapshots keep.
func (e *Engine) GetPinnedBytes() int64 { return e.reads.GetPinnedBytes() }
