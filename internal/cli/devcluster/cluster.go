// Package devcluster runs the S3 stand-in and a cluster of nodes as child processes on loopback,
// for `qshard dev` and for tests. The children are killed if this process dies.
package devcluster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// Cluster is a running cluster. Its methods are safe for concurrent use, but the Description must
// not be read during Restart, RestartBucket or AddNode, which update it.
type Cluster struct {
	Description
	config Config
	prober *prober

	// mutex guards the fields below and updates of the Description.
	mutex   sync.Mutex
	standIn *process // nil with an external store
	nodes   []*process
	// releases free the directory and the ports.
	releases []func()
}

// Start starts the cluster, waits until it is ready, and writes cluster.json.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.normalize(); err != nil {
		return nil, err
	}
	c := &Cluster{config: config}
	if err := c.start(ctx); err != nil {
		// A node may already have acknowledged writes, so even a failed start ends with a flush.
		_ = c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := c.acquireResources(); err != nil {
		return err
	}
	c.Bucket = c.config.describeBucket()
	if c.config.hasStandIn() {
		if err := cmp.Or(c.removeLastMaps(), c.RestartBucket(ctx)); err != nil {
			return err
		}
	}
	for range c.config.NodeCount {
		if _, err := c.AddNode(); err != nil {
			return err
		}
	}
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	if err := c.config.recordShardCount(); err != nil {
		return err
	}
	content, err := json.MarshalIndent(c.Description, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(c.getDescriptionPath(), bytes.NewReader(append(content, '\n')), 0o644)
}

// removeLastMaps lets a developer delete or replace the stand-in's directory between two runs.
func (c *Cluster) removeLastMaps() error {
	directory := filepath.Join(c.config.Directory, "cache")
	nodes, _ := os.ReadDir(directory) // A directory that is absent or unreadable has no record that a node can read.
	for _, node := range nodes {
		err := os.Remove(filepath.Join(directory, node.Name(), clustermap.LastMapFileName))
		if err != nil && !errors.Is(err, os.ErrNotExist) && node.IsDir() {
			return err
		}
	}
	return nil
}

func (c *Cluster) getDescriptionPath() string {
	return filepath.Join(c.config.Directory, DescriptionFile)
}

// acquireResources prepares the directory and the ports.
func (c *Cluster) acquireResources() error {
	config := &c.config
	unlock, err := lockDirectory(config.Directory)
	if err != nil {
		return err
	}
	c.releases = append(c.releases, unlock)
	if config.BasePort == 0 {
		ports, err := ReservePorts(config.countPorts())
		if err != nil {
			return err
		}
		config.BasePort, c.releases = ports.First, append(c.releases, ports.Release)
	}
	if err := errors.Join(config.checkShardCount(), config.checkPorts(), config.divideResources()); err != nil {
		return err
	}
	c.prober, err = newProber(config.CredentialsDirectory)
	if err != nil {
		return err
	}
	// A script that waits for the file must not find the previous run's PIDs.
	if err := os.Remove(c.getDescriptionPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if config.CopyBinary {
		return config.copyBinary()
	}
	return nil
}

// AddNode starts the next node and returns its index. It does not wait for the node to join.
func (c *Cluster) AddNode() (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := len(c.nodes)
	if index == c.config.MaxNodeCount {
		return 0, fmt.Errorf("the cluster already has its MaxNodeCount of %d nodes", index)
	}
	description := c.config.describeNode(index)
	node, err := c.startNode(&description)
	if err != nil {
		return 0, err
	}
	c.nodes, c.Nodes = append(c.nodes, node), append(c.Nodes, description)
	return index, nil
}

func (c *Cluster) startNode(description *NodeDescription) (*process, error) {
	node, err := c.config.startProcess(description.ID, description.Argv, description.LogFile)
	if err == nil {
		description.PID = node.command.Process.Pid
	}
	return node, err
}

// Restart waits for the node's process to end, killing it unless it was already told to end, and
// runs its argv again. It does not wait for the node to join.
func (c *Cluster) Restart(nodeIndex int) error {
	if err := awaitEnd(c.getNode(nodeIndex)); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node, err := c.startNode(&c.Nodes[nodeIndex])
	if err == nil {
		c.nodes[nodeIndex] = node
	}
	return err
}

// RestartBucket replaces the stand-in's process like Restart, and waits until it answers.
func (c *Cluster) RestartBucket(ctx context.Context) error {
	if !c.config.hasStandIn() {
		return errNoStandIn
	}
	if previous, _ := c.getProcesses(); previous != nil {
		if err := awaitEnd(previous); err != nil {
			return err
		}
	}
	standIn, err := c.config.startProcess("bucket", c.Bucket.Argv, c.Bucket.LogFile)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	c.standIn, c.Bucket.PID = standIn, standIn.command.Process.Pid
	c.mutex.Unlock()
	return c.pollUntil(ctx, func() error { return c.prober.get(ctx, c.Bucket.URL+"/_admin/stats", nil) })
}

func awaitEnd(p *process) error {
	signal := syscall.SIGKILL
	if p.isExitExpected.Load() {
		signal = syscall.SIGCONT
	}
	if err := p.sendSignal(signal); err != nil {
		return err
	}
	<-p.exited
	return nil
}

var errNoStandIn = errors.New("the cluster uses an external store, not the stand-in")

func (c *Cluster) getNode(nodeIndex int) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes[nodeIndex]
}

func (c *Cluster) getProcesses() (standIn *process, nodes []*process) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.standIn, slices.Clone(c.nodes)
}

// ListPIDs returns the process IDs of the nodes and the stand-in, including those that have ended.
func (c *Cluster) ListPIDs() (pids []int) {
	standIn, nodes := c.getProcesses()
	for _, p := range append(nodes, standIn) {
		if p != nil {
			pids = append(pids, p.command.Process.Pid)
		}
	}
	return pids
}

// Signal sends a signal to a node, unless it has ended.
func (c *Cluster) Signal(nodeIndex int, signal syscall.Signal) error {
	return c.getNode(nodeIndex).sendSignal(signal)
}

// WaitForExit waits until a node's process ends. It returns an *ExitError unless the exit code is 0.
func (c *Cluster) WaitForExit(ctx context.Context, nodeIndex int) error {
	node := c.getNode(nodeIndex)
	select {
	case <-ctx.Done():
		return fmt.Errorf("wait for node %d to end: %w", nodeIndex, context.Cause(ctx))
	case <-node.exited:
	}
	if !node.exit.State.Success() {
		return node.exit
	}
	return nil
}

// Stop stops all nodes at once, waits while they flush, and then stops the stand-in. It reports the
// processes that did not stop cleanly. It may be called again, and after Kill.
func (c *Cluster) Stop() error {
	standIn, nodes := c.getProcesses()
	var standIns []*process
	if standIn != nil {
		standIns = append(standIns, standIn)
	}
	defer c.release()
	return errors.Join(
		signalAll(standIns, syscall.SIGCONT),
		terminateAll(nodes, c.config.StopTimeout),
		terminateAll(standIns, c.config.StopTimeout))
}

// Kill ends every process with SIGKILL, so unflushed writes are lost. It may be called again.
func (c *Cluster) Kill() {
	standIn, processes := c.getProcesses()
	if standIn != nil {
		processes = append(processes, standIn)
	}
	_ = signalAll(processes, syscall.SIGKILL) // A parent may always kill its children.
	for _, p := range processes {
		<-p.exited
	}
	c.release()
}

func (c *Cluster) release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, release := range c.releases {
		release()
	}
	c.releases = nil
}

func signalAll(processes []*process, signal syscall.Signal) error {
	var errs []error
	for _, p := range processes {
		errs = append(errs, p.sendSignal(signal))
	}
	return errors.Join(errs...)
}

// terminateAll stops the processes that still run, and kills them after a timeout other than 0.
func terminateAll(processes []*process, timeout time.Duration) error {
	processes = slices.DeleteFunc(processes, (*process).hasExited)
	wasEnding := make([]bool, len(processes))
	for index, p := range processes {
		wasEnding[index] = p.isExitExpected.Load()
	}
	errs := []error{signalAll(processes, syscall.SIGCONT), signalAll(processes, syscall.SIGTERM)}
	if timeout > 0 {
		timer := time.AfterFunc(timeout, func() { _ = signalAll(processes, syscall.SIGKILL) })
		defer timer.Stop()
	}
	for index, p := range processes {
		<-p.exited
		if !p.exit.State.Success() && !wasEnding[index] {
			errs = append(errs, p.exit)
		}
	}
	return errors.Join(errs...)
}
