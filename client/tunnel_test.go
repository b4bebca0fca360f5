package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/server/security"
)

// newForwardedClient returns an operator's Client that reaches the HTTP port of the first node. Every other dial goes
// to otherAddress, or fails if that is empty.
func newForwardedClient(
	t *testing.T, cluster *devcluster.Cluster, options client.Options, otherAddress string,
) *client.Client {
	options.Endpoints, options.IsOperator = []string{cluster.Nodes[0].HTTPURL}, true
	c := newClient(t, options)
	c.SetDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		if !strings.HasSuffix(cluster.Nodes[0].HTTPURL, "//"+address) {
			address = otherAddress
		}
		if address == "" {
			return nil, syscall.EHOSTUNREACH
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	})
	return c
}

func expectEveryNodeServes(t *testing.T, c *client.Client) {
	ctx, value := clustertest.NewContext(t), make([]byte, 1<<20)
	_, _ = rand.Read(value)
	for index := range 20 {
		account, value := fmt.Sprint("account", index), value[:1<<index]
		if _, err := c.Put(ctx, account, "posts", "1", value); err != nil {
			t.Fatal(err)
		}
		if stored, err := c.Get(ctx, account, "posts", "1"); err != nil || !bytes.Equal(stored.Value, value) {
			t.Fatalf("reading %d bytes of %s gave %d bytes and %v", len(value), account, len(stored.Value), err)
		}
	}
	if _, err := c.GetTop(ctx, 1); err != nil {
		t.Fatal(err)
	}
}

func TestOperatorNeedsOnlyOneHTTPSPort(t *testing.T) {
	layout := security.Layout{Directory: t.TempDir()}
	expectError(t, security.Generate(layout.Directory, nil))
	clientTLS, err := security.LoadClientTLS(layout.GetCAFile())
	expectError(t, err)
	token, err := security.ReadTokenFile(layout.GetTokenFile(security.RoleWrite))
	expectError(t, err)
	cluster := clustertest.Start(t, devcluster.Config{CredentialsDirectory: layout.Directory})
	expectEveryNodeServes(t, newForwardedClient(t, cluster, client.Options{Token: token, TLS: clientTLS}, ""))
}

func TestForwardedPortNeverLeadsToAnotherCluster(t *testing.T) {
	local := wiretest.Start(t, 1, 1).Nodes[0]
	local.SetWelcome(wire.Welcome{ClusterID: "local"})
	local.SetHandler(func(request *wiretest.Request) {
		t.Error("the cluster that has the advertised address on this machine got a request")
		request.Refuse(record.CodeInvalidArgument)
	})
	cluster := clustertest.Start(t, devcluster.Config{})
	expectEveryNodeServes(t, newForwardedClient(t, cluster, client.Options{}, local.Address))
}
