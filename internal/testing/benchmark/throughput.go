package benchmark

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/wuhollow/qshard/internal/cli"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	connectTime, warmUpTime, faultDelay = time.Second, 2 * time.Second, 2 * time.Second
	pauseTime, stormTime                = 4 * time.Second, 9 * time.Second
	stormNodeCount                      = 5
)

// throughputCase is a run of `qshard bench`, with a fault of some owners.
type throughputCase struct {
	summary, flags string
	nodeCount      int
	hitsController bool
	// inject runs from the start of the measured duration.
	inject func(c *testcluster.Cluster, nodes []int, duration time.Duration)
}

var throughputCases = map[string]throughputCase{
	"writes":      {summary: "new 1 KiB records, Zipf 0.99 over 40 million accounts"},
	"reads":       {summary: "20 reads for each write, half of them lists", flags: "--read-ratio=20"},
	"point-reads": {summary: "20 point reads for each write", flags: "--read-ratio=20 --list-ratio=0"},
	"http":        {summary: "writes through the HTTP API", flags: "--protocol=http"},
	"hot-spot":    {summary: "20,000 more writes a second to one account", flags: "--hot-account-rate=20000"},
	"moving-hot-spot": {
		summary: "hot-spot, to another account every 2 s", flags: "--hot-account-rate=20000 --hot-account-period=2s",
	},
	"kill-owner":      {"SIGKILL of a node, which is not restarted", "--verify-all", 1, false, killNodes},
	"kill-controller": {"SIGKILL of the controller, which is not restarted", "--verify-all", 1, true, killNodes},
	"pause-owner":     {"a node is paused for 4 s", "--verify-all", 1, false, newPause(pauseTime)},
	"storm": {
		"five nodes are paused for 9 s", "--except-hottest=10", stormNodeCount, false, newPause(stormTime),
	},
	"storm-controller": {
		"storm, with the controller", "--except-hottest=10", stormNodeCount, true, newPause(stormTime),
	},
	"slow-node": {"a node is paused for 20 ms in every 40", "", 1, false, slowNodes},
	"spike":     {"three times RATE for the middle half, and a SIGKILL halfway", "", 1, false, killHalfway},
}

func killNodes(c *testcluster.Cluster, nodes []int, _ time.Duration) {
	c.Sleep(faultDelay)
	c.SignalNodes(syscall.SIGKILL, nodes...)
}

func killHalfway(c *testcluster.Cluster, nodes []int, duration time.Duration) {
	c.Sleep(duration / 2)
	c.SignalNodes(syscall.SIGKILL, nodes...)
}

func newPause(duration time.Duration) func(*testcluster.Cluster, []int, time.Duration) {
	return func(c *testcluster.Cluster, nodes []int, _ time.Duration) {
		c.Sleep(faultDelay)
		c.SignalNodes(syscall.SIGSTOP, nodes...)
		c.Sleep(duration)
		c.SignalNodes(syscall.SIGCONT, nodes...)
	}
}

func slowNodes(c *testcluster.Cluster, nodes []int, duration time.Duration) {
	for end := time.Now().Add(duration); c.IsRunning() && time.Now().Before(end); {
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			c.AbortOnError("send a signal", c.Processes.Signal(nodes[0], signal))
			c.Sleep(20 * time.Millisecond)
		}
	}
}

// Throughput runs `qshard bench` on a new cluster, which answers every read from memory.
type Throughput struct {
	Cluster testcluster.Options `kong:"embed,group=Cluster,set='nodes=60',set='shards=4096',set='bucket_memory=16GiB'"`

	BenchFlag []string       `sep:"none" placeholder:"FLAG" help:"A further flag of 'qshard bench'."`
	Cases     []caseArgument `arg:"" help:"Cases in order, each as CASE[:RATE[:SECONDS]] (default: 60000 and 30)."`
}

// Help lists the cases.
func (*Throughput) Help() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(throughputCases)) {
		fmt.Fprintf(&text, "  %-17s %s\n", name, throughputCases[name].summary)
	}
	return "Cases:\n\n" + text.String()
}

type caseArgument struct {
	name          string
	rate, seconds int
}

func (a *caseArgument) UnmarshalText(text []byte) error {
	fields := strings.Split(string(text), ":")
	fields = append(fields, []string{"", "60000", "30"}[min(len(fields), 3):]...)
	a.name = fields[0]
	a.rate, _ = strconv.Atoi(fields[1]) // A malformed number is 0.
	a.seconds, _ = strconv.Atoi(fields[2])
	if _, exists := throughputCases[a.name]; !exists || len(fields) > 3 || min(a.rate, a.seconds) < 1 {
		return fmt.Errorf("the case is %q, expected CASE[:RATE[:SECONDS]]; see --help", text)
	}
	return nil
}

// Measure prints the report of `qshard bench` for each case.
func (t *Throughput) Measure(ctx context.Context, output io.Writer) (verdict.Result, error) {
	setup := testcluster.Setup{Name: "throughput", Output: output}
	return testcluster.Run(ctx, &t.Cluster, setup, func(c *testcluster.Cluster) error {
		for _, argument := range t.Cases {
			if err := t.runCase(c, argument, output); err != nil {
				return fmt.Errorf("%s: %w", argument.name, err)
			}
		}
		return nil
	})
}

func (t *Throughput) runCase(c *testcluster.Cluster, argument caseArgument, output io.Writer) error {
	selected, duration := throughputCases[argument.name], time.Duration(argument.seconds)*time.Second
	before := c.GetStatus()
	ids := selected.chooseNodes(before)
	flags := append(strings.Fields(selected.flags),
		fmt.Sprint("--rate=", argument.rate), fmt.Sprint("--duration=", duration), fmt.Sprint("--warmup=", warmUpTime))
	if len(ids) == 1 {
		flags = append(flags, "--watch-node="+ids[0])
	}
	if argument.name == "spike" {
		flags = append(flags, fmt.Sprint("--spike-rate=", 3*argument.rate), fmt.Sprint("--spike-at=", duration/4),
			fmt.Sprint("--spike-duration=", duration/2), "--timeline="+filepath.Join(c.Directory, "timeline.csv"))
	}
	var command cli.BenchCommand
	_, err := kong.Must(&command, kong.Vars{"default_endpoint": "none"}).Parse(append(flags, t.BenchFlag...))
	if err != nil {
		return err
	}
	command.Endpoint, command.CAFile = c.Connection.Endpoint, c.Connection.CAFile
	command.TokenFile, command.StartAt = c.Connection.TokenFile, time.Now().Add(connectTime)
	c.LogEvent("%s at %d writes/s for %v", argument.name, argument.rate, duration)
	var fault sync.WaitGroup
	if len(ids) > 0 {
		fault.Go(func() {
			c.SleepUntil(command.StartAt.Add(command.Warmup))
			selected.inject(c, c.FindNodes(ids...), duration)
		})
	}
	err = command.Run(c.Context, &cli.Streams{Output: output, Error: io.Discard})
	fault.Wait()
	c.AddMeasurement("hedged bytes", "%.2f%%", 100*computeHedgeRatio(before, c.GetStatus()))
	return err
}

// chooseNodes draws owners that are up, with or without the controller.
func (t throughputCase) chooseNodes(cluster status.Cluster) (ids []string) {
	if t.hitsController {
		ids = append(ids, cluster.Controller)
	}
	for _, index := range rand.Perm(len(cluster.Nodes)) {
		node := cluster.Nodes[index]
		if len(ids) < t.nodeCount && node.State == status.NodeUp && node.OwnedShards > 0 &&
			node.ID != cluster.Controller {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// computeHedgeRatio leaves out the nodes that have stopped reporting.
func computeHedgeRatio(before, after status.Cluster) float64 {
	initial := map[string]status.NodeStats{}
	for _, node := range before.Nodes {
		initial[node.Incarnation] = node.Figures
	}
	var hedgeBytes, appendBytes uint64
	for _, node := range after.Nodes {
		if first := initial[node.Incarnation]; node.AppendBytes > first.AppendBytes {
			hedgeBytes += node.HedgeBytes - first.HedgeBytes
			appendBytes += node.AppendBytes - first.AppendBytes
		}
	}
	return float64(hedgeBytes) / float64(max(appendBytes, 1))
}
