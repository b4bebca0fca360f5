package security_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

type misdirectedRequest struct{ method, path, body string }

func getKeyPath(key string) string { return "/v1/accounts/alice/records/posts/" + url.PathEscape(key) }

// A proxy that normalizes paths turns each of these into a valid request of another kind, or for another name.
var misdirectedRequests = []misdirectedRequest{
	{http.MethodDelete, getKeyPath("../../../bob"), ""},
	{http.MethodDelete, getKeyPath("../.."), ""},
	{http.MethodDelete, getKeyPath("../../../bob/records/posts/1"), ""},
	{http.MethodPut, getKeyPath("../../../bob/records/posts/1"), "overwritten"},
	{http.MethodPut, getKeyPath("./1"), "overwritten"},
	{http.MethodGet, getKeyPath("../../../bob/records/posts/1"), ""},
	{http.MethodGet, getKeyPath("../../../bob/export"), ""},
	{http.MethodGet, getKeyPath("../../../../accounts"), ""},
	{
		http.MethodPost, "/v1/accounts/x%2F..%2Fbob/writes",
		`{"operations":[{"op":"delete","collection":"posts","key":"1"}]}`,
	},
}

var misdirectedToMonitoring = []misdirectedRequest{
	{http.MethodGet, getKeyPath("../../../../status"), ""},
	{http.MethodGet, getKeyPath("../../../../../healthz"), ""},
	{http.MethodGet, getKeyPath("../../../../../ui"), ""},
}

func TestNormalizingProxyMisdirectsNoRequest(t *testing.T) {
	skipWithoutNginx(t)
	const pathDirective = "proxy_set_header Qshard-Path $qshard_path;"
	all := slices.Concat(misdirectedRequests, misdirectedToMonitoring)
	invisible := []string{pathDirective, "", "proxy_set_header X-Forwarded-Proto $scheme;", ""}
	oldProtocol := slices.Concat(invisible, []string{"_version 1.1", "_version 1.0"})
	forwarding := []string{pathDirective, ""}
	automatic, strict := startSecuredCluster(t), startSecuredCluster(t, "--http-path-header=required")
	for name, test := range map[string]struct {
		cluster      *securedCluster
		replacements []string
		isClientSafe bool
		requests     []misdirectedRequest
	}{
		"packaged":           {automatic, nil, false, all},
		"client's header":    {automatic, invisible, true, all},
		"defaults of nginx":  {automatic, oldProtocol, false, misdirectedRequests},
		"forwarding header":  {automatic, forwarding, false, misdirectedRequests},
		"invisible":          {automatic, invisible, false, misdirectedRequests[:1]},
		"invisible required": {strict, invisible, false, misdirectedRequests},
	} {
		t.Run(name, func(t *testing.T) {
			c, ctx := test.cluster, clustertest.NewContext(t)
			direct := c.newClient(t, "write")
			expected, err := direct.Put(ctx, "bob", "posts", "1", []byte("text"))
			requireNoError(t, err)
			proxyURL := c.startProxy(t,
				append(test.replacements, "https://qshard;", "https://qshard; rewrite ^(.*)$ $1 break;")...)
			send := func(sent misdirectedRequest, hasHeader bool) (statusCode int, reply string) {
				request, err := http.NewRequestWithContext(ctx,
					sent.method, proxyURL+sent.path, strings.NewReader(sent.body))
				requireNoError(t, err)
				request.Header.Set("Authorization", "Bearer "+c.tokens["write"])
				if hasHeader {
					request.Header.Set("Qshard-Path", sent.path)
				}
				return performRoundTrip(t, &tls.Config{RootCAs: c.clientTLS.RootCAs}, request)
			}
			for _, request := range test.requests {
				if statusCode, reply := send(request, test.isClientSafe); statusCode != http.StatusBadRequest {
					t.Errorf("%s %s got %d %.200s, expected 400", request.method, request.path, statusCode, reply)
				}
			}
			if actual, err := direct.GetAccountRevision(ctx, "bob"); actual != expected {
				t.Errorf("the other account's revision is %q, %v, expected %q", actual, err, expected)
			}
			// The proxy spells this name differently, but does not change it.
			unchanged := misdirectedRequest{http.MethodPut, "/v1/accounts/did%3Aweb%3A%C3%A9/records/posts/1", ""}
			if statusCode, reply := send(unchanged, true); statusCode != http.StatusOK {
				t.Errorf("a request with its path in the header got %d %s", statusCode, reply)
			}
		})
	}
}

// The request equals, byte for byte, one that a direct caller may send.
func TestInvisibleProxyMisdirectsNoReadByDefault(t *testing.T) {
	skipWithoutNginx(t)
	c, ctx := startSecuredCluster(t), clustertest.NewContext(t)
	_, err := c.newClient(t, "write").Put(ctx, "bob", "posts", "1", []byte("text"))
	requireNoError(t, err)
	proxyURL := c.startProxy(t,
		"proxy_set_header Qshard-Path $qshard_path;", "", "proxy_set_header X-Forwarded-Proto $scheme;", "",
		"https://qshard;", "https://qshard; rewrite ^(.*)$ $1 break;")
	request, err := http.NewRequestWithContext(ctx,
		http.MethodGet, proxyURL+getKeyPath("../../../bob/records/posts/1"), nil)
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+c.tokens["write"])
	statusCode, reply := performRoundTrip(t, &tls.Config{RootCAs: c.clientTLS.RootCAs}, request)
	if statusCode != http.StatusBadRequest {
		err = fmt.Errorf("the read got %d %.200s", statusCode, reply)
	}
	knownbug.ExpectFailure(t, "invisible-proxy-misdirects", "the read got 200 text", err)
}

// An outer proxy has normalized the path, so the packaged one must not vouch for what it receives.
func TestPackagedProxyBehindAnotherSetsNoPathHeader(t *testing.T) {
	skipWithoutNginx(t)
	c, ctx := startSecuredCluster(t), clustertest.NewContext(t)
	proxyURL := c.startProxy(t)
	const path = "/v1/accounts/bob"
	for _, test := range []struct {
		header   http.Header
		expected int
	}{
		{http.Header{"X-Forwarded-For": {"127.0.0.1"}}, http.StatusBadRequest},
		{http.Header{"Via": {"1.1 outer"}}, http.StatusBadRequest},
		{http.Header{"Via": {"1.1 outer"}, "Qshard-Path": {path}}, http.StatusOK},
		{http.Header{}, http.StatusOK},
	} {
		request, err := http.NewRequestWithContext(ctx, http.MethodDelete, proxyURL+path, nil)
		requireNoError(t, err)
		request.Header = test.header.Clone()
		request.Header.Set("Authorization", "Bearer "+c.tokens["write"])
		statusCode, reply := performRoundTrip(t, &tls.Config{RootCAs: c.clientTLS.RootCAs}, request)
		if statusCode != test.expected {
			t.Errorf("the headers %v got %d %.200s, expected %d", test.header, statusCode, reply, test.expected)
		}
	}
}
