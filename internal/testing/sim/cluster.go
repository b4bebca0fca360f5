package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
)

// Violation is a broken promise.
type Violation struct {
	// Property is "P1" to "P5", or the name of another check, such as "panic" or "balance".
	Property string
	Time     time.Duration
	Message  string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %v: %s", v.Property, v.Time, v.Message) }

// Cluster is one simulated world. It is not safe for concurrent use, and must be closed.
type Cluster struct {
	Settings      Settings
	Nodes         []*Node
	Coverage      Coverage
	ClientTraffic ClientTraffic
	// Link is nil unless the cluster was created as a standby.
	Link *SourceLink

	// partner is the cluster's standby or source, or nil.
	partner *Cluster

	random *rand.Rand
	now    time.Duration
	events eventQueue
	// stepCount counts the events and frames since stepWindowStart.
	stepCount       int
	stepWindowStart time.Duration
	violation       *Violation
	trace           trace

	// processes lists every process ever started.
	processes     []*Process
	byIncarnation map[clustermap.Incarnation]*Process
	// onExit, unless nil, is called when a process has ended by itself.
	onExit func(*Process)

	tasks   taskPool
	network network
	bucket  objectStore
	rules   []*Rule
	checker checker
	client  *Client
	// accountNames sorts the first accountCount names by shard.
	accountNames [][]string
	accountCount int

	// slowBucket is the last result of slowDownMethods.
	slowBucket *Rule
	// stopSaveDelay is the least time that a disk takes to record a stop.
	stopSaveDelay time.Duration
	// bucketClockOffset is added to the bucket's clock. storeViolation is what the nodes' probes of the store report.
	bucketClockOffset time.Duration
	storeViolation    error
}

// NewCluster starts the nodes of a new cluster. A readable trace goes to traceOutput unless it is nil.
func NewCluster(settings Settings, traceOutput io.Writer) *Cluster {
	return newCluster(settings, traceOutput, nil)
}

// newCluster creates a standby unless link is nil.
func newCluster(settings Settings, traceOutput io.Writer, link *SourceLink) *Cluster {
	c := &Cluster{
		Settings: settings, random: rand.New(rand.NewPCG(settings.Seed, 1)),
		trace:         trace{output: traceOutput, lastReports: map[*Process]string{}},
		byIncarnation: map[clustermap.Incarnation]*Process{}, accountNames: make([][]string, settings.ShardCount),
		network: network{listeners: map[string]*Process{}},
		bucket:  newObjectStore(),
	}
	c.checker = newChecker(c)
	c.client = c.NewClient(nil)
	if link != nil {
		c.Link, c.now, c.partner, link.Source.partner = link, link.Source.now, link.Source, c
		c.trace.prefix, c.client.AllowsStale = "standby: ", true
	}
	for index := range settings.NodeCount {
		rack := index % settings.RackCount
		node := &Node{
			ID: fmt.Sprintf("n%d", index), Rack: fmt.Sprintf("r%d", rack),
			Feed: fmt.Sprintf("f%d", rack*settings.FeedCount/settings.RackCount),
			Disk: new(cachetest.FileSystem), IsInSync: c.drawChance(settings.InSyncRatio),
			cluster: c, bucket: &c.bucket, index: index, address: fmt.Sprintf("n%d:0", index),
			blockCounts: make([]uint8, settings.NodeCount),
		}
		c.Nodes = append(c.Nodes, node)
		node.Restart()
	}
	return c
}

// Close releases the cluster's coroutines.
func (c *Cluster) Close() { c.tasks.stopAll() }

// Now returns the virtual time since the cluster was created.
func (c *Cluster) Now() time.Duration { return c.now }

// Err returns the first violation, or nil. After one, time no longer advances.
func (c *Cluster) Err() error {
	if c.violation == nil {
		return nil
	}
	return c.violation
}

func (c *Cluster) failf(property, format string, arguments ...any) {
	if c.violation == nil {
		c.violation = &Violation{property, c.now, fmt.Sprintf(format, arguments...)}
		c.tracef("VIOLATION %v", c.violation)
		if c.partner != nil {
			c.violation.Message, c.partner.violation = c.trace.prefix+c.violation.Message, c.violation
		}
	}
}

// After runs action once delay has passed.
func (c *Cluster) After(delay time.Duration, action func()) { c.events.push(c.now+delay, nil, action) }

// RunFor advances time by duration.
func (c *Cluster) RunFor(duration time.Duration) { c.RunUntil(duration, func() bool { return false }) }

// RunUntil advances time until condition holds, which it tests after every event. It returns false
// after timeout or a violation.
func (c *Cluster) RunUntil(timeout time.Duration, condition func() bool) bool {
	defer func() {
		if cause := recover(); cause != nil {
			c.failf("panic", "%v\n%s", cause, debug.Stack())
		}
	}()
	for deadline := c.now + timeout; c.violation == nil; {
		if condition() {
			return true
		}
		due := c.findNextCluster()
		if due == nil || due.events.heap[0].at > deadline {
			c.setTime(deadline)
			break
		}
		next := due.events.pop()
		due.countStep()
		c.setTime(next.at)
		if next.process == nil {
			next.action()
		} else {
			next.process.handle(next.action)
		}
	}
	return false
}

// countStep ends a run whose events or frames multiply, before it exhausts the host's memory.
func (c *Cluster) countStep() {
	const maxStepsPerNodeSecond = 20_000
	if c.now-c.stepWindowStart > time.Second {
		c.stepCount, c.stepWindowStart = 0, c.now
	}
	c.stepCount++
	if c.stepCount > maxStepsPerNodeSecond*len(c.Nodes) {
		c.failf("livelock", "%d events and frames occurred within a second", c.stepCount)
	}
}

func (c *Cluster) drawChance(probability float64) bool {
	return probability > 0 && c.random.Float64() < probability
}

// drawDuration returns a uniform duration in [low, high].
func (c *Cluster) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(c.random.Int64N(int64(high-low)+1))
}

// drawSkewedDuration returns a duration up to high, in which each of seven octaves is about as likely.
func (c *Cluster) drawSkewedDuration(high time.Duration) time.Duration {
	return c.drawDuration(high/2, high) >> c.random.IntN(7)
}

func drawOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawMilliseconds(random *rand.Rand, choices ...float64) time.Duration {
	return time.Duration(drawOne(random, choices...) * float64(time.Millisecond))
}
