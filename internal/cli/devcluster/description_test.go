package devcluster

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/server/sysinfo"
)

func TestLargeClusterHasDistinctPortsAndFitsInMemory(t *testing.T) {
	config := Config{
		Binary: "qshard", Directory: t.TempDir(), NodeCount: 600, RackCount: 30, FeedCount: 3, ShardCount: 4096,
		BasePort: 10000,
	}
	if err := config.normalize(); err != nil {
		t.Fatal(err)
	}
	if err := config.divideResources(); err != nil {
		t.Fatal(err)
	}
	if totalBytes := 600 * config.MemoryLimitBytes; totalBytes <= 0 || totalBytes > sysinfo.GetMemoryBytes() {
		t.Errorf("the nodes have %d bytes of the machine's %d", totalBytes, sysinfo.GetMemoryBytes())
	}
	urls, feedSizes := map[string]bool{config.describeBucket().URL: true}, map[string]int{}
	for index := range config.NodeCount {
		node := config.describeNode(index)
		urls[node.HTTPURL], urls["http://"+node.Address] = true, true
		feedSizes[node.Feed]++
	}
	if len(urls) != config.countPorts() || !urls["http://127.0.0.1:11200"] ||
		feedSizes["f0"] != 200 || feedSizes["f2"] != 200 {
		t.Errorf("%d distinct ports, expected %d; the feeds have %v nodes", len(urls), config.countPorts(), feedSizes)
	}
}

func TestRealCredentialsReachOnlyAnExternalStore(t *testing.T) {
	t.Setenv("AWS_PROFILE", "production")
	t.Setenv("QSHARD_ADVERTISE", "127.0.0.1:1")
	for endpoint, isInherited := range map[string]bool{"": false, "http://127.0.0.1:1": true} {
		environment := (&Config{BucketEndpoint: endpoint}).buildEnvironment()
		if slices.Contains(environment, "AWS_PROFILE=production") != isInherited ||
			slices.Contains(environment, "QSHARD_ADVERTISE=127.0.0.1:1") {
			t.Errorf("with the endpoint %q, expected no QSHARD_ADVERTISE and AWS_PROFILE inherited=%v",
				endpoint, isInherited)
		}
	}
}
