package devcluster

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/wuhollow/qshard/internal/server/security"
)

// Description is the content of cluster.json. All paths are absolute.
type Description struct {
	Bucket BucketDescription `json:"bucket"`
	Nodes  []NodeDescription `json:"nodes"`
}

// BucketDescription locates the object store. An external store has no PID, LogFile or Argv.
type BucketDescription struct {
	// URL is the S3 endpoint.
	URL  string `json:"url"`
	Name string `json:"name"`
	// Location is the nodes' --bucket flag.
	Location string   `json:"location"`
	PID      int      `json:"pid"`
	LogFile  string   `json:"log_file,omitempty"`
	Argv     []string `json:"argv,omitempty"`
}

// NodeDescription locates a node.
type NodeDescription struct {
	ID      string `json:"id"`
	Rack    string `json:"rack"`
	Feed    string `json:"feed"`
	HTTPURL string `json:"http_url"`
	// Address serves peers and Go clients.
	Address        string `json:"address"`
	PID            int    `json:"pid"`
	CacheDirectory string `json:"cache_dir"`
	LogFile        string `json:"log_file"`
	// Argv restarts the node from any directory.
	Argv []string `json:"argv"`
}

// GetEndpoints returns the HTTP URL of every node.
func (d *Description) GetEndpoints() []string {
	endpoints := make([]string, len(d.Nodes))
	for index, node := range d.Nodes {
		endpoints[index] = node.HTTPURL
	}
	return endpoints
}

// FindNode returns the index of the node with this ID, or -1.
func (d *Description) FindNode(id string) int {
	return slices.IndexFunc(d.Nodes, func(node NodeDescription) bool { return node.ID == id })
}

func (c *Config) getLogPath(name string) string {
	return filepath.Join(c.Directory, "logs", name+".log")
}

func (c *Config) describeBucket() BucketDescription {
	bucket := BucketDescription{URL: c.BucketEndpoint, Name: c.getBucketName(), Location: c.BucketURL}
	if !c.hasStandIn() {
		return bucket
	}
	address := formatAddress(c.BasePort)
	storage := "--dir=" + filepath.Join(c.Directory, "bucket")
	if c.BucketInMemory {
		storage = "--in-memory"
	}
	bucket.URL, bucket.LogFile = "http://"+address, c.getLogPath("bucket")
	bucket.Argv = append([]string{
		cmp.Or(c.BucketBinary, c.Binary), "bucket-server", "--listen=" + address, "--bucket=" + bucket.Name, storage,
	}, c.BucketArguments...)
	return bucket
}

func (c *Config) describeNode(index int) NodeDescription {
	id, rackIndex := fmt.Sprintf("n%d", index), index%c.RackCount
	httpAddress := formatAddress(c.getHTTPPort(index))
	node := NodeDescription{
		ID:             id,
		Rack:           fmt.Sprintf("r%d", rackIndex),
		Feed:           fmt.Sprintf("f%d", rackIndex*c.FeedCount/c.RackCount),
		HTTPURL:        "http://" + httpAddress,
		Address:        formatAddress(c.getBinaryPort(index)),
		CacheDirectory: filepath.Join(c.Directory, "cache", id),
		LogFile:        c.getLogPath(id),
	}
	node.Argv = []string{
		c.Binary, "node", "--id", node.ID, "--rack", node.Rack, "--feed", node.Feed,
		"--bucket", c.BucketURL, "--bucket-endpoint", c.describeBucket().URL,
		"--listen", node.Address, "--http-listen", httpAddress, "--cache-dir", node.CacheDirectory,
		"--memory-limit", formatSize(c.MemoryLimitBytes), "--cache-limit", formatSize(c.CacheLimitBytes),
		"--shards", strconv.Itoa(c.ShardCount), "--initial-nodes", strconv.Itoa(c.NodeCount),
		"--processors", strconv.Itoa(max(runtime.NumCPU()/c.NodeCount, 1)),
	}
	if c.CredentialsDirectory != "" {
		node.HTTPURL = "https://" + httpAddress
		node.Argv = append(node.Argv,
			"--credentials-dir", security.Layout{Directory: c.CredentialsDirectory}.GetNodeDirectory())
	}
	node.Argv = append(node.Argv, c.NodeArguments...)
	if c.GetNodeArguments != nil {
		node.Argv = append(node.Argv, c.GetNodeArguments(index)...)
	}
	return node
}

func formatSize(byteCount int64) string {
	if byteCount%(1<<20) == 0 {
		return fmt.Sprintf("%dMiB", byteCount>>20)
	}
	return strconv.FormatInt(byteCount, 10)
}

// StandInEnvironment gives the AWS SDK static credentials, which the stand-in ignores.
var StandInEnvironment = []string{
	"AWS_ACCESS_KEY_ID=qshard",
	"AWS_SECRET_ACCESS_KEY=qshard", "AWS_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true",
}

// buildEnvironment omits the QSHARD_* variables, so that argv alone configures a process. With
// the stand-in it also replaces the AWS variables, so that no real credential is looked up.
func (c *Config) buildEnvironment() []string {
	environment := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "QSHARD_") || c.hasStandIn() && strings.HasPrefix(variable, "AWS_")
	})
	if c.hasStandIn() {
		environment = append(environment, StandInEnvironment...)
	}
	// No load balancer is in front of these nodes. Unlike a flag, a variable also suits an older Binary.
	return append(append(environment, "QSHARD_SHUTDOWN_DELAY=0s"), c.Environment...)
}
