package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/wuhollow/qshard/api"
	"github.com/wuhollow/qshard/internal/record"
	"github.com/wuhollow/qshard/internal/status"
)

// readinessTimeout lets /readyz fall back from a silent controller, and still answer a probe promptly.
const readinessTimeout = 900 * time.Millisecond

func (s *server) getPlacement(ctx context.Context, x *exchange) error {
	return x.replyWithJSON(s.Client.GetPlacement(ctx, x.account))
}

func (s *server) listShards(ctx context.Context, x *exchange) error {
	shards, err := s.Client.GetShards(ctx)
	return x.replyWithJSON(status.Shards{Shards: shards}, err)
}

func (s *server) getStatus(ctx context.Context, x *exchange) error {
	return x.replyWithJSON(s.Client.GetStatus(ctx))
}

func (s *server) getDiscovery(_ context.Context, x *exchange) error {
	return x.replyWithJSON(map[string]string{"address": s.AdvertiseAddress}, nil)
}

func (s *server) drainNode(ctx context.Context, x *exchange) error {
	return x.replyWithJSON(s.Client.Drain(ctx, x.node))
}

func (s *server) declareNodeDead(ctx context.Context, x *exchange) error {
	dryRun, err := x.parseBoolean("dry_run")
	if err != nil {
		return err
	}
	return x.replyWithJSON(s.Client.DeclareDead(ctx, x.node, dryRun))
}

func (s *server) checkHealth(_ context.Context, x *exchange) error {
	return x.replyWithJSON(map[string]string{"status": "ok"}, nil)
}

// checkReadiness needs no credential, so its errors say nothing about other nodes.
func (s *server) checkReadiness(ctx context.Context, x *exchange) error {
	if s.CheckReady != nil {
		if err := s.CheckReady(); err != nil {
			return record.Errorf(record.CodeUnavailable, "this node is not ready: %v", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	cluster, err := s.Client.GetStatus(ctx)
	switch {
	case err != nil:
		return record.Errorf(record.CodeUnavailable, "no node has reported the cluster's status")
	case !cluster.Ready:
		return record.Errorf(record.CodeUnavailable, "it is not safe to stop a node now; /v1/status lists the problems")
	}
	return s.checkHealth(ctx, x)
}

func (s *server) getOpenAPI(_ context.Context, x *exchange) error {
	x.reply(http.StatusOK, yamlType, api.OpenAPI)
	return nil
}

func (s *server) getMetrics(_ context.Context, x *exchange) error {
	s.Metrics.ServeHTTP(x.writer, x.request)
	return nil
}
