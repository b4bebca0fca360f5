package bucketserver

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/task"
)

const (
	// planParameter carries the plan from a router to an upstream.
	planParameter      = "qshard-plan"
	upstreamListPath   = "/_upstream/list"
	upstreamDeletePath = "/_upstream/delete"
	// redirectUserAgent marks the clients that follow a 307 for every method.
	redirectUserAgent = "qshard"

	upstreamCallTimeout = 30 * time.Second
	// maxIdleProxyConnections is for all upstreams together: 3,500 PUTs a second that take 500 ms.
	maxIdleProxyConnections = 2048
	// maxCallsPerUpstream bounds the connections of listings and batch deletes. Each of those calls all upstreams,
	// so a burst would otherwise take a multiple of the clients' file descriptors. The calls have no injected delay.
	maxCallsPerUpstream = 64
)

// router spreads the objects over upstreams, which are ordinary servers, by a hash of their names.
// Every request comes to the router first, so its counts, limits and settings hold for the whole
// bucket. The data does not: the router redirects the client to the upstream.
type router struct {
	upstreams []*url.URL
	// proxyTransport has one active connection for each client whose request is proxied.
	proxyTransport, callTransport *http.Transport
}

func newRouter(upstreams []string) (*router, error) {
	result := &router{
		proxyTransport: &http.Transport{
			MaxIdleConns: maxIdleProxyConnections, MaxIdleConnsPerHost: maxIdleProxyConnections,
			IdleConnTimeout: idleTimeout / 2, DisableCompression: true,
		},
		callTransport: &http.Transport{
			MaxConnsPerHost: maxCallsPerUpstream, MaxIdleConnsPerHost: maxCallsPerUpstream,
			IdleConnTimeout: idleTimeout / 2, DisableCompression: true,
		},
	}
	for _, upstream := range upstreams {
		parsed, err := url.Parse(upstream)
		if err != nil || parsed.Scheme != "http" || parsed.Host == "" || strings.Trim(parsed.Path, "/") != "" {
			return nil, fmt.Errorf("upstream is %q, expected http://host:port", upstream)
		}
		result.upstreams = append(result.upstreams, parsed)
	}
	return result, nil
}

func (r *router) getUpstreamIndex(name string) int {
	return int(xxhash.Sum64String(name) % uint64(len(r.upstreams)))
}

// forward passes an admitted request for one object to its upstream. It is a proxy for clients
// that may not follow a redirect, and for a body that the client is already sending.
func (r *router) forward(w http.ResponseWriter, admitted *request) {
	upstream := r.upstreams[r.getUpstreamIndex(admitted.getName(admitted.key))]
	admitted.query.Set(planParameter, admitted.plan.encode())
	target := *admitted.URL
	target.Scheme, target.Host, target.RawQuery = upstream.Scheme, upstream.Host, admitted.query.Encode()
	if slices.Contains(strings.Fields(admitted.UserAgent()), redirectUserAgent) &&
		(admitted.ContentLength == 0 || admitted.isExpectingContinue()) {
		w.Header().Set("Location", target.String())
		w.WriteHeader(http.StatusTemporaryRedirect)
		return
	}
	proxy := httputil.ReverseProxy{
		Transport: r.proxyTransport,
		ErrorLog:  discardLog,
		Rewrite: func(proxied *httputil.ProxyRequest) {
			proxied.Out.URL, proxied.Out.Host = &target, ""
			proxied.Out.Header.Del("Expect")
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
	proxy.ServeHTTP(w, admitted.Request)
}

// callUpstreams sends every upstream its input in parallel, and returns their outputs.
func callUpstreams[Output any](
	ctx context.Context, r *router, method, path string, getInput func(upstreamIndex int) any,
) ([]Output, error) {
	ctx, cancel := context.WithTimeout(ctx, upstreamCallTimeout)
	defer cancel()
	outputs := make([]Output, len(r.upstreams))
	return outputs, task.Goroutines{}.RunParallel(ctx, len(outputs),
		len(outputs), func(ctx context.Context, index int) error {
			target := r.upstreams[index].JoinPath(path).String()
			if err := r.call(ctx, method, target, getInput(index), &outputs[index]); err != nil {
				return fmt.Errorf("%s %s: %w", method, target, err)
			}
			return nil
		})
}

func (r *router) call(ctx context.Context, method, target string, input, output any) error {
	body, err := json.Marshal(input)
	if err != nil {
		return err
	}
	outgoing, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	reply, err := r.callTransport.RoundTrip(outgoing)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	body, err = io.ReadAll(io.LimitReader(reply.Body, maxDocumentBytes))
	if err != nil {
		return err
	}
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d: %s", reply.StatusCode, body)
	}
	return json.Unmarshal(body, output)
}

func (r *router) listNames(ctx context.Context, query listQuery) ([]listEntry, error) {
	pages, err := callUpstreams[[]listEntry](ctx, r, http.MethodPost, upstreamListPath, func(int) any { return query })
	entries := slices.Concat(pages...)
	slices.SortFunc(entries, func(a, b listEntry) int { return strings.Compare(a.Name, b.Name) })
	// Common prefixes repeat.
	entries = slices.CompactFunc(entries, func(a, b listEntry) bool { return a.Name == b.Name })
	return entries[:min(len(entries), query.Limit)], err
}

func (r *router) deleteNames(ctx context.Context, names []string) error {
	namesByUpstream := make([][]string, len(r.upstreams))
	for _, name := range names {
		index := r.getUpstreamIndex(name)
		namesByUpstream[index] = append(namesByUpstream[index], name)
	}
	_, err := callUpstreams[any](ctx, r, http.MethodPost, upstreamDeletePath, func(index int) any {
		return namesByUpstream[index]
	})
	return err
}

// addUpstreamStats adds the counts that only upstreams have.
func (r *router) addUpstreamStats(ctx context.Context, total *Stats) error {
	upstreamStats, err := callUpstreams[Stats](ctx, r, http.MethodGet, statsPath, func(int) any { return nil })
	for _, stats := range upstreamStats {
		total.PreconditionFailed += stats.PreconditionFailed
		total.BytesIn += stats.BytesIn
		total.BytesOut += stats.BytesOut
		total.Objects += stats.Objects
		total.StoredBytes += stats.StoredBytes
	}
	return err
}

func (s *server) listForRouter(ctx context.Context, body io.Reader) (any, error) {
	var query listQuery
	if err := decodeJSON(body, &query); err != nil {
		return nil, err
	}
	query.Limit = min(query.Limit, maxPageEntries+1)
	return s.store.listNames(ctx, query)
}

func (s *server) deleteForRouter(ctx context.Context, body io.Reader) (any, error) {
	var names []string
	if err := decodeJSON(body, &names); err != nil {
		return nil, err
	}
	return struct{}{}, s.store.deleteNames(ctx, names)
}
