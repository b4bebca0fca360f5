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
	// probeObjectCount keys are in key order by chance in one of 720 unordered listings.
	probeObjectCount = 6

	absentKeyDescription   = "If-None-Match: * on an absent key"
	existingKeyDescription = "If-None-Match: * on an existing key"
)

// CheckRequirements returns an error unless the bucket enforces If-None-Match and If-Match on a PUT, without which a
// stale node could overwrite newer data, and lists new objects at once and in key order. It takes three round trips,
// the last of which deletes its objects.
func (s *Store) CheckRequirements(ctx context.Context) error {
	return s.CheckRequirementsWithCleanup(ctx, func(cleanUp func()) { cleanUp() })
}

// CheckRequirementsWithCleanup leaves the last round trip of a successful check to runCleanup, which need not wait.
func (s *Store) CheckRequirementsWithCleanup(ctx context.Context, runCleanup func(func())) error {
	ctx = bucket.WithPriority(ctx, bucket.PriorityMap)
	prefix := probePrefix + rand.Text()
	createdKeys := []string{prefix + "-create-refusing", prefix + "-accepting", prefix + "-swap-refusing"}
	absentKey := prefix + "-absent"
	for len(createdKeys) < probeObjectCount {
		createdKeys = append(createdKeys, fmt.Sprint(prefix, "-", len(createdKeys)))
	}
	err := s.probeRequirements(ctx, createdKeys, absentKey)
	if err != nil {
		err = fmt.Errorf("check the conditional writes and listings of %s: %w", s.url, err)
	}
	if errors.Is(err, errMisconfigured) && s.isVersioned.Load() {
		err = fmt.Errorf("%w; the bucket is versioned, which breaks conditional writes on Ceph RGW", err)
	}

	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	deleteKeys := func() error { return s.Delete(ctx, append(createdKeys, absentKey)) }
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

// probeRequirements uses separate keys, so that the requests of one round do not depend on each other's order.
func (s *Store) probeRequirements(ctx context.Context, createdKeys []string, absentKey string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	etags := make([]string, len(createdKeys))
	group, groupContext := errgroup.WithContext(ctx)
	for index, key := range createdKeys {
		group.Go(func() (err error) {
			etags[index], err = s.expectAccepted(groupContext, key, "", absentKeyDescription)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	wasBare := s.etagForm.Load() == bareETagForm
	group, groupContext = errgroup.WithContext(ctx)
	group.Go(func() error { return s.expectRefused(groupContext, createdKeys[0], "", existingKeyDescription) })
	group.Go(func() error { return s.expectMismatchesRefused(groupContext, createdKeys[2], absentKey) })
	group.Go(func() error {
		_, err := s.expectAccepted(groupContext, createdKeys[1], etags[1], "If-Match with the current ETag")
		return err
	})
	group.Go(func() error { return s.expectListed(groupContext, createdKeys) })
	err := group.Wait()
	if err == nil && !wasBare && s.etagForm.Load() == bareETagForm {
		// This store refuses every quoted ETag, so those refusals have shown nothing.
		return s.expectMismatchesRefused(ctx, createdKeys[2], absentKey)
	}
	return err
}

func (s *Store) expectMismatchesRefused(ctx context.Context, createdKey, absentKey string) error {
	group, ctx := errgroup.WithContext(ctx)
	for key, description := range map[string]string{
		createdKey: "an If-Match of another ETag", absentKey: "an If-Match on an absent key",
	} {
		group.Go(func() error { return s.expectRefused(ctx, key, bucket.UnmatchedETag, description) })
	}
	return group.Wait()
}

// expectListed relies on List to check the order.
func (s *Store) expectListed(ctx context.Context, keys []string) error {
	return retryTransient(ctx, func() error {
		objects, err := s.List(ctx, probePrefix)
		listing := bucket.NewListing(objects)
		for _, key := range keys {
			if _, isListed := listing[key]; err == nil && !isListed {
				return s.recordViolation("does not list key %q after its PUT", key)
			}
		}
		return err
	})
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
		return s.recordAcceptedPut(description)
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
