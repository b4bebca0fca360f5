package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

var errNoEmbedded = record.Errorf(record.CodeUnavailable,
	"every reachable node runs an earlier release, which does not serve this call: upgrade the nodes")

// embeddedReply is a complete reply of a node's HTTP API.
type embeddedReply struct {
	status int
	body   []byte
}

// decode returns the error that the reply has, if any. It sets the members that result has even then.
func (r embeddedReply) decode(result any) error {
	if err := json.Unmarshal(r.body, result); err != nil {
		return newMalformedReplyError(err)
	}
	if r.status == http.StatusOK {
		return nil
	}
	var failure struct {
		Code    string `json:"code"`
		Message string `json:"message"`
	}
	if err := json.Unmarshal(r.body, &failure); err != nil || failure.Code == "" {
		return nil // The conflicts of a rollback have a status, and are no error.
	}
	return record.Errorf(record.ParseCode(failure.Code), "%s", failure.Message)
}

// callNode repeats an idempotent request of the HTTP API until it has a result or a lasting error, or ctx ends.
// newRequest is called for each attempt.
func (c *Client) callNode(ctx context.Context, result any, newRequest func() wire.HTTPRequest) error {
	for {
		reply, err := c.sendToAnyNode(ctx, newRequest)
		if err != nil {
			return err
		}
		failure, _ := errors.AsType[*Error](reply.decode(result))
		switch {
		case failure == nil:
			return nil
		case !isTransient(failure):
			return failure
		}
		// The node may be cut off from the others.
		c.embeddedNode.Store(nil)
		if !sleep(ctx, adminRetryDelay) {
			return attachCause(failure, ctx.Err())
		}
	}
}

// sendToAnyNode repeats a request until some node has replied to it, or ctx ends.
func (c *Client) sendToAnyNode(ctx context.Context, newRequest func() wire.HTTPRequest) (embeddedReply, error) {
	replacement := c.replacement.Load()
	for {
		table, err := c.waitForRoutes(ctx)
		if err != nil {
			return embeddedReply{}, err
		}
		node := c.selectEmbeddedNode(table)
		reply, err := c.sendToNode(ctx, node, newRequest)
		if err == nil || errors.Is(err, ErrClosed) || !isTransient(record.ConvertError(err)) {
			return reply, err
		}
		if mismatch := c.replacement.Load(); mismatch != replacement {
			return reply, new(*mismatch)
		}
		c.embeddedNode.CompareAndSwap(node, nil)
		c.revalidateRoutes()
		if !sleep(ctx, fetchRetryDelay) {
			return reply, attachCause(record.ConvertError(err), ctx.Err())
		}
	}
}

// selectEmbeddedNode keeps to one random node, so that clients spread over the cluster and each needs one connection.
func (c *Client) selectEmbeddedNode(table *routeTable) *link {
	node := c.embeddedNode.Load()
	if slices.Contains(table.nodes, node) && !node.isSilent() {
		return node
	}
	for _, index := range rand.Perm(len(table.nodes)) {
		if node = table.nodes[index]; !node.isSilent() {
			break
		}
	}
	c.embeddedNode.Store(node)
	return node
}

func (c *Client) sendToNode(ctx context.Context, node *link, newRequest func() wire.HTTPRequest) (embeddedReply, error) {
	if node == nil {
		return embeddedReply{}, record.Errorf(record.CodeUnavailable, "no node is up")
	}
	// A node of an earlier release would close the connection.
	if node.connection.Load() == nil {
		if _, err := c.pollNode(ctx, node, wire.FramePing, nil, 0); err != nil {
			return embeddedReply{}, err
		}
	}
	if opened := node.connection.Load(); opened != nil && opened.welcome.MinorVersion < wire.HTTPMinorVersion {
		return embeddedReply{}, errNoEmbedded
	}
	var body []byte
	for request := newRequest(); ; {
		reply, err := c.pollNode(ctx, node, wire.FrameHTTP, wire.AppendHTTPRequest(nil, &request), wire.HTTPPartInterval)
		if err != nil {
			return embeddedReply{}, err
		}
		part, err := wire.ParseHTTPPart(reply.body)
		if err != nil {
			return embeddedReply{}, newMalformedReplyError(err)
		}
		if body = append(body, part.Body...); part.Continuation == 0 {
			return embeddedReply{part.Status, body}, nil
		}
		request = wire.HTTPRequest{Continuation: part.Continuation}
	}
}
