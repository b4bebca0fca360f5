package aged

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

const retryDelay = 20 * time.Millisecond

// retryingCaller gives HTTP the retries that an application needs to outlast a node's death. An overload still fails.
type retryingCaller struct{ Caller }

func callWithRetries[T any](ctx context.Context, isWrite bool, call func() (T, error)) (T, error) {
	for mayBeApplied := false; ; {
		result, err := call()
		_, isNetworkError := errors.AsType[net.Error](err)
		if isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = record.Errorf(record.CodeOutcomeUnknown, "%v", err)
		}
		isUnknown := errors.Is(err, client.ErrOutcomeUnknown)
		mayBeApplied = mayBeApplied || isWrite && isUnknown
		if (isUnknown || errors.Is(err, client.ErrUnavailable)) && testcluster.SleepFor(ctx, retryDelay) {
			continue
		}
		if mayBeApplied && isFailure(err) {
			err = record.Errorf(record.CodeOutcomeUnknown, "%v", err)
		}
		return result, err
	}
}

func (c retryingCaller) Write(ctx context.Context, write client.Write) (client.Revision, error) {
	write.ID = client.NewRequestID()
	return callWithRetries(ctx, true, func() (client.Revision, error) { return c.Caller.Write(ctx, write) })
}

func (c retryingCaller) Get(ctx context.Context, account, collection, key string) (client.Record, error) {
	return callWithRetries(ctx, false, func() (client.Record, error) {
		return c.Caller.Get(ctx, account, collection, key)
	})
}

func (c retryingCaller) List(
	ctx context.Context, account, collection string, options client.ListOptions,
) (client.Page, error) {
	return callWithRetries(ctx, false, func() (client.Page, error) {
		return c.Caller.List(ctx, account, collection, options)
	})
}
