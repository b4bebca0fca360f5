// Package testcluster runs the local cluster of every check and benchmark, and injects faults into it.
package testcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/server/security"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/testcluster/partition"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// RecoveryTimeout detects a cluster that will never recover. It is no measure of speed.
const RecoveryTimeout = 90 * time.Second

// FullCacheShare has space for a node's own shards, those that it is the successor of, and its share of an
// absent node's.
const FullCacheShare = 3

// Setup is what a scenario needs of its cluster.
type Setup struct {
	Name string
	// Output receives events and measurements as they occur.
	Output io.Writer
	// CutsLinks routes all traffic to nodes through proxies, which with FiltersFrames can drop and replay frames.
	CutsLinks, FiltersFrames bool
	// KeepsTrash moves the files of deleted objects to GetTrashDirectory.
	KeepsTrash bool
	// SpareNodeCount is the number of nodes that AddNodes may start.
	SpareNodeCount int
	// Data, unless nil, is in the bucket at the start. Each node's cache then defaults to CacheShare times its
	// own shards' bytes.
	Data       *dataset.Source
	CacheShare float64
	// DataNodeCount, unless 0, is the number of nodes that own the data.
	DataNodeCount int
	// BucketBinary, if set, is the executable of the stand-in.
	BucketBinary string
	// OnStart, unless nil, is called just before the processes start. It may set Options.CacheLimit.
	OnStart func(*Cluster)
}

// Cluster is a running cluster with a client.
//
// Scenarios are straight-line code. A step that fails calls AbortOnError, which ends Context and so makes all
// later steps do nothing.
type Cluster struct {
	*verdict.Reporter
	Options *Options
	// Directory holds every file of the run.
	Directory string
	Context   context.Context
	Abort     context.CancelFunc
	Processes *devcluster.Cluster
	// Connection has the endpoints of the first nodes, and a write token.
	Connection cli.ClientFlags
	// Admin has an admin token instead.
	Client, Admin *client.Client
	// Network is nil without Setup.CutsLinks, and Frames without Setup.FiltersFrames.
	Network *partition.Network
	Frames  *partition.FrameFilter

	clientOptions              client.Options
	adminTokenFile, adminToken string
	// mayExit holds the IDs of the nodes whose next exit is no crash.
	mayExit sync.Map
}

// Run starts a cluster, calls scenario and kills the cluster. An error means that the run could not be completed.
// The files of a run that fails are kept.
func Run(ctx context.Context, options *Options, setup Setup, scenario func(*Cluster) error) (verdict.Result, error) {
	c := &Cluster{Reporter: verdict.NewReporter(setup.Output), Options: options}
	c.Context, c.Abort = context.WithCancel(ctx)
	defer c.Abort()
	options.ShardCount = cmp.Or(options.ShardCount, dataset.ShardsPerNode*options.NodeCount)
	if err := options.validate(); err != nil {
		return verdict.Result{}, err
	}
	if options.TLS && setup.CutsLinks {
		return verdict.Result{}, errors.New("its proxies must read the nodes' handshakes, so it cannot run with --tls")
	}
	if err := c.createDirectory(setup); err != nil {
		return verdict.Result{}, err
	}
	err := c.runScenario(setup, scenario)
	result := c.GetResult()
	if result.ViolationCount > 0 || err != nil && ctx.Err() == nil {
		c.LogEvent("the run's files are in %s", c.Directory)
	} else if !options.Keep && options.RunDir == "" {
		err = errors.Join(err, os.RemoveAll(c.Directory))
	}
	return result, errors.Join(err, ctx.Err())
}

func (c *Cluster) createDirectory(setup Setup) (err error) {
	if c.Options.RunDir != "" {
		c.Directory = c.Options.RunDir
		return os.MkdirAll(c.Directory, 0o755)
	}
	parent := cmp.Or(c.Options.Dir, os.TempDir())
	if setup.Data != nil {
		// Hard links need one file system.
		parent = cmp.Or(c.Options.Dir, setup.Data.DataDir)
	}
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return err
	}
	c.Directory, err = os.MkdirTemp(parent, "qshard-check-"+setup.Name+"-")
	return err
}

func (c *Cluster) runScenario(setup Setup, scenario func(*Cluster) error) error {
	if setup.CutsLinks {
		nodeCount := c.Options.NodeCount + setup.SpareNodeCount
		ports, err := devcluster.ReservePorts(nodeCount)
		if err != nil {
			return err
		}
		defer ports.Release()
		c.Network, err = partition.Listen(ports.First, nodeCount)
		if err != nil {
			return err
		}
		defer c.Network.Close()
		if setup.FiltersFrames {
			c.Frames = c.Network.FilterFrames()
		}
	}
	if err := c.startProcesses(setup); err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	defer c.Processes.Kill()
	if err := c.connect(); err != nil {
		return err
	}
	defer c.Client.Close()
	defer c.Admin.Close()
	return scenario(c)
}

func (c *Cluster) startProcesses(setup Setup) (err error) {
	o, config := c.Options, c.buildConfig(setup)
	c.LogEvent("%s: %d nodes, %d racks, %d feeds, %d shards, %s, in %s",
		setup.Name, o.NodeCount, o.RackCount, o.FeedCount, o.ShardCount, o.CommitPolicy, c.Directory)
	if setup.Data != nil {
		shape := setup.Data.GetShape(cmp.Or(setup.DataNodeCount, o.NodeCount), o.ShardCount)
		storedBytes, err := setup.Data.Install(c.Context, shape, c.GetBucketDirectory(), setup.Output)
		if err != nil {
			return err
		}
		config.CacheLimitBytes = cmp.Or(config.CacheLimitBytes,
			int64(setup.CacheShare*float64(storedBytes))/int64(shape.Nodes))
		c.LogEvent("%.2f GB of aged data; caches of %.2f GB",
			float64(storedBytes)/1e9, float64(config.CacheLimitBytes)/1e9)
	}
	if o.TLS {
		layout := security.Layout{Directory: filepath.Join(c.Directory, "credentials")}
		config.CredentialsDirectory = layout.Directory
		c.Connection.CAFile, c.Connection.TokenFile = layout.GetCAFile(), layout.GetTokenFile(security.RoleWrite)
		c.adminTokenFile = layout.GetTokenFile(security.RoleAdmin)
		if err := errors.Join(os.RemoveAll(layout.Directory), security.Generate(layout.Directory, nil)); err != nil {
			return err
		}
	}
	if setup.OnStart != nil {
		setup.OnStart(c)
		config.CacheLimitBytes = cmp.Or(int64(o.CacheLimit), config.CacheLimitBytes)
	}
	ctx, cancel := context.WithTimeout(c.Context, RecoveryTimeout)
	defer cancel()
	start := time.Now()
	c.Processes, err = devcluster.Start(ctx, config)
	if err == nil {
		c.LogEvent("ready after %.1f s, at %s", time.Since(start).Seconds(), c.Processes.Nodes[0].HTTPURL)
	}
	return err
}

func (c *Cluster) buildConfig(setup Setup) devcluster.Config {
	o := c.Options
	latency := fmt.Sprintf("%g,%g", o.BucketLatencyMs[0], o.BucketLatencyMs[1])
	config := devcluster.Config{
		Binary: o.Binary, BucketBinary: setup.BucketBinary, CopyBinary: true,
		Directory: c.Directory, BasePort: o.BasePort,
		NodeCount: o.NodeCount, MaxNodeCount: o.NodeCount + setup.SpareNodeCount,
		RackCount: o.RackCount, FeedCount: o.FeedCount, ShardCount: o.ShardCount,
		MemoryLimitBytes: int64(o.MemoryLimit), CacheLimitBytes: int64(o.CacheLimit),
		NodeArguments:    append([]string{"--commit-policy=" + o.CommitPolicy}, o.NodeArguments...),
		GetNodeArguments: c.getNodeArguments, StopTimeout: time.Second, OnExit: c.checkExit,
		BucketArguments: []string{
			"--put-latency-ms=" + latency, "--get-latency-ms=" + latency,
			fmt.Sprint("--get-limit-per-s=", c.GetNormalBucket().GetLimitPerS),
		},
	}
	if o.BucketMemory > 0 {
		config.BucketInMemory = true
		config.BucketArguments = append(config.BucketArguments, fmt.Sprint("--preallocate=", int64(o.BucketMemory)))
	}
	if setup.KeepsTrash {
		config.BucketArguments = append(config.BucketArguments, "--trash-dir="+c.GetTrashDirectory())
	}
	return config
}

func (c *Cluster) getNodeArguments(node int) (arguments []string) {
	if c.Network != nil {
		arguments = []string{
			"--listen=" + c.Network.GetListenAddress(node), "--advertise=" + c.Network.GetProxyAddress(node),
		}
	}
	if c.Options.PinLoops {
		arguments = append(arguments, fmt.Sprint("--loop-cpu=", node))
	}
	return arguments
}

func (c *Cluster) connect() (err error) {
	if c.Network != nil {
		for node := range c.Processes.Nodes {
			c.Processes.Nodes[node].Address = c.Network.GetListenAddress(node)
		}
	}
	c.Connection.Endpoint, c.Connection.Timeout = c.Processes.GetEndpoints(), RecoveryTimeout
	admin := c.Connection
	admin.TokenFile = c.adminTokenFile
	var clientErr, adminErr error
	c.clientOptions, err = c.Connection.Options()
	c.Client, clientErr = Connect(c.Connection)
	c.Admin, adminErr = Connect(admin)
	adminOptions, _ := admin.Options() // Connect has reported any error.
	c.adminToken = adminOptions.Token
	return errors.Join(err, clientErr, adminErr)
}

// Connect returns a client of any cluster.
func Connect(connection cli.ClientFlags) (*client.Client, error) {
	options, err := connection.Options()
	if err != nil {
		return nil, err
	}
	return client.New(options)
}

// GetClientOptions returns the options of Client.
func (c *Cluster) GetClientOptions() client.Options { return c.clientOptions }

// NewCommand returns a client command of qshard for this cluster.
func (c *Cluster) NewCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.Context, c.Options.Binary, arguments...)
	command.Env = append(os.Environ(), FormatEnvironment(c.Connection)...)
	return command
}

// NewAdminCommand is NewCommand with an admin token.
func (c *Cluster) NewAdminCommand(arguments ...string) *exec.Cmd {
	if c.adminTokenFile != "" {
		arguments = append(arguments, "--token-file="+c.adminTokenFile)
	}
	return c.NewCommand(arguments...)
}

// FormatEnvironment returns the variables that stand for connection.
func FormatEnvironment(connection cli.ClientFlags) []string {
	return []string{
		"QSHARD_ENDPOINT=" + strings.Join(connection.Endpoint, ","),
		"QSHARD_CA_FILE=" + connection.CAFile, "QSHARD_TOKEN_FILE=" + connection.TokenFile,
	}
}

// ExpectExit permits one exit of each of the nodes.
func (c *Cluster) ExpectExit(nodes ...int) {
	for _, id := range c.GetNodeIDs(nodes) {
		c.mayExit.Store(id, true)
	}
}

func (c *Cluster) checkExit(exit *devcluster.ExitError) {
	_, mayExit := c.mayExit.LoadAndDelete(exit.Name)
	if !mayExit {
		c.AddViolation(verdict.Safety, "a process crashed: %s", describeCrash(exit))
	}
}

var traceStartPattern = regexp.MustCompile(`(?m)^(panic|fatal error): (.*\n){1,12}`)

// describeCrash prefers the top of a stack trace to the end of the log, which shows only its bottom.
func describeCrash(exit *devcluster.ExitError) string {
	content, _ := os.ReadFile(exit.LogFile) // Without the log, exit still has its tail.
	traces := traceStartPattern.FindAll(content, -1)
	if len(traces) == 0 {
		return exit.Error()
	}
	return fmt.Sprintf("%s ended (%v); from %s:\n%s", exit.Name, exit.State, exit.LogFile, traces[len(traces)-1])
}
