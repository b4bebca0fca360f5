package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wuhollow/qshard/api"
	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/core/lease"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// readinessTimeout lets /readyz fall back from a silent controller, and still answer a probe promptly.
const readinessTimeout = 900 * time.Millisecond

func (s *server) getPlacement(x *exchange) error {
	return x.replyWithJSON(s.Client.GetPlacement(x.startTimeout(), x.account))
}

func (s *server) listShards(x *exchange) error {
	return s.replyWithList(x, s.shardListSlots, "shard lists", func(ctx context.Context) (any, error) {
		shards, err := s.Client.GetShards(ctx)
		return status.Shards{Shards: shards}, err
	})
}

func (s *server) getStatus(x *exchange) error {
	return x.replyWithJSON(s.Client.GetStatus(x.startTimeout()))
}

func (s *server) getTop(x *exchange) error {
	limit, err := strconv.Atoi(cmp.Or(x.query.Get("limit"), "10"))
	if err != nil {
		return newInvalidArgumentError("limit is %.64q, expected an integer", x.query.Get("limit"))
	}
	return x.replyWithJSON(s.Client.GetTop(x.startTimeout(), limit))
}

func (s *server) getDiscovery(x *exchange) error {
	reply := struct {
		Address string `json:"address"`
		wire.Cluster
	}{Address: s.AdvertiseAddress}
	if s.GetCluster != nil {
		reply.Cluster = s.GetCluster()
	}
	return x.replyWithJSON(reply, nil)
}

// parseOperatorKey returns the Idempotency-Key of a request that the cluster map logs, or the zero ID.
func (s *server) parseOperatorKey(x *exchange) (client.RequestID, error) {
	id, err := parseIdempotencyKey(x.request.Header)
	if err != nil || id == (client.RequestID{}) {
		return id, err
	}
	cluster, err := s.Client.GetStatus(x.startTimeout())
	if err == nil && cluster.ClusterVersion < int(clusterversion.V6) {
		err = newInvalidArgumentError("this request takes an Idempotency-Key only from cluster version 6 on: " +
			"run 'qshard finalize-upgrade' first")
	}
	return id, err
}

// changeDrain returns the handler of status.ActionDrain or status.ActionUndrain.
func (s *server) changeDrain(action status.Action) func(*exchange) error {
	return s.withoutBody(func(x *exchange) error {
		id, err := s.parseOperatorKey(x)
		if err != nil {
			return err
		}
		gateway := client.Gateway{Client: s.Client}
		id = cmp.Or(id, gateway.NewRequestID())
		return x.replyWithJSON(gateway.ChangeDrain(x.startTimeout(), action, x.node, id))
	})
}

func (s *server) declareNodeDead(x *exchange) error {
	dryRun, err := x.parseBoolean("dry_run")
	if err != nil {
		return err
	}
	force, err := x.parseBoolean("force")
	if err != nil {
		return err
	}
	if !dryRun {
		x.timeout += lease.DeclarationDelay // A healthy cluster, too, waits for the end of the process's lease.
	}
	request := status.Request{Node: x.node, DryRun: dryRun, Force: force}
	if request.Incarnations, err = x.parseProcesses(); err != nil {
		return err
	}
	declaration, err := client.Gateway{Client: s.Client}.DeclareProcessesDead(x.startTimeout(), request)
	names := make([]string, len(declaration.Incarnations))
	for index, incarnation := range declaration.Incarnations {
		names[index] = strconv.FormatUint(incarnation, 16)
	}
	return x.replyWithJSON(struct {
		status.Impact
		Processes string `json:"processes"`
	}{declaration.Impact, strings.Join(names, processSeparator)}, err)
}

// processSeparator joins the incarnations of a declaration, and needs no escape in a URL.
const processSeparator = "."

// parseProcesses refuses an empty parameter, which would select the processes anew.
func (x *exchange) parseProcesses() (incarnations []uint64, _ error) {
	if !x.query.Has("processes") {
		return nil, nil
	}
	text := x.query.Get("processes")
	for name := range strings.SplitSeq(text, processSeparator) {
		incarnation, err := strconv.ParseUint(name, 16, 64)
		if err != nil {
			return nil, newInvalidArgumentError("processes is %.64q, expected that of a dry run's reply", text)
		}
		incarnations = append(incarnations, incarnation)
	}
	return incarnations, nil
}

func (s *server) acknowledgeLosses(x *exchange) error {
	through, err := x.parseTime("through")
	if err != nil {
		return err
	}
	return x.replyWithJSON(s.Client.AcknowledgeLosses(x.startTimeout(), through))
}

func (s *server) finalizeUpgrade(x *exchange) error {
	return x.replyWithJSON(s.Client.FinalizeUpgrade(x.startTimeout()))
}

func (s *server) checkHealth(x *exchange) error {
	return x.replyWithJSON(map[string]string{"status": "ok"}, nil)
}

func (s *server) checkMembership() error {
	if s.CheckReady != nil {
		if err := s.CheckReady(); err != nil {
			return record.Errorf(record.CodeUnavailable, "this node is not ready: %v", err)
		}
	}
	return nil
}

// checkNodeReadiness depends on no other node and not on the bucket, so it never fails on all nodes at once.
func (s *server) checkNodeReadiness(x *exchange) error {
	if err := cmp.Or(s.checkPrimary(x), s.checkMembership()); err != nil {
		return err
	}
	return s.checkHealth(x)
}

// checkReadiness needs no credential, so its errors name only the kinds of the problems.
func (s *server) checkReadiness(x *exchange) error {
	if err := s.checkMembership(); err != nil {
		return err
	}
	x.timeout = min(x.timeout, readinessTimeout)
	cluster, err := s.Client.GetStatus(x.startTimeout())
	switch {
	case err != nil:
		return record.Errorf(record.CodeUnavailable, "no node has reported the cluster's status")
	case !cluster.Ready:
		var kinds []status.Kind
		for _, problem := range cluster.Problems {
			if problem.BlocksStop {
				kinds = append(kinds, problem.Kind)
			}
		}
		return record.Errorf(record.CodeUnavailable,
			"it is not safe to stop a node now; /v1/status explains the problems %v", slices.Compact(kinds))
	}
	return s.checkHealth(x)
}

func (s *server) getOpenAPI(x *exchange) error {
	x.reply(http.StatusOK, yamlType, api.OpenAPI)
	return nil
}

func (s *server) getMetrics(x *exchange) error {
	s.Metrics.ServeHTTP(x.writer, x.request)
	return nil
}
