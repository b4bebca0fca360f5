package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// These differ by a swap of two 16-bit words, which keeps TCP's checksum.
const intactValue, damagedValue = "balance 1290", "balance 9012"

// damageOnce replaces the first intactValue that passes it.
type damageOnce struct{ hasDamaged atomic.Bool }

func (d *damageOnce) apply(data []byte) {
	if index := bytes.Index(data, []byte(intactValue)); index >= 0 && !d.hasDamaged.Swap(true) {
		copy(data[index:], damagedValue)
	}
}

// damagingConnection damages only what it receives.
type damagingConnection struct {
	*net.TCPConn
	damage *damageOnce
}

func (c damagingConnection) Read(buffer []byte) (int, error) {
	sizeBytes, err := c.TCPConn.Read(buffer)
	c.damage.apply(buffer[:sizeBytes])
	return sizeBytes, err
}

func TestRequestWhoseSizeHasGrownIsSentAgain(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	c := newClient(t, client.Options{Endpoints: cluster.GetEndpoints()})
	var hasDamaged atomic.Bool
	c.SetDialer(func(_ context.Context, network, address string) (net.Conn, error) {
		return dialProxy(network, address, func(target io.Writer, data []byte) {
			if bytes.Contains(data, []byte(intactValue)) && !hasDamaged.Swap(true) {
				data[2] ^= 0x40 // The first frame gains 4 MiB.
			}
			_, _ = target.Write(data)
		})
	})
	_, err := c.Put(clustertest.NewContext(t), "alice", "posts", "1", []byte(intactValue))
	expectError(t, err)
	if !hasDamaged.Load() {
		t.Error("no request was damaged")
	}
}

func TestFramesThatAreDamagedInTransitAreSentAgain(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	c := newClient(t, client.Options{Endpoints: cluster.GetEndpoints()})
	var request, reply damageOnce
	c.SetDialer(func(_ context.Context, network, address string) (net.Conn, error) {
		connection, err := dialProxy(network, address, func(target io.Writer, data []byte) {
			request.apply(data)
			_, _ = target.Write(data)
		})
		if err != nil {
			return nil, err
		}
		return damagingConnection{connection.(*net.TCPConn), &reply}, nil
	})
	_, err := c.Put(clustertest.NewContext(t), "alice", "posts", "1", []byte(intactValue))
	expectError(t, err)
	stored, err := c.Get(clustertest.NewContext(t), "alice", "posts", "1")
	expectError(t, err)
	if string(stored.Value) != intactValue || !request.hasDamaged.Load() || !reply.hasDamaged.Load() {
		t.Errorf("the value is %q, expected %q after damage to a request (%t) and a reply (%t)",
			stored.Value, intactValue, request.hasDamaged.Load(), reply.hasDamaged.Load())
	}
}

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
