package reader

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// A progressSet takes progressDivisor of Limits.MemoryBytes, at progressOverheadBytes beside an entry's data.
	progressDivisor       = 16
	progressOverheadBytes = 512
	// An entry is dropped after one to two progressIntervals, so it outlasts the attempt after its own.
	progressInterval = record.MaxQueryTimeout
)

// progressID is a hash of all that an entry depends on. That includes the epoch, because a later owner can reuse the
// log indexes of lost writes.
type progressID [sha256.Size]byte

func newProgressID(format string, arguments ...any) progressID {
	return sha256.Sum256(fmt.Appendf(nil, format, arguments...))
}

type progressEntry[T any] struct {
	progress  T
	sizeBytes int64
	isOld     bool
}

// progressSet has what failed attempts leave to the repeats of their reads. It is safe for concurrent use.
type progressSet[T any] struct {
	mutex                 sync.Mutex
	entries               map[progressID]progressEntry[T]
	sizeBytes, limitBytes int64
}

func (s *progressSet[T]) find(id progressID) (_ T, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found, isFound := s.entries[id]
	return found.progress, isFound
}

// save keeps an entry that isBetter than next, since attempts may overlap. A full set keeps only next, so that no read
// is too large to finish.
func (s *progressSet[T]) save(id progressID, next T, dataBytes int, isBetter func(old *T) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	old, isFound := s.entries[id]
	if isFound && isBetter(&old.progress) {
		return
	}
	added := progressEntry[T]{progress: next, sizeBytes: int64(dataBytes) + progressOverheadBytes}
	if s.sizeBytes += added.sizeBytes - old.sizeBytes; s.entries == nil || s.sizeBytes > s.limitBytes {
		s.entries, s.sizeBytes = map[progressID]progressEntry[T]{}, added.sizeBytes
	}
	s.entries[id] = added
}

func (s *progressSet[T]) dropOldEntries() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.entries, func(_ progressID, entry progressEntry[T]) bool { return entry.isOld })
	s.sizeBytes = 0
	for id, entry := range s.entries {
		entry.isOld = true
		s.entries[id], s.sizeBytes = entry, s.sizeBytes+entry.sizeBytes
	}
}

// Tick drops the progress of reads that nobody has repeated. Only the event loop may call it.
func (p *Pool) Tick(now time.Duration) {
	if now >= p.dropProgressAt {
		p.dropProgressAt = now + progressInterval
		p.skippedRanges.dropOldEntries()
		p.versionScans.dropOldEntries()
		p.atomicParts.dropOldEntries()
	}
}
