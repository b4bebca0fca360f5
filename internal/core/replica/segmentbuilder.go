package replica

import (
	"sort"

	"github.com/wuhollow/qshard/internal/core/logstream"
)

// flushedOwner is an owner whose entries through index are in a segment.
type flushedOwner struct {
	*owner
	index uint64
}

// segmentBuilder collects the content of one segment.
type segmentBuilder struct {
	logstream.Batch
	owners        []flushedOwner
	followedBytes int64
}

// addEntries takes the unsubmitted entries of s through endIndex, or until the segment has targetBytes.
func (b *segmentBuilder) addEntries(s *shard, endIndex uint64, targetBytes int64) {
	afterIndex := s.submittedIndex
	s.submittedIndex += 1 + uint64(sort.Search(int(endIndex-afterIndex-1), func(offset int) bool {
		return b.SizeBytes+s.log.CountBytes(afterIndex, afterIndex+1+uint64(offset)) >= targetBytes
	}))
	s.log.ShareEntries()
	b.Fragments = append(b.Fragments, logstream.ShardFragment{
		Shard: s.id, Fragment: s.log.GetFragment(afterIndex, s.submittedIndex),
	})
	b.DurablePoints = append(b.DurablePoints, s.durable)
	sizeBytes := s.log.CountBytes(afterIndex, s.submittedIndex)
	b.SizeBytes += sizeBytes
	if s.owner != nil {
		b.owners = append(b.owners, flushedOwner{s.owner, s.submittedIndex})
	} else {
		b.followedBytes += sizeBytes
	}
}
