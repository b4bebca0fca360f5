package checker

import (
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// runRepeatedStorms pauses five nodes in each trial, without waiting for the shards of the last five to return.
// A cluster that collapses under that work misses the failover deadline, or marks running nodes down.
func runRepeatedStorms(h *harness) {
	const pauseDuration, returnDuration = 6 * time.Second, 7 * time.Second
	h.WaitUntilSettled()
	h.repeatTrials(func(name string, _ int) {
		failedNodes := h.chooseFailedNodes(nil)
		t := h.silenceNodes(name, failedNodes)
		t.checkTakeover(guarantee.FailoverDeadline)
		t.checkOtherNodesStayUp(t.faultTime.Add(pauseDuration))
		t.resolve(0, func() { h.SignalNodes(syscall.SIGCONT, failedNodes...) })
		t.checkOtherNodesStayUp(time.Now().Add(returnDuration))
	})
}

func (t *deathTrial) checkOtherNodesStayUp(until time.Time) {
	const sampleInterval = 500 * time.Millisecond
	downIDs := map[string]bool{}
	for ; t.IsRunning() && time.Now().Before(until); t.Sleep(sampleInterval) {
		for _, node := range t.GetStatus().Nodes {
			if node.State == status.NodeDown && !slices.Contains(t.failedNodes, node.ID) {
				downIDs[node.ID] = true
			}
		}
	}
	if len(downIDs) > 0 {
		t.AddViolation(verdict.Timing, "%s: the running nodes %v were marked down",
			t.name, slices.Sorted(maps.Keys(downIDs)))
	}
}
