package testcluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/wuhollow/qshard/internal/cli"
)

// The commit policies.
const (
	PolicyInSync = "in-sync"
	PolicyQuorum = "quorum"
)

// Options are the flags of every command that starts a cluster. A command sets its defaults as kong variables.
type Options struct {
	Binary        string       `placeholder:"FILE" help:"The qshard executable (default: built from this module)."`
	NodeCount     int          `name:"nodes" default:"${nodes=6}" help:"Number of nodes."`
	RackCount     int          `name:"racks" default:"6" help:"Number of racks."`
	FeedCount     int          `name:"feeds" default:"3" help:"Number of power feeds."`
	ShardCount    int          `name:"shards" default:"${shards=0}" help:"Number of shards; 0 is 68 for each node."`
	CommitPolicy  string       `enum:"in-sync,quorum" default:"in-sync" help:"in-sync or quorum."`
	MemoryLimit   cli.ByteSize `default:"${memory_limit=0}" help:"Memory of each node; 0 divides the machine's."`
	CacheLimit    cli.ByteSize `default:"${cache_limit=0}" help:"Disk cache of each node; 0 chooses a size."`
	TLS           bool         `help:"Turn on TLS and tokens."`
	PinLoops      bool         `help:"Give the event loop of node i CPU i. Start this command on the other CPUs."`
	NodeArguments []string     `name:"node-flag" sep:"none" placeholder:"FLAG" help:"A further flag for every node."`
	RestartFlag   []string     `sep:"none" placeholder:"FLAG" help:"A further flag for the nodes that restart."`

	BucketLatencyMs []float64    `default:"50,500" help:"Least and greatest latency of the stand-in."`
	GetsPerNode     float64      `default:"${gets_per_node=-1}" help:"GETs a second; 0 is no limit, -1 is S3's in all."`
	BucketMemory    cli.ByteSize `default:"${bucket_memory=0}" help:"Keep objects in memory; touch this much first."`

	BasePort      int           `placeholder:"PORT" help:"First port of the cluster (default: a free range)."`
	Dir           string        `placeholder:"DIR" help:"Parent of a run's directory (default: the temporary one)."`
	Keep          bool          `help:"Keep the logs and the bucket of a run that passes."`
	RunDir        string        `placeholder:"DIR" help:"Use exactly this directory, and keep it."`
	RebalanceWait time.Duration `default:"10s" help:"Longest wait for shards to stop moving before a fault."`
}

// BuildBinary sets Binary unless it is set. The caller must call remove after the last run.
func (o *Options) BuildBinary(ctx context.Context) (remove func(), _ error) {
	if o.Binary != "" {
		return func() {}, nil
	}
	directory, err := os.MkdirTemp("", "qshard-check-build-")
	if err != nil {
		return nil, err
	}
	remove, o.Binary = func() { os.RemoveAll(directory) }, filepath.Join(directory, "qshard")
	build := exec.CommandContext(ctx, "go", "build", "-o", o.Binary, "github.com/wuhollow/qshard/cmd/qshard")
	output, err := build.CombinedOutput()
	if err != nil {
		remove()
		return nil, fmt.Errorf("build qshard (run inside the repository, or pass --binary): %w\n%s", err, output)
	}
	return remove, nil
}

func (o *Options) validate() error {
	switch {
	case len(o.BucketLatencyMs) != 2:
		return fmt.Errorf("--bucket-latency-ms is %v, expected two numbers", o.BucketLatencyMs)
	case o.CommitPolicy != PolicyInSync && o.CommitPolicy != PolicyQuorum:
		return fmt.Errorf("the commit policy is %q, expected %q or %q", o.CommitPolicy, PolicyInSync, PolicyQuorum)
	}
	return nil
}
