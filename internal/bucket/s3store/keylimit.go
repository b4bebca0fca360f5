package s3store

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
)

// R2 and GCS allow one write a second to a key, and answer 429 beyond that, with varying error codes. Other stores use
// that status for a limit of the whole bucket. So a 429 is attributed to the key if the key has other writes.
// See journal/bugs/per-key-write-limit.md.

// errKeyThrottled counts no request, and so limits no other key. A bucket's limit also shows in other requests.
var errKeyThrottled = &throttledError{}

// keyWriteInterval is the longest that a lookup can save.
const keyWriteInterval = time.Second

// hasLostCreation reports whether the object of a throttled creation exists, so that the condition cannot hold. All new
// owners create the seal of a dead stream, and would otherwise learn of it one a second. Only maps and recoveries
// compete in that way. A probe needs the store's own refusal.
func (s *Store) hasLostCreation(ctx context.Context, key string) bool {
	priority := bucket.GetPriority(ctx)
	if priority != bucket.PriorityMap && priority != bucket.PriorityRecovery || strings.HasPrefix(key, probePrefix) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, keyWriteInterval)
	defer cancel()
	_, err := s.Get(ctx, key, bucket.Range{Length: 1})
	return err == nil
}

// pendingPuts has the keys that this process is writing. The zero value is ready for use.
type pendingPuts struct {
	mutex sync.Mutex
	byKey map[string]*keyPuts
}

type keyPuts struct {
	callCount, attemptCount int
	// hasOverlapped stays set while any call remains, because the one that has won ends first.
	hasOverlapped bool
}

// addCounts adds to the pending calls and attempts of key. An attempt lies within its call.
func (p *pendingPuts) addCounts(key string, callCount, attemptCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byKey == nil {
		p.byKey = map[string]*keyPuts{}
	}
	puts := p.byKey[key]
	if puts == nil {
		puts = new(keyPuts)
		p.byKey[key] = puts
	}
	puts.callCount, puts.attemptCount = puts.callCount+callCount, puts.attemptCount+attemptCount
	puts.hasOverlapped = puts.hasOverlapped || max(puts.callCount, puts.attemptCount) > 1
	if puts.callCount == 0 {
		delete(p.byKey, key)
	}
}

// hasOtherWrites reports whether a pending PUT replaces an object, is a probe, or has had a concurrent duplicate.
func (p *pendingPuts) hasOtherWrites(key, expectedETag string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return expectedETag != "" || strings.HasPrefix(key, probePrefix) || p.byKey[key].hasOverlapped
}
