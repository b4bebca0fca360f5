package sim

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

const longLogRecordCount = 200

// startWithLongLog returns a cluster whose shard 0 has a flushed log of 1 MB from several owners. The processes that
// start from now on have memory for about a sixth of it.
func startWithLongLog(t *testing.T, seed uint64) (_ *Cluster, account string) {
	settings := NewSettings(3)
	settings.Seed, settings.ShardCount, settings.Limits.BufferBytes = seed, 3, 20_000
	settings.Storage.CheckpointAge, settings.Storage.IdleDelay = time.Hour, time.Hour
	settings.Storage.InheritedLogDelay = time.Hour
	c := startCluster(t, settings)
	account = c.FindAccount(0, 0)
	for index := range longLogRecordCount {
		c.Execute(c.NewPut(account, strconv.Itoa(index), strings.Repeat("v", 5000)))
		if index%2 == 1 {
			c.RunFor(logstream.FlushDeadline)
		}
		if seed%2 == 1 && index%70 == 69 {
			c.GetOwner(0).Node.Restart()
			c.RequireWritable()
		}
	}
	if checkpoint := c.GetCheckpoint(0); !checkpoint.IsZero() {
		t.Fatalf("shard 0 has checkpoint %v, expected none", checkpoint)
	}
	c.Settings.Storage.MemtableLimitBytes, c.Settings.Limits.FollowerLogBytes = 120_000, 60_000
	return c, account
}

func restartAllNodes(c *Cluster) {
	for _, n := range c.Nodes {
		p := n.Process
		p.Crash()
		c.DeclareDead(p, readyTimeout)
	}
	for _, n := range c.Nodes {
		n.Restart()
	}
}

// The cluster's checker compares each read with the model.
func readLongLog(c *Cluster, account string) {
	c.requireWritable([]record.ShardID{0}, readyTimeout)
	for index := range longLogRecordCount {
		c.Execute(c.NewGet(account, strconv.Itoa(index)))
	}
}

func TestLogBeyondMemoryIsRecoveredInParts(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c, account := startWithLongLog(t, seed)
			restartAllNodes(c)
			c.WatchMemory(pollInterval / 5)
			if seed >= 4 {
				// The next owner must continue from the checkpoint of a part.
				if !c.RunUntil(readyTimeout, func() bool { return !c.GetCheckpoint(0).IsZero() }) {
					t.Fatal("no part of the log was checkpointed")
				}
				c.GetOwner(0).Node.Restart()
			}
			readLongLog(c, account)
		})
	}
}
