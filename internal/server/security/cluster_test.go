package security_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/server/security"
)

// securedCluster is a cluster of real processes with credentials made by the real command.
type securedCluster struct {
	*devcluster.Cluster
	layout    security.Layout
	clientTLS *tls.Config
	// tokens is keyed by role, plus "missing" and "foreign".
	tokens map[string]string
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startSecuredCluster(t *testing.T, nodeArguments ...string) *securedCluster {
	t.Helper()
	c := &securedCluster{layout: security.Layout{Directory: t.TempDir()}, tokens: map[string]string{"missing": ""}}
	output, err := exec.Command(clustertest.GetBinary(t), "credentials", "--dir", c.layout.Directory).CombinedOutput()
	if err != nil || bytes.Contains(output, []byte("qshard_")) {
		t.Fatalf("qshard credentials failed or printed a token: %v\n%s", err, output)
	}
	for _, role := range []security.Role{
		security.RoleRead, security.RoleWrite, security.RoleAdmin, security.RoleMonitor,
	} {
		c.tokens[string(role)], err = security.ReadTokenFile(c.layout.GetTokenFile(role))
		requireNoError(t, err)
	}
	foreignLayout := security.Layout{Directory: t.TempDir()}
	requireNoError(t, security.Generate(foreignLayout.Directory, nil))
	c.tokens["foreign"], err = security.ReadTokenFile(foreignLayout.GetTokenFile(security.RoleWrite))
	requireNoError(t, err)
	c.clientTLS, err = security.LoadClientTLS(c.layout.GetCAFile())
	requireNoError(t, err)
	c.Cluster = clustertest.Start(t, devcluster.Config{
		CredentialsDirectory: c.layout.Directory, NodeArguments: append(nodeArguments, "--log-level=debug"),
	})
	return c
}

func (c *securedCluster) newClient(t *testing.T, credential string) *client.Client {
	t.Helper()
	// A binary address skips HTTP discovery, which would refuse a bad token before the node's own check.
	database, err := client.New(client.Options{
		Endpoints: []string{c.Nodes[0].Address}, Token: c.tokens[credential], TLS: c.clientTLS,
	})
	requireNoError(t, err)
	t.Cleanup(func() { _ = database.Close() })
	return database
}

// sendRequest verifies the URL's host against the certificate, as curl does.
func (c *securedCluster) sendRequest(
	t *testing.T, credential, method, path, body string,
) (statusCode int, replyBody string) {
	t.Helper()
	request, err := http.NewRequestWithContext(clustertest.NewContext(t),
		method, c.Nodes[1].HTTPURL+path, strings.NewReader(body))
	requireNoError(t, err)
	request.Header.Set("Qshard-Path", path)
	if token := c.tokens[credential]; token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return performRoundTrip(t, &tls.Config{RootCAs: c.clientTLS.RootCAs}, request)
}

func performRoundTrip(t *testing.T, clientTLS *tls.Config, request *http.Request) (statusCode int, replyBody string) {
	t.Helper()
	statusCode, _, replyBody = clustertest.SendWithRetries(t,
		&http.Transport{TLSClientConfig: clientTLS, DisableKeepAlives: true}, request)
	return statusCode, replyBody
}

// operation is one call, in both APIs.
type operation struct {
	allowedRoles       string
	method, path, body string
	// call is nil where the Go client has no such operation.
	call func(context.Context, *client.Client) error
}

func getError[Result any](_ Result, err error) error { return err }

func getFirstError[Item any](items iter.Seq2[Item, error]) error {
	for _, err := range items {
		return err
	}
	return nil
}

const (
	readers  = "read write"
	everyone = "read write admin monitor"
)

// Reads use the account "seed". Each write changes the account "target". Administrative calls name
// an absent node, so an authorized one ends with a different error and changes nothing.
var operations = []operation{
	{readers, "GET", "/v1/accounts/seed/records/c/k", "", func(ctx context.Context, c *client.Client) error {
		return getError(c.Get(ctx, "seed", "c", "k"))
	}},
	{readers, "GET", "/v1/accounts/seed/records/c", "", func(ctx context.Context, c *client.Client) error {
		return getError(c.List(ctx, "seed", "c", client.ListOptions{}))
	}},
	{readers, "GET", "/v1/accounts/seed", "", func(ctx context.Context, c *client.Client) error {
		return getError(c.GetAccountRevision(ctx, "seed"))
	}},
	{readers, "GET", "/v1/accounts/seed/collections", "", func(ctx context.Context, c *client.Client) error {
		return getFirstError(c.Collections(ctx, "seed"))
	}},
	{readers, "GET", "/v1/accounts/seed/export", "", func(ctx context.Context, c *client.Client) error {
		return getFirstError(c.Export(ctx, "seed"))
	}},
	{readers, "GET", "/v1/accounts", "", func(ctx context.Context, c *client.Client) error {
		return getError(c.ListAccounts(ctx, 10, ""))
	}},
	{"write", "PUT", "/v1/accounts/target/records/c/k", "v", func(ctx context.Context, c *client.Client) error {
		return getError(c.Put(ctx, "target", "c", "k", nil))
	}},
	{"write", "DELETE", "/v1/accounts/target/records/c/k", "", func(ctx context.Context, c *client.Client) error {
		return getError(c.Delete(ctx, "target", "c", "k"))
	}},
	{
		"write", "POST", "/v1/accounts/target/writes",
		`{"operations":[{"op":"put","collection":"c","key":"k","value":"v"}]}`, nil,
	},
	{"write", "DELETE", "/v1/accounts/target", "", func(ctx context.Context, c *client.Client) error {
		return getError(c.DeleteAccount(ctx, "target"))
	}},
	{"admin", "POST", "/v1/nodes/absent/drain", "", func(ctx context.Context, c *client.Client) error {
		return getError(c.Drain(ctx, "absent"))
	}},
	{"admin", "POST", "/v1/nodes/absent/declare-dead", "", func(ctx context.Context, c *client.Client) error {
		return getError(c.DeclareDead(ctx, "absent", false))
	}},
	{"admin", "POST", "/v1/settings", "{}", nil},
	{everyone, "GET", "/v1/settings", "", func(ctx context.Context, c *client.Client) error {
		return getError(c.GetSettings(ctx))
	}},
	{"admin", "GET", "/debug/pprof/absent", "", nil},
	{
		everyone, "GET", "/v1/status", "",
		func(ctx context.Context, c *client.Client) error { return getError(c.GetStatus(ctx)) },
	},
	{
		everyone, "GET", "/v1/shards", "",
		func(ctx context.Context, c *client.Client) error { return getError(c.GetShards(ctx)) },
	},
	{everyone, "GET", "/v1/accounts/seed/placement", "", func(ctx context.Context, c *client.Client) error {
		return getError(c.GetPlacement(ctx, "seed"))
	}},
	{everyone, "GET", "/v1/discovery", "", nil},
	{everyone, "GET", "/metrics", "", nil},
}

func (o *operation) getExpectedCodes(credential string) []record.Code {
	switch {
	case !strings.Contains(everyone, credential):
		return []record.Code{record.CodeUnauthenticated}
	case !strings.Contains(o.allowedRoles, credential):
		return []record.Code{record.CodePermissionDenied}
	case o.allowedRoles == "admin":
		return []record.Code{record.CodeInvalidArgument, record.CodeNotFound}
	default:
		return []record.Code{record.CodeOK}
	}
}

var codesByStatus = map[int]record.Code{
	http.StatusOK: record.CodeOK, http.StatusBadRequest: record.CodeInvalidArgument,
	http.StatusNotFound:     record.CodeNotFound,
	http.StatusUnauthorized: record.CodeUnauthenticated, http.StatusForbidden: record.CodePermissionDenied,
}

func (c *securedCluster) checkCredential(t *testing.T, credential string) {
	ctx, writer, database := clustertest.NewContext(t), c.newClient(t, "write"), c.newClient(t, credential)
	requireNoError(t, getError(writer.Put(ctx, "seed", "c", "k", []byte("v"))))
	revisionBefore, err := writer.Put(ctx, "target", "c", "k", []byte("v"))
	requireNoError(t, err)
	for _, operation := range operations {
		expected := operation.getExpectedCodes(credential)
		statusCode, body := c.sendRequest(t, credential, operation.method, operation.path, operation.body)
		if code, isKnown := codesByStatus[statusCode]; !isKnown || !slices.Contains(expected, code) {
			t.Errorf("%s %s: status %d, %.200s; expected %v",
				operation.method, operation.path, statusCode, body, expected)
		}
		c.checkForSecrets(t, "the reply to "+operation.path, body)
		if operation.call == nil {
			continue
		}
		err := operation.call(ctx, database)
		if !slices.ContainsFunc(expected, func(code record.Code) bool {
			return err == nil && code == record.CodeOK || errors.Is(err, &record.Error{Code: code})
		}) {
			t.Errorf("the Go client's %s %s: error %v, expected %v", operation.method, operation.path, err, expected)
		}
	}
	revisionAfter, err := writer.GetAccountRevision(ctx, "target")
	if isChanged := revisionAfter != revisionBefore; isChanged != (credential == "write") {
		t.Errorf("the account's revision went from %q to %q, error %v", revisionBefore, revisionAfter, err)
	}
}

func (c *securedCluster) checkForSecrets(t *testing.T, source, text string) {
	t.Helper()
	for credential, token := range c.tokens {
		if token != "" && strings.Contains(text, token) {
			t.Errorf("%s holds the %s token", source, credential)
		}
	}
	if strings.Contains(text, "PRIVATE KEY") {
		t.Errorf("%s holds a private key", source)
	}
}

func TestSecuredCluster(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	for credential := range c.tokens {
		t.Run("token "+credential, func(t *testing.T) { c.checkCredential(t, credential) })
	}
	t.Run("probes and the page need no token", func(t *testing.T) {
		for _, path := range []string{"/healthz", "/readyz", "/", "/ui/main.js"} {
			clustertest.WaitUntil(t, func() error {
				statusCode, body := c.sendRequest(t, "missing", http.MethodGet, path, "")
				if statusCode != http.StatusOK {
					return fmt.Errorf("%s: status %d, %s", path, statusCode, body)
				}
				return nil
			})
		}
	})
	t.Run("a token opens no peer connection", c.checkPeerHandshake)
	t.Run("a client sends no peer frame", c.checkPeerFrames)
	t.Run("plaintext is refused", c.checkPlaintext)
	t.Run("oversized input is dropped", c.checkOversizedInput)
	t.Run("silent connections are dropped", c.checkSilentConnections)

	requireNoError(t, c.Stop())
	for _, node := range c.Nodes {
		output, err := os.ReadFile(node.LogFile)
		requireNoError(t, err)
		c.checkForSecrets(t, "the log or the arguments of "+node.ID, string(output)+strings.Join(node.Argv, " "))
	}
}

func TestClusterWithoutCredentialsRefusesForeignPages(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Config{})
	for _, operation := range operations {
		for name, forge := range map[string]func(*http.Request){
			"Host":           func(r *http.Request) { r.Host = "rebound.example" },
			"Origin":         func(r *http.Request) { r.Header.Set("Origin", "http://localhost:1") },
			"Sec-Fetch-Site": func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "cross-site") },
		} {
			request, err := http.NewRequestWithContext(t.Context(), operation.method,
				cluster.Nodes[0].HTTPURL+operation.path, strings.NewReader(operation.body))
			requireNoError(t, err)
			forge(request)
			if statusCode, body := performRoundTrip(t, nil, request); statusCode != http.StatusForbidden {
				t.Errorf("%s %s with a foreign %s: status %d, %.200s",
					operation.method, operation.path, name, statusCode, body)
			}
		}
	}
}

func TestNodeRefusesToStartOffLoopbackWithoutCredentials(t *testing.T) {
	t.Parallel()
	// The server holds the port, so that even a node with a broken check could not listen on it.
	bucket := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("the node contacted the bucket")
	}))
	defer bucket.Close()
	wildcardAddress := strings.Replace(bucket.Listener.Addr().String(), "127.0.0.1", "0.0.0.0", 1)
	for _, flag := range []string{"--listen", "--http-listen"} {
		node := exec.CommandContext(clustertest.NewContext(t),
			clustertest.GetBinary(t), "node", "--id=n0", "--rack=r0", "--feed=f0",
			"--bucket=s3://qshard/test", "--bucket-endpoint", bucket.URL,
			"--advertise", bucket.Listener.Addr().String(),
			"--listen=127.0.0.1:0", "--http-listen=127.0.0.1:0", flag, wildcardAddress)
		node.Env = []string{
			"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test", "AWS_REGION=us-east-1",
			"AWS_EC2_METADATA_DISABLED=true",
		}
		if output, err := node.CombinedOutput(); err == nil || !bytes.Contains(output, []byte("is not on loopback")) {
			t.Errorf("%s %s: error %v, output %q", flag, wildcardAddress, err, output)
		}
	}
}

func TestOnlyAdministratorChangesSettings(t *testing.T) {
	c := startSecuredCluster(t)
	for role, expected := range map[string]error{"write": client.ErrPermissionDenied, "admin": nil} {
		_, err := c.newClient(t, role).ChangeSettings(clustertest.NewContext(t), client.Settings{"erasure-delay": "1h"})
		if !errors.Is(err, expected) {
			t.Errorf("the %s token got %v, expected %v", role, err, expected)
		}
	}
}
