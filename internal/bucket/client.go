package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wuhollow/qshard/internal/task"
)

const (
	initialRetryDelay = 40 * time.Millisecond
	maxRetryDelay     = 500 * time.Millisecond
)

// ErrArchived reports that an object cannot be read before an operator restores it. Client does not retry it.
var ErrArchived = errors.New("the object is in an archive storage class; restore it, " +
	"and exempt this prefix from the lifecycle rule or tiering that archived it")

// Client retries the transient failures of a Store.
type Client struct {
	Store   Store
	Runtime task.Runtime
	// MaxAttempts bounds the attempts of each request. With 0, a call ends only with a definite
	// result or with its context.
	MaxAttempts int
	// GetExpiry, unless nil, makes the PUTs of users' data expire. See WithRenewingExpiry.
	GetExpiry ExpiryFunc
}

// WithMaxAttempts returns a copy of c with another bound on attempts.
func (c Client) WithMaxAttempts(maxAttempts int) Client {
	c.MaxAttempts = maxAttempts
	return c
}

// ConflictError reports that a conditional write found other content. The write can no longer
// be applied over Current, but it may have been applied earlier and then replaced.
type ConflictError struct {
	Key string
	// Current is the zero Object if the key is absent.
	Current Object
}

func (e *ConflictError) Error() string { return "object " + e.Key + " was changed by another writer" }

// retry calls attempt until it reports a definite result.
func (c Client) retry(ctx context.Context, operation, key string, attempt func() (isDefinite bool, err error)) error {
	growDelay := func(delay time.Duration) time.Duration { return min(2*delay, maxRetryDelay) }
	for attemptCount, delay := 1, initialRetryDelay; ; attemptCount, delay = attemptCount+1, growDelay(delay) {
		isDefinite, err := attempt()
		if isDefinite || err == nil {
			return err
		}
		isFinal := attemptCount == c.MaxAttempts || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrArchived) ||
			errors.Is(err, ErrObsolete)
		if isFinal || c.Runtime.Sleep(ctx, c.Runtime.Jitter(delay)) != nil {
			return fmt.Errorf("%s %s: %w", operation, key, err)
		}
	}
}

// Get reads byteRange of an object.
func (c Client) Get(ctx context.Context, key string, byteRange Range) (object Object, err error) {
	err = c.retry(ctx, "GET", key, func() (bool, error) {
		object, err = c.Store.Get(ctx, key, byteRange)
		return errors.Is(err, ErrNotFound), err
	})
	return object, err
}

// List returns all objects under prefix in key order.
func (c Client) List(ctx context.Context, prefix string) (objects []ObjectInfo, err error) {
	err = c.retry(ctx, "LIST", prefix, func() (bool, error) {
		objects, err = c.Store.List(ctx, prefix)
		return false, err
	})
	return objects, err
}

// Delete removes objects.
func (c Client) Delete(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	return c.retry(ctx, "DELETE", keys[0], func() (bool, error) { return false, c.Store.Delete(ctx, keys) })
}

// Create writes an object that must not exist. See Swap.
func (c Client) Create(ctx context.Context, key string, data []byte) error {
	_, err := c.Swap(ctx, key, data, "")
	return err
}

// Swap writes data over the version expectedETag, or over no object if that is empty. A failed
// condition is resolved by reading the object back, because an attempt whose reply was lost fails
// the condition of its own retry. Swap returns a *ConflictError if the object has other content.
// After any other error the write may still be applied.
//
// Successive versions of a key must differ in content, because an ETag is a digest.
func (c Client) Swap(ctx context.Context, key string, data []byte, expectedETag string) (etag string, err error) {
	err = c.retry(ctx, "PUT", key, func() (bool, error) {
		// The Store checks this too, but a request that is never sent says nothing about the bucket's health.
		if _, err := GetExpiry(ctx); err != nil {
			return false, err
		}
		etag, err = c.Store.Put(ctx, key, data, expectedETag)
		if !errors.Is(err, ErrPreconditionFailed) {
			return false, err
		}
		current, getErr := c.Store.Get(ctx, key, Range{})
		switch {
		case getErr != nil && !errors.Is(getErr, ErrNotFound):
			return false, getErr
		case getErr == nil && bytes.Equal(current.Data, data):
			etag = current.ETag
			return true, nil
		case current.ETag == expectedETag:
			return false, err
		}
		return true, &ConflictError{Key: key, Current: current}
	})
	return etag, err
}
