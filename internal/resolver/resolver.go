// Package resolver resolves the addresses of nodes, and outlasts slow or failed name servers.
//
// It keeps the last answer for each host. Another machine may have taken such an IP address since, so that serves only
// for connections whose handshake proves who is there. The bucket has no such handshake.
// See journal/decisions/one-resolver.md.
package resolver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// FallbackDelay is how long a dial waits for a name server before it tries earlier answers. It is well below
	// the time after which a peer is late.
	FallbackDelay = 100 * time.Millisecond
	// maxHostCount exceeds the nodes of any cluster.
	maxHostCount = 4096
)

// Resolver is safe for concurrent use. The zero value uses the system's name servers.
type Resolver struct {
	NameServers *net.Resolver
	// Timeout, unless 0, bounds a look-up.
	Timeout time.Duration

	mutex sync.Mutex
	// answers has the IP addresses of each host, or nil before the first answer.
	answers map[string][]string
}

// Resolve returns address with each current IP address of its host.
func (r *Resolver) Resolve(ctx context.Context, address string) ([]string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if !isName(host) {
		return []string{address}, nil
	}
	if r.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.Timeout)
		defer cancel()
	}
	ipAddresses, err := r.NameServers.LookupHost(ctx, host)
	if isAnswer(err) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.storeAnswer(host, ipAddresses)
	}
	return joinPort(ipAddresses, port), err
}

// isName is false for an IP address, and for the empty host, which means this machine.
func isName(host string) bool {
	_, err := netip.ParseAddr(host)
	return host != "" && err != nil
}

// isAnswer reports whether a name server has answered the look-up that returned err.
func isAnswer(err error) bool {
	dnsErr, isDNSErr := errors.AsType[*net.DNSError](err)
	return err == nil || isDNSErr && dnsErr.IsNotFound
}

func joinPort(ipAddresses []string, port string) (addresses []string) {
	for _, ipAddress := range ipAddresses {
		addresses = append(addresses, net.JoinHostPort(ipAddress, port))
	}
	return addresses
}

func (r *Resolver) storeAnswer(host string, ipAddresses []string) {
	if _, isKnown := r.answers[host]; r.answers == nil || !isKnown && len(r.answers) >= maxHostCount {
		r.answers = map[string][]string{}
	}
	r.answers[host] = ipAddresses
}

// Prefetch starts a look-up of the host of address, unless it has had one.
func (r *Resolver) Prefetch(address string) {
	host, _, _ := net.SplitHostPort(address)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isKnown := r.answers[host]; !isKnown && isName(host) {
		r.storeAnswer(host, nil)
		go func() { _, _ = r.Resolve(context.Background(), address) }() // A dial reports any error.
	}
}

func (r *Resolver) listEarlierAnswers(host, port string) []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return joinPort(r.answers[host], port)
}

// Dial calls connect with the current IP addresses of address. While no name server has answered, it first calls it
// with hint, unless that is empty, and the earlier ones. connect must then fail unless the other end proves its
// identity, and that error is dropped.
func Dial[T any](
	ctx context.Context, r *Resolver, address, hint string,
	connect func(ctx context.Context, addresses []string, isCurrent bool) (T, error),
) (connection T, err error) {
	host, port, _ := net.SplitHostPort(address) // Resolve reports the error.
	earlier := r.listEarlierAnswers(host, port)
	if hint != "" && isName(host) && !slices.Contains(earlier, hint) {
		earlier = slices.Insert(earlier, 0, hint)
	}
	unanswered, markAnswered := context.WithCancel(ctx)
	defer markAnswered()
	var current []string
	var lookupErr error
	done := make(chan struct{})
	go func() {
		defer close(done)
		// The look-up outlives a successful fallback, so that slow name servers still renew the answer.
		if current, lookupErr = r.Resolve(context.WithoutCancel(ctx), address); isAnswer(lookupErr) {
			markAnswered()
		}
	}()
	if len(earlier) > 0 {
		select {
		case <-done:
		case <-time.After(FallbackDelay):
		}
		if unanswered.Err() == nil {
			if fallback, err := connect(unanswered, earlier, false); err == nil {
				return fallback, nil
			}
		}
	}
	select {
	case <-done:
	case <-ctx.Done():
		return connection, &net.DNSError{Name: host, Err: ctx.Err().Error(), UnwrapErr: ctx.Err(), IsTimeout: true}
	}
	if lookupErr != nil {
		return connection, lookupErr
	}
	return connect(ctx, current, true)
}
