package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/status"
)

// A replacement returns a primary that serves the history of source. It may use the locations that begin with url.
type replacement func(source *fixture, url string) *fixture

// copyThroughBackup returns the configuration of a cluster at url, in the store of f.
func (f *fixture) copyThroughBackup(url string, arguments ...string) devcluster.Config {
	f.restoreBackup(f.Bucket.Location, url, arguments...)
	config := followedConfig
	config.BucketURL, config.BucketEndpoint, config.Environment = url, f.Bucket.URL, devcluster.StandInEnvironment
	return config
}

func (f *fixture) becomePrimary() *fixture {
	f.waitForStandbyState(status.StandbyFollowing)
	f.switchOverWhenReady()
	return f
}

func replaceByRestore(source *fixture, url string) *fixture {
	return newFixture(source.t, clustertest.Start(source.t, source.copyThroughBackup(url)))
}

func replaceByRestoredStandby(source *fixture, url string) *fixture {
	return source.startStandby(source.copyThroughBackup(url, "--as-standby")).becomePrimary()
}

func replaceByStandby(source *fixture, _ string) *fixture {
	return source.startFollowingStandby(followedConfig.ShardCount).becomePrimary()
}

func replaceByBackupOfStandby(source *fixture, url string) *fixture {
	return replaceByRestore(source.startFollowingStandby(followedConfig.ShardCount), url)
}

// countInheritedLosses returns the number of each shard's losses from since on that are no report of this cluster.
func (f *fixture) countInheritedLosses(since time.Time) map[int]int {
	counts, options := map[int]int{}, client.ChangeOptions{Since: since, LossesOnly: true}
	for page, err := range f.client.CatchUpChanges(clustertest.NewContext(f.t), options, clustertest.Timeout) {
		requireSuccess(f.t, err)
		for _, loss := range page.Changes {
			if strings.Trim(string(loss.Revision), "0") == "" {
				counts[loss.Shard]++
			}
		}
	}
	return counts
}

// No write follows the loss, so every copy has the history from before it.
func TestEveryReplacementOfAClusterInheritsItsLoss(t *testing.T) {
	t.Parallel()
	for name, chain := range map[string][]replacement{
		"restore first": {replaceByRestore, replaceByRestoredStandby, replaceByRestore},
		"standby first": {replaceByStandby, replaceByStandby, replaceByBackupOfStandby},
	} {
		t.Run(name, func(t *testing.T) {
			primary := startFixture(t, followedConfig)
			primary.writeToAccounts(32)
			primary.waitForTables()
			beforeLoss := time.Now()
			primary.cutPowerAndRestart()
			for step, replace := range chain {
				primary = replace(primary, fmt.Sprint("s3://qshard/replacement-", step))
				counts := primary.countInheritedLosses(beforeLoss)
				for shard := range followedConfig.ShardCount {
					if counts[shard] != 1 {
						t.Fatalf("after replacement %d the shards have %v losses, expected 1 each", step, counts)
					}
				}
			}
		})
	}
}
