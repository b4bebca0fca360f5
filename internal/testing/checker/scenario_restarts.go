package checker

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	killInterval = 3 * time.Second
	// coldStartGap separates the start of the first three nodes from that of the others.
	coldStartGap      = 6 * time.Second
	coldStartDeadline = 30 * time.Second
	// A node may own maxPeakShare times the mean number of shards, and maxFinalShare once all are back.
	maxPeakShare  = 2
	maxFinalShare = 1.5
)

// restartSchedule is a sequence of stops and starts.
type restartSchedule struct {
	run func(*harness)
	// isPlanned permits no failed call. stopsAll lets the first nodes that return own any share.
	isPlanned, stopsAll bool
}

func newRestartScenario(name, summary string, schedule restartSchedule) Scenario {
	return Scenario{
		Name: name, Summary: summary, isPlanned: schedule.isPlanned, run: schedule.check,
		configure: func(c *Config) {
			c.MemoryLimit = cmp.Or(c.MemoryLimit, 512<<20)
		},
	}
}

func (s restartSchedule) check(h *harness) {
	h.WaitUntilSettled()
	var peaks placementPeaks
	mapURL := h.Processes.Bucket.URL + strings.TrimPrefix(h.Processes.Bucket.Location, "s3:/") + "/" + clustermap.Key
	stopStatusPolls := testcluster.StartPeriodic(testcluster.PollInterval, func() { peaks.pollStatus(h) })
	stopMapPolls := testcluster.StartPeriodic(testcluster.PollInterval, func() { peaks.pollMap(mapURL) })
	start := time.Now()
	s.run(h)
	h.WaitUntilReady()
	h.AddMeasurement("ready after the schedule's start", "%v", verdict.RoundDuration(time.Since(start)))
	h.WaitUntil("balance the shards", func(ctx context.Context) error {
		cluster, err := h.Client.GetStatus(ctx)
		if share := computeLargestShare(cluster); share > maxFinalShare {
			return fmt.Errorf("a node owns %.2f times the mean, the limit is %v", share, maxFinalShare)
		}
		return err
	})
	stopStatusPolls()
	stopMapPolls()
	h.CheckMemory("schedule")
	h.AddMeasurement("peaks", "%+v", peaks)
	if peaks.ownedShare > maxPeakShare && !s.stopsAll {
		h.AddViolation(verdict.Timing, "a node owned %.2f times the mean, the limit is %v",
			peaks.ownedShare, maxPeakShare)
	}
}

// placementPeaks has the highest values seen in the status and in the stored map.
type placementPeaks struct {
	ownedShare           float64
	underReplicatedCount int

	mapVersion                              uint64
	mapBytes, memberCount, shardConfigCount int
}

func computeLargestShare(cluster status.Cluster) (share float64) {
	for _, node := range cluster.Nodes {
		share = max(share, float64(node.OwnedShards*len(cluster.Nodes))/float64(max(cluster.Shards.Total, 1)))
	}
	return share
}

func (p *placementPeaks) pollStatus(h *harness) {
	ctx, cancel := context.WithTimeout(h.Context, testcluster.PollTimeout)
	defer cancel()
	cluster, _ := h.Client.GetStatus(ctx) // An empty status raises no peak.
	p.ownedShare = max(p.ownedShare, computeLargestShare(cluster))
	p.underReplicatedCount = max(p.underReplicatedCount, cluster.Shards.UnderReplicated)
}

// pollMap skips a sample that fails.
func (p *placementPeaks) pollMap(url string) {
	response, err := (&http.Client{Timeout: testcluster.PollTimeout}).Get(url)
	if err != nil {
		return
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // A partial map fails its checksum.
	m, err := clustermap.Decode(body)
	if err != nil {
		return
	}
	p.mapVersion, p.mapBytes, p.memberCount = m.Version, max(p.mapBytes, len(body)), max(p.memberCount, len(m.Members))
	for _, shard := range m.Shards {
		p.shardConfigCount = max(p.shardConfigCount, len(shard.Configs))
	}
}

var (
	rollingRestart = restartSchedule{isPlanned: true, run: (*harness).RestartEachNode}
	rollingKill    = restartSchedule{run: func(h *harness) { h.repeatKills(h.config.NodeCount) }}
	crashLoop      = restartSchedule{run: func(h *harness) { h.repeatKills(1) }}
	saturatedKills = restartSchedule{run: runSaturatedKills}
	absence        = restartSchedule{run: runAbsence}
	drain          = restartSchedule{isPlanned: true, run: runDrain}
	growth         = restartSchedule{isPlanned: true, run: func(h *harness) { h.AddNodes(h.config.countSpareNodes()) }}
	coldStart      = restartSchedule{stopsAll: true, run: runColdStart}

	swappedAddresses = restartSchedule{stopsAll: true, run: runSwappedAddresses}
)

func (c *Config) countSpareNodes() int { return (c.NodeCount + 3) / 4 }

// repeatKills restarts the first nodeCount nodes in turn.
func (h *harness) repeatKills(nodeCount int) {
	for count := range max(int(h.config.Duration/killInterval), 1) {
		h.CheckMemory("before a kill")
		h.RestartNodes(count % nodeCount)
		h.Sleep(killInterval)
	}
}

// runSaturatedKills kills each node once, while three nodes share each processor.
func runSaturatedKills(h *harness) {
	const nodesPerProcessor = 3
	for _, node := range h.ListNodes() {
		h.RestartNodes(node)
		restore := h.confineNodes(h.config.NodeCount / nodesPerProcessor)
		h.Sleep(killInterval)
		restore()
	}
	defer h.confineNodes(h.config.NodeCount / nodesPerProcessor)()
	h.Sleep(guarantee.FailoverDeadline)
}

func runAbsence(h *harness) {
	const stride, absenceDuration = 13, 20 * time.Second
	nodes := slices.DeleteFunc(h.ListNodes(), func(node int) bool { return node%stride != 0 })
	t := h.beginDeathTrial("absence", nodes, func() time.Time { return h.SignalNodes(syscall.SIGKILL, nodes...) })
	t.checkTakeover(takeoverDeadline)
	h.SleepUntil(t.faultTime.Add(absenceDuration))
	t.resolve(guarantee.FlushDeadline, func() { h.RestartNodes(nodes...) })
}

func runDrain(h *harness) {
	const node = 1
	h.DrainNode(node)
	h.StopGracefully(node)
	h.UndrainNode(node)
	h.RestartNodes(node)
}

func runColdStart(h *harness) {
	defer h.exemptShards(time.Now(), nil)()
	nodes := h.ListNodes()
	h.StopGracefully(nodes...)
	start := time.Now()
	h.RestartNodes(nodes[:3]...)
	h.Sleep(coldStartGap)
	h.RestartNodes(nodes[3:]...)
	h.CheckBound("all shards writable after the first start", h.waitUntilWritable(start, nil), coldStartDeadline)
}

// runSwappedAddresses leaves no proof of death, since another node listens at each address.
func runSwappedAddresses(h *harness) {
	start := h.SignalNodes(syscall.SIGKILL, h.ListNodes()...)
	h.losses.allowed.add(start.Add(-guarantee.FlushDeadline), start, nil)
	defer h.exemptShards(start, nil)()
	previous := slices.Clone(h.Processes.Nodes)
	for index := range previous {
		_ = h.Processes.WaitForExit(h.Context, index) // It reports the kill.
		node, next := &h.Processes.Nodes[index], previous[(index+1)%len(previous)]
		node.ID, node.Rack, node.Feed, node.CacheDirectory = next.ID, next.Rack, next.Feed, next.CacheDirectory
		node.Argv = append(node.Argv,
			"--id", next.ID, "--rack", next.Rack, "--feed", next.Feed, "--cache-dir", next.CacheDirectory)
	}
	h.RestartNodes(h.ListNodes()...)
	h.ForceAwaitedDead()
	h.CheckBound("all shards writable after the kill", h.waitUntilWritable(start, nil), coldStartDeadline)
}
