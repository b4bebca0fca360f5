// Package client is the Go client of qshard.
//
// A Client sends each call straight to the owner of the account's shard, over one multiplexed
// connection for each node. It follows changes of the cluster map, and retries a call until it has
// a result or its context ends. All attempts that may apply a write carry one request ID, so it applies once.
//
// A failed write was not applied, unless its error matches ErrOutcomeUnknown. To resolve an unknown
// outcome, set Write.ID and repeat the same write within 60 seconds.
//
// The asynchronous methods need no goroutine, channel or timer for a call, and copy their arguments
// before they return. Their callback runs exactly once: on a goroutine of the Client, in Receive or Close,
// or on the caller's if the call is refused at once. It must not block or call Close, Flush or Receive,
// and the slices passed to it are valid only until it returns. A zero deadline is no deadline. Calls
// that are pending at the same time may apply in any order.
//
// Equal reads that are pending at the same time share requests. Each still sees every write that was
// acknowledged before it began.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/resolver"
)

// DefaultMaxPendingBytes is the default of Options.MaxPendingBytes.
const DefaultMaxPendingBytes = 256 << 20

// Options configures a Client.
type Options struct {
	// Endpoints name one or more nodes, each by its HTTP URL or by the host:port of its binary
	// protocol. The Client learns the other nodes from them. With those of a standby too, it follows a switchover
	// or a promotion, and its pending writes apply once.
	Endpoints []string
	// Token is the bearer token, if the cluster requires one. It requires TLS.
	Token string
	// TLS secures all connections. Nil is plaintext.
	TLS *tls.Config
	// FailFastWhenFull returns ErrBufferFull at once if the owner refuses a call as overload, or has been
	// granting less credit than the calls need. Otherwise such calls wait, and newer ones may pass them.
	// Bursts and later pages of an export always wait. So do the calls of a failover, unless its nodes are overloaded.
	// The reads of one account in a ReadMany wait if its owner has served any of them.
	FailFastWhenFull bool
	// MaxPendingBytes bounds the memory of the asynchronous calls that wait for one node, and separately
	// of those that it has refused. Each counts as 1 KiB more than its size. A call beyond it fails at once.
	MaxPendingBytes int
	// MaxReceiveBytes, unless 0, bounds the incomplete replies over 256 KiB of all nodes, but admits at least one.
	// Other connections with such a reply wait for their turn. Without it, each node's reply can take 4 MiB or more.
	// It excludes ManualPolling.
	MaxReceiveBytes int
	// ManualPolling leaves all reading and writing of established connections to the application's
	// calls of Flush and Receive. No call completes without them. An event loop with a Client of its
	// own spends less than half the CPU on a write, since no call moves between threads; see
	// journal/decisions/client-batching.md. It is off because the application must poll. It requires Unix.
	ManualPolling bool
	// IsOperator is for tools that must work when applications cannot. The Client may then take the few connections
	// that a node reserves beyond its limit. It also reaches a node that it cannot dial through the HTTP port of an
	// endpoint, such as a forwarded one, unless it has ManualPolling. It is off because a fleet would use up
	// the reserve. See journal/decisions/connection-limits.md.
	IsOperator bool
	// AllowStale lets a standby cluster answer reads. They may then lack recent writes, and have the standby's own
	// revisions. It changes nothing on any other cluster.
	AllowStale bool
}

// Client is a handle on one cluster. It is safe for concurrent use, and is meant to be shared.
type Client struct {
	options Options
	// dialContext opens all sockets. Tests replace it and resolver.
	dialContext func(ctx context.Context, network, address string) (net.Conn, error)
	resolver    resolver.Resolver
	// origin is the dispatcher's time 0.
	origin time.Time

	routes atomic.Pointer[routeTable]
	// discoveryURL is the endpoint that has last answered a discovery.
	discoveryURL atomic.Pointer[string]
	// embeddedNode runs the operations that the Client leaves to a node.
	embeddedNode atomic.Pointer[link]
	// prefersTunnel says that the last connection was made through discoveryURL.
	prefersTunnel atomic.Bool
	// replacement changes each time that an endpoint mismatches while no node of the cluster is reachable.
	replacement atomic.Pointer[Error]
	failures    failureCounter
	// writtenByUs is the last time that checkFirstWrite has accepted, or 0.
	writtenByUs atomic.Int64
	// clusterOriginMs is the cluster's Unix time at origin, or 0 without Gateway.SetClusterTime.
	clusterOriginMs atomic.Int64
	// See readCommonRange.
	rangeQuerySlots *semaphore.Weighted
	lastRange       atomic.Pointer[commonRange]

	flushInterval, receiveInterval pollInterval

	// receiveBudget has Options.MaxReceiveBytes.
	receiveBudget *semaphore.Weighted

	// lifetime ends at Close, which then waits for goroutines.
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// submitted is a stack of synchronous calls, which the next holder of the mutex gives to the dispatcher.
	submitted atomic.Pointer[call]
	// mutex guards the fields below. It is taken only through lock and unlock, and is never held during
	// I/O or a callback.
	mutex      sync.Mutex
	dispatcher *dispatch.Dispatcher
	timer      *time.Timer
	// These list the work for unlock.
	firstFlushed                *connection
	firstFinished, lastFinished *call
}

// New returns a Client. It connects at the first call.
func New(options Options) (*Client, error) {
	if len(options.Endpoints) == 0 {
		return nil, record.Errorf(record.CodeInvalidArgument, "Options.Endpoints is empty")
	}
	if options.MaxPendingBytes < 0 {
		return nil, record.Errorf(record.CodeInvalidArgument, "Options.MaxPendingBytes is %d, expected 0 or more",
			options.MaxPendingBytes)
	}
	if options.MaxReceiveBytes < 0 || options.MaxReceiveBytes > 0 && options.ManualPolling {
		return nil, record.Errorf(record.CodeInvalidArgument,
			"Options.MaxReceiveBytes is %d, expected 0, or more without Options.ManualPolling", options.MaxReceiveBytes)
	}
	if options.Token != "" && options.TLS == nil {
		return nil, record.Errorf(record.CodeInvalidArgument,
			"Options.Token is set without Options.TLS, and would be sent in plaintext")
	}
	for _, endpoint := range options.Endpoints {
		if err := validateEndpoint(endpoint, options.TLS != nil); err != nil {
			return nil, err
		}
	}
	options.MaxPendingBytes = cmp.Or(options.MaxPendingBytes, DefaultMaxPendingBytes)
	c := &Client{
		options: options, origin: time.Now(), timer: time.NewTimer(dispatch.Never),
	}
	c.dialContext, c.dispatcher, c.failures.changed = new(net.Dialer).DialContext, c.newDispatcher(), newSignal()
	c.rangeQuerySlots = semaphore.NewWeighted(maxRangeQueryCount)
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.receiveBudget = semaphore.NewWeighted(int64(options.MaxReceiveBytes))
	c.routes.Store(&routeTable{replaced: make(chan struct{})})
	c.goroutines.Go(c.runTimer)
	c.goroutines.Go(c.runFailureReporter)
	return c, nil
}

// Close fails all pending calls, closes the connections and waits for the Client's goroutines.
func (c *Client) Close() error {
	if !c.options.ManualPolling {
		c.reportFailures(finalReportTimeout)
	}
	c.lock()
	c.dispatcher.Close(ErrClosed)
	c.unlock()
	c.cancel()
	c.goroutines.Wait()
	return nil
}

// signal wakes one goroutine. Notifications that arrive while it is busy merge into one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
