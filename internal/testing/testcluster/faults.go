package testcluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// runningStatePattern matches the status of a thread that is not stopped, a zombie or dead.
var runningStatePattern = regexp.MustCompile(`(?m)^State:\t[^TtZX]`)

// SignalNodes returns the time of the fault. SIGSTOP is also a silent death: peers see no reset,
// and RestartNodes later destroys the process's memory. Threads run on until the one that takes a SIGSTOP gets a
// processor, so the call waits for all of them to stop. That wait counts toward the time bounds.
func (c *Cluster) SignalNodes(signal syscall.Signal, nodes ...int) time.Time {
	if !c.IsRunning() || len(nodes) == 0 {
		return time.Now()
	}
	c.LogEvent("%s %v", unix.SignalName(signal), c.GetNodeIDs(nodes))
	for _, node := range nodes {
		c.AbortOnError("send a signal", c.Processes.Signal(node, signal))
	}
	faultTime := time.Now()
	for _, node := range nodes {
		for signal == syscall.SIGSTOP && c.IsRunning() && hasRunningThread(c.Processes.Nodes[node].PID) {
			if c.Sleep(time.Millisecond); time.Since(faultTime) > RecoveryTimeout {
				c.AbortOnError("pause a node", fmt.Errorf("node %d still runs after %v", node, RecoveryTimeout))
			}
		}
	}
	return faultTime
}

// hasRunningThread reports whether any thread of a process has neither stopped nor ended.
func hasRunningThread(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // The pattern is valid.
	return slices.ContainsFunc(paths, func(path string) bool {
		content, _ := os.ReadFile(path) // A thread that has ended has no file.
		return runningStatePattern.Match(content)
	})
}

// RestartNodes kills the nodes that still run and starts new processes.
func (c *Cluster) RestartNodes(nodes ...int) {
	if !c.IsRunning() || len(nodes) == 0 {
		return
	}
	c.LogEvent("restart %v", c.GetNodeIDs(nodes))
	for _, node := range nodes {
		c.Processes.Nodes[node].Argv = append(c.Processes.Nodes[node].Argv, c.Options.RestartFlag...)
		c.AbortOnError("restart a node", c.Processes.Restart(node))
	}
}

// StopGracefully requires that the nodes hand over and exit with code 0 within 30 s.
func (c *Cluster) StopGracefully(nodes ...int) {
	const stopDeadline = 30 * time.Second
	start := c.SignalNodes(syscall.SIGTERM, nodes...)
	ctx, cancel := context.WithTimeout(c.Context, RecoveryTimeout)
	defer cancel()
	for _, node := range nodes {
		c.AbortOnError("stop a node", c.Processes.WaitForExit(ctx, node))
	}
	if elapsed := time.Since(start); elapsed > stopDeadline {
		c.AddViolation(verdict.Timing, "%v took %v to stop, the limit is %v",
			c.GetNodeIDs(nodes), verdict.RoundDuration(elapsed), stopDeadline)
	}
}

// DeclareDead retries until the map shows each node as dead. It states nothing, so the nodes may be running.
func (c *Cluster) DeclareDead(nodes ...int) {
	for _, id := range c.GetNodeIDs(nodes) {
		c.LogEvent("declare %s dead", id)
		c.WaitUntil("declare "+id+" dead", func(ctx context.Context) error {
			_, err := c.Admin.DeclareDead(ctx, id, false)
			return err
		})
	}
}

// ForceAwaitedDead acts as a supervisor that knows the silent processes to have ended, until all shards serve.
func (c *Cluster) ForceAwaitedDead() {
	c.WaitUntil("declare the awaited processes dead", func(ctx context.Context) error {
		cluster, err := c.Client.GetStatus(ctx)
		if err != nil || cluster.Shards.Serving == cluster.Shards.Total {
			return err
		}
		for _, process := range cluster.Awaited {
			c.LogEvent("declare %s dead with --force", process.Node)
			if _, err := c.Admin.ForceDeclareDead(ctx, process.Node, false); err != nil {
				return err
			}
		}
		return fmt.Errorf("shards are %+v", cluster.Shards)
	})
}

// SetCommitPolicy changes the cluster's setting. The nodes keep their earlier flag.
func (c *Cluster) SetCommitPolicy(policy string) {
	c.Options.CommitPolicy = policy
	c.WaitUntil("change the commit policy", func(ctx context.Context) error {
		_, err := c.Admin.ChangeSettings(ctx, client.Settings{"commit-policy": policy})
		return err
	})
}

// RestartEachNode stops and starts the nodes in turn, each when the cluster is ready.
func (c *Cluster) RestartEachNode() {
	for _, node := range c.ListNodes() {
		c.StopGracefully(node)
		c.RestartNodes(node)
		c.WaitUntilReady()
	}
}

// AddNodes starts count spare nodes, and waits until each owns half of the mean share.
func (c *Cluster) AddNodes(count int) {
	c.LogEvent("add %d nodes", count)
	for range count {
		_, err := c.Processes.AddNode()
		c.AbortOnError("add a node", err)
	}
	c.WaitUntilReady()
	c.WaitUntilBalanced()
}

// UndrainNode lets the node take shards again.
func (c *Cluster) UndrainNode(node int) {
	c.LogEvent("undrain %s", c.Processes.Nodes[node].ID)
	output, err := c.NewAdminCommand("undrain", c.Processes.Nodes[node].ID).CombinedOutput()
	c.AbortOnError(fmt.Sprintf("end the drain of a node (%s)", output), err)
}

// DrainNode returns when the node has no replica left.
func (c *Cluster) DrainNode(node int) {
	c.LogEvent("drain %s", c.Processes.Nodes[node].ID)
	output, err := c.NewAdminCommand("drain", c.Processes.Nodes[node].ID).CombinedOutput()
	c.AbortOnError(fmt.Sprintf("drain a node (%s)", output), err)
}
