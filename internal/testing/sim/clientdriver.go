package sim

import (
	"bytes"
	"time"

	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Client runs the Go client's routing, flow control and retries.
type Client struct {
	// IsFailFast is the Go client's FailFastWhenFull.
	IsFailFast bool
	// AllowsStale is the Go client's AllowStale. It must be set before the first call.
	AllowsStale bool
	// MinorVersion is that of later connections.
	MinorVersion int
	// Delay is added to each direction of later connections.
	Delay time.Duration

	cluster    *Cluster
	home       *Node
	dispatcher *dispatch.Dispatcher
	// routes is nil before the first ones.
	routes  *wire.Routes
	timerAt time.Duration
}

// NewClient returns a client that shares home's side of every partition, or is outside them for nil. Its
// endpoints are the IDs of the nodes, which follow them to new addresses as DNS names would.
func (c *Cluster) NewClient(home *Node) *Client {
	return &Client{cluster: c, home: home, MinorVersion: wire.MinorVersion}
}

// getDispatcher returns the dispatcher at the current time.
func (client *Client) getDispatcher() *dispatch.Dispatcher {
	c := client.cluster
	if client.dispatcher == nil {
		config := dispatch.Config{
			Driver: clientDriver{client}, AllowsStale: client.AllowsStale,
			DrawDuration: func(limit time.Duration) time.Duration {
				return time.Duration(c.random.Int64N(int64(limit)))
			},
		}
		for _, n := range c.Nodes {
			config.Endpoints = append(config.Endpoints, n.ID)
		}
		client.dispatcher = dispatch.New(config)
	}
	client.dispatcher.SetTime(c.now)
	return client.dispatcher
}

// Start executes call, with a deadline after timeout, but no sooner than after attemptTimeout.
func (client *Client) Start(call *Call, timeout time.Duration) *Call {
	var identity []byte
	if call.frameType == wire.FrameQuery {
		identity = record.AppendQueryIdentity(nil, call.query)
	}
	client.getDispatcher().Submit(&dispatch.Call{Request: dispatch.Request{
		Identity:  identity,
		Frame:     wire.EndFrame(append(wire.BeginFrame(nil, call.frameType), call.payload...), 0),
		ShardHash: call.getAccountHash(),
		Deadline:  client.cluster.now + max(timeout, attemptTimeout), DriverState: call,
		IsMutation: call.frameType == wire.FrameWrite, IsCancelable: call.frameType == wire.FrameQuery,
		IsFailFast: client.IsFailFast, IsLongPoll: call.query.Kind == record.QueryWait,
	}})
	return call
}

func (call *Call) getAccountHash() uint64 {
	if call.frameType == wire.FrameWrite {
		return record.HashAccount(call.write.Account)
	}
	return record.HashAccount(call.query.Account)
}

func (client *Client) refreshRoutes() { client.getDispatcher().RevalidateRoutes() }

// clientDriver implements dispatch.Driver. It acts in later events, because it must not call the dispatcher.
type clientDriver struct{ *Client }

func (d clientDriver) Dial(link *dispatch.Link) {
	connection := &clientConnection{client: d.Client, link: link, attempts: map[uint64]*attempt{}}
	link.DriverState = connection
	deadline := d.cluster.now + dispatch.SilenceTimeout
	d.cluster.After(d.cluster.drawNetworkDelay(), func() { connection.dial(deadline) })
}

func (d clientDriver) Disconnect(link *dispatch.Link, cause error) {
	connection := link.DriverState.(*clientConnection)
	d.cluster.After(0, func() { connection.close(cause.Error()) })
}

func (d clientDriver) Flush(link *dispatch.Link) {
	d.cluster.After(0, link.DriverState.(*clientConnection).flush)
}

func (d clientDriver) Finish(finished *dispatch.Call) {
	reply := wire.Reply{Body: bytes.Clone(finished.Body), Failure: finished.Failure}
	d.cluster.After(0, func() { finished.DriverState.(*Call).finish(reply) })
}

func (d clientDriver) SetTimer(at time.Duration) {
	d.timerAt = at
	d.cluster.After(max(at-d.cluster.now, 0), func() {
		if d.timerAt == at {
			d.timerAt = dispatch.Never
			d.getDispatcher().Advance()
		}
	})
}

func (d clientDriver) PublishRoutes(routes *wire.Routes, _ []*dispatch.Link) {
	if routes.Digest != 0 && routes.Digest != wire.ComputeDigest(routes) {
		d.cluster.failf("protocol", "a client's routes of map %d do not match their digest", routes.MapVersion)
	}
	d.routes = routes
}

func (d clientDriver) ReportReplacement(mismatch *record.Error) {
	d.cluster.failf("protocol", "a client takes the cluster for replaced: %v", mismatch)
}
