package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/server/security"
)

const (
	// maxDevNodeCount keeps the stand-in's port and two for each node within 256 ports.
	maxDevNodeCount = 127
	// slowStopDelay is the time within which a node that can reach the bucket stops.
	slowStopDelay = 30 * time.Second
)

// DevCommand runs a cluster on this machine.
type DevCommand struct {
	Nodes    int    `default:"6" help:"Number of nodes, from 3 to 127."`
	Racks    int    `default:"6" help:"Number of racks. Node i is in rack i % racks."`
	Feeds    int    `default:"3" help:"Number of power feeds. Rack r is on feed r * feeds / racks."`
	Shards   int    `default:"4096" help:"Number of shards. It is fixed once the directory holds a cluster."`
	Dir      string `default:".qshard" help:"Directory for the bucket, caches, logs and cluster.json."`
	BasePort int    `default:"7400" help:"First of up to 256 loopback ports: the stand-in has this one, and node i serves HTTP on this one + 1 + i."`
	PinLoops bool   `help:"Give the event loop of node i CPU i. Start dev on the other CPUs, as in 'taskset -c 6-31 qshard dev'."`

	Standby       bool `help:"Also start a standby of the cluster, with its own stand-in, in DIR/standby and on the next 256 ports."`
	StandbyShards int  `placeholder:"N" help:"Number of the standby's shards, a multiple of --shards (default: --shards)."`

	CredentialsDir string `placeholder:"DIR" help:"Directory made by 'qshard credentials'. Turns on TLS and tokens."`

	Bucket         string   `group:"Bucket" default:"${default_bucket}" help:"Bucket and prefix of the cluster."`
	BucketEndpoint string   `group:"Bucket" placeholder:"URL" help:"Use this S3 endpoint, with the AWS SDK's standard credentials, and start no stand-in."`
	BucketInMemory bool     `group:"Bucket" help:"Keep the stand-in's objects in memory. All data is lost when dev stops."`
	BucketFlag     []string `group:"Bucket" sep:"none" placeholder:"FLAG" help:"Pass a flag to 'qshard bucket-server', as in --bucket-flag=--put-latency-ms=5,20. Repeatable."`

	NodeFlags []string `arg:"" optional:"" help:"Flags for every 'qshard node', after --."`
}

// Run implements the command.
func (c *DevCommand) Run(ctx context.Context, streams *Streams) error {
	if c.BasePort < 1 {
		return fmt.Errorf("--base-port is %d, but must be at least 1", c.BasePort)
	}
	if c.StandbyShards != 0 && (!c.Standby || c.StandbyShards < 0 || c.StandbyShards%max(c.Shards, 1) != 0) {
		return fmt.Errorf("--standby-shards is %d, but needs --standby and must be a multiple of --shards",
			c.StandbyShards)
	}
	if c.Standby && c.CredentialsDir != "" {
		if err := devcluster.EnsureStandbyToken(c.CredentialsDir); err != nil {
			return err
		}
	}
	// The children die with this process, so a closed terminal or output pipe must not end it
	// before they have flushed.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	if !signal.Ignored(syscall.SIGHUP) {
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}

	fmt.Fprintf(streams.Error, "starting %d nodes with %d shards; logs are in %s\n",
		c.Nodes, c.Shards, filepath.Join(c.Dir, "logs"))
	cluster, err := devcluster.Start(ctx, c.buildConfig(streams))
	var standby *devcluster.Cluster
	if err == nil && c.Standby {
		if standby, err = c.startStandby(ctx, streams, cluster); err != nil {
			err = errors.Join(err, cluster.Stop())
		}
	}
	if err != nil {
		if ctx.Err() != nil {
			fmt.Fprintf(streams.Error, "stopped before the cluster was ready: %v\n", err)
			return nil
		}
		return err
	}
	fmt.Fprintf(streams.Output, "ready\n%s%s", c.formatSuggestions(cluster), c.formatStandbySuggestions(standby))

	<-ctx.Done()
	fmt.Fprintln(streams.Error, "flushing and stopping")
	timer := time.AfterFunc(slowStopDelay, func() {
		fmt.Fprintln(streams.Error,
			`the nodes are still flushing; Ctrl-\ or SIGKILL ends them and loses their unflushed writes`)
	})
	defer timer.Stop()
	if standby != nil {
		err = standby.Stop()
	}
	return errors.Join(err, cluster.Stop())
}

func (c *DevCommand) buildConfig(streams *Streams) devcluster.Config {
	otherNodeCount := 0
	if c.Standby {
		otherNodeCount = c.Nodes
	}
	return devcluster.Config{
		Binary: "/proc/self/exe", CopyBinary: true, Directory: c.Dir,
		NodeCount: c.Nodes, RackCount: c.Racks, FeedCount: c.Feeds, ShardCount: c.Shards,
		MaxNodeCount: maxDevNodeCount, BasePort: c.BasePort, OtherNodeCount: otherNodeCount,
		NodeArguments: c.NodeFlags, GetNodeArguments: c.getNodeArguments, CredentialsDirectory: c.CredentialsDir,
		BucketURL: c.Bucket, BucketEndpoint: c.BucketEndpoint,
		BucketInMemory: c.BucketInMemory, BucketArguments: c.BucketFlag,
		OnExit: func(exit *devcluster.ExitError) {
			fmt.Fprintf(streams.Error, "%s ended (%v) and is not restarted; its log is %s\n",
				exit.Name, exit.State, exit.LogFile)
		},
	}
}

func (c *DevCommand) getNodeArguments(index int) []string {
	if !c.PinLoops {
		return nil
	}
	return []string{"--loop-cpu", strconv.Itoa(index)}
}

func (c *DevCommand) formatSuggestions(cluster *devcluster.Cluster) string {
	node := cluster.Nodes[0]
	var setup, curlFlags string
	if node.HTTPURL != defaultEndpoint {
		setup = fmt.Sprintf("  export QSHARD_ENDPOINT=%s\n", node.HTTPURL)
	}
	if c.CredentialsDir != "" {
		layout := security.Layout{Directory: c.CredentialsDir}
		setup += fmt.Sprintf("  export QSHARD_CA_FILE=%s QSHARD_TOKEN_FILE=%s\n",
			quoteForShell(layout.GetCAFile()), quoteForShell(layout.GetTokenFile(security.RoleWrite)))
		curlFlags = `--cacert "$QSHARD_CA_FILE" -H @<(sed 's/^/Authorization: Bearer /' "$QSHARD_TOKEN_FILE") `
	}
	return fmt.Sprintf(`
Try, in another terminal:

  export PATH=%[1]s:"$PATH"
%[2]s  qshard put alice posts 1 'hello, world'
  qshard get alice posts 1
  curl %[3]s%[4]s/v1/accounts/alice/records/posts
  qshard status
  qshard bench --rate 2000 --duration 10s

The status page is at %[4]s/ and the PIDs and command lines are in %[5]s.
Ctrl-C flushes and stops the cluster.
`, quoteForShell(filepath.Dir(node.Argv[0])), setup, curlFlags,
		node.HTTPURL, filepath.Join(c.Dir, devcluster.DescriptionFile))
}

// quoteForShell makes text one word of a POSIX shell command.
func quoteForShell(text string) string {
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
