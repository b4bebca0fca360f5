package sim

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	scenarioAccount = "account"
	// stepTimeout bounds a step that needs several rounds of background work.
	stepTimeout = time.Minute
	// settleTime is many round trips, but less than any timeout of the protocol that ends a request.
	settleTime = 700 * time.Millisecond
)

var (
	scenarioSeedCount = flag.Uint64("scenario-seeds", 4, "run each scenario with this many seeds")
	tracesScenarios   = flag.Bool("scenario-trace", false, "print the trace of each scenario")
)

// scenario scripts a cluster with one shard. The simulator's checkers run throughout.
type scenario struct {
	*Cluster
	t *testing.T
	// These are the roles in the first epoch. Spares have none.
	owner, first, second *Process
	witnesses, spares    []*Process
	// acknowledged has the last acknowledged value of each key.
	acknowledged map[string]string
	partitions   []*Partition
}

// newInSyncScenarioSettings starts no checkpoint by itself, so the log streams alone hold the data.
func newInSyncScenarioSettings() Settings {
	settings := NewSettings(9)
	settings.Storage.CheckpointAge, settings.Storage.IdleDelay = time.Hour, time.Hour
	settings.Storage.InheritedLogDelay = time.Hour
	return settings
}

func newQuorumScenarioSettings() Settings {
	settings := newInSyncScenarioSettings()
	settings.InSyncRatio = 0
	return settings
}

// newCheckpointSettings checkpoints, compacts and deletes within seconds.
func newCheckpointSettings() Settings {
	settings := newQuorumScenarioSettings()
	settings.Storage.CheckpointAge = time.Second
	settings.Storage.IdleDelay = time.Second
	settings.Storage.CollectionDelay = 100 * time.Millisecond
	return settings
}

// runScenario runs script with several seeds. Each run starts with one flushed write, and ends with audit.
func runScenario(t *testing.T, settings Settings, script func(*scenario)) {
	t.Parallel()
	for settings.Seed = 1; settings.Seed <= *scenarioSeedCount; settings.Seed++ {
		t.Run(fmt.Sprintf("seed=%d", settings.Seed), func(t *testing.T) {
			s := &scenario{Cluster: NewCluster(settings, nil), t: t, acknowledged: map[string]string{}}
			defer s.Close()
			if *tracesScenarios {
				s.trace.output = os.Stdout
			}
			s.require(s.RequireReady(), "a ready cluster")
			s.owner, s.first, s.second, s.witnesses = s.GetOwner(0),
				s.GetFollowers(0)[0], s.GetFollowers(0)[1], s.GetWitnesses(0)
			participants := s.GetConfig(0).Participants()
			s.spares = slices.DeleteFunc(slices.Clone(s.processes), func(p *Process) bool {
				return slices.Contains(participants[:], p.Incarnation)
			})
			s.put("initial", "flushed")
			s.RunFor(logstream.FlushDeadline)
			s.require(s.GetConfig(0).Epoch == 1, "the first epoch")
			script(s)
			s.audit()
		})
	}
}

func runWithBothPolicies(t *testing.T, script func(*scenario)) {
	t.Parallel()
	t.Run("quorum", func(t *testing.T) { runScenario(t, newQuorumScenarioSettings(), script) })
	t.Run("in-sync", func(t *testing.T) { runScenario(t, newInSyncScenarioSettings(), script) })
}

// require ends the test after a violation, or unless condition holds.
func (s *scenario) require(condition bool, expected string, arguments ...any) {
	s.t.Helper()
	if err := s.Err(); err != nil {
		s.t.Fatal(err)
	}
	if !condition {
		s.t.Fatalf("at %v: expected "+expected, append([]any{s.Now()}, arguments...)...)
	}
}

func (s *scenario) waitUntil(expected string, condition func() bool) {
	s.t.Helper()
	s.require(s.RunUntil(stepTimeout, condition), "%s within %v", expected, stepTimeout)
}

func (s *scenario) waitForEpochStart(epoch record.Epoch) {
	s.t.Helper()
	s.waitUntil(fmt.Sprintf("the start of epoch %d", epoch), func() bool { return s.getStartedEpoch() >= epoch })
}

func (s *scenario) getStartedEpoch() record.Epoch { return s.checker.shards[0].startedEpoch }

func (s *scenario) newPut(key, value string) *Call { return s.NewPut(scenarioAccount, key, value) }

func (s *scenario) newGet(key string) *Call { return s.NewGet(scenarioAccount, key) }

// put writes through a client that follows routes and retries.
func (s *scenario) put(key, value string) record.Position {
	s.t.Helper()
	return s.requireAcknowledged(s.Execute(s.newPut(key, value)), key, value)
}

// putAt writes with one attempt at p.
func (s *scenario) putAt(p *Process, key, value string) record.Position {
	s.t.Helper()
	return s.requireAcknowledged(s.Wait(s.Send(p, s.newPut(key, value))), key, value)
}

func (s *scenario) requireAcknowledged(call *Call, key, value string) record.Position {
	s.t.Helper()
	s.require(call.IsOK(), "the write of %s to succeed, but got %v", key, call.Failure)
	s.acknowledged[key] = value
	return call.GetRevision()
}

func (s *scenario) requireValue(call *Call, expected string) {
	s.t.Helper()
	rows := call.GetRows()
	s.require(len(rows) == 1 && string(rows[0].Value) == expected, "%v to return %q, but got %v and the failure %v",
		call, expected, rows, call.Failure)
}

func (s *scenario) requireCode(call *Call, expected record.Code) {
	s.t.Helper()
	s.require(call.Failure != nil && call.Failure.Code == expected, "%v to fail with %v, but got %v",
		call, expected, call.Failure)
}

// requireNoResult checks that each call ends as refused or as outcome unknown.
func (s *scenario) requireNoResult(calls ...*Call) {
	s.t.Helper()
	for _, call := range calls {
		s.Wait(call)
		s.require(call.IsDone && !isResult(&wire.Reply{Failure: call.Failure}),
			"%v to end without a result, but got the failure %v", call, call.Failure)
	}
}

// requireWaiting checks that nobody takes over, and that the shard refuses reads, for FailoverDeadline.
func (s *scenario) requireWaiting() {
	s.t.Helper()
	epoch := max(s.getStartedEpoch(), 1)
	s.requireNoResult(s.NewClient(s.second.Node).Start(s.newGet("initial"), FailoverDeadline))
	for later := epoch + 1; later <= s.getStartedEpoch(); later++ {
		history := s.checker.shards[0].getEpoch(later)
		s.require(!history.isStarted || history.config.Owner() == s.owner.Incarnation,
			"no takeover, but epoch %d has started", later)
	}
}

func (s *scenario) requireAcknowledgedValues() {
	s.t.Helper()
	for _, key := range slices.Sorted(maps.Keys(s.acknowledged)) {
		s.requireValue(s.Execute(s.newGet(key)), s.acknowledged[key])
	}
}

// audit ends all faults, and reads every acknowledged write twice: from the surviving processes,
// and from the bucket alone.
func (s *scenario) audit() {
	s.t.Helper()
	for _, rule := range s.rules {
		rule.Remove()
		rule.Release()
	}
	for _, partition := range s.partitions {
		partition.Heal()
	}
	s.onExit = func(p *Process) { s.After(restartDelay, func() { p.Node.Restart() }) }
	for _, n := range s.Nodes {
		// TCP loses frames only with their connection, so a process may rely on learning of it.
		n.Process.ResetConnections()
		n.Process.Resume()
		if n.Process.IsEnded() {
			n.Restart()
		}
	}
	s.RequireWritable()
	s.requireAcknowledgedValues()
	s.restartFromBucket()
	s.requireAcknowledgedValues()
}

func (s *scenario) restartFromBucket() {
	s.RunFor(logstream.FlushDeadline)
	for _, n := range s.Nodes {
		n.Restart()
	}
}

func (s *scenario) isolate(processes ...*Process) {
	s.partitions = append(s.partitions, s.Isolate(listNodes(processes)...))
}

// interception is a Rule that counts its matches, so a script can prove that it took effect.
type interception struct {
	*Rule
	matchCount int
}

func (i *interception) hasMatched() bool { return i.matchCount > 0 }

func (i *interception) decide(isMatch bool, action Action) Action {
	if !isMatch {
		return Pass
	}
	i.matchCount++
	return action
}

func (i *interception) removeAndRelease() {
	i.Remove()
	i.Release()
}

func (s *scenario) matchFrames(action Action, isMatch func(*Frame) bool) *interception {
	i := &interception{}
	i.Rule = s.InterceptFrames(func(frame *Frame) Action { return i.decide(isMatch(frame), action) })
	return i
}

func (s *scenario) matchRequests(action Action, isMatch func(*BucketRequest) bool) *interception {
	i := &interception{}
	i.Rule = s.InterceptRequests(func(request *BucketRequest) Action { return i.decide(isMatch(request), action) })
	return i
}

// matchFramesTo matches the frames of one type that go to any of receivers.
func (s *scenario) matchFramesTo(action Action, frameType wire.FrameType, receivers ...*Process) *interception {
	return s.matchFrames(action, func(frame *Frame) bool {
		return frame.Type == frameType && slices.Contains(receivers, frame.To)
	})
}

// dropEntriesTo loses the appends that carry entries. The receivers still confirm reads.
func (s *scenario) dropEntriesTo(receivers ...*Process) *interception {
	return s.matchFrames(Drop, func(frame *Frame) bool {
		return frame.Type == wire.FrameAppend && len(frame.Fragment.Entries) > 0 && slices.Contains(receivers, frame.To)
	})
}

// matchFlushes matches the segment PUTs of writers.
func (s *scenario) matchFlushes(action Action, writers ...*Process) *interception {
	return s.matchRequests(action, func(request *BucketRequest) bool {
		return isSegmentPut(request) && slices.Contains(writers, request.Process)
	})
}

func isSegmentPut(request *BucketRequest) bool {
	_, _, isSlot := parseSlotKey(request.Key)
	return isSlot && request.Method == MethodPut && !logstream.IsSeal(len(request.Data))
}

func isManifestPut(request *BucketRequest) bool {
	return request.Method == MethodPut && strings.HasSuffix(request.Key, "/manifest")
}

func (s *scenario) countSegments(p *Process) (count int) {
	for _, key := range s.ListKeys(getStreamPrefix(p) + "log/") {
		if !logstream.IsSeal(len(s.bucket.objects[key].data)) {
			count++
		}
	}
	return count
}

// waitForFlush waits until the gap-free prefix of p's stream has one more segment.
func (s *scenario) waitForFlush(p *Process) {
	s.t.Helper()
	stream := s.checker.getStream(p.Incarnation)
	flushedCount := stream.flushedCount
	s.waitUntil("a flush by "+p.String(), func() bool { return stream.flushedCount > flushedCount })
}

// freezeMap fails every controller's updates, so that the script alone changes the map.
func (s *scenario) freezeMap() *interception {
	return s.matchRequests(Drop,
		func(request *BucketRequest) bool { return isMapPut(request) || isProposalPut(request) })
}

// hideMapFrom keeps processes at their present map, while their other traffic goes on.
func (s *scenario) hideMapFrom(processes ...*Process) *interception {
	i := s.matchFramesTo(Drop, wire.FrameMap, processes...)
	i.decideRequest = func(request *BucketRequest) Action {
		return i.decide(isMapKey(request.Key) && request.Priority == bucket.PriorityMap &&
			slices.Contains(processes, request.Process), Drop)
	}
	return i
}

// publishEpoch acts as a controller that chooses the given replicas and the quorum policy. Any
// such choice must be safe.
func (s *scenario) publishEpoch(owner, first, second *Process) {
	s.publishConfig(clustermap.Config{
		Replicas: [3]clustermap.Incarnation{owner.Incarnation, first.Incarnation, second.Incarnation}, IsActive: true,
	})
}

func (s *scenario) publishConfig(config clustermap.Config) { s.publishShardConfig(0, config) }

// declarePairFalsely cuts the owner and the first follower off from the others and from the map,
// and declares both dead. They go on committing and flushing.
func (s *scenario) declarePairFalsely() {
	s.t.Helper()
	s.hideMapFrom(s.owner, s.first)
	s.isolate(s.owner, s.first)
	s.DeclareDead(s.owner, FailoverDeadline)
	s.DeclareDead(s.first, FailoverDeadline)
	s.waitUntil("both declarations", func() bool { return s.checker.isDead(s.owner) && s.checker.isDead(s.first) })
}

func isGetOfTable(request *BucketRequest) bool {
	return request.Method == MethodGet && strings.Contains(request.Key, "/tables/")
}

func newQuorumSettings(nodeCount int) Settings {
	settings := NewSettings(nodeCount)
	settings.InSyncRatio = 0
	return settings
}

func interceptMapWrites(c *Cluster, action Action) *Rule {
	return c.InterceptRequests(func(request *BucketRequest) Action {
		if isMapPut(request) {
			return action
		}
		return Pass
	})
}

// waitUntil fails a script that does not reach its expected state, and would otherwise pass untested.
func waitUntil(t *testing.T, c *Cluster, expected string, condition func() bool) {
	t.Helper()
	if !c.RunUntil(time.Minute, condition) {
		t.Fatalf("at %v: expected %s within a minute", c.Now(), expected)
	}
}

func requireExit(t *testing.T, c *Cluster, processes ...*Process) {
	t.Helper()
	for _, p := range processes {
		if !c.RunUntil(FailoverDeadline, p.IsEnded) {
			t.Fatalf("%v is still running, although the map counts it as %v", p, c.GetMap().GetState(p.Incarnation))
		}
	}
}
