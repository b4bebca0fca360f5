package s3store

import (
	"context"
	"errors"
	"net"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"
)

// lookupFallbackDelay is how long a dial waits for a name server before it tries the host's last IP address.
const lookupFallbackDelay = 100 * time.Millisecond

// fallbackDialer keeps the bucket reachable while name servers fail. Hedges close connections, so even a healthy
// bucket needs new ones all the time.
type fallbackDialer struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)
	// lastEndpoints maps an address to the *net.TCPAddr of its last connection, until a DNS answer omits that.
	lastEndpoints sync.Map
}

// dialContext always resolves address. It uses the last endpoint only while no name server has answered.
func (d *fallbackDialer) dialContext(ctx context.Context, network, address string) (net.Conn, error) {
	fallbackContext, cancelFallback := context.WithCancel(ctx)
	defer cancelFallback()
	var connection net.Conn
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		connection, err = d.dialByName(ctx, network, address, cancelFallback)
	}()
	select {
	case <-done:
	case <-time.After(lookupFallbackDelay):
	}
	if endpoint, isKnown := d.lastEndpoints.Load(address); isKnown && fallbackContext.Err() == nil {
		if fallback, err := d.dial(fallbackContext, network, endpoint.(*net.TCPAddr).String()); err == nil {
			go func() {
				if <-done; connection != nil {
					_ = connection.Close()
				}
			}()
			return fallback, nil
		}
	}
	<-done
	return connection, err
}

// dialByName maintains lastEndpoints, and calls onAnswer if a name server answers. An IP address gets no entry.
func (d *fallbackDialer) dialByName(ctx context.Context, network, address string, onAnswer func()) (net.Conn, error) {
	trace := &httptrace.ClientTrace{DNSDone: func(info httptrace.DNSDoneInfo) {
		dnsErr, isDNSErr := errors.AsType[*net.DNSError](info.Err)
		if info.Err != nil && (!isDNSErr || !dnsErr.IsNotFound) {
			return
		}
		onAnswer()
		last, isKnown := d.lastEndpoints.Load(address)
		isLast := func(resolved net.IPAddr) bool { return resolved.IP.Equal(last.(*net.TCPAddr).IP) }
		if isKnown && !slices.ContainsFunc(info.Addrs, isLast) {
			d.lastEndpoints.CompareAndDelete(address, last)
		}
	}}
	connection, err := d.dial(httptrace.WithClientTrace(ctx, trace), network, address)
	if err == nil && connection.RemoteAddr().String() != address {
		d.lastEndpoints.Store(address, connection.RemoteAddr())
	}
	return connection, err
}
