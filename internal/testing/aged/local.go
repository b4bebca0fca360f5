package aged

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

// diskShares are the sizes of a node's cache, relative to its own shards' bytes. "all" also has room for the
// shards that it is the successor of, and for its share of those of an absent node.
var diskShares = map[string]float64{"all": 3, "third": 1.0 / 3}

// RunCommand measures a cluster on this machine.
type RunCommand struct {
	LoadOptions
	Data           dataset.Cache `embed:""`
	Binary         string        `default:"dist/qshard" help:"The qshard executable to measure."`
	RunDir         string        `help:"New directory for the cluster's bucket, caches and logs, on the file system of --data-dir. It is kept (default: a temporary one)."`
	BasePort       int           `placeholder:"PORT" help:"First port of the cluster (default: a free range)."`
	Feeds          int           `default:"3" help:"Number of power feeds."`
	Disk           string        `default:"all" enum:"all,third" help:"A node's cache holds all of its own and its successor shards, or a third of its own."`
	MemoryMiB      int64         `name:"memory-mib" default:"1024" help:"Memory limit of each node."`
	GetsPerNode    int           `default:"92" help:"The bucket's limit of GETs a second, for each node. 0 lifts it."`
	EvictPageCache bool          `help:"Drop the nodes' files from the page cache five times a second, as if the data far exceeded it."`
	WarmUp         time.Duration `default:"60s" help:"Length of the first phase, the cold start with empty disks."`
	NodeFlag       []string      `sep:"none" placeholder:"FLAG" help:"Further flag for each node."`
	Phases         []string      `arg:"" optional:"" enum:"${local_phases}" help:"Phases after the cold start: ${enum} (default: all)."`
}

// Run builds the data set unless it exists.
func (c *RunCommand) Run(ctx context.Context) (err error) {
	if _, err := exec.LookPath(c.Binary); err != nil {
		return fmt.Errorf("--binary: %w; `make build` writes dist/qshard", err)
	}
	if len(c.Phases) == 0 {
		c.Phases = strings.Split(localPhases, ",")
	}
	directory := cmp.Or(c.RunDir, filepath.Join(c.Data.DataDir, fmt.Sprint("run-", os.Getpid())))
	if c.RunDir == "" {
		defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	}
	storedBytes, err := c.Data.Install(ctx, c.Shape, filepath.Join(directory, "bucket"), os.Stdout)
	if err != nil {
		return err
	}
	startedAt, nodeCount := time.Now(), c.Shape.Nodes
	cacheBytes := int64(diskShares[c.Disk] * float64(storedBytes) / float64(nodeCount))
	printFill := watchFill(filepath.Join(directory, "cache", "n0"))
	cluster, err := devcluster.Start(ctx, devcluster.Config{
		Binary: c.Binary, CopyBinary: true, Directory: directory, BasePort: c.BasePort, ShardCount: c.Shape.CountShards(),
		NodeCount: nodeCount, MaxNodeCount: nodeCount + len(c.Phases), RackCount: 6, FeedCount: c.Feeds,
		MemoryLimitBytes: c.MemoryMiB << 20, CacheLimitBytes: cacheBytes, NodeArguments: c.NodeFlag,
		BucketArguments: []string{fmt.Sprint("--get-limit-per-s=", c.GetsPerNode*nodeCount)},
		OnExit:          func(exit *devcluster.ExitError) { report("%v", exit) },
	})
	if err != nil {
		return err
	}
	defer cluster.Kill()
	report("%d nodes with caches of %.2f GB on %.2f GB are ready after %.1f s, at %s", nodeCount, float64(cacheBytes)/1e9,
		float64(storedBytes)/1e9, time.Since(startedAt).Seconds(), cluster.Nodes[0].HTTPURL)
	if c.EvictPageCache {
		defer startPolling(func() { evictPages(filepath.Join(directory, "cache")) })()
	}
	return c.runPhases(ctx, cluster, printFill)
}

// localRunner adds the phases that need control of the nodes' processes.
type localRunner struct {
	*runner
	cluster *devcluster.Cluster
}

func (c *RunCommand) runPhases(ctx context.Context, cluster *devcluster.Cluster, printFill func()) error {
	connection := client.Options{Endpoints: cluster.GetEndpoints()}
	base, err := newRunner(ctx, &c.LoadOptions, dataset.Whole, connection, cluster.Bucket.URL)
	if err != nil {
		return err
	}
	defer base.client.Close()
	r, coldStart := localRunner{base, cluster}, base.newPhase("cold-start")
	coldStart.duration = c.WarmUp
	err = r.runPhase(ctx, coldStart)
	printFill()
	for index := 0; index < len(c.Phases) && err == nil; index++ {
		err = r.runLocalPhase(ctx, c.Phases[index])
	}
	return errors.Join(err, r.checkAnswers())
}

// runLocalPhase ends with all nodes running and the cluster ready.
func (r localRunner) runLocalPhase(ctx context.Context, name string) error {
	p, stoppedIndex, printFill := r.newPhase(name), -1, func() {}
	switch name {
	case "rolling-restart":
		p.act = r.restartEachNode
	case "drain":
		stoppedIndex = 1
		p.act = func(ctx context.Context) error { return r.drainNode(ctx, stoppedIndex) }
	case "kill":
		stoppedIndex = 2
		p.act = func(context.Context) error { return r.cluster.Signal(stoppedIndex, syscall.SIGKILL) }
	case "empty-disk":
		p.act = func(ctx context.Context) error {
			directory := r.cluster.Nodes[0].CacheDirectory
			err := errors.Join(r.cluster.Signal(0, syscall.SIGTERM), r.cluster.WaitForExit(ctx, 0), os.RemoveAll(directory))
			printFill = watchFill(directory)
			return errors.Join(err, r.restartNode(ctx, 0))
		}
	case "growth":
		p.act = r.addNode
	}
	err := r.runPhase(ctx, p)
	printFill()
	if err != nil {
		return err
	}
	if stoppedIndex < 0 {
		return r.cluster.WaitUntilReady(ctx)
	}
	p = r.newPhase("return-after-" + name)
	p.act = func(ctx context.Context) error { return r.restartNode(ctx, stoppedIndex) }
	return r.runPhase(ctx, p)
}

func (r localRunner) restartNode(ctx context.Context, index int) error {
	if err := errors.Join(r.cluster.Signal(index, syscall.SIGTERM), r.cluster.Restart(index)); err != nil {
		return err
	}
	return r.cluster.WaitUntilReady(ctx)
}

func (r localRunner) restartEachNode(ctx context.Context) error {
	for index := range r.cluster.Nodes {
		if err := r.restartNode(ctx, index); err != nil {
			return err
		}
	}
	return nil
}

func (r localRunner) drainNode(ctx context.Context, index int) error {
	node, endpoints := r.cluster.Nodes[index], strings.Join(r.cluster.GetEndpoints(), ",")
	output, err := exec.CommandContext(ctx, node.Argv[0], "drain", node.ID, "--endpoint", endpoints).CombinedOutput()
	if err != nil {
		return fmt.Errorf("drain %s: %w: %s", node.ID, err, output)
	}
	return r.cluster.Signal(index, syscall.SIGTERM)
}

// addNode waits until the new node owns half of the mean share.
func (r localRunner) addNode(ctx context.Context) error {
	index, err := r.cluster.AddNode()
	for ; err == nil; err = ctx.Err() {
		for _, node := range r.getNodes(ctx) {
			if node.ID == r.cluster.Nodes[index].ID && 2*node.OwnedShards*(index+1) >= r.shape.CountShards() {
				return r.cluster.WaitUntilReady(ctx)
			}
		}
		time.Sleep(diskPollInterval)
	}
	return err
}
