package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
)

// The probe of the store takes two round trips, and a restart on a slow bucket has time for one. A node therefore
// starts once the store has refused to create an existing object, and until the whole probe has passed it relies on
// nothing else. See journal/bugs/slow-puts-three-restarts.md.

// probeWaitTimeout bounds each call, as bucket.Store requires.
const probeWaitTimeout = 10 * time.Second

var errProbePending = errors.New("the bucket has not passed the probe of its conditional writes and listings yet")

// probedStore delays replacements, deletions and the results of listings until probePassed is closed.
type probedStore struct {
	bucket.Store
	probePassed chan struct{}
}

func (s probedStore) waitForProbe(ctx context.Context) error {
	select {
	case <-s.probePassed:
		return nil
	default:
	}
	select {
	case <-s.probePassed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(probeWaitTimeout):
		return errProbePending
	}
}

func (s probedStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	if expectedETag != "" {
		if err := s.waitForProbe(ctx); err != nil {
			return "", err
		}
	}
	return s.Store.Put(ctx, key, data, expectedETag)
}

func (s probedStore) List(ctx context.Context, prefix string) ([]bucket.ObjectInfo, error) {
	objects, err := s.Store.List(ctx, prefix)
	if err == nil {
		err = s.waitForProbe(ctx)
	}
	if err != nil {
		return nil, err
	}
	return objects, nil
}

func (s probedStore) Delete(ctx context.Context, keys []string) error {
	if err := s.waitForProbe(ctx); err != nil {
		return err
	}
	return s.Store.Delete(ctx, keys)
}

// storeProbe is the first probe of a process, which can outlast its start.
type storeProbe struct {
	store probedStore
	// failure is done, with the error as its cause, once the probe has failed.
	failure    context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
}

func startStoreProbe(store *s3store.Store) *storeProbe {
	p := &storeProbe{store: probedStore{store, make(chan struct{})}}
	p.failure, p.cancel = context.WithCancelCause(context.Background())
	p.goroutines.Go(func() {
		if err := store.CheckRequirementsWithCleanup(p.failure, p.goroutines.Go); err != nil {
			p.cancel(err)
		} else {
			close(p.store.probePassed)
		}
	})
	return p
}

func (p *storeProbe) wait(ctx context.Context) error {
	select {
	case <-p.store.probePassed:
		return nil
	case <-p.failure.Done():
		return context.Cause(p.failure)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waitForRefusal returns once isRefused has returned true or the probe has ended, whichever is first. The PUT of
// isRefused has a key that all nodes share, so a store may admit only one of them a second.
func (p *storeProbe) waitForRefusal(ctx context.Context, isRefused func(context.Context) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	p.goroutines.Go(func() {
		result <- p.wait(ctx)
		cancel()
	})
	if isRefused(ctx) {
		return nil
	}
	return <-result
}

// stop returns once the probe has deleted its objects.
func (p *storeProbe) stop() {
	p.cancel(nil)
	p.goroutines.Wait()
}

// watchStore ends the process if the store fails its first probe. It repeats one that had no answer, because the node
// may hold unflushed writes by now.
func (n *node) watchStore(ctx context.Context) func() {
	if err := n.probe.wait(ctx); err != nil {
		for ; err != nil; err = n.store.CheckRequirements(ctx) {
			if ctx.Err() != nil {
				return nil
			} else if s3store.IsMisconfigured(err) {
				return func() { n.exit(err) }
			}
			n.config.Logger.Warn("probing the bucket failed", "error", err)
		}
		close(n.probe.store.probePassed)
	}
	n.store.WatchRequirements(ctx, bucket.RepairCheckInterval)
	return nil
}
