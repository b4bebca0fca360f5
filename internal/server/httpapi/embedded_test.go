package httpapi

import (
	"net"
	"net/http"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/security"
)

var longPoll = wire.HTTPRequest{Method: http.MethodPost, Target: "/v1/changes?timeout=1m"}

// newSilentEmbeddedServer has a cluster that never answers.
func newSilentEmbeddedServer(t *testing.T) EmbeddedServer {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	gateway := must(client.New(client.Options{Endpoints: []string{listener.Addr().String()}}))
	t.Cleanup(func() { _, _ = gateway.Close(), listener.Close() })
	return NewEmbeddedServer(NewServer(Config{Client: gateway, Guard: new(security.Guard), MemoryLimitBytes: 64 << 20}))
}

func TestEmbeddedRequestsLeaveHalfOfTheConnectionsAndEndWhenCanceled(t *testing.T) {
	e, grant := newSilentEmbeddedServer(t), &security.Grant{Permission: security.PermissionAll}
	expectedCount := e.server.connections.dataLimit / 2 / embeddedConnectionCount
	for range 2 {
		var calls []EmbeddedCall
		clustertest.WaitUntil(t, func() error {
			for len(calls) < expectedCount {
				call, failure := e.Start(&longPoll, grant)
				if failure != nil {
					return failure
				}
				calls = append(calls, call)
			}
			return nil
		})
		if _, failure := e.Start(&longPoll, grant); failure == nil || failure.Code != record.CodeUnavailable {
			t.Fatalf("request %d gave %v, expected a refusal", expectedCount+1, failure)
		}
		for _, call := range calls {
			call.Cancel()
		}
	}
}

func TestEmbeddedRequestReachesOnlyDataThatItsGrantPermits(t *testing.T) {
	e := newSilentEmbeddedServer(t)
	grant := &security.Grant{
		Permission: security.PermissionAdmin | security.PermissionMonitor | security.PermissionRead,
		Scope:      security.Scope{AccountPrefix: "own"},
	}
	for _, test := range []struct {
		method, target string
		expected       int
	}{
		{"POST", "/v1/changes", 403}, {"GET", "/v1/accounts/other", 403}, {"DELETE", "/v1/accounts/own", 403},
		{"GET", "/v1/tunnel", 400}, {"POST", "/v1/upgrade/finalize", 400}, {"GET", "/healthz", 400},
		{"GET", "/absent", 404}, {"", "/v1/changes", 405}, {"GET", "*", 404},
	} {
		call, failure := e.Start(&wire.HTTPRequest{Method: test.method, Target: test.target}, grant)
		if failure != nil {
			t.Fatal(failure)
		}
		if part := <-call.Parts; part.Status != test.expected {
			t.Errorf("%s %s gave %d and %s, expected %d", test.method, test.target, part.Status, part.Body,
				test.expected)
		}
		call.Cancel()
	}
}
