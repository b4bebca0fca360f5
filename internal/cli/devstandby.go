package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
)

// devPortCount is the size of one cluster's range of ports.
const devPortCount = 256

func (c *DevCommand) getStandbyDirectory() string { return filepath.Join(c.Dir, "standby") }

// formatStandbyBucketURL returns a prefix beside that of the source, in the same bucket.
func formatStandbyBucketURL(source string) string {
	return strings.TrimSuffix(source, "/") + "-standby"
}

// startStandby starts a second cluster with the flags of source.
func (c *DevCommand) startStandby(
	ctx context.Context, streams *Streams, source *devcluster.Cluster,
) (*devcluster.Cluster, error) {
	config := c.buildConfig(streams)
	config.Directory, config.BasePort = c.getStandbyDirectory(), c.BasePort+devPortCount
	config.ShardCount = cmp.Or(c.StandbyShards, c.Shards)
	config.NodeArguments, config.GetNodeArguments = slices.Concat(source.GetStandbyArguments(), c.NodeFlags), nil
	if c.BucketEndpoint != "" {
		config.BucketURL = formatStandbyBucketURL(c.Bucket)
	}
	reportExit := config.OnExit
	config.OnExit = func(exit *devcluster.ExitError) {
		fmt.Fprint(streams.Error, "in the standby, ")
		reportExit(exit)
	}
	fmt.Fprintf(streams.Error, "starting its standby with %d shards; logs are in %s\n",
		config.ShardCount, filepath.Join(config.Directory, "logs"))
	return devcluster.Start(ctx, config)
}

func (c *DevCommand) formatStandbySuggestions(standby *devcluster.Cluster) string {
	if standby == nil {
		return ""
	}
	return fmt.Sprintf(`
The standby's status page is at %[1]s/ and its processes are in %[2]s. Try:

  qshard get alice posts 1 --allow-stale --endpoint %[1]s
  qshard status --endpoint %[1]s
`, standby.Nodes[0].HTTPURL, filepath.Join(c.getStandbyDirectory(), devcluster.DescriptionFile))
}
