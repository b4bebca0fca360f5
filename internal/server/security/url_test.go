package security_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/security"
)

func TestNodePublishesOnlyURLThatItsCertificateNames(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	node := &c.Nodes[0]
	waitForURL := func(expected string) {
		t.Helper()
		clustertest.WaitUntil(t, func() error {
			connection, err := tls.Dial("tcp", node.Address, c.clientTLS)
			if err != nil {
				return err
			}
			welcome, err := wire.PerformHandshake(connection, wire.Hello{Token: c.tokens["read"]})
			if err == nil && welcome.HTTPURL != expected {
				err = fmt.Errorf("the node publishes %q, expected %q", welcome.HTTPURL, expected)
			}
			return errors.Join(err, connection.Close())
		})
	}
	waitForURL(node.HTTPURL)

	// The certificate names 127.0.0.1, but not this loopback address.
	const otherHost = "127.0.0.2"
	address := strings.Replace(node.HTTPURL, "https://127.0.0.1", otherHost, 1)
	node.Argv = append(node.Argv, "--http-listen", address)
	requireNoError(t, c.Restart(0))
	waitForURL("")
	requireNoError(t, errors.Join(security.Renew(c.layout.Directory, []string{otherHost}), c.Signal(0, syscall.SIGHUP)))
	waitForURL("https://" + address)
}
