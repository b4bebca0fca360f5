package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench/httpclient"
)

// target is the part of client.Client that carries the load.
type target interface {
	Getter
	Write(ctx context.Context, write client.Write) (client.Revision, error)
	WriteAsync(write client.Write, deadline time.Time, done func(client.Revision, error))
	ListAsync(account, collection string, options client.ListOptions, deadline time.Time, done func(client.Page, error))
	Flush()
	Receive()
	Close() error
}

func openTarget(config *Config) (target, error) {
	if config.Protocol == ProtocolBinary {
		options := config.Client
		options.ManualPolling = !config.NoManualPolling
		return client.New(options)
	}
	httpClient, err := httpclient.NewPooled(config.Client, httpclient.DefaultPoolOptions)
	if err == nil && config.Protocol == ProtocolHTTPOwner {
		ctx, cancel := context.WithTimeout(context.Background(), max(connectTimeout, config.Timeout))
		defer cancel()
		err = httpClient.RouteToOwners(ctx)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	return &httpTarget{httpClient, ctx, cancel}, nil
}

// httpTarget gives each request a goroutine. The in-flight limit bounds them.
type httpTarget struct {
	*httpclient.Client
	ctx    context.Context
	cancel context.CancelFunc
}

func startCall[Result any](
	ctx context.Context, deadline time.Time, done func(Result, error), call func(context.Context) (Result, error),
) {
	go func() {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		result, err := call(ctx)
		if errors.Is(err, httpclient.ErrPoolExhausted) {
			err = errInFlightLimit
		}
		done(result, err)
	}()
}

func (t *httpTarget) WriteAsync(write client.Write, deadline time.Time, done func(client.Revision, error)) {
	write.Operations = slices.Clone(write.Operations)
	for index := range write.Operations {
		write.Operations[index].Value = slices.Clone(write.Operations[index].Value)
	}
	startCall(t.ctx, deadline, done, func(ctx context.Context) (client.Revision, error) { return t.Write(ctx, write) })
}

func (t *httpTarget) GetAsync(account, collection, key string, deadline time.Time, done func(client.Record, error)) {
	startCall(t.ctx, deadline, done, func(ctx context.Context) (client.Record, error) {
		return t.Get(ctx, account, collection, key)
	})
}

func (t *httpTarget) ListAsync(
	account, collection string, options client.ListOptions, deadline time.Time, done func(client.Page, error),
) {
	startCall(t.ctx, deadline, done, func(ctx context.Context) (client.Page, error) {
		return t.List(ctx, account, collection, options)
	})
}

// Flush and Receive have nothing to do, since each request does its own I/O.
func (*httpTarget) Flush()   {}
func (*httpTarget) Receive() {}

func (t *httpTarget) Close() error {
	t.cancel()
	return t.Client.Close()
}
