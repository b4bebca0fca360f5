package devcluster

import (
	"cmp"
	"fmt"
	"math"
	"net/url"
	"path/filepath"
	"time"

	"github.com/wuhollow/qshard/internal/server/sysinfo"
)

const (
	// DefaultBucketURL is the cluster's location unless Config.BucketURL names another.
	DefaultBucketURL = "s3://qshard/dev"

	minNodeCount = 3
	// memoryPercent leaves capacity for the stand-in, a load generator and the page cache.
	memoryPercent = 60
	// diskPercent leaves most of the disk to the stand-in, which holds the only durable copy.
	diskPercent         = 20
	maxMemoryLimitBytes = 4 << 30
	maxCacheLimitBytes  = 16 << 30
)

// Config describes a cluster on this machine.
type Config struct {
	// Binary is the qshard executable.
	Binary string
	// CopyBinary runs the processes from a copy under Directory, so that a node's argv stays valid
	// after Binary is deleted, as `go run` does on exit.
	CopyBinary bool
	// Directory holds every file of the cluster.
	Directory string

	NodeCount, RackCount, FeedCount, ShardCount int
	// MaxNodeCount is how many nodes have ports set aside, including those of AddNode. It fixes
	// the port layout. The default is NodeCount.
	MaxNodeCount int
	// BasePort is the first of 2*MaxNodeCount+1 ports. With 0, a free range is reserved.
	BasePort int
	// MemoryLimitBytes and CacheLimitBytes apply to each node. With 0, the nodes divide a share
	// of the machine's memory and free disk space.
	MemoryLimitBytes, CacheLimitBytes int64
	// OtherNodeCount nodes of another cluster take part in that division.
	OtherNodeCount int
	// NodeArguments follow, and so override, the flags that each node is given.
	NodeArguments []string
	// GetNodeArguments, if set, returns one node's flags, which follow NodeArguments.
	GetNodeArguments func(nodeIndex int) []string
	// CredentialsDirectory, made by `qshard credentials`, turns on TLS and tokens.
	CredentialsDirectory string

	// BucketURL is s3://name/prefix. The default is DefaultBucketURL.
	BucketURL string
	// BucketEndpoint selects an external store. No stand-in is started, and the nodes inherit the
	// AWS variables of this process.
	BucketEndpoint string
	// BucketInMemory keeps the stand-in's objects in memory, so they are lost when it stops.
	BucketInMemory bool
	// BucketBinary, if set, is the executable of the stand-in.
	BucketBinary string
	// BucketArguments are further flags for the stand-in.
	BucketArguments []string

	// Environment holds further NAME=value variables for every process.
	Environment []string
	// StopTimeout is how long Stop waits for the nodes before it kills them. 0 is no limit.
	StopTimeout time.Duration
	// OnExit, if set, is called on any goroutine when a process ends that was not told to.
	OnExit func(*ExitError)
}

// normalize applies the defaults that need no directory, and makes the paths absolute.
func (c *Config) normalize() error {
	c.MaxNodeCount = cmp.Or(c.MaxNodeCount, c.NodeCount)
	c.BucketURL = cmp.Or(c.BucketURL, DefaultBucketURL)
	if err := c.validate(); err != nil {
		return err
	}
	for _, path := range []*string{&c.Binary, &c.Directory, &c.CredentialsDirectory} {
		if *path == "" {
			continue
		}
		absolutePath, err := filepath.Abs(*path)
		if err != nil {
			return err
		}
		*path = absolutePath
	}
	return nil
}

func (c *Config) validate() error {
	switch {
	case c.Binary == "" || c.Directory == "":
		return fmt.Errorf("the binary %q and the directory %q must not be empty", c.Binary, c.Directory)
	case c.NodeCount < minNodeCount:
		return fmt.Errorf("the node count is %d, but three replicas need at least %d nodes", c.NodeCount, minNodeCount)
	case c.NodeCount > c.MaxNodeCount:
		return fmt.Errorf(
			"the node count is %d, but each node needs two ports and the range of %d ports holds at most %d nodes",
			c.NodeCount, c.countPorts(), c.MaxNodeCount)
	case c.RackCount < 1 || c.FeedCount < 1 || c.ShardCount < 1:
		return fmt.Errorf("the rack count %d, feed count %d and shard count %d must be at least 1",
			c.RackCount, c.FeedCount, c.ShardCount)
	case c.BasePort < 0 || c.BasePort > math.MaxUint16+1-c.countPorts():
		return fmt.Errorf("the base port is %d, but the %d ports from it must be between 1 and %d",
			c.BasePort, c.countPorts(), math.MaxUint16)
	case c.BucketEndpoint != "" && (c.BucketInMemory || len(c.BucketArguments) > 0):
		return fmt.Errorf("the external store %s replaces the stand-in, so the stand-in's options do not apply",
			c.BucketEndpoint)
	case c.getBucketName() == "":
		return fmt.Errorf("the bucket URL %q does not have the form s3://name/prefix", c.BucketURL)
	}
	return nil
}

// divideResources sets the limits that are 0. The directory must exist.
func (c *Config) divideResources() error {
	_, freeBytes, err := sysinfo.GetDiskBytes(c.Directory)
	if err != nil {
		return err
	}
	divide := func(totalBytes, percent, maxBytes int64) int64 {
		const mebibyte = 1 << 20
		shareBytes := min(totalBytes/100*percent/int64(c.NodeCount+c.OtherNodeCount), maxBytes)
		return max(shareBytes/mebibyte, 1) * mebibyte
	}
	c.MemoryLimitBytes = cmp.Or(c.MemoryLimitBytes,
		divide(sysinfo.GetMemoryBytes(), memoryPercent, maxMemoryLimitBytes))
	c.CacheLimitBytes = cmp.Or(c.CacheLimitBytes, divide(freeBytes, diskPercent, maxCacheLimitBytes))
	return nil
}

// getBucketName returns "" if BucketURL is malformed.
func (c *Config) getBucketName() string {
	location, err := url.Parse(c.BucketURL)
	if err != nil || location.Scheme != "s3" {
		return ""
	}
	return location.Host
}

func (c *Config) hasStandIn() bool { return c.BucketEndpoint == "" }
