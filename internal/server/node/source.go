package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/security"
	"github.com/wuhollow/qshard/internal/task"
)

// SourceConfig says how a standby's node reaches the source.
type SourceConfig struct {
	// Endpoints make a new cluster a standby. Those of an existing one default to the map's.
	Endpoints []string
	// CAFile turns on TLS, without which no token is sent.
	CAFile, TokenFile string
}

// sourceLink implements following.Link. It connects at the first call.
type sourceLink struct {
	config SourceConfig

	// mutex guards the remaining fields. The client was created with the files' credentials.
	mutex       sync.Mutex
	client      *client.Client
	credentials []byte
}

// getClient replaces the client if a credential's file has changed. An unreadable file keeps an existing one.
func (l *sourceLink) getClient() (*client.Client, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	options, credentials, err := l.loadOptions()
	if l.client != nil && (err != nil || bytes.Equal(credentials, l.credentials)) {
		return l.client, nil
	}
	var next *client.Client
	if err == nil {
		next, err = client.New(options)
	}
	if err != nil {
		return nil, record.Errorf(record.CodeInvalidArgument, "the standby's source: %v", err)
	}
	if l.client != nil {
		_ = l.client.Close() // It cannot fail.
	}
	l.client, l.credentials = next, credentials
	return next, nil
}

func (l *sourceLink) loadOptions() (options client.Options, credentials []byte, err error) {
	// An operator's client reaches the source's nodes through an endpoint if it cannot dial them.
	options = client.Options{Endpoints: l.config.Endpoints, IsOperator: true}
	if l.config.CAFile != "" {
		credentials, _ = os.ReadFile(l.config.CAFile) // The next call reports a failure.
		options.TLS, err = security.LoadClientTLS(l.config.CAFile)
	}
	if err == nil && l.config.TokenFile != "" {
		options.Token, err = security.ReadTokenFile(l.config.TokenFile)
	}
	return options, append(credentials, options.Token...), err
}

// FetchRoutes follows every failure, so it also adopts new credentials.
func (l *sourceLink) FetchRoutes(ctx context.Context) (*wire.Routes, error) {
	source, err := l.getClient()
	if err != nil {
		return nil, err
	}
	return client.SourceLink{Client: source}.FetchRoutes(ctx)
}

// Pull uses the client of the last FetchRoutes.
func (l *sourceLink) Pull(ctx context.Context, address string, request *pull.Request) ([]byte, error) {
	l.mutex.Lock()
	source := l.client
	l.mutex.Unlock()
	if source == nil {
		return nil, record.Errorf(record.CodeUnavailable, "the standby has no client of its source")
	}
	return client.SourceLink{Client: source}.Pull(ctx, address, request)
}

// CheckStop implements following.Link.
func (l *sourceLink) CheckStop(ctx context.Context) (status.StopCheck, error) {
	source, err := l.getClient()
	if err != nil {
		return status.StopCheck{}, err
	}
	return client.SourceLink{Client: source}.CheckStop(ctx)
}

func (l *sourceLink) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.client != nil {
		_ = l.client.Close() // It cannot fail.
	}
}

func (l *sourceLink) describeSource(ctx context.Context) (pull.Source, error) {
	routes, err := l.FetchRoutes(ctx)
	if err != nil {
		return pull.Source{}, err
	}
	if len(routes.Nodes) == 0 {
		return pull.Source{}, record.Errorf(record.CodeUnavailable, "no node of the source is up")
	}
	encoded, err := l.Pull(ctx, routes.Nodes[rand.IntN(len(routes.Nodes))].Address, new(pull.Request))
	if errors.Is(err, client.ErrUnavailable) {
		// A node of an earlier release closes the connection.
		err = fmt.Errorf("%w; the source must have cluster version 5", err)
	}
	if err != nil {
		return pull.Source{}, err
	}
	reply, err := pull.ParseReply(encoded, 0)
	if err != nil {
		return pull.Source{}, err
	}
	return reply.Source, nil
}

// waitForSource outlasts an outage of the source, but no refusal.
func (n *node) waitForSource(ctx context.Context) (pull.Source, time.Time, error) {
	for {
		source, err := n.source.describeSource(ctx)
		if err == nil {
			return source, time.Now(), nil
		}
		if !errors.Is(err, client.ErrUnavailable) && record.ConvertError(err).Code != record.CodeNotOwner {
			return source, time.Time{}, fmt.Errorf("--standby-of: %w", err)
		}
		n.config.Logger.Warn("waiting for the standby's source", "error", err)
		if err := (task.Goroutines{}).Sleep(ctx, startRetryInterval); err != nil {
			return source, time.Time{}, err
		}
	}
}

// loadOrCreateMap needs the source only to create a standby, which must start again without it.
func (n *node) loadOrCreateMap(ctx context.Context, store bucket.Client) (clustermap.Stored, error) {
	endpoints := n.config.Source.Endpoints
	if len(endpoints) == 0 {
		stored, err := clustermap.LoadOrCreate(ctx, store, n.identity, n.config.ShardCount)
		if err != nil {
			return stored, err
		}
		n.source.config.Endpoints = stored.Source.Endpoints
		if stored.IsStandby() && len(stored.Source.Endpoints) == 0 {
			err = fmt.Errorf("the bucket holds a restored standby of cluster %s; name its endpoints with --standby-of",
				stored.Source.ClusterID)
		}
		return stored, err
	}
	if _, err := n.source.getClient(); err != nil {
		return clustermap.Stored{}, err
	}
	return clustermap.LoadOrCreateStandby(ctx, store, n.identity, n.config.ShardCount, endpoints,
		func() (pull.Source, time.Time, error) { return n.waitForSource(ctx) })
}
