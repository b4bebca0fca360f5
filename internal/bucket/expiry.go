package bucket

import (
	"context"
	"errors"
)

// StandInServerName is the Server header of the S3 stand-in, which ends a silent upload as soon as S3 does.
const StandInServerName = "qshard-bucket-server"

var (
	// ErrExpired reports that a PUT was refused, or not sent, because it has no valid expiry. It is transient, and
	// says nothing about earlier attempts.
	ErrExpired = errors.New("the PUT has expired; a read of the cluster map renews it")
	// ErrObsolete reports that the content of a PUT may no longer be stored. Client does not retry it.
	ErrObsolete = errors.New("the content of the PUT is obsolete")
)

// ExpiryFunc returns the Unix time in milliseconds, on the bucket's clock, after which the bucket must refuse a PUT
// that begins now. With 0 it never expires. Any goroutine may call it.
type ExpiryFunc func(context.Context) (expiryMs int64, err error)

type expiryKey struct{}

// WithExpiry returns a context whose PUTs expire.
func WithExpiry(ctx context.Context, getExpiry ExpiryFunc) context.Context {
	return context.WithValue(ctx, expiryKey{}, getExpiry)
}

// GetExpiry returns the expiry of a PUT of ctx. A Store calls it for each attempt. It sends no part of a body after
// that time, unless another call returns a later one.
func GetExpiry(ctx context.Context) (expiryMs int64, err error) {
	if getExpiry, ok := ctx.Value(expiryKey{}).(ExpiryFunc); ok {
		return getExpiry(ctx)
	}
	return 0, nil
}

// WithRenewingExpiry returns the context for a PUT of users' data. Each attempt gets the newest expiry of c, and
// fails with ErrObsolete unless isCurrent then holds. Any goroutine may call isCurrent.
func (c Client) WithRenewingExpiry(ctx context.Context, isCurrent func() bool) context.Context {
	if c.GetExpiry == nil {
		return ctx
	}
	return WithExpiry(ctx, func(ctx context.Context) (int64, error) {
		// In the other order, a pause between the two would give old content a new expiry.
		expiryMs, err := c.GetExpiry(ctx)
		if !isCurrent() {
			return 0, ErrObsolete
		}
		return expiryMs, err
	})
}

// WithFixedExpiry returns the context for a PUT of users' data that the caller has yet to show to be current.
func (c Client) WithFixedExpiry(ctx context.Context) context.Context {
	if c.GetExpiry == nil {
		return ctx
	}
	expiryMs, err := c.GetExpiry(ctx)
	return WithExpiry(ctx, func(context.Context) (int64, error) { return expiryMs, err })
}
