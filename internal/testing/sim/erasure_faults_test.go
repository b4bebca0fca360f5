package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

var (
	erasureNodeCount  = flag.Int("erasure-nodes", 12, "nodes of TestErasureHasSlackUnderFaults, a multiple of 6")
	erasureShardCount = flag.Int("erasure-shards", 96, "shards of TestErasureHasSlackUnderFaults")
	erasureSeed       = flag.Uint64("erasure-seed", 0, "seed of TestErasureHasSlackUnderFaults")
)

// erasureProbe is one deleted account. Its durations count from deletedAt.
type erasureProbe struct {
	*Cluster
	marker int
	// markersByETag is shared by all probes.
	markersByETag map[string][]int
	deletion      *Call
	deletedAt     time.Duration
	// inTables and inLog end at the last poll that found the marker there.
	inTables, inLog, untilConfirmed time.Duration
}

// start writes one value that reaches a table, and after delay another one just before the deletion.
func (p *erasureProbe) start(delay time.Duration) {
	account := p.FindAccount(record.ShardID(p.random.IntN(p.Settings.ShardCount)), 1+p.marker)
	write := func(call *Call, onSuccess func()) {
		call.onDone = func() {
			if call.IsOK() {
				p.After(0, onSuccess)
			}
		}
		p.client.Start(call, 50*time.Second)
	}
	value := formatMarker(p.marker)
	write(p.NewPut(account, "old", value), func() {})
	p.After(delay, func() {
		write(p.NewPut(account, "new", value), func() {
			p.deletion = p.NewWrite(record.WriteHeader{Account: []byte(account), DeleteAccount: true})
			write(p.deletion, func() {
				p.deletedAt = p.now
				p.poll()
			})
		})
	})
}

func (p *erasureProbe) isStoredUnder(prefix string) bool {
	return slices.ContainsFunc(p.ListKeys(prefix), func(key string) bool {
		object := p.bucket.objects[key]
		if _, isKnown := p.markersByETag[object.etag]; !isKnown {
			p.markersByETag[object.etag] = listMarkers(object.data)
		}
		return slices.Contains(p.markersByETag[object.etag], p.marker)
	})
}

func (c *Cluster) listUpProcesses() []*Process {
	return slices.DeleteFunc(slices.Clone(c.processes), func(p *Process) bool {
		return c.GetMap().GetState(p.Incarnation) != clustermap.Up
	})
}

// poll asks as Client.IsErased does, the owner first, and repeats that a second after each failure.
func (p *erasureProbe) poll() {
	if p.isStoredUnder("shards/") {
		p.inTables = p.now - p.deletedAt
	}
	if p.isStoredUnder(logstream.KeyPrefix) {
		p.inLog = p.now - p.deletedAt
	}
	query := record.Query{
		Kind: record.QueryErasure, Account: p.deletion.write.Account,
		Deletion: p.deletion.GetRevision(), MapVersion: p.GetMap().Version,
	}
	members, owner := p.listUpProcesses(), p.GetOwner(p.deletion.shard)
	var calls []*Call
	ask := func(targets []*Process, onErased func()) {
		for _, target := range targets {
			calls = append(calls, p.Send(target, p.NewQuery(query)))
		}
		p.runAfterReplies(calls, targets, func() {
			if isErasureReported(calls) && slices.Equal(members, p.listUpProcesses()) {
				onErased()
			} else {
				p.After(time.Second, p.poll)
			}
		})
	}
	ask([]*Process{owner}, func() {
		ask(slices.DeleteFunc(slices.Clone(members), func(other *Process) bool { return other == owner }), func() {
			p.untilConfirmed = p.now - p.deletedAt
			if p.isStoredUnder("") {
				p.failf("erasure", "the nodes report the erasure of marker %d, but the bucket has it", p.marker)
			}
		})
	})
}

// runAfterReplies runs action once all calls are done, or one of their targets has left the routes.
func (c *Cluster) runAfterReplies(calls []*Call, targets []*Process, action func()) {
	isAbsent := func(p *Process) bool { return p == nil || c.GetMap().GetState(p.Incarnation) != clustermap.Up }
	isPending := func(call *Call) bool { return !call.IsDone }
	if slices.ContainsFunc(calls, isPending) && !slices.ContainsFunc(targets, isAbsent) {
		c.After(50*time.Millisecond, func() { c.runAfterReplies(calls, targets, action) })
	} else {
		action()
	}
}

// schedulePromiseFaults follows the schedule in journal/measurements/promise-check.md, without the spike.
func schedulePromiseFaults(c *Cluster) {
	schedule := func(second int, action func()) { c.After(time.Duration(second)*time.Second, action) }
	listRacks := func(racks ...int) (nodes []*Node) {
		for index, node := range c.Nodes {
			if slices.Contains(racks, index%c.Settings.RackCount) {
				nodes = append(nodes, node)
			}
		}
		return nodes
	}
	cutPower := func(nodes ...*Node) {
		for _, node := range nodes {
			node.Process.CrashSilently()
			schedule(20, func() { node.Restart() })
		}
	}
	disturbBucket := func(start, end int, holdTime time.Duration, decide func(*BucketRequest) Action) {
		schedule(start, func() {
			rule := c.InterceptRequests(decide)
			rule.drawHoldTime = func() time.Duration { return holdTime }
			schedule(end-start, rule.Remove)
		})
	}
	for rack := range c.Settings.RackCount {
		for _, node := range listRacks(rack) {
			schedule(30+50*rack, func() { node.Process.Stop() })
			schedule(50+50*rack, func() { node.Restart() })
		}
	}
	schedule(445, func() { cutPower(c.GetController().Node) })
	disturbBucket(490, 510, 2*time.Second, func(request *BucketRequest) Action {
		if request.Method == MethodPut {
			return HoldReply
		}
		return Pass
	})
	disturbBucket(515, 530, 5*time.Second, func(*BucketRequest) Action { return Hang })
	schedule(555, func() { c.Nodes[5].Process.Pause() })
	schedule(567, func() { c.Nodes[5].Process.Resume() })
	schedule(565, func() { cutPower(c.Nodes[6:11]...) })
	// A throttled bucket refuses some requests, and a node then gives its lowest priorities almost nothing.
	disturbBucket(565, 590, 5*time.Second, func(request *BucketRequest) Action {
		switch {
		case request.Priority >= bucket.PriorityCompaction:
			return Hold
		case c.drawChance(0.1):
			return Drop
		}
		return Pass
	})
	schedule(635, func() { cutPower(listRacks(2, 3)...) })
	schedule(715, func() {
		schedule(20, c.Partition(listRacks(0, 1), listRacks(2, 3, 4, 5)).Heal)
		schedule(20, c.Isolate(c.Nodes[11]).Heal)
	})
	schedule(750, func() { schedule(20, c.Partition(listRacks(0), listRacks(4)).Heal) })
}

func TestErasureHasSlackUnderFaults(t *testing.T) {
	t.Parallel()
	const (
		probeCount                  = 144
		erasureDelay                = 3 * time.Minute
		firstDeletion, lastDeletion = 230 * time.Second, 620 * time.Second
	)
	settings := NewSettings(*erasureNodeCount)
	settings.Seed, settings.RackCount, settings.ShardCount = *erasureSeed, 6, *erasureShardCount
	settings.BucketLatency, settings.Storage.ErasureDelay = 500*time.Millisecond, erasureDelay
	settings.CacheMemoryBytes, settings.CacheDiskBytes = 1<<20, 1<<26
	settings.Storage.CheckpointAge, settings.TrimInterval = core.SelectLogTiming(90*time.Second, erasureDelay)
	settings.Storage.HistoryRetention = 72 * time.Hour
	c := startCluster(t, settings)
	for _, shard := range c.listShards() {
		account := c.FindAccount(shard, 0)
		var write func()
		write = func() {
			c.client.Start(c.NewPut(account, "key", ""), 0)
			c.After(c.drawDuration(time.Second, 5*time.Second), write)
		}
		write()
	}
	schedulePromiseFaults(c)
	var probes []*erasureProbe
	markersByETag, startedAt := map[string][]int{}, c.now
	for marker := range probeCount {
		probes = append(probes, &erasureProbe{Cluster: c, marker: marker, markersByETag: markersByETag})
		probes[marker].start(firstDeletion + (lastDeletion-firstDeletion)*time.Duration(marker)/(probeCount-1))
	}
	c.pollUntil(lastDeletion+2*erasureDelay, func() bool {
		return !slices.ContainsFunc(probes, func(p *erasureProbe) bool { return p.untilConfirmed == 0 })
	})
	var inTables, inLog, untilConfirmed []time.Duration
	for _, p := range probes {
		inTables, inLog = append(inTables, p.inTables), append(inLog, p.inLog)
		untilConfirmed = append(untilConfirmed, p.untilConfirmed)
		// The completion also waits for the PUTs of failed processes to expire.
		if p.untilConfirmed == 0 || p.untilConfirmed > erasureDelay || max(p.inTables, p.inLog) > erasureDelay*2/3 {
			t.Errorf("the deletion at %v was in tables for %v and in the log for %v, expected %v, and was confirmed "+
				"after %v, expected %v", p.deletedAt-startedAt, p.inTables, p.inLog, erasureDelay*2/3, p.untilConfirmed,
				erasureDelay)
		}
	}
	t.Logf("in tables: %s; in the log: %s; until confirmed: %s",
		formatQuantiles(inTables), formatQuantiles(inLog), formatQuantiles(untilConfirmed))
}

func formatQuantiles(durations []time.Duration) string {
	slices.Sort(durations)
	getSeconds := func(percent int) float64 { return durations[(len(durations)-1)*percent/100].Seconds() }
	return fmt.Sprintf("median %.0f s, p90 %.0f s, maximum %.0f s", getSeconds(50), getSeconds(90), getSeconds(100))
}

// deleteRepeatedly deletes an account more often than its shard can flush.
func deleteRepeatedly(c *Cluster) {
	c.client.Start(c.NewWrite(record.WriteHeader{Account: []byte("other"), DeleteAccount: true}), time.Second)
	c.After(50*time.Millisecond, func() { deleteRepeatedly(c) })
}

// The load keeps the nodes from erasing early because they are idle, and no other checkpoint is due.
func TestErasureKeepsItsDeadlineUnderLoad(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{4 * time.Second, 30 * time.Second} {
		for seed := range uint64(8) {
			settings := NewSettings(3)
			settings.Seed, settings.Storage.ErasureDelay, settings.Storage.CheckpointAge = seed, delay, 2*delay
			settings.Storage.HistoryRetention = time.Hour
			c := startCluster(t, settings)
			r := &run{Cluster: c, load: startWorkload(c)}
			c.RunFor(3 * delay)
			if seed%2 == 1 {
				deleteRepeatedly(c)
			}
			r.requireErasure(false, false)
		}
	}
}
