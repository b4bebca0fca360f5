package testcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/testing/testcluster/partition"
)

// CutLinks returns the time of the fault.
func (c *Cluster) CutLinks(description string, rule partition.Rule) time.Time {
	c.IdentifyNodes()
	if c.IsRunning() {
		c.LogEvent("partition: %s", description)
		c.Network.SetRule(rule)
	}
	return time.Now()
}

// ThrottleLinks replaces any earlier bandwidth limit.
func (c *Cluster) ThrottleLinks(description string, rule partition.Rule, bytesPerSecond float64) {
	if c.IsRunning() {
		c.LogEvent("limit each link to %.0f bytes/s: %s", bytesPerSecond, description)
		c.Network.SetThrottle(rule, bytesPerSecond)
	}
}

// IdentifyNodes tells the proxies the incarnation of any node that dials but was never dialed.
func (c *Cluster) IdentifyNodes() {
	var hellos sync.WaitGroup
	for index, node := range c.Processes.Nodes {
		hellos.Go(func() {
			if connection, welcome, err := PerformHandshake(c.Context, node.Address, c.clientOptions); err == nil {
				c.Network.Identify(welcome.Incarnation, index)
				connection.Close()
			}
		})
	}
	hellos.Wait()
}

// HealLinksAndBucket ends all faults of both, and returns the time.
func (c *Cluster) HealLinksAndBucket() time.Time {
	if c.IsRunning() {
		c.LogEvent("heal")
	}
	if c.Network != nil {
		c.Network.SetRule(nil)
		c.Network.SetThrottle(nil, 0)
	}
	if c.Frames != nil {
		c.Frames.SetRule(nil)
	}
	c.ConfigureBucket(c.GetNormalBucket())
	return time.Now()
}

// PerformHandshake connects to a node as a client.
func PerformHandshake(ctx context.Context, address string, options client.Options) (net.Conn, wire.Welcome, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	dial := (&net.Dialer{}).DialContext
	if options.TLS != nil {
		dial = (&tls.Dialer{Config: options.TLS}).DialContext
	}
	connection, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, wire.Welcome{}, err
	}
	deadline, _ := ctx.Deadline()
	_ = connection.SetDeadline(deadline) // A closed connection fails the handshake too.
	welcome, err := wire.PerformHandshake(connection, wire.Hello{Token: options.Token})
	err = errors.Join(err, connection.SetDeadline(time.Time{}))
	if err != nil {
		return nil, welcome, errors.Join(err, connection.Close())
	}
	return connection, welcome, nil
}
