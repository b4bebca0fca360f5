package client_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// replacingConnection replaces "inner" with host in what it receives.
type replacingConnection struct {
	*net.TCPConn
	host string
}

func (c replacingConnection) Read(buffer []byte) (int, error) {
	sizeBytes, err := c.TCPConn.Read(buffer)
	copy(buffer, bytes.ReplaceAll(buffer[:sizeBytes], []byte("inner"), []byte(c.host)))
	return sizeBytes, err
}

func TestDamagedWelcomeIsNeverAccepted(t *testing.T) {
	// Each connection takes the next host, and the last one stays.
	hosts := []string{"outer", "outer", "outer", "inner"}
	node := wiretest.Start(t, 1, 1).Nodes[0]
	node.SetWelcome(wire.Welcome{HTTPURL: "http://inner"})
	c := newClient(t, client.Options{Endpoints: []string{node.Address}})
	var dialCount atomic.Int64
	c.SetDialer(func(_ context.Context, network, address string) (net.Conn, error) {
		connection, err := net.Dial(network, address)
		if err != nil {
			return nil, err
		}
		host := hosts[min(int(dialCount.Add(1)), len(hosts))-1]
		return replacingConnection{connection.(*net.TCPConn), host}, nil
	})
	routes, err := c.GetRoutes(clustertest.NewContext(t))
	if err != nil || routes.Nodes[0].URL != "http://inner" {
		t.Errorf("got the routes %+v and the error %v, expected http://inner", routes, err)
	}
}
