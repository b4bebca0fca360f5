package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	// catchUpTimeout covers a copy and a replay through the smallest buffers.
	catchUpTimeout = 5 * time.Minute
	// standbyErasureTimeout also covers the trims of dead processes' streams.
	standbyErasureTimeout = 3 * time.Minute
)

// standbyRun drives a source under load, and its standby.
type standbyRun struct{ source, standby *run }

// startStandbyRun lets the source take writes for a while first, so that some standbys begin with a copy.
func startStandbyRun(source *run) standbyRun {
	source.load = startWorkload(source.Cluster)
	source.RequireWritable()
	source.RunFor(drawOne(source.random, 0, 5*time.Second, 25*time.Second))
	r := startStandby(source)
	if c, blocked := r.standby, &r.standby.Link.blockedUntil; c.drawChance(0.5) {
		// The source changes and erases records between the steps of the start.
		blocked[record.SourceCopying] = c.now + c.drawDuration(0, 10*time.Second)
		blocked[record.SourceReplaying] = blocked[record.SourceCopying] + c.drawDuration(0, 20*time.Second)
	}
	r.callStandby()
	return r
}

func startStandby(source *run) standbyRun {
	settings := drawSettings(source.random.Uint64N(FirstBiasedSeed))
	settings.ClusterVersion, settings.DeclareDeadAfter, settings.OutlivesDeclarations = clusterversion.Newest, 0, false
	settings.BucketLatency = min(settings.BucketLatency, maxAuxiliaryLatency)
	settings.ShardCount = source.Settings.ShardCount * drawOne(source.random, 1, 1, 2, 3)
	c := source.StartStandby(settings)
	c.tracef("settings %+v", c.Settings)
	c.WatchMemory(memoryCheckInterval)
	return standbyRun{source, &run{Cluster: c, load: &workload{Cluster: c, keyNames: source.load.keyNames}}}
}

// callStandby keeps sending stale reads, and writes that it must refuse, until the cluster is promoted.
func (r standbyRun) callStandby() {
	c, load := r.standby.Cluster, r.source.load
	if m := c.GetMap(); m.Source.PromotionEpoch != 0 {
		return
	}
	c.After(c.drawDuration(0, 400*time.Millisecond), r.callStandby)
	for _, s := range c.checker.shards {
		c.checker.evaluateLog(s, s.announcedDurable)
	}
	if c.drawChance(0.2) {
		r.checkStatus()
	}
	query, p := r.standby.load.drawQuery(drawOne(c.random, load.accounts...)), c.drawServingProcess()
	if p == nil || c.drawChance(0.8) {
		c.client.Start(query, time.Second)
		return
	}
	refused := c.Send(p, drawOne(c.random, query, c.newProbe(query.shard)))
	refused.onDone = func() {
		if (refused.Failure == nil || refused.Failure.Code == record.CodeNotFound) && c.GetMap().IsStandby() {
			c.failf("standby", "%v has served %v", p, refused)
		}
	}
}

// checkStatus requires that no fault stops a shard, since none damages the source's bucket.
func (r standbyRun) checkStatus() {
	if newPrimaryID := r.source.GetMap().StoppedFor; newPrimaryID != "" &&
		newPrimaryID != r.standby.GetMap().ClusterID {
		return
	}
	if found := r.standby.GetStatus().Standby; found != nil && found.State == status.StandbyStopped {
		r.standby.failf("standby", "the status is %+v", found)
	}
}

// findLag allows for a flush, a poll and a report.
func (r standbyRun) findLag() error {
	const maxIdleLagMs = 2000
	found := r.standby.GetStatus().Standby
	if found == nil || found.State != status.StandbyFollowing || found.UnknownShardCount > 0 ||
		found.LagMs > maxIdleLagMs {
		return fmt.Errorf("the standby of an idle source is %+v", found)
	}
	return nil
}

// injectFaults disturbs either cluster or both, and the link between them.
func (r standbyRun) injectFaults() {
	var injectors []*injector
	for _, side := range drawOne(r.source.random, []*run{r.source}, []*run{r.standby}, []*run{r.source, r.standby}) {
		i := startInjector(side.Cluster)
		side.onExit, injectors = i.scheduleReplacement, append(injectors, i)
		if side.drawChance(0.4) {
			i.schedule(side.drawDuration(0, 20*time.Second), func() { cutPower(i) })
		}
	}
	r.disturbLink(injectors[0])
	r.source.RunFor(r.source.drawDuration(10*time.Second, 40*time.Second))
	for _, i := range injectors {
		i.repairAll()
	}
	r.standby.beginRepair()
	r.source.recover()
	r.standby.RequireReady()
}

func cutPower(i *injector) {
	i.tracef("power cut")
	for _, p := range slices.Clone(i.processes) {
		p.CrashSilently()
	}
	i.schedule(i.drawSkewedDuration(maxFaultDuration), func() {
		for _, n := range i.Nodes {
			n.Restart()
		}
	})
}

// disturbLink loses messages of all nodes or of one, for a time, again and again.
func (r standbyRun) disturbLink(i *injector) {
	c := r.standby.Cluster
	i.schedule(i.drawDuration(0, maxFaultDuration), func() {
		ratio, only := drawOne(c.random, 0.2, 1), drawOne(c.random, nil, drawOne(c.random, c.Nodes...))
		c.tracef("the link of %v loses %v of its messages", only, ratio)
		c.Link.IsLost = func(standby, _ *Node) bool { return (only == nil || only == standby) && c.drawChance(ratio) }
		c.Link.Delay = drawMilliseconds(c.random, 1, 40, 40, 900)
		heal := func() { c.Link.IsLost, c.Link.Delay = nil, 40*time.Millisecond }
		i.repairs = append(i.repairs, heal)
		i.schedule(i.drawDuration(0, 2*maxFaultDuration), func() {
			heal()
			r.disturbLink(i)
		})
	})
}

// beginRepair is recover without a write, and does not advance time.
func (r *run) beginRepair() {
	r.onExit = func(p *Process) { r.After(restartDelay, func() { r.replace(p) }) }
	for _, p := range slices.Clone(r.processes) {
		if !p.isEnded && p != p.Node.Process {
			p.Stop()
		} else if p.isEnded {
			r.replace(p)
		}
	}
	r.operate()
}

// findDifference reads every account of the source from the standby.
func (r standbyRun) findDifference() error {
	source, c := &r.source.checker, r.standby.Cluster
	for _, s := range source.shards {
		source.evaluateLog(s, s.announcedDurable)
		for _, account := range source.accountNames[s.id] {
			call := c.Execute(c.NewQuery(record.Query{
				Kind: record.QueryExport, Account: []byte(account), Limit: record.MaxPageLimit, AcceptsExpiry: true,
			}))
			if call.Failure != nil && call.Failure.Code != record.CodeNotFound {
				return fmt.Errorf("%v: %w", call, call.Failure)
			}
			actual := accountVersion{exists: call.IsOK(), rows: call.GetRows()}
			if expected := s.findVersion([]byte(account), s.announcedDurable); !actual.hasSameRecords(expected) {
				return fmt.Errorf("account %s is %+v, expected %+v", account, actual, expected)
			}
		}
	}
	return nil
}

// findUnerased searches the standby's bucket for the values of accounts that the source has deleted.
func (r standbyRun) findUnerased() error {
	c, deletions := r.standby.Cluster, r.source.load.listLastDeletions()
	for _, key := range c.ListKeys("") {
		_, isOrphan := c.checker.orphanedAt[key]
		if _, isLate := c.checker.storedByAbsentAt[key]; isOrphan || isLate {
			continue
		}
		if err := r.source.load.findUnerasedIn(deletions, key, listMarkers(c.bucket.objects[key].data)); err != nil {
			return err
		}
	}
	return nil
}

func (r standbyRun) requireWithin(timeout time.Duration, find func() error) {
	var err error
	if !r.standby.pollUntil(timeout, func() bool {
		r.standby.RunFor(time.Second)
		err = find()
		return err == nil
	}) {
		r.standby.failf("standby", "after %v: %v; the status is %+v", timeout, err, r.standby.GetStatus().Problems)
	}
}

// requireEquality ends the load. The standby must then equal its source, and say so.
func (r standbyRun) requireEquality() {
	r.source.waitForLastFlush()
	r.requireWithin(catchUpTimeout, r.findDifference)
	r.requireWithin(standbyErasureTimeout, r.findUnerased)
	r.requireWithin(FailoverDeadline, r.findLag)
}

// close adds what the standby has covered to the source.
func (r standbyRun) close() {
	r.source.Coverage.Add(&r.standby.Coverage)
	r.source.hashEvent(r.source.processes[0], r.standby.GetTraceHash())
	r.standby.Close()
}

func (r *run) followSource() {
	pair := startStandbyRun(r)
	defer pair.close()
	pair.injectFaults()
	pair.requireEquality()
}
