package client

import (
	"context"
	"net"
	"sync"
)

// SetDialer must precede the first call.
func (c *Client) SetDialer(dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	c.dialContext = dial
}

// SetResolver must precede the first call.
func (c *Client) SetResolver(resolver *net.Resolver) {
	c.resolver.NameServers, c.dialContext = resolver, (&net.Dialer{Resolver: resolver}).DialContext
}

// EmptyCallPool keeps a call's channel from entering or leaving a synctest bubble.
func EmptyCallPool() { callPool = sync.Pool{New: callPool.New} }

// SumBatchCapacities requires that no connection is being written.
func (c *Client) SumBatchCapacities() (sizeBytes int) {
	c.lock()
	defer c.unlock()
	for _, state := range c.dispatcher.ListLinks() {
		if established := c.getLink(state).connection.Load(); established != nil {
			sizeBytes += cap(established.batch)
		}
	}
	return sizeBytes
}

// BindToCluster is bindToCluster.
var BindToCluster = bindToCluster
