package aged

import (
	"context"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench/httpclient"
)

// httpConnectionCount is what all clients together open to a node, whose limit is 2,048 with 1 GiB. A request holds
// one while it waits for the bucket, so a cold start needs many. Further ones queue, like those of the Go client.
const httpConnectionCount = 2000

// Caller is the part of client.Client that carries the load.
type Caller interface {
	Write(ctx context.Context, write client.Write) (client.Revision, error)
	Get(ctx context.Context, account, collection, key string) (client.Record, error)
	List(ctx context.Context, account, collection string, options client.ListOptions) (client.Page, error)
	Close() error
}

func (l *Load) openClients(ctx context.Context) (err error) {
	if l.config.OtherSystem != nil {
		l.callers = []Caller{l.config.OtherSystem}
		return nil
	}
	if l.client, err = client.New(l.config.Client); err != nil {
		return err
	}
	if l.callers, err = l.openCallers(ctx, max(l.config.ClientCount, 1)); err != nil {
		return err
	}
	l.hotCallers, err = l.openCallers(ctx, l.config.HotClientCount)
	return err
}

// openCallers also returns the callers that precede an error.
func (l *Load) openCallers(ctx context.Context, count uint) (callers []Caller, _ error) {
	for range count {
		opened, err := l.openCaller(ctx)
		if err != nil {
			return callers, err
		}
		callers = append(callers, opened)
	}
	return callers, nil
}

func (l *Load) openCaller(ctx context.Context) (Caller, error) {
	if !l.config.HTTP {
		return client.New(l.config.Client)
	}
	overHTTP, err := httpclient.NewPooled(l.config.Client, httpclient.PoolOptions{
		ConnectionCount: max(httpConnectionCount/int(max(l.config.ClientCount, 1)+l.config.HotClientCount), 1),
		MaxWait:         requestTimeout / 2,
	})
	if err != nil {
		return nil, err
	}
	if l.config.AnyNode {
		return retryingCaller{overHTTP}, nil
	}
	return retryingCaller{overHTTP}, overHTTP.RouteToOwners(ctx)
}

// Close requires that no phase runs.
func (l *Load) Close() (err error) {
	for _, opened := range slices.Concat(l.callers, l.hotCallers) {
		err = errors.Join(err, opened.Close())
	}
	if l.client != nil {
		err = errors.Join(err, l.client.Close())
	}
	return err
}
