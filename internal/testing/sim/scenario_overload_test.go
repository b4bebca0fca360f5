package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/format/record"
)

// openLoad sends single attempts at a fixed rate, as a client that ignores credits and retry times would.
type openLoad struct {
	// The latencies are those since the last reset.
	served, refused []time.Duration
	isStopped       bool
}

func startOpenLoad(c *Cluster, interval time.Duration, newCall func() (record.ShardID, *Call)) *openLoad {
	load := new(openLoad)
	var send func()
	send = func() {
		if load.isStopped {
			return
		}
		shard, call := newCall()
		sentAt := c.Now()
		call = c.Send(c.GetOwner(shard), call)
		call.onDone = func() {
			if call.IsOK() {
				load.served = append(load.served, c.Now()-sentAt)
			} else {
				load.refused = append(load.refused, c.Now()-sentAt)
			}
		}
		c.After(interval, send)
	}
	send()
	return load
}

func (l *openLoad) reset() { l.served, l.refused = nil, nil }

func startAccountLoad(c *Cluster, accountIndex, valueBytes int, interval time.Duration) *openLoad {
	value := strings.Repeat("v", valueBytes)
	return startOpenLoad(c, interval, func() (record.ShardID, *Call) {
		return 0, c.NewPut(c.FindAccount(0, accountIndex), "key", value)
	})
}

func TestScenarioExcessOfOneAccountIsRefusedAtOnceAndEndsWithIt(t *testing.T) {
	t.Parallel()
	const linkBytesPerSecond, valueBytes = 10 << 20, 16 << 10
	const capacity = linkBytesPerSecond / valueBytes
	settings := NewSettings(3)
	settings.Limits.BufferBytes, settings.Limits.FollowerLogBytes, settings.Limits.RequestBytes = 1<<28, 1<<28, 1<<24
	settings.Storage.MemtableLimitBytes = 1 << 28
	c := startCluster(t, settings)
	c.Throttle(c.Nodes, c.Nodes, linkBytesPerSecond)
	flood := startAccountLoad(c, 0, valueBytes, time.Second/(3*capacity))
	other := startAccountLoad(c, 1, 100, 10*time.Millisecond)
	c.RunFor(2 * admission.MaxDelay)
	flood.reset()
	c.RunFor(time.Second)
	if len(flood.served) < capacity*9/10 || slices.Max(flood.served) > 250*time.Millisecond {
		t.Errorf("the flood got %d writes a second in up to %v, expected 90%% of %d within 250 ms",
			len(flood.served), slices.Max(flood.served), capacity)
	}
	if longest := slices.Max(flood.refused); longest > 4*settings.NetworkDelay {
		t.Errorf("a refusal took %v, expected one round trip", longest)
	}
	if len(other.refused) > 0 || slices.Max(other.served) > admission.TargetDelay {
		t.Errorf("another account had %d writes refused, and waited up to %v",
			len(other.refused), slices.Max(other.served))
	}
	flood.isStopped = true
	c.RunFor(3 * admission.TargetDelay)
	other.reset()
	c.RunFor(time.Second)
	if longest := slices.Max(other.served); longest > 8*settings.NetworkDelay {
		t.Errorf("a write took %v after the flood, expected two round trips", longest)
	}
}

// Checkpoints are so slow that new writes would take all memory that they are allowed.
func TestScenarioRollingKillsWithFullMemoryKeepFailoverDeadline(t *testing.T) {
	t.Parallel()
	settings := NewSettings(6)
	settings.ShardCount, settings.BucketLatency = 48, 500*time.Millisecond
	settings.Storage.MemtableLimitBytes, settings.Limits.FollowerLogBytes = 120_000, 185_000
	settings.Limits.BufferBytes, settings.Limits.StreamReadBytes = 60_000, 90_000
	c := startCluster(t, settings)
	value := strings.Repeat("v", 1000)
	load := startOpenLoad(c, 2*time.Millisecond, func() (record.ShardID, *Call) {
		shard := drawOne(c.random, c.listShards()...)
		return shard, c.NewPut(c.FindAccount(shard, c.random.IntN(maxShardAccountCount)), "key", value)
	})
	c.RunFor(10 * time.Second)
	if len(load.refused) == 0 {
		t.Fatal("the load does not fill the nodes' memory")
	}
	c.WatchMemory(time.Second)
	for _, n := range c.Nodes {
		for _, shard := range c.listShards() {
			c.startProbe(shard, FailoverDeadline, func() {})
		}
		n.Restart()
		c.RunFor(3 * time.Second)
	}
	c.RunFor(FailoverDeadline)
}
