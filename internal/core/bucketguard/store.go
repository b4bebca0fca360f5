package bucketguard

import (
	"context"
	"errors"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

// GetStore returns the Store that the rest of the node must use. A map fault looks like an outage of
// its PUTs and DELETEs, which every job already outlasts.
func (g *Guard) GetStore() bucket.Store { return guardedStore{g.config.Store, g} }

var errStopping = errors.New("the node is stopping")

// StopJobs fails all later PUTs of checkpoints and background jobs.
func (g *Guard) StopJobs() { g.isStopping.Store(true) }

// HasJobPut reports whether a PUT is in flight that is neither the map's nor a flush.
func (g *Guard) HasJobPut() bool { return g.jobPutCount.Load() > 0 }

type guardedStore struct {
	bucket.Store
	guard *Guard
}

func (s guardedStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	s.guard.RequestCheck()
	return s.Store.Get(ctx, key, byteRange)
}

// Put lets flushes and this process's answers pass: they hold acknowledged writes, a clean stop waits for them, and
// no other cluster uses their keys.
func (s guardedStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	s.guard.RequestCheck()
	priority := bucket.GetPriority(ctx)
	if priority > bucket.PriorityFlush {
		s.guard.jobPutCount.Add(1)
		defer s.guard.jobPutCount.Add(-1)
	}
	if priority > bucket.PriorityRecovery && s.guard.isStopping.Load() {
		return "", errStopping
	}
	_, _, isSlot := logstream.ParseSlotKey(key)
	switch fault := s.guard.GetMapFault(); {
	case priority == bucket.PriorityFlush, key == logstream.GetAnswersKey(s.guard.config.Self):
	case fault != nil:
		return "", newTransientError(fault)
	case isSlot && logstream.IsSeal(len(data)), logstream.IsBoundKey(key) && expectedETag == "":
		// In an emptied bucket the seal would take the slot of a segment, and hide all that are restored.
		// A new bound would replace a higher one, so that collected segments would count as lost.
		if err := s.checkMap(ctx); err != nil {
			return "", err
		}
	}
	return s.Store.Put(ctx, key, data, expectedETag)
}

func (s guardedStore) Delete(ctx context.Context, keys []string) error {
	s.guard.RequestCheck()
	if fault := s.guard.storeFault.Load(); fault != nil {
		return newTransientError(fault)
	}
	if err := s.checkMap(ctx); err != nil {
		return err
	}
	return s.Store.Delete(ctx, keys)
}

// checkMap precedes the requests that could not be undone if they fell between a fault and the next check.
func (s guardedStore) checkMap(ctx context.Context) error {
	err := clustermap.Check(ctx, s.guard.client.WithMaxAttempts(1), s.guard.current.Load().Map)
	if fault, ok := errors.AsType[*record.Error](err); ok {
		return newTransientError(fault)
	}
	return err
}

// newTransientError drops the code of fault, which callers would take for a result about their own object.
func newTransientError(fault *record.Error) error { return errors.New(fault.Message) }
