// Package dispatch is the client's routing, flow control and retries as a deterministic state machine. It
// performs no I/O. Package client drives it with sockets and goroutines, and package sim with a seeded
// scheduler. Package sessions is the node's half. See journal/decisions/thin-client.md.
//
// A pending call belongs to the Link of its shard's owner, and is in one of these states there:
//
//	queued --credit--> sent --reply--> finished
//	   ^                 | refusal
//	   |                 v
//	   +--budget-- due <--time-- backing off
//
// Calls change their Link only when the routes do. Nothing here estimates a node's capacity: the node
// grants credit, and says in a refusal what is full and when to retry.
package dispatch

import (
	"math"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Never is later than any other time. Times count from an origin of the driver's choice, and are not negative.
const Never = time.Duration(math.MaxInt64 / 2)

// Driver performs a Dispatcher's I/O. No method may block or call the Dispatcher.
type Driver interface {
	// Dial leads to HandleConnected if it succeeds, and in any case to one HandleDisconnected.
	Dial(link *Link)
	// Disconnect ends the connection or the dial of link.
	Disconnect(link *Link, cause error)
	// Flush asks for calls of TakeOutput until it returns nothing.
	Flush(link *Link)
	// Finish hands back a call with its Result.
	Finish(call *Call)
	// SetTimer asks for an Advance at a time, instead of at the last one that was set.
	SetTimer(at time.Duration)
	// PublishRoutes reports the routes that are now in use, with a link for each of their nodes.
	PublishRoutes(routes *wire.Routes, nodes []*Link)
	// ReportReplacement says that an endpoint fails with mismatch, and that no node of the cluster is reachable.
	ReportReplacement(mismatch *record.Error)
}

// Config configures a Dispatcher.
type Config struct {
	Driver Driver
	// Endpoints are asked for the first routes, and whenever the nodes of the routes do not answer.
	Endpoints []string
	// MaxPendingBytes bounds the memory of a link's calls that have IsBounded, and separately of its refused ones.
	MaxPendingBytes int64
	// DrawDuration returns a random duration from 0 to below limit.
	DrawDuration func(limit time.Duration) time.Duration
	NewRequestID func() record.RequestID
	// GetPollDelay, unless nil, returns the time that the driver itself adds to a round trip.
	GetPollDelay func() time.Duration
	// AllowsStale lets a standby answer queries.
	AllowsStale bool
}

// Dispatcher holds the pending calls of one client. It is not safe for concurrent use.
type Dispatcher struct {
	config       Config
	driver       Driver
	now, timerAt time.Duration
	// lastSequence counts the submitted calls.
	lastSequence uint64

	// cluster is that of the routes and all connections. It last refused a call as not the primary at notPrimaryAt.
	cluster      wire.Cluster
	notPrimaryAt time.Duration

	routes *wire.Routes
	// links has each of seeds and nodes once. Nodes that advertise one address share a link.
	links, seeds, nodes []*Link
	// unrouted holds the calls whose shard has no owner. It never connects.
	unrouted    *Link
	sharedReads sharedReads
	// pendingWriteCounts has the number of fail-fast writes of each shard.
	pendingWriteCounts []int
	search             routeSearch
	batch              batch
	// mismatch is the failure of a seed at mismatchAt. It is nil unless all links are being dialed because of it.
	mismatch   *record.Error
	mismatchAt time.Duration
	closeCause error
}

// New returns a Dispatcher, which does nothing until its first call.
func New(config Config) *Dispatcher {
	d := &Dispatcher{config: config, driver: config.Driver, timerAt: Never, routes: &wire.Routes{}}
	d.search, d.notPrimaryAt = routeSearch{askAt: Never, startedAt: Never}, -Never
	d.unrouted = d.newLink("")
	d.sharedReads = sharedReads{leaderCounts: map[uint64]int{}, waiting: d.newLink("")}
	for _, endpoint := range config.Endpoints {
		d.seeds = append(d.seeds, d.findOrAddLink(endpoint))
	}
	return d
}

// ListLinks returns the links of all endpoints and nodes. The caller must not modify the slice.
func (d *Dispatcher) ListLinks() []*Link { return d.links }

// SetTime must precede each batch of other calls.
func (d *Dispatcher) SetTime(now time.Duration) { d.now = max(d.now, now) }

// Submit takes over a call, until it passes it to Driver.Finish.
func (d *Dispatcher) Submit(call *Call) {
	d.lastSequence++
	call.sequence, call.submittedAt = d.lastSequence, d.now
	if len(call.Frame) > 0 {
		call.cost = wire.GetCreditCost(wire.FrameType(call.Frame[wire.HeaderBytes-1]), len(call.Frame)-wire.HeaderBytes)
	}
	link := d.findLink(call)
	switch {
	case d.closeCause != nil:
		d.fail(call, link, d.closeCause)
	case call.Deadline <= d.now:
		d.fail(call, link, errDeadline)
	case d.hasLeftClusterOf(call):
		call.lastFailure = errBoundClusterLeft
		d.fail(call, link, nil)
	case link.isRetired:
		d.fail(call, link, nil)
	case len(call.Identity) > 0:
		d.admitRead(call, link)
	default:
		link.admit(call)
	}
}

// Cancel finishes a call with cause, unless it has finished already. The call need not have been submitted.
func (d *Dispatcher) Cancel(call *Call, cause error) {
	if call.state != finished {
		d.fail(call, d.findLink(call), cause)
	}
}

// Close fails all pending and later calls with cause. The driver ends the connections.
func (d *Dispatcher) Close(cause error) {
	d.closeCause = cause
	d.failAll(nil, cause)
}

func (d *Dispatcher) failAll(reason *record.Error, cause error) {
	for _, link := range d.listHolders() {
		link.failCalls(reason, cause)
	}
}

// listHolders returns all links that can hold calls. The waiting reads come first, since a failed read promotes one.
func (d *Dispatcher) listHolders() []*Link {
	return append([]*Link{d.sharedReads.waiting, d.unrouted}, d.links...)
}

// Advance does what has fallen due.
func (d *Dispatcher) Advance() {
	d.timerAt = Never
	d.sharedReads.waiting.maybeSweep()
	d.unrouted.advance()
	for _, link := range d.links {
		link.advance()
	}
	d.maybeAskForRoutes()
	d.expireBatch()
}

// isDue reports whether the time at has come. If not, it makes sure of an Advance by then.
func (d *Dispatcher) isDue(at time.Duration) bool {
	if at <= d.now {
		return true
	}
	d.scheduleAdvance(at)
	return false
}

func (d *Dispatcher) scheduleAdvance(at time.Duration) {
	if at < d.timerAt {
		d.timerAt = at
		d.driver.SetTimer(at)
	}
}
