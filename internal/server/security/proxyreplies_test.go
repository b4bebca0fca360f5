package security_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/security"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// scriptedProxy is the packaged proxy in front of servers that run one handler.
type scriptedProxy struct {
	t         *testing.T
	location  string
	transport *http.Transport
}

// No server hangs, so a timeout could only come from a stall of this machine.
func startScriptedProxy(t *testing.T, handler http.HandlerFunc) scriptedProxy {
	return startScriptedProxyWith(t, handler, "timeout 1s;", "timeout 1m;", "timeout 6s;", "timeout 1m;",
		"timeout 11s;", "timeout 1m;")
}

func startScriptedProxyWith(t *testing.T, handler http.HandlerFunc, replacements ...string) scriptedProxy {
	skipWithoutNginx(t)
	c := &securedCluster{Cluster: &devcluster.Cluster{}, layout: security.Layout{Directory: t.TempDir()}}
	requireNoError(t, security.Generate(c.layout.Directory, nil))
	guard, err := security.NewGuard(c.layout.GetNodeDirectory(), false)
	requireNoError(t, err)
	clientTLS, err := security.LoadClientTLS(c.layout.GetCAFile())
	requireNoError(t, err)
	for range upstreamCount {
		server := httptest.NewUnstartedServer(handler)
		server.Listener = tls.NewListener(server.Listener, guard.ServerTLS())
		server.Start()
		t.Cleanup(server.Close)
		c.Nodes = append(c.Nodes, devcluster.NodeDescription{HTTPURL: "https://" + server.Listener.Addr().String()})
	}
	location := c.startProxy(t, replacements...)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: clientTLS.RootCAs}, DisableKeepAlives: true}
	return scriptedProxy{t, location, transport}
}

func (p scriptedProxy) putRecord(key, value string, header http.Header) (statusCode int, body string) {
	p.t.Helper()
	return p.sendRequest(http.MethodPut, "/v1/accounts/alice/records/posts/"+url.PathEscape(key), value, header)
}

func (p scriptedProxy) sendRequest(method, target, value string, header http.Header) (statusCode int, body string) {
	p.t.Helper()
	request, err := http.NewRequestWithContext(clustertest.NewContext(p.t), method, p.location+target,
		strings.NewReader(value))
	requireNoError(p.t, err)
	request.Header = header
	response, err := p.transport.RoundTrip(request)
	requireNoError(p.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(p.t, err)
	return response.StatusCode, string(content)
}

func TestPackagedProxyWaitsForHeldAcknowledgement(t *testing.T) {
	t.Parallel()
	const holdDuration = 6500 * time.Millisecond // PUTs of 6 s hold a write for this long.
	proxy := startScriptedProxyWith(t, func(http.ResponseWriter, *http.Request) { time.Sleep(holdDuration) },
		"timeout 1s;", "timeout 1m;")
	if statusCode, body := proxy.putRecord("held", "", http.Header{}); statusCode != http.StatusOK {
		t.Fatalf("the proxy gave status %d, expected 200: %s", statusCode, body)
	}
}

func TestPackagedProxyReportsRefusedRepeatAsUnknownOutcome(t *testing.T) {
	// The value is the status of the reply. The first attempt for the key "repeated" gets none.
	var seenIDs sync.Map
	proxy := startScriptedProxy(t, func(w http.ResponseWriter, r *http.Request) {
		value, _ := io.ReadAll(r.Body)
		_, isRepeat := seenIDs.LoadOrStore(r.Header.Get("Idempotency-Key"), true)
		if !isRepeat && strings.HasSuffix(r.URL.Path, "/repeated") {
			panic(http.ErrAbortHandler)
		}
		statusCode, _ := strconv.Atoi(strings.TrimSpace(string(value)))
		w.WriteHeader(statusCode)
		_, _ = io.WriteString(w, "from a node")
	})
	for _, key := range []string{"once", "repeated"} {
		for _, nodeStatus := range []int{200, 400, 401, 403, 409, 412, 413, 429, 500, 503, 504} {
			expectedStatus, expectedText := nodeStatus, "from a node"
			if key == "repeated" && nodeStatus != 200 && nodeStatus != 412 && nodeStatus != 504 {
				expectedStatus, expectedText = 504, `{"code":"outcome_unknown","message":"`
			}
			// nginx keeps a short body in memory, and a long one in a file.
			for _, valueBytes := range []int{3, 100_000} {
				statusCode, body := proxy.putRecord(key, fmt.Sprintf("%*d", valueBytes, nodeStatus),
					http.Header{"Idempotency-Key": {client.NewRequestID().String()}})
				if statusCode != expectedStatus || !strings.HasPrefix(body, expectedText) {
					t.Errorf("a node's %d for key %s gave %d %q, expected %d %q",
						nodeStatus, key, statusCode, body, expectedStatus, expectedText)
				}
			}
		}
	}
}

func TestPackagedProxyForwardsMisspelledHeaders(t *testing.T) {
	proxy := startScriptedProxy(t, func(w http.ResponseWriter, r *http.Request) { _ = r.Header.Write(w) })
	for _, name := range []string{"If_match", "If_none_match", "Idempotency_key", "If-None.match"} {
		if _, body := proxy.putRecord("1", "", http.Header{name: {"*"}}); !strings.Contains(body, name+": *") {
			t.Errorf("the node got the headers %q, expected %s among them", body, name)
		}
	}
}

func TestPackagedProxyForwardsKeyWithManyDotSegments(t *testing.T) {
	proxy := startScriptedProxy(t, func(http.ResponseWriter, *http.Request) {})
	putKey := func(segmentCount int) error {
		statusCode, body := proxy.putRecord(strings.Repeat("../", segmentCount)+"x", "", http.Header{})
		if statusCode != http.StatusOK {
			return fmt.Errorf("the proxy gave status %d: %q", statusCode, body)
		}
		return nil
	}
	requireNoError(t, putKey(5))
	knownbug.ExpectFailure(t, "proxy-rejects-dotted-name", "the proxy gave status 400", putKey(6))
}

// The reply names the location, in place of a wait for its timeout.
func TestPackagedProxySelectsTimeoutByRoute(t *testing.T) {
	proxy := startScriptedProxyWith(t, func(http.ResponseWriter, *http.Request) {},
		"error_page 418 = $qshard_location;", "return 200 $qshard_location;")
	for request, expected := range map[[3]string]string{
		{"POST", "/v1/reads"}:                     "@read",
		{"POST", "/v1/reads?allow_stale=true"}:    "@read",
		{"POST", "/v1/reads?timeout=1m"}:          "@slow",
		{"POST", "/v1/groups/search/commit"}:      "@once",
		{"POST", "/v1/groups/search/commit", "k"}: "@idempotent",
		{"POST", "/v1/groups/search/poll"}:        "@slow",
	} {
		header := http.Header{}
		if request[2] != "" {
			header.Set("Idempotency-Key", request[2])
		}
		if _, location := proxy.sendRequest(request[0], request[1], "", header); location != expected {
			t.Errorf("%q goes to %q, expected %s", request, location, expected)
		}
	}
}

func TestPackagedProxyForwardsTunnelUpgrade(t *testing.T) {
	proxy := startScriptedProxy(t, func(w http.ResponseWriter, r *http.Request) { _ = r.Header.Write(w) })
	header := http.Header{"Connection": {"Upgrade"}, "Upgrade": {wire.TunnelProtocol}}
	_, body := proxy.sendRequest(http.MethodGet, "/v1/tunnel", "", header)
	if !strings.Contains(body, "Connection: upgrade") || !strings.Contains(body, "Upgrade: "+wire.TunnelProtocol) {
		t.Errorf("the node got the headers %q, expected an upgrade", body)
	}
}
