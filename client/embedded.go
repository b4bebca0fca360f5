package client

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

var errNoEmbedded = record.Errorf(record.CodeUnavailable,
	"every reachable node runs an earlier release, which does not serve this call: upgrade the nodes")

// embeddedCall is a request of the HTTP API, which a node serves on a client's connection.
type embeddedCall struct {
	wire.HTTPRequest
	attempts
	// node, unless nil, gets the first attempt.
	node *link
	// retryEnd, unless zero, is when a failure is final.
	retryEnd time.Time
}

// callNode repeats call until the primary has a result or a lasting error, or ctx ends. It decodes the reply's first
// line into result, also with an error, and returns the rest.
func (c *Client) callNode(ctx context.Context, call *embeddedCall, result any) (rest []byte, _ error) {
	rest, err := runOnPrimary(ctx, c, func(ctx context.Context, _ *routeTable) ([]byte, error) {
		return c.callNodeInCluster(ctx, call, result)
	})
	return rest, call.explainFailure(err)
}

func (c *Client) callNodeInCluster(ctx context.Context, call *embeddedCall, result any) (rest []byte, _ error) {
	replacement := c.replacement.Load()
	for node := call.node; call.mayRepeat(); node = nil {
		table, err := c.waitForRoutes(ctx)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(table.nodes, node) || node.isSilent() {
			node = c.selectEmbeddedNode(table)
		}
		status, body, err := c.sendToNode(ctx, node, call)
		if err == nil {
			body, rest, _ = bytes.Cut(body, []byte{'\n'})
			err = call.recordReply(decodeHTTPReply(status, body, result))
		}
		if err == nil || errors.Is(err, ErrClosed) || !isTransient(record.ConvertError(err)) {
			return rest, err
		}
		if mismatch := c.replacement.Load(); mismatch != replacement {
			return nil, new(*mismatch)
		}
		// A node that answers may still be cut off from the others.
		c.embeddedNode.CompareAndSwap(node, nil)
		c.revalidateRoutes()
		if !call.retryEnd.IsZero() && time.Now().After(call.retryEnd) {
			return nil, attachCause(record.ConvertError(err), context.DeadlineExceeded)
		}
		if !sleep(ctx, fetchRetryDelay) {
			return nil, attachCause(record.ConvertError(err), ctx.Err())
		}
	}
	return nil, call.ambiguous
}

func decodeHTTPReply(status int, body []byte, result any) error {
	var failure struct {
		Code         string `json:"code"`
		Message      string `json:"message"`
		IsNotPrimary bool   `json:"not_primary"`
	}
	err := json.Unmarshal(body, result)
	if err == nil && status != http.StatusOK {
		if err = json.Unmarshal(body, &failure); err == nil {
			decoded := record.Errorf(record.ParseCode(failure.Code), "%s", failure.Message)
			if failure.IsNotPrimary {
				decoded.Cause = record.CauseNotPrimary
			}
			return decoded
		}
	}
	if err != nil {
		return newMalformedReplyError(err)
	}
	return nil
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

func (c *Client) sendToNode(ctx context.Context, node *link, call *embeddedCall) (status int, body []byte, _ error) {
	if node == nil {
		return 0, nil, record.Errorf(record.CodeUnavailable, "no node is up")
	}
	// A node of an earlier release would close the connection.
	if node.connection.Load() == nil {
		if _, err := c.pollNode(ctx, node, wire.FramePing, nil, 0); err != nil {
			return 0, nil, err
		}
	}
	opened, request := node.connection.Load(), call.HTTPRequest
	if opened == nil {
		return 0, nil, record.Errorf(record.CodeUnavailable, "%s has closed the connection", node.Endpoint)
	} else if opened.welcome.MinorVersion < wire.HTTPMinorVersion {
		return 0, nil, errNoEmbedded
	}
	if err := call.prepareRequest(&request, opened.welcome.MinorVersion); err != nil {
		return 0, nil, err
	}
	status, body, err := c.exchangeParts(ctx, node, request)
	if err != nil {
		call.recordSendFailure(err)
	}
	return status, body, err
}

// exchangeParts sends request, and joins the parts of its reply.
func (c *Client) exchangeParts(
	ctx context.Context, node *link, request wire.HTTPRequest,
) (status int, body []byte, _ error) {
	for {
		reply, err := c.pollNode(ctx, node, wire.FrameHTTP, wire.AppendHTTPRequest(nil, &request),
			wire.HTTPPartInterval)
		if err != nil {
			return 0, nil, err
		}
		part, err := wire.ParseHTTPPart(reply.body)
		if err != nil {
			return 0, nil, newMalformedReplyError(err)
		}
		if len(body)+len(part.Body) > cap(body) {
			// append alone grows by a quarter, which copies a large reply five times.
			body = slices.Grow(body, len(body)+len(part.Body))
		}
		if body = append(body, part.Body...); part.Continuation == 0 {
			return part.Status, body, nil
		}
		request = wire.HTTPRequest{Continuation: part.Continuation}
	}
}
