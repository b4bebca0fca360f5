package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
)

// A node's resources.
const (
	memoryLimitBytes = 1 << 30
	getsPerSecond    = 92
	// cacheDivisor of the stored bytes fit the disk caches.
	cacheDivisor = 3
)

var wholeDataSet = ShardRange{PartCount: 1}

type runCommand struct {
	LoadOptions
	Binary   string        `default:"dist/qshard" help:"The qshard executable to measure."`
	DataDir  string        `default:"dist/aged" help:"Directory that keeps a data set of each size. A run never changes one."`
	RunDir   string        `help:"New directory for the cluster's bucket, caches and logs, on the same file system. It is kept (default: a temporary one)."`
	WarmUp   time.Duration `default:"150s" help:"Length of the first phase, the cold start with empty disks."`
	NodeFlag []string      `sep:"none" placeholder:"FLAG" help:"Further flag for each node."`
	Phases   []string      `arg:"" optional:"" enum:"${local_phases}" help:"Phases after the cold start: ${enum} (default: all)."`
}

func (c *runCommand) Run(ctx context.Context) (err error) {
	if _, err := exec.LookPath(c.Binary); err != nil {
		return fmt.Errorf("--binary: %w; `make build` writes dist/qshard", err)
	}
	dataSet := filepath.Join(c.DataDir, fmt.Sprintf("%d-accounts-%d-shards", c.Size.countAccounts(), c.Size.countShards()))
	if _, err := os.Stat(dataSet); errors.Is(err, fs.ErrNotExist) {
		if err := buildInDirectory(ctx, dataSet, c.Size); err != nil {
			return err
		}
	}
	runDirectory := cmp.Or(c.RunDir, filepath.Join(c.DataDir, fmt.Sprint("run-", os.Getpid())))
	if err := os.Mkdir(runDirectory, 0o755); err != nil {
		return err
	}
	if c.RunDir == "" {
		defer func() { err = errors.Join(err, os.RemoveAll(runDirectory)) }()
	}
	storedBytes, err := linkObjects(dataSet, filepath.Join(runDirectory, "bucket"))
	if err != nil {
		return err
	}
	startedAt := time.Now()
	cluster, err := devcluster.Start(ctx, devcluster.Config{
		Binary: c.Binary, CopyBinary: true, Directory: runDirectory, NodeCount: c.Size.Nodes, RackCount: 6, FeedCount: 3, ShardCount: c.Size.countShards(),
		MemoryLimitBytes: memoryLimitBytes, CacheLimitBytes: storedBytes / cacheDivisor / int64(c.Size.Nodes), NodeArguments: c.NodeFlag,
		BucketArguments: []string{fmt.Sprint("--get-limit-per-s=", getsPerSecond*c.Size.Nodes)},
		OnExit:          func(exit *devcluster.ExitError) { report("%v", exit) },
	})
	if err != nil {
		return err
	}
	defer cluster.Kill()
	report("%d nodes on %.2f GB are ready after %.1f s, at %s", c.Size.Nodes, float64(storedBytes)/1e9, time.Since(startedAt).Seconds(), cluster.Nodes[0].HTTPURL)
	return c.runPhases(ctx, cluster)
}

// buildInDirectory builds the data set through a stand-in of its own. An interrupted build resumes.
func buildInDirectory(ctx context.Context, directory string, size Size) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	partial, serverErrs := directory+".partial", make(chan error, 1)
	ctx, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		serverErrs <- bucketserver.Run(ctx, listener, bucketserver.Config{Directory: partial})
	}()
	err = (&buildCommand{Size: size, Range: wholeDataSet}).build(ctx, s3store.Config{
		URL: devcluster.DefaultBucketURL, Endpoint: "http://" + listener.Addr().String(), AccessKeyID: "aged", SecretAccessKey: "aged",
	})
	stop()
	if err := errors.Join(<-serverErrs, err); err != nil {
		return err
	}
	return os.Rename(partial, directory)
}

// linkObjects copies a stand-in's directory with hard links, since a stand-in never changes a file.
func linkObjects(source, destination string) (sizeBytes int64, err error) {
	entries, err := os.ReadDir(source)
	if err = errors.Join(err, os.Mkdir(destination, 0o700)); err != nil {
		return 0, err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err = errors.Join(err, os.Link(filepath.Join(source, entry.Name()), filepath.Join(destination, entry.Name()))); err != nil {
			return 0, err
		}
		sizeBytes += info.Size()
	}
	return sizeBytes, nil
}

// localRunner adds the phases that need control of the nodes' processes.
type localRunner struct {
	*runner
	cluster *devcluster.Cluster
}

func (c *runCommand) runPhases(ctx context.Context, cluster *devcluster.Cluster) error {
	base, err := newRunner(&c.LoadOptions, wholeDataSet, client.Options{Endpoints: cluster.GetEndpoints()}, cluster.Bucket.URL)
	if err != nil {
		return err
	}
	defer base.client.Close()
	r, coldStart := localRunner{base, cluster}, base.newPhase("cold-start")
	coldStart.duration = c.WarmUp
	if err := r.runPhase(ctx, coldStart); err != nil {
		return err
	}
	if len(c.Phases) == 0 {
		c.Phases = strings.Split(localPhases, ",")
	}
	for _, name := range c.Phases {
		if err := r.runLocalPhase(ctx, name); err != nil {
			return err
		}
	}
	return r.checkAnswers()
}

// runLocalPhase ends with all nodes running and the cluster ready.
func (r localRunner) runLocalPhase(ctx context.Context, name string) (err error) {
	p, stoppedIndex := r.newPhase(name), -1
	switch name {
	case "rolling-restart":
		p.act = r.restartEachNode
	case "drain":
		stoppedIndex = 1
		p.act = func(ctx context.Context) error { return r.drainNode(ctx, stoppedIndex) }
	case "kill":
		stoppedIndex = 2
		p.act = func(context.Context) error { return r.cluster.Signal(stoppedIndex, syscall.SIGKILL) }
		if p.movedShards, err = r.listOwnedShards(ctx, stoppedIndex); err != nil {
			return err
		}
	}
	if err := r.runPhase(ctx, p); err != nil {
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
	node := r.cluster.Nodes[index]
	command := exec.CommandContext(ctx, node.Argv[0], "drain", node.ID, "--endpoint", strings.Join(r.cluster.GetEndpoints(), ","))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("drain %s: %w: %s", node.ID, err, output)
	}
	return r.cluster.Signal(index, syscall.SIGTERM)
}

func (r localRunner) listOwnedShards(ctx context.Context, nodeIndex int) (map[int]bool, error) {
	shards, err := r.client.GetShards(ctx)
	owned := map[int]bool{}
	for _, shard := range shards {
		owned[shard.Shard] = shard.Owner == r.cluster.Nodes[nodeIndex].ID
	}
	return owned, err
}
