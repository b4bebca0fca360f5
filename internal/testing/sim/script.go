package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// FailoverDeadline is the bound of P5.
	FailoverDeadline = 15 * time.Second
	// coldStartDeadline is the bound for a shard whose replicas have all ended.
	coldStartDeadline = 30 * time.Second
	// readyTimeout covers a drain that runs into its own timeout, and the restart after it.
	readyTimeout = 60 * time.Second
	// adminDeadline adds a second to the lifetime of an operator's request.
	adminDeadline = 31 * time.Second
	pollInterval  = 250 * time.Millisecond
	// defaultCollection holds the records of NewPut and NewGet.
	defaultCollection = "c0"
)

// findProcesses skips unused slots.
func (c *Cluster) findProcesses(incarnations []clustermap.Incarnation) (processes []*Process) {
	for _, incarnation := range incarnations {
		if p := c.byIncarnation[incarnation]; p != nil {
			processes = append(processes, p)
		}
	}
	return processes
}

// GetConfig returns the shard's configuration in the bucket's map.
func (c *Cluster) GetConfig(shard record.ShardID) *clustermap.Config {
	return c.GetMap().Shards[shard].Current()
}

// GetOwner returns the shard's owner in the bucket's map, or nil.
func (c *Cluster) GetOwner(shard record.ShardID) *Process {
	return c.byIncarnation[c.GetConfig(shard).Owner()]
}

// GetFollowers returns the shard's followers in the bucket's map.
func (c *Cluster) GetFollowers(shard record.ShardID) []*Process {
	return c.findProcesses(c.GetConfig(shard).Replicas[1:])
}

// GetWitnesses returns the shard's witnesses in the bucket's map.
func (c *Cluster) GetWitnesses(shard record.ShardID) []*Process {
	return c.findProcesses(c.GetConfig(shard).Witnesses[:])
}

// GetController returns the controller in the bucket's map, or nil.
func (c *Cluster) GetController() *Process { return c.byIncarnation[c.GetMap().Controller] }

// FindAccount returns the name of the shard's account number index.
func (c *Cluster) FindAccount(shard record.ShardID, index int) string {
	for len(c.accountNames[shard]) <= index {
		c.accountCount++
		name := fmt.Sprintf("a%d", c.accountCount)
		found := c.selectShard([]byte(name))
		c.accountNames[found] = append(c.accountNames[found], name)
	}
	return c.accountNames[shard][index]
}

// NewPut returns an unconditional write of one record.
func (c *Cluster) NewPut(account, key, value string) *Call {
	return c.NewWrite(record.WriteHeader{Account: []byte(account)},
		record.Operation{Collection: []byte(defaultCollection), Key: []byte(key), Value: []byte(value)})
}

// NewGet returns a read of a record of NewPut.
func (c *Cluster) NewGet(account, key string) *Call {
	return c.NewQuery(record.Query{
		Kind: record.QueryRecord, Account: []byte(account), Collection: []byte(defaultCollection), Key: []byte(key),
	})
}

// Execute runs the cluster until call has ended, and retries it for up to FailoverDeadline.
func (c *Cluster) Execute(call *Call) *Call {
	return c.Wait(c.client.Start(call, FailoverDeadline))
}

// Wait runs the cluster until call has ended, or for twice FailoverDeadline.
func (c *Cluster) Wait(call *Call) *Call {
	c.RunUntil(2*FailoverDeadline, func() bool { return call.IsDone })
	return call
}

// SendAdmin sends an administrative request to p. The call's Body is JSON.
func (c *Cluster) SendAdmin(p *Process, request status.Request) *Call {
	c.tracef("an operator asks %v: %s %s", p, request.Action, request.Node)
	// A Request has only strings, numbers and booleans, which always encode.
	body, _ := json.Marshal(request)
	call := newCall(wire.FrameAdmin)
	call.payload = append(call.payload, body...)
	if request.Action == status.ActionChangeSettings {
		c.checker.requestedRevisions[request.SettingsRevision] = true
	}
	// A declaration names a node, so it may apply to any process that the node has when it arrives.
	c.recordDeclaration(request)
	p.post(c.drawNetworkDelay(), func() {
		c.recordDeclaration(request)
		if a := (&attempt{call: call, process: p, onReply: call.finish}); p.Core != nil {
			a.arrive(a)
			c.After(adminDeadline, func() { a.requireReply(request) })
		}
	})
	return call
}

// requireReply runs adminDeadline after the arrival. A request that stays pending could apply at any later time.
func (a *attempt) requireReply(request status.Request) {
	p, c := a.process, a.process.cluster
	if !a.hasReply && p.isServing() && p.resumedAt < c.now-time.Second {
		c.failf("operator", "%v has not answered %s %s after %v", p, request.Action, request.Node, adminDeadline)
	}
}

// sendOperatorRequest sends request to a random process that can take it, if there is one.
func (c *Cluster) sendOperatorRequest(request status.Request) {
	if p := c.drawServingProcess(); p != nil {
		// Every other request is that of an earlier release's client.
		if request.Action != status.ActionDeclareDead && c.now/time.Millisecond%2 == 0 {
			request.ID = c.newRequestID(0)
		}
		c.SendAdmin(p, request)
	}
}

// drawServingProcess returns nil if no process can take a request.
func (c *Cluster) drawServingProcess() *Process {
	serving := slices.DeleteFunc(slices.Clone(c.processes), func(p *Process) bool { return !p.isServing() })
	if len(serving) > 0 {
		return drawOne(c.random, serving...)
	}
	return nil
}

// Drain asks a random node, once, to drain n. It does not advance time.
func (c *Cluster) Drain(n *Node) {
	n.Process.isDrainRequested = true
	c.sendOperatorRequest(status.Request{Action: status.ActionDrain, Node: n.ID})
}

// GetStatus returns the view of the running controller with the newest map, or nothing. That map
// need not be the bucket's, because a PUT can be applied after its sender has ended.
func (c *Cluster) GetStatus() status.Cluster {
	var newest *Process
	for _, p := range c.processes {
		if p.isServing() && (newest == nil || p.Core.GetMap().Version > newest.Core.GetMap().Version) {
			newest = p
		}
	}
	if newest == nil {
		return status.Cluster{}
	}
	if p := c.byIncarnation[newest.Core.GetMap().Controller]; p.isServing() &&
		p.Core.GetMap().Version == newest.Core.GetMap().Version {
		return p.Core.GetSnapshot().View.GetCluster()
	}
	return status.Cluster{}
}

// pollUntil is RunUntil for a condition that is too expensive to test after every event.
func (c *Cluster) pollUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := c.now + timeout; c.violation == nil && c.now < deadline; c.RunFor(pollInterval) {
		if condition() {
			return true
		}
	}
	return false
}

// RequireReady runs the cluster until the controller calls it ready and every running process is
// up. It records a violation, and returns false, if that takes longer than a minute.
func (c *Cluster) RequireReady() bool {
	isAbsent := func(p *Process) bool { return !p.isEnded && (p.Core == nil || p.Core.CheckReady() != nil) }
	isReady := c.pollUntil(readyTimeout, func() bool {
		return !slices.ContainsFunc(c.processes, isAbsent) && c.GetStatus().Ready
	})
	if !isReady {
		cluster := c.GetStatus()
		c.failf("P5", "the cluster is not ready after %v: absent %v, shards %+v, problems %+v", readyTimeout,
			slices.DeleteFunc(slices.Clone(c.processes),
				func(p *Process) bool { return !isAbsent(p) }), cluster.Shards, cluster.Problems)
	}
	return isReady
}

// RequireWritable runs the cluster until every shard has acknowledged a new write, and returns the
// time that took. It records a violation if that is longer than FailoverDeadline.
func (c *Cluster) RequireWritable() time.Duration {
	return c.requireWritable(c.listShards(), FailoverDeadline)
}

func (c *Cluster) listShards() []record.ShardID {
	shards := make([]record.ShardID, c.Settings.ShardCount)
	for index := range shards {
		shards[index] = record.ShardID(index)
	}
	return shards
}

func (c *Cluster) requireWritable(shards []record.ShardID, timeout time.Duration) time.Duration {
	startedAt, pendingCount := c.now, len(shards)
	for _, shard := range shards {
		c.startProbe(shard, timeout, func() { pendingCount-- })
	}
	c.RunUntil(timeout+coldStartDeadline, func() bool { return pendingCount == 0 })
	return c.now - startedAt
}
