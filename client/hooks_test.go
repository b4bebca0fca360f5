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

// EmptyCallPool keeps a call's channel from entering or leaving a synctest bubble.
func EmptyCallPool() { callPool = sync.Pool{New: callPool.New} }
