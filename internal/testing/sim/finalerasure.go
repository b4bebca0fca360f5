package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// maxErasureWait ends a wait for the report of an erasure. Another phase requires its deadline.
const maxErasureWait = 90 * time.Second

// maybeUndoErasure keeps an account's values in late PUTs and in a stalled process, deletes the account, and lets go
// of both at the moment when the erasure is reported. The values must not return.
func (r *run) maybeUndoErasure() {
	if !r.drawPhase(0.08) || r.GetMap().ClusterVersion < clusterversion.V5 || r.bucket.lastDamageAt != 0 ||
		!r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		return
	}
	account := []byte(r.FindAccount(0, 0))
	participants := r.GetConfig(0).Participants()
	stalled := drawOne(r.random, append(r.findProcesses(participants[:]), r.GetOwner(0), r.GetOwner(0))...)
	puts := r.withholdValues(stalled)
	for range 20 {
		r.load.startCall(r.load.drawWrite(account, r.load.maxValueBytes), func() {})
		r.RunFor(r.drawDuration(0, pollInterval))
	}
	if r.drawChance(0.3) {
		puts.Remove()
	}
	repair := r.stallProcess(stalled)
	call := r.Execute(r.NewWrite(record.WriteHeader{Account: account, DeleteAccount: true}))
	r.load.isPaused = r.drawChance(0.7)
	if call.IsOK() {
		r.waitForFinalErasure(r.checker.shards[0].entries[call.GetRevision()])
	}
	puts.Remove()
	puts.Release()
	repair()
	r.load.isPaused = false
	r.RunFor(settleTimeout)
	r.RequireWritable()
	r.RequireReady()
}

// withholdValues keeps some PUTs with values until the release. They fail first, or succeed and are then repeated.
func (r *run) withholdValues(sender *Process) *Rule {
	isForAll, action := r.drawChance(0.5), drawOne(r.random, ApplyLate, ApplyLate, Duplicate, Hang)
	return r.InterceptRequests(func(request *BucketRequest) Action {
		isAffected := request.Process == sender || isForAll && action != Hang
		if isAffected && len(listMarkers(request.Data)) > 0 && r.drawChance(0.5) {
			return action
		}
		return Pass
	})
}

// stallProcess pauses p, cuts it off from everything, restarts it, keeps its cache from following the
// manifest, or leaves it alone.
func (r *run) stallProcess(p *Process) (repair func()) {
	switch r.random.IntN(5) {
	case 0:
		p.Pause()
		// It then resumes without news from its peers.
		partition := r.Isolate(p.Node)
		return func() {
			p.Resume()
			r.After(r.drawDuration(0, settleTimeout), partition.Heal)
		}
	case 1:
		partition, restore := r.Isolate(p.Node), r.failRequests(p.Node, func(*BucketRequest) bool { return true })
		return func() {
			restore()
			r.After(r.drawDuration(0, settleTimeout), partition.Heal)
		}
	case 2:
		p.Node.Restart()
	case 3:
		return r.failRequests(p.Node, func(request *BucketRequest) bool {
			return strings.HasPrefix(request.Key, "shards/0/") && p != r.GetOwner(0)
		})
	}
	return func() {}
}

// waitForFinalErasure asks only the owner, whose answer covers the bucket and the disks of the nodes that are up.
func (r *run) waitForFinalErasure(deletion *logEntry) {
	var state record.ErasureState
	var version uint64
	if !r.pollUntil(maxErasureWait, func() bool {
		version = r.GetMap().Version
		call := r.Send(r.GetOwner(0), r.NewQuery(record.Query{
			Kind: record.QueryErasure, Account: deletion.write.Account, Deletion: deletion.Position(),
			MapVersion: version, AcceptsClusterState: true,
		}))
		if r.RunUntil(FailoverDeadline, func() bool { return call.IsDone }) && call.IsOK() {
			state = record.ErasureState(call.Body[0])
		}
		return state == record.ErasedInCluster || state == record.ErasedUnlessLatePut
	}) || state != record.ErasedInCluster {
		return
	}
	r.Coverage[PathFinalErasure]++
	deletions := []*logEntry{deletion}
	up := slices.DeleteFunc(slices.Clone(r.processes), func(p *Process) bool {
		return p.isEnded || r.GetMap().Version != version || r.GetMap().GetState(p.Incarnation) != clustermap.Up
	})
	r.load.finalErasures = append(r.load.finalErasures, deletion)
	err := cmp.Or(r.load.findUnerased(deletions, r.ListKeys(""), r.now+1), r.load.findUnerasedOnDisks(deletions, up))
	if err != nil {
		r.failf("erasure", "the owner reports a final erasure, but %v", err)
	}
}
