package checker

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/testcluster/partition"
)

const (
	minRandomHold = 200 * time.Millisecond
	maxRandomHold = 7 * time.Second
)

// impairment is what a fault takes away that a promise depends on.
type impairment int

const (
	impairsNothing impairment = iota
	// silencesNode stops the node's answers and flushes.
	silencesNode
	// blocksNodeFlushes cuts one node off from the bucket.
	blocksNodeFlushes
	// disablesBucket suspends the time bounds of all shards.
	disablesBucket
)

// randomFault is one fault of a round.
type randomFault struct {
	// inject returns the function that undoes the fault, or nil if healLinksAndBucket does.
	inject     func(h *harness, node int) (undo func())
	impairment impairment
}

// A round takes at most one fault from each list. Only the first destroys memory, and the cluster
// is ready again before the next round, so one holder of every write always survives.
var randomFaults = [][]randomFault{processFaults, pauseFaults, linkFaults, bucketFaults, diskFaults}

var processFaults = []randomFault{
	{impairment: silencesNode, inject: func(h *harness, node int) func() {
		h.SignalNodes(syscall.SIGKILL, node)
		return func() { h.RestartNodes(node) }
	}},
	{impairment: silencesNode, inject: func(h *harness, node int) func() {
		h.SignalNodes(syscall.SIGSTOP, node)
		return func() { h.RestartNodes(node) }
	}},
	{impairment: silencesNode, inject: func(h *harness, node int) func() {
		h.RestartNodes(node)
		return nil
	}},
	{inject: func(h *harness, node int) func() {
		h.SignalNodes(syscall.SIGTERM, node)
		return func() {
			h.StopGracefully(node)
			h.RestartNodes(node)
		}
	}},
	{impairment: silencesNode, inject: func(h *harness, node int) func() {
		h.SignalNodes(syscall.SIGSTOP, node)
		return func() {
			h.declareDeadWrongly(time.Second, node)
			h.RestartNodes(node)
		}
	}},
}

var pauseFaults = []randomFault{
	{impairment: silencesNode, inject: func(h *harness, node int) func() {
		h.SignalNodes(syscall.SIGSTOP, node)
		return func() { h.SignalNodes(syscall.SIGCONT, node) }
	}},
}

var linkFaults = []randomFault{
	{inject: func(h *harness, node int) func() {
		h.CutLinks("isolate "+h.Processes.Nodes[node].ID, partition.Isolate(node))
		return nil
	}},
	{inject: func(h *harness, node int) func() {
		h.CutLinks("nodes do not receive messages from "+h.Processes.Nodes[node].ID, func(from, to int) bool {
			return from == node && to != partition.Clients
		})
		return nil
	}},
	{inject: func(h *harness, node int) func() {
		h.CutLinks(h.Processes.Nodes[node].ID+" receives messages from no node", func(from, to int) bool {
			return to == node && from != partition.Clients
		})
		return nil
	}},
	{inject: func(h *harness, node int) func() {
		others := h.random.Perm(h.config.NodeCount)[:1+h.random.IntN(h.config.NodeCount/2)]
		h.CutLinks(fmt.Sprint(h.Processes.Nodes[node].ID, " from ", h.GetNodeIDs(others)), separate(node, others))
		return nil
	}},
	{inject: func(h *harness, node int) func() {
		h.IdentifyNodes()
		h.ThrottleLinks(h.Processes.Nodes[node].ID+" and its peers", separate(node, h.ListNodes()),
			h.config.getSlowLinkRate())
		return nil
	}},
	{inject: func(h *harness, _ int) func() {
		side := h.random.Perm(h.config.NodeCount)[:h.config.NodeCount/2]
		h.CutLinks(fmt.Sprint(h.GetNodeIDs(side), " from the other nodes"), splitNodes(side))
		return nil
	}},
}

func newBucketFault(impairment impairment, description string, change func(*bucketserver.Settings)) randomFault {
	return randomFault{impairment: impairment, inject: func(h *harness, _ int) func() {
		h.ImpairBucket(description, change)
		return nil
	}}
}

var bucketFaults = []randomFault{
	newBucketFault(impairsNothing, "2 s PUTs", setSlowPuts),
	newBucketFault(impairsNothing, "300 writes and 500 reads a second", setLowLimits),
	newBucketFault(impairsNothing, "10% errors and lost replies", func(s *bucketserver.Settings) {
		s.PutErrorRatio, s.GetErrorRatio, s.PutLostResponseRatio = 0.1, 0.1, 0.1
	}),
	newBucketFault(disablesBucket, "late, conflicting and unanswered PUTs, and truncated GETs",
		func(s *bucketserver.Settings) {
			s.PutLateRatio, s.PutConflictRatio, s.PutHangRatio = 0.3, 0.1, 0.1
			s.GetTruncatedRatio, s.ListPageLimit = 0.2, 3
		}),
	newBucketFault(disablesBucket, "every reply to a PUT is lost", func(s *bucketserver.Settings) {
		s.PutLostResponseRatio = 1
	}),
	newBucketFault(disablesBucket, "every request fails", setAllFailing),
	{impairment: blocksNodeFlushes, inject: func(h *harness, node int) func() {
		h.CutOffBucket(node)
		return nil
	}},
}

var diskFaults = []randomFault{
	{inject: (*harness).FillDisk},
	{inject: (*harness).BlockCache},
	{inject: func(h *harness, node int) func() {
		h.CorruptCache(node)
		return nil
	}},
}

func runRandom(h *harness) {
	roundCount := 0
	for end := time.Now().Add(h.config.Duration); h.IsRunning() && time.Now().Before(end); roundCount++ {
		switch h.random.IntN(16) {
		case 0:
			// The controller restarts while shards change their policy.
			h.switchCommitPolicy()
			h.RestartNodes(h.FindNodes(h.GetStatus().Controller)...)
		case 1, 2:
			_, replicas := h.chooseShard()
			h.runDeathTrial(fmt.Sprint("round ", roundCount+1), replicas[:2], guarantee.FailoverDeadline/2)
		default:
			h.runRandomRound()
		}
		h.WaitUntilReady()
	}
	h.AddMeasurement("rounds", "%d", roundCount)
}

// runRandomRound aims up to three overlapping faults at the replicas of one shard.
func (h *harness) runRandomRound() {
	shards := h.GetShards()
	shard := shards[h.random.IntN(len(shards))]
	nodes := h.FindNodes(listReplicas(shard)...)
	h.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	h.traffic.recorder.Focus(shards.SelectOwnedBy(listReplicas(shard)))
	// Disk faults come last in the list, and are drawn less often.
	kinds := h.random.Perm(len(randomFaults) - h.random.IntN(2))[:min(len(nodes), max(1, h.random.IntN(4)))]

	undoes := make([]func(), len(randomFaults))
	impaired := map[impairment][]string{}
	endBucketExemptions := func() {}
	for index, kind := range kinds {
		fault := randomFaults[kind][h.random.IntN(len(randomFaults[kind]))]
		h.Sleep(h.drawHold() / 8)
		impaired[fault.impairment] = append(impaired[fault.impairment], h.Processes.Nodes[nodes[index]].ID)
		if fault.impairment == disablesBucket {
			endBucketExemptions = h.exemptShards(time.Now(), nil)
		}
		waiting, unflushable := selectExempt(shards, impaired)
		defer h.outageExempt.begin(time.Now(), waiting)()
		defer h.flushExempt.begin(time.Now(), unflushable)()
		undoes[kind] = fault.inject(h, nodes[index])
	}
	h.Sleep(h.drawHold())
	h.HealLinksAndBucket()
	endBucketExemptions()
	// The undoing of a process fault may need the other nodes, so it comes last.
	for _, undo := range slices.Backward(undoes) {
		if undo != nil {
			undo()
		}
	}
}

// selectExempt returns the shards that may wait for the impaired nodes, and those on which a write
// may have no holder that can flush it.
func selectExempt(p testcluster.Placement, impaired map[impairment][]string) (waiting, unflushable []int) {
	notFlushing := slices.Concat(impaired[silencesNode], impaired[blocksNodeFlushes])
	waiting = p.SelectShards(func(shard status.Shard) bool { return explainWait(shard, impaired[silencesNode]) != "" })
	return waiting, p.SelectShards(func(shard status.Shard) bool {
		return slices.Contains(notFlushing, shard.Owner) &&
			len(removeIDs(shard.Followers, notFlushing)) < len(shard.Followers)
	})
}

func (h *harness) drawHold() time.Duration {
	return minRandomHold + time.Duration(h.random.Int64N(int64(maxRandomHold-minRandomHold)))
}
