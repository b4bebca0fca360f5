package security_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
)

const nginxTemplate = `daemon off; master_process off; pid nginx.pid; events {}
http {
access_log off; client_body_temp_path body; proxy_temp_path proxy;
fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
%s
}`

const upstreamCount = 3

func skipWithoutNginx(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip(err)
	}
}

// startProxy runs nginx with the packaged configuration, in which each pair of replacements is applied, and
// returns its URL.
func (c *securedCluster) startProxy(t *testing.T, replacements ...string) string {
	t.Helper()
	ports, err := devcluster.ReservePorts(1)
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	address, directory := fmt.Sprint("127.0.0.1:", ports.First), t.TempDir()
	replacements = append(replacements, "listen 443", "listen "+address,
		"/etc/nginx/qshard/proxy.", filepath.Join(c.layout.NodeDirectory(),
			"node."), "/etc/nginx/qshard/ca.crt", c.layout.CAFile())
	for index, node := range c.Nodes[:upstreamCount] {
		replacements = append(replacements, fmt.Sprintf("192.0.2.%d:7401", index+1),
			strings.TrimPrefix(node.HTTPURL, "https://"))
	}
	packaged, err := os.ReadFile("../../../packaging/nginx/qshard.conf")
	requireNoError(t, err)
	configuration := fmt.Sprintf(nginxTemplate, strings.NewReplacer(replacements...).Replace(string(packaged)))
	if strings.Contains(configuration, "192.0.2.") {
		t.Fatal("the configuration has an upstream that this test did not start")
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration), 0o600))
	nginx := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	nginx.Stderr, nginx.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	requireNoError(t, nginx.Start())
	t.Cleanup(func() { _ = nginx.Wait() })
	clustertest.WaitUntil(t, func() error {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			err = connection.Close()
		}
		return err
	})
	return "https://" + address
}

func TestPackagedProxyPreservesNames(t *testing.T) {
	skipWithoutNginx(t)
	c, ctx := startSecuredCluster(t), clustertest.NewContext(t)
	direct := c.newClient(t, "write")
	requireNoError(t, getError(direct.Put(ctx, "bob", "posts", "1", nil)))
	sendTo := func(method, location, body string) {
		t.Helper()
		request, err := http.NewRequestWithContext(ctx, method, location, strings.NewReader(body))
		requireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+c.tokens["write"])
		statusCode, reply := performRoundTrip(t, &tls.Config{RootCAs: c.clientTLS.RootCAs}, request)
		if statusCode >= http.StatusMultipleChoices {
			t.Errorf("%s %.200s got %d %s", method, location, statusCode, reply)
		}
	}
	send := func(proxyURL, method, key, body string) {
		t.Helper()
		sendTo(method, proxyURL+"/v1/accounts/alice/records/posts/"+url.PathEscape(key), body)
	}

	proxyURL := c.startProxy(t)
	for _, key := range []string{
		"../../../bob", "../../../../../healthz", "../../../bob/records/posts/1", "a//b", "a/./b", "a/", "%2F",
		"a?b#c;d", "é +",
	} {
		value := key + strings.Repeat("v", 1<<20-len(key))
		send(proxyURL, http.MethodPut, key, value)
		if stored, err := direct.Get(ctx, "alice", "posts", key); err != nil || string(stored.Value) != value {
			t.Errorf("key %q holds %.50q, %v", key, stored.Value, err)
		}
		send(proxyURL, http.MethodDelete, key, "")
		requireNoError(t, getError(direct.Get(ctx, "bob", "posts", "1")))
	}

	escapeLongest := func(maxBytes int) string { return url.PathEscape(strings.Repeat("é", maxBytes/2)) }
	list := proxyURL + "/v1/accounts/" + escapeLongest(
		record.MaxAccountBytes) + "/records/" + escapeLongest(record.MaxCollectionBytes)
	key := escapeLongest(record.MaxKeyBytes)
	sendTo(http.MethodPut, list+"/"+key, "")
	sendTo(http.MethodGet, list+"?start="+key+"&end="+key, "")
}
