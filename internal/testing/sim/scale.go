package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// minScaleNodeCount leaves enough nodes for in-sync after the three failovers.
	minScaleNodeCount = 9
	// measurementWindow is the time over which usage is averaged.
	measurementWindow = 10 * time.Second
	// shardWriteInterval makes every shard appear in its owner's reports.
	shardWriteInterval = time.Second
)

// usage is what a process has spent. A frame counts at both its ends.
type usage struct {
	controlFrameCount, controlBytes int64
	// cpuTime is the real time of the process's events and tasks, if Settings.measuresCPU is set.
	cpuTime time.Duration
}

func (u *usage) addFrame(frame *Frame) {
	if frame.Type < wire.FrameAppend {
		u.controlFrameCount++
		u.controlBytes += int64(wire.HeaderBytes + len(frame.Payload))
	}
}

func (u *usage) addTimeSince(start time.Time) { u.cpuTime += time.Since(start) }

// UsageRate is what a process spends per simulated second. Control frames are the heartbeats,
// reports and maps that it sends and receives.
type UsageRate struct{ ControlFrames, ControlBytes, CPUSeconds float64 }

// Usage compares the controller with the median of each measurement over all running processes.
type Usage struct{ Median, Controller UsageRate }

// Failover is the effect of one death. Its Usage covers the ten seconds after it.
type Failover struct {
	Fault string
	// ShardCount counts the shards that the process owned. The last of them commits again after Time.
	ShardCount int
	Time       time.Duration
	Usage
}

// ScaleReport is the result of MeasureScale. Its Usage is that of the healthy cluster.
type ScaleReport struct {
	StartTime time.Duration
	MapBytes  int
	Usage
	Failovers []Failover
}

// MeasureScale runs a large in-sync cluster, with all checks, a bucket that takes 50 to 500 ms,
// and a write to each shard every second. Only the CPU measurements vary between runs of a seed.
func MeasureScale(seed uint64, nodeCount, shardCount int) (ScaleReport, error) {
	if nodeCount < minScaleNodeCount || shardCount < nodeCount || shardCount > clustermap.MaxShardCount {
		return ScaleReport{}, fmt.Errorf("expected at least %d nodes, and between one shard a node and %d shards",
			minScaleNodeCount, clustermap.MaxShardCount)
	}
	settings := NewSettings(nodeCount)
	settings.Seed, settings.ShardCount, settings.RackCount, settings.measuresCPU = seed, shardCount, 6, true
	settings.BucketLatency, settings.Storage.CheckpointAge, settings.TrimInterval = 500*time.Millisecond, 0, time.Minute
	c := NewCluster(settings, nil)
	defer c.Close()
	if !c.RequireReady() {
		return ScaleReport{}, c.Err()
	}
	report := ScaleReport{StartTime: c.now}
	c.writeRoundRobin(0)
	c.RunFor(measurementWindow)
	report.Usage, report.MapBytes = c.measureUsage(func() {}), len(c.GetObject(c.getNewestMapKey()))
	report.Failovers = []Failover{
		c.measureFailover("crash of an owner", c.findPlainOwner(), (*Process).Crash),
		c.measureFailover("silent death of an owner", c.findPlainOwner(), (*Process).CrashSilently),
		c.measureFailover("silent death of the controller", c.GetController(), (*Process).CrashSilently),
	}
	c.RequireWritable()
	return report, c.Err()
}

func (c *Cluster) writeRoundRobin(shard record.ShardID) {
	c.client.Start(c.NewPut(c.FindAccount(shard, 0), "k0", ""), 0)
	c.After(shardWriteInterval/time.Duration(c.Settings.ShardCount), func() {
		c.writeRoundRobin((shard + 1) % record.ShardID(c.Settings.ShardCount))
	})
}

// findPlainOwner returns an owner that is not the controller.
func (c *Cluster) findPlainOwner() *Process {
	for {
		if p := c.GetOwner(record.ShardID(c.random.IntN(c.Settings.ShardCount))); p != c.GetController() {
			return p
		}
	}
}

// measureUsage calls begin, which may advance time, at the start of a measurement window.
func (c *Cluster) measureUsage(begin func()) Usage {
	for _, p := range c.processes {
		p.usage = usage{}
	}
	startedAt := c.now
	begin()
	c.RunFor(max(startedAt+measurementWindow-c.now, 0))
	seconds := (c.now - startedAt).Seconds()
	getRate := func(u usage) UsageRate {
		return UsageRate{
			float64(u.controlFrameCount) / seconds, float64(u.controlBytes) / seconds, u.cpuTime.Seconds() / seconds,
		}
	}
	getMedian := func(getValue func(*Process) int64) int64 {
		var values []int64
		for _, p := range c.processes {
			if !p.isEnded {
				values = append(values, getValue(p))
			}
		}
		slices.Sort(values)
		return values[len(values)/2]
	}
	median := usage{
		controlFrameCount: getMedian(func(p *Process) int64 { return p.usage.controlFrameCount }),
		controlBytes:      getMedian(func(p *Process) int64 { return p.usage.controlBytes }),
		cpuTime:           time.Duration(getMedian(func(p *Process) int64 { return int64(p.usage.cpuTime) })),
	}
	return Usage{getRate(median), getRate(c.GetController().usage)}
}

func (c *Cluster) measureFailover(fault string, target *Process, kill func(*Process)) Failover {
	var pending []record.ShardID
	for shard := range record.ShardID(c.Settings.ShardCount) {
		if c.GetOwner(shard) == target {
			pending = append(pending, shard)
		}
	}
	failover, startedAt := Failover{Fault: fault, ShardCount: len(pending)}, c.now
	hasRecovered := func(shard record.ShardID) bool {
		epoch := c.checker.shards[shard].getEpoch(c.GetConfig(shard).Epoch)
		return c.GetOwner(shard) != target && epoch.isStarted && epoch.quorumIndex > epoch.base.Index
	}
	failover.Usage = c.measureUsage(func() {
		kill(target)
		if !c.RunUntil(FailoverDeadline, func() bool {
			for len(pending) > 0 && hasRecovered(pending[0]) {
				pending = pending[1:]
			}
			return len(pending) == 0
		}) {
			c.failf("P5", "shards %v have not recovered %v after the %s", pending, FailoverDeadline, fault)
		}
		failover.Time = c.now - startedAt
	})
	return failover
}
