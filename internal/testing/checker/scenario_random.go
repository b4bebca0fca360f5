package checker

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/testing/checker/partition"
)

const (
	minRandomHold = 200 * time.Millisecond
	maxRandomHold = 7 * time.Second
)

// randomFault is one fault of a round.
type randomFault struct {
	// inject returns the function that undoes the fault, or nil if healLinksAndBucket does.
	inject func(h *harness, node int) (undo func())
	// isSevere marks a fault during which neither availability nor the flush deadline is promised.
	isSevere bool
}

// A round takes at most one fault from each list. Only the first destroys memory, and the cluster
// is ready again before the next round, so one holder of every write always survives.
var randomFaults = [][]randomFault{processFaults, pauseFaults, linkFaults, bucketFaults, diskFaults}

var processFaults = []randomFault{
	{inject: func(h *harness, node int) func() {
		h.signalNodes(syscall.SIGKILL, node)
		return func() { h.restartNodes(node) }
	}},
	{inject: func(h *harness, node int) func() {
		h.signalNodes(syscall.SIGSTOP, node)
		return func() { h.restartNodes(node) }
	}},
	{inject: func(h *harness, node int) func() {
		h.restartNodes(node)
		return nil
	}},
	{inject: func(h *harness, node int) func() {
		h.signalNodes(syscall.SIGTERM, node)
		return func() {
			h.stopGracefully(node)
			h.restartNodes(node)
		}
	}},
	{inject: func(h *harness, node int) func() {
		h.signalNodes(syscall.SIGSTOP, node)
		return func() {
			h.declareDeadWrongly(time.Second, []int{}, node)
			h.restartNodes(node)
		}
	}},
}

var pauseFaults = []randomFault{
	{inject: func(h *harness, node int) func() {
		h.signalNodes(syscall.SIGSTOP, node)
		return func() { h.signalNodes(syscall.SIGCONT, node) }
	}},
}

var linkFaults = []randomFault{
	{inject: func(h *harness, node int) func() {
		h.cutLinks("isolate "+h.cluster.Nodes[node].ID, partition.Isolate(node))
		return nil
	}},
	{inject: func(h *harness, node int) func() {
		h.cutLinks("nodes do not hear "+h.cluster.Nodes[node].ID, func(from, to int) bool { return from == node && to != partition.Clients })
		return nil
	}},
	{inject: func(h *harness, node int) func() {
		h.cutLinks(h.cluster.Nodes[node].ID+" hears no node", func(from, to int) bool { return to == node && from != partition.Clients })
		return nil
	}},
	{inject: func(h *harness, node int) func() {
		others := h.random.Perm(h.config.NodeCount)[:1+h.random.IntN(h.config.NodeCount/2)]
		h.cutLinks(fmt.Sprint(h.cluster.Nodes[node].ID, " from ", h.getNodeIDs(others)), separate(node, others))
		return nil
	}},
	{inject: func(h *harness, node int) func() {
		h.identifyNodes()
		h.throttleLinks(h.cluster.Nodes[node].ID+" and its peers", separate(node, h.listNodes()), h.config.getSlowLinkRate())
		return nil
	}},
	{isSevere: true, inject: func(h *harness, _ int) func() {
		side := h.random.Perm(h.config.NodeCount)[:h.config.NodeCount/2]
		h.cutLinks(fmt.Sprint(h.getNodeIDs(side), " from the other nodes"), func(from, to int) bool {
			return from != partition.Clients && to != partition.Clients && slices.Contains(side, from) != slices.Contains(side, to)
		})
		return nil
	}},
}

func newBucketFault(isSevere bool, description string, change func(*bucketserver.Settings)) randomFault {
	return randomFault{isSevere: isSevere, inject: func(h *harness, _ int) func() {
		h.impairBucket(description, change)
		return nil
	}}
}

var bucketFaults = []randomFault{
	newBucketFault(false, "2 s PUTs", setSlowPuts),
	newBucketFault(false, "300 writes and 500 reads a second", setLowLimits),
	newBucketFault(false, "10% errors and lost replies", func(s *bucketserver.Settings) {
		s.PutErrorRatio, s.GetErrorRatio, s.PutLostResponseRatio = 0.1, 0.1, 0.1
	}),
	newBucketFault(true, "late, conflicting and unanswered PUTs, and truncated GETs", func(s *bucketserver.Settings) {
		s.PutLateRatio, s.PutConflictRatio, s.PutHangRatio, s.GetTruncatedRatio, s.ListPageLimit = 0.3, 0.1, 0.1, 0.2, 3
	}),
	newBucketFault(true, "every reply to a PUT is lost", func(s *bucketserver.Settings) { s.PutLostResponseRatio = 1 }),
	newBucketFault(true, "every request fails", setAllFailing),
	{inject: func(h *harness, node int) func() {
		h.cutOffBucket(node)
		return nil
	}},
}

var diskFaults = []randomFault{
	{inject: (*harness).fillDisk},
	{inject: (*harness).blockCache},
	{inject: func(h *harness, node int) func() {
		h.corruptCache(node)
		return nil
	}},
}

func playRandom(h *harness) {
	roundCount := 0
	for end := time.Now().Add(h.config.Duration); h.isRunning() && time.Now().Before(end); roundCount++ {
		switch h.random.IntN(16) {
		case 0:
			// Later restarts spread the change, so the two policies coexist for a while.
			h.switchCommitPolicy()
			h.restartNodes(h.findNodes(h.getStatus().Controller)...)
		case 1, 2:
			_, replicas := h.chooseShard()
			h.runDeathTrial(fmt.Sprint("round ", roundCount+1), replicas[:2], failoverDeadline/2)
		default:
			h.playRandomRound()
		}
		h.waitUntilReady()
	}
	h.addFigure("rounds", "%d", roundCount)
}

// playRandomRound aims up to three overlapping faults at the replicas of one shard.
func (h *harness) playRandomRound() {
	shards := h.getShards()
	shard := shards[h.random.IntN(len(shards))]
	nodes := h.findNodes(listReplicas(shard)...)
	h.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	h.traffic.recorder.Focus(shards.selectOwnedBy(listReplicas(shard)))
	// Disk faults come last in the list, and are drawn less often.
	kinds := h.random.Perm(len(randomFaults) - h.random.IntN(2))[:min(len(nodes), max(1, h.random.IntN(4)))]

	undoes := make([]func(), len(randomFaults))
	endExemptions := func() {}
	for index, kind := range kinds {
		fault := randomFaults[kind][h.random.IntN(len(randomFaults[kind]))]
		// Two faults can leave a shard with no quorum, or a write with no holder that can flush.
		if index == 1 || fault.isSevere {
			endExemptions()
			endExemptions = h.exemptShards(time.Now(), nil)
		}
		h.sleep(h.drawHold() / 8)
		undoes[kind] = fault.inject(h, nodes[index])
	}
	h.sleep(h.drawHold())
	h.healLinksAndBucket()
	// The undoing of a process fault may need the other nodes, so it comes last.
	for _, undo := range slices.Backward(undoes) {
		if undo != nil {
			undo()
		}
	}
	endExemptions()
}

func (h *harness) drawHold() time.Duration {
	return minRandomHold + time.Duration(h.random.Int64N(int64(maxRandomHold-minRandomHold)))
}
