package s3store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	probePrefix = "probe/"
	// probeTimeout bounds the retries of transient errors.
	probeTimeout    = 30 * time.Second
	probeRetryDelay = 200 * time.Millisecond
	cleanupTimeout  = 5 * time.Second
)

// CheckConditions returns an error unless the bucket enforces If-None-Match and If-Match on a PUT,
// without which a stale node could overwrite newer data. It takes three round trips, the last of
// which deletes its objects.
func (s *Store) CheckConditions(ctx context.Context) error {
	return s.CheckConditionsWithCleanup(ctx, func(cleanUp func()) { cleanUp() })
}

// CheckConditionsWithCleanup leaves the last round trip of a successful check to runCleanup, which need not wait.
func (s *Store) CheckConditionsWithCleanup(ctx context.Context, runCleanup func(func())) error {
	ctx = bucket.WithPriority(ctx, bucket.PriorityMap)
	prefix := probePrefix + rand.Text()
	keys := probeKeys{refusing: prefix + "-refusing", accepting: prefix + "-accepting", absent: prefix + "-absent"}
	err := s.probeConditions(ctx, keys)

	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	deleteKeys := func() error { return s.Delete(ctx, []string{keys.refusing, keys.accepting, keys.absent}) }
	if err != nil {
		defer cancel()
		_ = deleteKeys() // The cause of err probably fails this too.
		return err
	}
	runCleanup(func() {
		defer cancel()
		if err := retryTransient(ctx, deleteKeys); err != nil {
			s.logger.Warn("could not delete the objects of the bucket probe", "prefix", prefix, "error", err)
		}
	})
	return nil
}

// probeKeys are separate so that the requests of one round do not depend on each other's order.
type probeKeys struct{ refusing, accepting, absent string }

func (s *Store) probeConditions(ctx context.Context, keys probeKeys) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if _, err := s.expectAccepted(ctx, keys.refusing, "", "If-None-Match: * on an absent key"); err != nil {
			return err
		}
		group.Go(func() error { return s.expectRefused(ctx, keys.refusing, "", "If-None-Match: * on an existing key") })
		return s.expectRefused(ctx, keys.refusing, bucket.UnmatchedETag, "If-Match with another ETag")
	})
	group.Go(func() error {
		etag, err := s.expectAccepted(ctx, keys.accepting, "", "If-None-Match: * on an absent key")
		if err == nil {
			_, err = s.expectAccepted(ctx, keys.accepting, etag, "If-Match with the current ETag")
		}
		return err
	})
	group.Go(func() error {
		return s.expectRefused(ctx, keys.absent, bucket.UnmatchedETag, "If-Match on an absent key")
	})
	if err := group.Wait(); err != nil {
		return fmt.Errorf("check the conditional writes of %s: %w", s.url, err)
	}
	return nil
}

func (s *Store) expectAccepted(ctx context.Context, key, expectedETag, description string) (etag string, err error) {
	client := bucket.Client{Store: s, MaxAttempts: 1, Runtime: task.Goroutines{}}
	data := []byte(rand.Text())
	err = retryTransient(ctx, func() error {
		etag, err = client.Swap(ctx, key, data, expectedETag)
		return err
	})
	if errors.Is(err, bucket.ErrPreconditionFailed) {
		return "", fmt.Errorf("%w: it refused a PUT with %s", errMisconfigured, description)
	}
	return etag, err
}

func (s *Store) expectRefused(ctx context.Context, key, expectedETag, description string) error {
	err := retryTransient(ctx, func() error {
		_, err := s.Put(ctx, key, []byte(rand.Text()), expectedETag)
		return err
	})
	switch {
	case err == nil:
		return fmt.Errorf("%w: it accepted a PUT with %s, so a stale node could overwrite newer data",
			errMisconfigured, description)
	case errors.Is(err, bucket.ErrPreconditionFailed):
		return nil
	}
	return err
}

// retryTransient differs from bucket.Client in stopping at an error that needs an operator.
func retryTransient(ctx context.Context, attempt func() error) error {
	var previousErr error
	for {
		err := attempt()
		if isDefinite(err) || errors.Is(err, errMisconfigured) {
			return err
		}
		if (task.Goroutines{}).Sleep(ctx, task.Goroutines{}.Jitter(probeRetryDelay)) != nil {
			return errors.Join(err, previousErr)
		}
		previousErr = err
	}
}
