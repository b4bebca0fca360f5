package security_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/server/security"
)

// reloadNodes sends SIGHUP, and waits until each node has logged expected.
func (c *securedCluster) reloadNodes(t *testing.T, expected string) {
	t.Helper()
	for index, node := range c.Nodes {
		countLines := func() int {
			log, err := os.ReadFile(node.LogFile)
			requireNoError(t, err)
			return strings.Count(string(log), expected)
		}
		previousCount := countLines()
		requireNoError(t, c.Signal(index, syscall.SIGHUP))
		clustertest.WaitUntil(t, func() error {
			if countLines() == previousCount {
				return fmt.Errorf("%s has not logged %q", node.ID, expected)
			}
			return nil
		})
	}
}

func TestSIGHUPReplacesTokensAndCertificates(t *testing.T) {
	const path = "/v1/accounts/alice/records/posts/1"
	c, ctx := startSecuredCluster(t), clustertest.NewContext(t)
	oldClient := c.newClient(t, "write")
	requireNoError(t, getError(oldClient.Put(ctx, "alice", "posts", "1", []byte("before"))))

	requireNoError(t, os.WriteFile(filepath.Join(c.layout.GetNodeDirectory(), "token-hashes"), []byte("malformed"),
		0o600))
	c.reloadNodes(t, "reloading the credentials failed")
	if statusCode, body := c.sendRequest(t, "write", http.MethodGet, path, ""); body != "before" {
		t.Fatalf("got %d %q after a failed reload", statusCode, body)
	}

	next := security.Layout{Directory: t.TempDir()}
	requireNoError(t, security.Generate(next.Directory, nil))
	requireNoError(t, errors.Join(os.RemoveAll(c.layout.GetNodeDirectory()),
		os.Rename(next.GetNodeDirectory(), c.layout.GetNodeDirectory())))
	var tokenErr, tlsErr error
	c.tokens["next"], tokenErr = security.ReadTokenFile(next.GetTokenFile(security.RoleWrite))
	c.clientTLS, tlsErr = security.LoadClientTLS(next.GetCAFile())
	requireNoError(t, errors.Join(tokenErr, tlsErr))
	c.reloadNodes(t, "reloaded the credentials")

	shortContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err := oldClient.Put(shortContext, "alice", "posts", "1", []byte("revoked")); err == nil {
		t.Error("an open connection wrote with a revoked token")
	}
	if statusCode, _ := c.sendRequest(t, "write", http.MethodGet, path, ""); statusCode != http.StatusUnauthorized {
		t.Errorf("a revoked token got status %d", statusCode)
	}
	// The restarted node knows only the new CA, so its peers and their HTTP gateways must use it too.
	requireNoError(t, c.Restart(0))
	newClient := c.newClient(t, "next")
	clustertest.WaitUntil(t, func() error {
		cluster, err := newClient.GetStatus(ctx)
		if err == nil && (!cluster.Ready || cluster.Nodes[0].OwnedShards == 0) {
			err = fmt.Errorf("the restarted node has no shards, or the cluster has problems: %+v", cluster.Problems)
		}
		return err
	})
	if statusCode, body := c.sendRequest(t, "next", http.MethodGet, "/v1/accounts", ""); statusCode != http.StatusOK {
		t.Errorf("a request to all shards got %d %q", statusCode, body)
	}
	if statusCode, body := c.sendRequest(t, "next", http.MethodGet, path, ""); body != "before" {
		t.Errorf("got %d %q with the new token", statusCode, body)
	}
}
