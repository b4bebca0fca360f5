package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// routesTimeout outlasts a dial of each kind.
	routesTimeout = 4 * dialTimeout
	// distanceWait allows for the round trip to another region.
	distanceWait = time.Second
	// stopCheckTimeout allows for the source's probes of its bucket.
	stopCheckTimeout = 2*time.Second + distanceWait
)

// SourceLink is how the nodes of a standby cluster use a Client of its source. Applications have no use for it.
type SourceLink struct{ Client *Client }

// FetchRoutes returns the source's routes, after it has asked a node for newer ones.
func (s SourceLink) FetchRoutes(ctx context.Context) (*wire.Routes, error) {
	ctx, cancel := context.WithTimeout(ctx, routesTimeout)
	defer cancel()
	if len(s.Client.routes.Load().owners) > 0 {
		s.Client.waitForFetch(ctx)
	}
	table, err := s.Client.waitForRoutes(ctx)
	if err != nil {
		return nil, err
	}
	routes := &wire.Routes{MapVersion: table.version, Owners: table.owners, Controller: wire.NoNode}
	for _, node := range table.nodes {
		routes.Nodes = append(routes.Nodes, wire.RouteNode{Address: node.Endpoint})
	}
	return routes, nil
}

// Pull makes one attempt on the node at an address from the routes, or on each of pull.AllEndpoints.
func (s SourceLink) Pull(ctx context.Context, address string, request *pull.Request) ([]byte, error) {
	if address == pull.AllEndpoints {
		return nil, s.sendToEndpoints(ctx, request)
	}
	node, wait := s.Client.routes.Load().findNode(address), distanceWait
	if node == nil {
		return nil, record.Errorf(record.CodeNotOwner, "%s has left the source's routes", address)
	}
	if request.IsCopy() {
		wait += pull.CopyTimeout
	}
	reply, err := s.Client.pollNode(ctx, node, wire.FramePull, pull.AppendRequest(nil, request), wait)
	return reply.body, err
}

func (s SourceLink) sendToEndpoints(ctx context.Context, request *pull.Request) error {
	var attempts errgroup.Group
	table := s.Client.routes.Load()
	for _, node := range s.Client.rankNodes(table) {
		if !slices.Contains(table.nodes, node) {
			attempts.Go(func() error {
				_, err := s.Client.pollNode(ctx, node, wire.FramePull, pull.AppendRequest(nil, request), distanceWait)
				return err
			})
		}
	}
	return attempts.Wait()
}

// CheckStop asks whether the source could stop for a switchover. Without an answer it gives ErrConditionFailed if a
// node is starting, since that one takes no stop, and serves once its bucket works. An answer names such a node too.
func (s SourceLink) CheckStop(ctx context.Context) (status.StopCheck, error) {
	ctx, cancel := context.WithTimeout(ctx, stopCheckTimeout)
	defer cancel()
	startTime := time.Now()
	var probes errgroup.Group
	for _, endpoint := range s.Client.options.Endpoints {
		if isURL(endpoint) {
			probes.Go(func() error { return s.checkNotStarting(ctx, endpoint) })
		}
	}
	check, err := administer[status.StopCheck](ctx, s.Client, status.Request{Action: status.ActionCheckStop}, false)
	if !errors.Is(err, ErrUnavailable) {
		// The source has answered, so a silent endpoint must not use up the timeout.
		timer := time.AfterFunc(distanceWait-time.Since(startTime), cancel)
		defer timer.Stop()
		if starting := probes.Wait(); starting != nil {
			check.StartingNode = record.ConvertError(starting).Message
		}
		return check, err
	}
	return check, cmp.Or(probes.Wait(), err)
}

func (s SourceLink) checkNotStarting(ctx context.Context, endpoint string) (failure error) {
	// Any other result is no evidence.
	_ = s.Client.requestHTTP(ctx, endpoint, "/readyz", http.Header{}, func(response *http.Response, _ net.Conn) error {
		reply, err := readHTTPReply(response)
		if strings.HasPrefix(reply.Message, status.StartingMessagePrefix) {
			failure = record.Errorf(record.CodeConditionFailed, "its node at %s is starting", endpoint)
		}
		return err
	})
	return failure
}
