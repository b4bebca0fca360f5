// Package httpclient calls the HTTP API with the types of package client, so that the load
// generator and the checker can drive either protocol. It never retries.
package httpclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/google/uuid"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	maxConnectionsPerNode = 256
	// maxReplyBytes fits the largest page with every byte escaped.
	maxReplyBytes = 64 << 20
	// maxNodeTimeout bounds the wait that a request asks of the node.
	maxNodeTimeout = 20 * time.Second
)

// Client sends requests to its endpoints in turn. It is safe for concurrent use.
type Client struct {
	endpoints    []string
	token        string
	transport    *http.Transport
	requestCount atomic.Uint64
	// pools, unless nil, replaces transport. It has a *pool for each host.
	pools       *sync.Map
	poolOptions PoolOptions
	// ownerURLs is indexed by shard, and is empty without RouteToOwners.
	ownerURLs []atomic.Pointer[string]
}

// NewPooled is New for a load generator. A request that finds no connection gives ErrPoolExhausted.
func NewPooled(options client.Options, poolOptions PoolOptions) (*Client, error) {
	c, err := New(options)
	if err == nil {
		c.pools, c.poolOptions = new(sync.Map), poolOptions
	}
	return c, err
}

// New returns a client for options.Endpoints, which must be HTTP URLs.
func New(options client.Options) (*Client, error) {
	if len(options.Endpoints) == 0 {
		return nil, errors.New("no HTTP endpoint is given")
	}
	c := &Client{token: options.Token, transport: &http.Transport{
		TLSClientConfig: options.TLS, DisableCompression: true,
		MaxConnsPerHost: maxConnectionsPerNode, MaxIdleConnsPerHost: maxConnectionsPerNode,
	}}
	for _, endpoint := range options.Endpoints {
		if !strings.HasPrefix(endpoint, "http://") && !strings.HasPrefix(endpoint, "https://") {
			return nil, fmt.Errorf("endpoint %q is not an HTTP URL", endpoint)
		}
		if options.Token != "" && strings.HasPrefix(endpoint, "http://") {
			return nil, fmt.Errorf("endpoint %q would receive the token in plaintext", endpoint)
		}
		c.endpoints = append(c.endpoints, strings.TrimSuffix(endpoint, "/"))
	}
	return c, nil
}

// Close closes the idle connections.
func (c *Client) Close() error {
	c.transport.CloseIdleConnections()
	if c.pools != nil {
		for _, hostPool := range c.pools.Range {
			hostPool.(*pool).closeIdleConnections()
		}
	}
	return nil
}

// call is one request. Its segments follow path, which is /v1/accounts if empty.
type call struct {
	method   string
	path     string
	segments []string
	query    url.Values
	header   http.Header
	body     []byte
}

func (c *Client) newRequest(ctx context.Context, baseURL string, call call) (*http.Request, error) {
	address := baseURL + cmp.Or(call.path, "/v1/accounts")
	for _, segment := range call.segments {
		address += "/" + url.PathEscape(segment)
	}
	if call.query == nil {
		call.query = url.Values{}
	}
	if deadline, ok := ctx.Deadline(); ok {
		// The node gives up first, so that its error code arrives in time.
		timeout := min(time.Until(deadline)*9/10, maxNodeTimeout)
		call.query.Set("timeout", strconv.FormatInt(max(1, timeout.Milliseconds()), 10)+"ms")
	}
	request, err := http.NewRequestWithContext(ctx, call.method,
		address+"?"+call.query.Encode(), bytes.NewReader(call.body))
	if err != nil {
		return nil, err
	}
	if call.header != nil {
		request.Header = call.header
	}
	request.Header.Set("Qshard-Path", request.URL.EscapedPath())
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	return request, nil
}

// send returns a *client.Error only if the node sent one or the request was certainly not sent.
func (c *Client) send(ctx context.Context, call call) ([]byte, http.Header, error) {
	ownerURL := c.findOwnerURL(&call)
	request, err := c.newRequest(ctx,
		*cmp.Or(ownerURL.Load(), &c.endpoints[c.requestCount.Add(1)%uint64(len(c.endpoints))]), call)
	if err != nil {
		return nil, nil, err
	}
	reply, err := c.exchange(request)
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		err = record.Errorf(record.CodeUnavailable, "%v", err)
	}
	if err != nil {
		if !errors.Is(err, ErrPoolExhausted) {
			ownerURL.Store(nil)
		}
		return nil, nil, err
	}
	if owner := reply.header["Qshard-Owner"]; owner != nil {
		ownerURL.Store(&owner[0])
	}
	if reply.statusCode != http.StatusOK {
		err = parseError(reply.statusCode, reply.body)
	}
	return reply.body, reply.header, err
}

func (c *Client) exchange(request *http.Request) (reply, error) {
	if c.pools == nil {
		return readReply(c.transport.RoundTrip(request))
	}
	hostPool, ok := c.pools.Load(request.URL.Host)
	if !ok {
		hostPool, _ = c.pools.LoadOrStore(request.URL.Host, newPool(c.transport.TLSClientConfig, c.poolOptions))
	}
	return hostPool.(*pool).exchange(request)
}

func parseError(statusCode int, body []byte) error {
	reply := struct {
		Code           string `json:"code"`
		Message        string `json:"message"`
		OperationIndex int    `json:"operation_index"`
	}{OperationIndex: record.NoOperation}
	if json.Unmarshal(body, &reply) == nil {
		for code := record.CodeOK + 1; code < record.CodeCount; code++ {
			if code.String() == reply.Code {
				return &client.Error{Code: code, Message: reply.Message, OperationIndex: reply.OperationIndex}
			}
		}
	}
	return fmt.Errorf("HTTP status %d with body %.200q", statusCode, body)
}

func (c *Client) sendForRevision(ctx context.Context, call call) (client.Revision, error) {
	body, _, err := c.send(ctx, call)
	if err != nil {
		return "", err
	}
	var reply struct {
		Revision client.Revision `json:"revision"`
	}
	err = json.Unmarshal(body, &reply)
	return reply.Revision, err
}

func newWriteCall(write *client.Write) call {
	call := call{method: http.MethodDelete, segments: []string{write.Account}, header: http.Header{}}
	if write.ID != (client.RequestID{}) {
		// net/http replays a request that has the canonical spelling, and a replay's refusal would
		// hide that the first attempt may have been applied.
		call.header["idempotency-key"] = []string{uuid.UUID(write.ID).String()}
	}
	return call
}

// Write uses the single-record routes where they can express write, and the batch route otherwise.
func (c *Client) Write(ctx context.Context, write client.Write) (client.Revision, error) {
	call := newWriteCall(&write)
	switch {
	case write.DeleteAccount && (write.IfAccountRevision != "" || write.IfAccountExists):
		return "", errors.New("the HTTP API has no conditional account deletion")
	case write.DeleteAccount:
	case !needsBatch(&write):
		encodeSingleWrite(&call, write.Operations[0])
	default:
		if err := encodeBatch(&call, write); err != nil {
			return "", err
		}
	}
	return c.sendForRevision(ctx, call)
}

func encodeSingleWrite(call *call, operation client.Operation) {
	call.segments = append(call.segments, "records", operation.Collection, operation.Key)
	if !operation.Delete {
		call.method, call.body = http.MethodPut, operation.Value
	}
	if operation.IfAbsent {
		call.header.Set("If-None-Match", "*")
	}
	if operation.IfRevision != "" {
		call.header.Set("If-Match", `"`+string(operation.IfRevision)+`"`)
	}
}

// Get reads one record.
func (c *Client) Get(ctx context.Context, account, collection, key string) (client.Record, error) {
	body, header, err := c.send(ctx, call{
		method: http.MethodGet, segments: []string{account, "records", collection, key},
	})
	if err != nil {
		return client.Record{}, err
	}
	return client.Record{
		Collection: collection, Key: key, Revision: client.Revision(strings.Trim(header.Get("ETag"), `"`)), Value: body,
	}, nil
}

// GetAccountRevision returns the revision of the account's last write.
func (c *Client) GetAccountRevision(ctx context.Context, account string) (client.Revision, error) {
	return c.sendForRevision(ctx, call{method: http.MethodGet, segments: []string{account}})
}

type jsonRecord struct {
	Key         string          `json:"key"`
	Revision    client.Revision `json:"revision"`
	Value       string          `json:"value"`
	ValueBase64 []byte          `json:"value_base64"`
	Collection  string          `json:"collection"`
	ExpiresAt   time.Time       `json:"expires_at"`
}

func (r jsonRecord) toRecord() client.Record {
	return client.Record{
		Collection: r.Collection, Key: r.Key, Revision: r.Revision, Value: append(r.ValueBase64, r.Value...),
		ExpiresAt: r.ExpiresAt,
	}
}

// List reads one page.
func (c *Client) List(
	ctx context.Context, account, collection string, options client.ListOptions,
) (client.Page, error) {
	query := url.Values{"reverse": {strconv.FormatBool(options.Reverse)}}
	if options.Limit != 0 {
		query.Set("limit", strconv.Itoa(options.Limit))
	}
	if options.Cursor != "" {
		query.Set("cursor", options.Cursor)
	}
	body, _, err := c.send(ctx, call{
		method: http.MethodGet, segments: []string{account, "records", collection}, query: query,
	})
	if err != nil {
		return client.Page{}, err
	}
	var reply struct {
		Records []jsonRecord `json:"records"`
		Cursor  string       `json:"cursor"`
	}
	err = json.Unmarshal(body, &reply)
	page := client.Page{Cursor: reply.Cursor, Records: slices.Grow([]client.Record(nil), len(reply.Records))}
	for _, found := range reply.Records {
		found.Collection = collection
		page.Records = append(page.Records, found.toRecord())
	}
	return page, err
}

// Export reads a whole account of at most maxReplyBytes. Its records may lack revisions.
func (c *Client) Export(ctx context.Context, account string) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		body, _, err := c.send(ctx, call{method: http.MethodGet, segments: []string{account, "export"}})
		if err != nil {
			yield(client.Record{}, err)
			return
		}
		for line := range bytes.Lines(body) {
			var found jsonRecord
			err := json.Unmarshal(line, &found)
			if !yield(found.toRecord(), err) || err != nil {
				return
			}
		}
	}
}
