package httpapi

import (
	"context"
	"errors"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
)

// defaultAccountWait is below the idle timeout of common proxies.
const defaultAccountWait = 30 * time.Second

func (x *exchange) parseWait() (after client.Revision, wait time.Duration, err error) {
	if x.query.Has("after") {
		if after, err = jsonl.ConvertRevision(new(x.query.Get("after"))); err != nil {
			return "", 0, err
		}
	}
	if !x.query.Has("wait") {
		return after, defaultAccountWait, nil
	}
	wait, err = parseWaitDuration(x.query.Get("wait"))
	return after, wait, err
}

// parseWaitDuration limits its result to maxRequestTimeout.
func parseWaitDuration(text string) (time.Duration, error) {
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 {
		return 0, newInvalidArgumentError("wait is %.64q, expected a duration such as 500ms or 10s", text)
	}
	return min(wait, maxRequestTimeout), nil
}

// endAtShutdown keeps a long poll from delaying the node's stop.
func (s *server) endAtShutdown(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stopWatching := context.AfterFunc(s.lifetime, cancel)
	return ctx, func() {
		stopWatching()
		cancel()
	}
}

// waitForAccount is refused when the shutdown begins. The present revision would say that the wait has passed.
func (s *server) waitForAccount(x *exchange) error {
	after, wait, err := x.parseWait()
	if err != nil {
		return err
	}
	if !s.waitSlots.TryAcquire(1) {
		return x.newRefusal(record.CodeUnavailable,
			"%d requests wait on this node, which is the limit for its --memory-limit and open files", s.waitSlots.size)
	}
	defer s.waitSlots.Release(1)
	ctx, cancel := context.WithTimeout(x.getContext(), wait+x.timeout)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	revision, err := s.Client.WaitForAccount(ctx, x.account, after, wait)
	if errors.Is(err, context.Canceled) && s.lifetime.Err() != nil {
		return record.Errorf(record.CodeUnavailable, "this node is stopping; repeat the request on another")
	}
	return x.replyWithRevision(revision, err)
}
