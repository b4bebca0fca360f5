package sim

import (
	"context"
	"encoding/json"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// These are when the Go client gives up on a silent node of the source.
const pullTimeout, stopCheckTimeout = 2 * time.Second, 3 * time.Second

var errSourceSilent = record.Errorf(record.CodeUnavailable, "the source has not answered")

// SourceLink is the network between a standby and its source.
type SourceLink struct {
	Source *Cluster
	// Delay bounds each direction.
	Delay time.Duration
	// IsLost, unless nil, decides for each request and each reply between two nodes.
	IsLost func(standby, source *Node) bool
	// blockedUntil has the time before which a pull is lost, for the phase of its first cursor.
	blockedUntil [record.SourceFollowing + 1]time.Duration
	// hasFollowed has the standby's shards that have had an entry in record.SourceFollowing.
	hasFollowed map[record.ShardID]bool
}

// StartStandby starts a standby of c. From then on both clusters share their time and their violation, so either can
// be run. The caller closes both.
func (c *Cluster) StartStandby(settings Settings) *Cluster {
	return newCluster(settings, c.trace.output,
		&SourceLink{Source: c, Delay: 40 * time.Millisecond, hasFollowed: map[record.ShardID]bool{}})
}

// findNextCluster returns the cluster with the earliest event, or nil.
func (c *Cluster) findNextCluster() *Cluster {
	next := c
	if other := c.partner; other != nil && len(other.events.heap) > 0 &&
		(len(c.events.heap) == 0 || other.events.heap[0].at < c.events.heap[0].at) {
		next = other
	}
	if len(next.events.heap) == 0 {
		return nil
	}
	return next
}

func (c *Cluster) setTime(now time.Duration) {
	if c.now = now; c.partner != nil {
		c.partner.now = now
	}
}

// loadOrCreateMap is task code.
func (p *Process) loadOrCreateMap(
	ctx context.Context, client bucket.Client, self clustermap.Identity,
) (clustermap.Stored, error) {
	c := p.cluster
	if c.Link == nil {
		return clustermap.LoadOrCreateVersion(ctx, client, self, c.Settings.ShardCount, c.Settings.ClusterVersion)
	}
	return clustermap.LoadOrCreateStandby(ctx, client, self, c.Settings.ShardCount, nil,
		func() (pull.Source, time.Time, error) {
			for {
				encoded, err := sourceDialer{p}.call(c.Link.Source.drawServingProcess(), wire.FramePull,
					pull.AppendRequest(nil, new(pull.Request)), pullTimeout)
				if reply, parseErr := pull.ParseReply(encoded, 0); err == nil {
					now := time.UnixMilli(originMs + (c.now + p.Node.ClockOffset).Milliseconds())
					return reply.Source, now, parseErr
				}
			}
		})
}

// sourceDialer implements following.Link for one process.
type sourceDialer struct{ *Process }

func (d sourceDialer) FetchRoutes(context.Context) (*wire.Routes, error) {
	encoded, err := d.call(d.cluster.Link.Source.drawServingProcess(), wire.FrameRoutes, nil, pullTimeout)
	if err != nil {
		return nil, err
	}
	return wire.ParseRoutes(encoded)
}

func (d sourceDialer) Pull(_ context.Context, address string, request *pull.Request) ([]byte, error) {
	timeout := pullTimeout
	if request.IsCopy() {
		timeout += pull.CopyTimeout
	}
	link := d.cluster.Link
	target := link.Source.network.listeners[address]
	if address == pull.AllEndpoints {
		target = link.Source.drawServingProcess()
	} else if len(request.Cursors) > 0 && d.cluster.now < link.blockedUntil[request.Cursors[0].Position.Phase] {
		target = nil
	}
	return d.call(target, wire.FramePull, pull.AppendRequest(nil, request), timeout)
}

// CheckStop asks only the source's controller.
func (d sourceDialer) CheckStop(context.Context) (check status.StopCheck, _ error) {
	// A Request has only strings, numbers and booleans, which always encode.
	request, _ := json.Marshal(status.Request{Action: status.ActionCheckStop})
	body, err := d.call(d.cluster.Link.Source.GetController(), wire.FrameAdmin, request, stopCheckTimeout)
	if err == nil {
		err = json.Unmarshal(body, &check)
	}
	return check, err
}

// call makes one attempt on a process of the source, which may be nil, and suspends the running task meanwhile.
func (d sourceDialer) call(
	target *Process, frameType wire.FrameType, body []byte, timeout time.Duration,
) ([]byte, error) {
	c, link, task := d.cluster, d.cluster.Link, d.cluster.tasks.running
	call := newCall(frameType)
	call.payload, call.onDone = append(call.payload, body...), func() { d.post(0, task.resume) }
	finish := func(reply wire.Reply) {
		if !call.IsDone {
			call.finish(reply)
		}
	}
	forward := func(arrive func()) {
		if target != nil && (link.IsLost == nil || !link.IsLost(d.Node, target.Node)) {
			c.After(c.drawDuration(link.Delay/2, link.Delay), arrive)
		}
	}
	c.After(timeout, func() { finish(wire.Reply{Failure: errSourceSilent}) })
	forward((&attempt{call: call, process: target, onReply: func(reply wire.Reply) {
		forward(func() { finish(reply) })
	}}).send)
	c.tasks.suspend()
	if call.Failure != nil {
		return nil, call.Failure
	}
	return call.Body, nil
}
