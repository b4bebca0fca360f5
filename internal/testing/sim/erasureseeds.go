package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// The waits of an erasure overlap, and under a short erasure delay the longest one hides all others. Some seeds
// therefore draw longer delays, and replace the other phases by faults that prolong one wait at a time.

const (
	// One of erasureSeedInterval seeds has erasurePhases.
	erasureSeedInterval = 25
	// Under longErasureDelay a cache that cannot follow the manifest keeps its tables until PUTs have expired.
	longErasureDelay = 4 * time.Minute
	// A listing must find a table that a PUT without an expiry has stored late. Those of the previous release arrive
	// within 15 minutes.
	lateTableLifetime, lateTableLifetimeV4 = 6 * time.Hour, 20 * time.Minute
)

var erasurePhases = []phase{
	{"repair", (*run).recover},
	{"continual deletions", (*run).maybeDeleteContinually},
	{"disturbed erasure", (*run).disturbErasure},
	{"expired permits", (*run).maybeOutlastPermits},
	{"late table", (*run).maybeStoreLateTable},
	{"cold start", (*run).runColdStart},
	{"auxiliary run", (*run).maybeStartAuxiliaryRun},
}

// applyErasureBias gives every value a way into tables and caches within seconds.
func (s *Settings) applyErasureBias() {
	random := rand.New(rand.NewPCG(s.Seed, erasureSeedInterval))
	s.ShardCount, s.DeclareDeadAfter = min(s.ShardCount, 2), 0
	s.CacheMemoryBytes, s.CacheDiskBytes = 1<<18, 1<<26
	s.Storage.CheckpointAge = drawMilliseconds(random, 1000, 3000)
	s.Storage.ErasureDelay = drawOne(random, s.getMinErasureDelay(), s.getMinErasureDelay(), longErasureDelay)
	// Without a history, merges erase most accounts before an erasure does.
	s.Storage.HistoryRetention = drawOne(random, s.Storage.HistoryRetention, 72*time.Hour)
	if !s.hasHeavyLoad && random.IntN(3) > 0 {
		// Only time then starts a flush, for which each checkpoint waits.
		s.Limits.BufferBytes, s.Limits.SegmentBytes, s.Storage.MemtableLimitBytes = minFloodLimitBytes, 1<<20, 1<<24
	}
	// The PUTs of the previous release have no expiry.
	s.IgnoresExpiry = random.IntN(4) == 0 || s.ClusterVersion < clusterversion.V5 && random.IntN(2) == 0
}

// maybeDeleteContinually requires an erasure's deadline while deletions arrive more often than checkpoints end.
func (r *run) maybeDeleteContinually() {
	if r.Settings.Storage.ErasureDelay == longErasureDelay || !r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		return
	}
	r.RunFor(2 * r.Settings.Storage.CheckpointAge)
	end, interval := r.now+r.Settings.Storage.ErasureDelay, r.drawDuration(pollInterval/8, pollInterval/2)
	for at := r.now; at < end; at += interval {
		account := r.FindAccount(drawOne(r.random, r.listShards()...), maxShardAccountCount+1)
		r.After(at-r.now, func() {
			r.client.Start(r.NewWrite(record.WriteHeader{Account: []byte(account), DeleteAccount: true}), time.Second)
		})
	}
	r.requireErasure(false, false)
}

// writeValues writes to an account of shard 0 that the workload never deletes.
func (r *run) writeValues() (account []byte) {
	account = []byte(r.FindAccount(0, maxShardAccountCount+2))
	for range 6 {
		r.RunFor(r.drawDuration(0, pollInterval))
		if call := r.load.drawWrite(account, r.load.maxValueBytes); !call.write.DeleteAccount {
			r.load.startCall(call, func() {})
		}
	}
	return account
}

// deleteAccount returns nil if the deletion was not acknowledged.
func (r *run) deleteAccount(account []byte) *logEntry {
	call := r.Execute(r.NewWrite(record.WriteHeader{Account: account, DeleteAccount: true}))
	if !call.IsOK() {
		return nil
	}
	return r.checker.shards[call.shard].entries[call.GetRevision()]
}

// disturbErasure deletes an account under the faults of erasurefaults.go, and checks each report of its erasure:
// the first, at which the remaining faults end, and those that follow while the cluster recovers.
func (r *run) disturbErasure() {
	r.load.isPaused = false
	r.writeValues()
	r.RunFor(r.Settings.Storage.CheckpointAge + logstream.FlushDeadline)
	faults := r.startErasureFaults()
	deletion := r.deleteAccount(r.writeValues())
	r.load.isPaused = true
	if deletion != nil {
		r.watchCaches(deletion)
		r.pollUntil(r.Settings.Storage.ErasureDelay+3*r.Settings.getSettlingTime(),
			func() bool { return r.checkErasureReport(deletion) })
	}
	faults.repairAll()
	if deletion != nil {
		r.pollUntil(2*logstream.FlushDeadline, func() bool {
			r.checkErasureReport(deletion)
			return false
		})
	}
	r.RequireReady()
}

// watchCaches requires that the values leave the disk of each process that runs throughout the erasure delay,
// whether or not it can read the bucket.
func (r *run) watchCaches(deletion *logEntry) {
	startedAt := r.now
	if r.Settings.Storage.ErasureDelay < longErasureDelay {
		// The faults may delay the rewrite itself for as long.
		return
	}
	r.After(r.Settings.Storage.ErasureDelay, func() {
		running := slices.DeleteFunc(slices.Clone(r.processes), func(p *Process) bool {
			return !p.isServing() || max(p.servingSince, p.resumedAt) > startedAt
		})
		err := r.load.findUnerasedOnDisks([]*logEntry{deletion}, running)
		if err != nil && r.load.isRetained(deletion) {
			r.failf("erasure", "after %v, %v", r.Settings.Storage.ErasureDelay, err)
		}
	})
}

// checkErasureReport asks about deletion once, as a client of the cluster's version does. If the erasure is reported,
// it requires all that the report promises.
func (r *run) checkErasureReport(deletion *logEntry) (isReported bool) {
	m, keys, askedAt := r.GetMap(), slices.DeleteFunc(r.ListKeys(""), isAnswersKey), r.now
	up := slices.DeleteFunc(slices.Clone(r.processes),
		func(p *Process) bool { return m.GetState(p.Incarnation) != clustermap.Up })
	query := record.Query{
		Kind: record.QueryErasure, Account: deletion.write.Account, Deletion: deletion.Position(),
		MapVersion: m.Version, AcceptsClusterState: m.ClusterVersion >= clusterversion.V5,
	}
	var calls []*Call
	for _, p := range up {
		if !query.AcceptsClusterState || p == r.GetOwner(0) {
			calls = append(calls, r.Send(p, r.NewQuery(query)))
		}
	}
	r.RunUntil(logstream.FlushDeadline,
		func() bool { return !slices.ContainsFunc(calls, func(call *Call) bool { return !call.IsDone }) })
	hasState := func(state record.ErasureState) bool {
		return len(calls) == 1 && calls[0].IsOK() && record.ErasureState(calls[0].Body[0]) == state
	}
	if !r.load.isRetained(deletion) || !hasState(record.ErasedInCluster) && (r.GetMap().Version != m.Version ||
		!hasState(record.ErasedUnlessLatePut) && !isErasureReported(calls)) {
		return false
	}
	if r.GetMap().Version != m.Version {
		up = nil
	}
	deletions := []*logEntry{deletion}
	var err error
	if hasState(record.ErasedInCluster) {
		r.bucket.onStored = r.load.checkErasuresAreFinal
		if !slices.Contains(r.load.finalErasures, deletion) {
			r.load.finalErasures = append(r.load.finalErasures, deletion)
		}
		keys, askedAt, err = r.ListKeys(""), r.now+1, r.load.findUnexpired(deletions)
	}
	err = cmp.Or(err, r.load.findUnerased(deletions, keys, askedAt), r.load.findUnerasedOnDisks(deletions, up))
	if err != nil {
		r.failf("erasure", "the nodes of map %d report an erasure, but %v", m.Version, err)
	}
	return true
}

// maybeStoreLateTable repeats PUTs of tables long after their erasure, in a bucket that ignores expiries. All
// machines are then suspended until those tables are overdue, which costs no events.
func (r *run) maybeStoreLateTable() {
	if !r.Settings.IgnoresExpiry || len(r.load.consumers) > 0 {
		return
	}
	puts := r.InterceptRequests(func(request *BucketRequest) Action {
		if request.Method == MethodPut && isTableKey(request.Key) {
			return Duplicate
		}
		return Pass
	})
	r.load.isPaused = true
	account := r.writeValues()
	r.RunFor(r.Settings.Storage.CheckpointAge + logstream.FlushDeadline)
	puts.Remove()
	deletion := r.deleteAccount(account)
	if deletion == nil || !r.pollUntil(maxErasureWait, func() bool { return r.checkErasureReport(deletion) }) {
		return
	}
	r.RunFor(r.Settings.getSettlingTime())
	puts.Release()
	lifetime := lateTableLifetime
	if r.GetMap().ClusterVersion < clusterversion.V5 {
		lifetime = lateTableLifetimeV4
	}
	for _, p := range r.processes {
		p.Pause()
		r.After(lifetime, p.Resume)
	}
	r.RunFor(lifetime)
	var err error
	if !r.pollUntil(readyTimeout, func() bool {
		r.Coverage.countIf(PathPendingErasure, err != nil)
		err = r.load.findUnerased([]*logEntry{deletion}, r.ListKeys("shards/"), r.now+1)
		return err == nil
	}) {
		r.failf("erasure", "%v after a late PUT, %v", lifetime, err)
	}
	r.RequireReady()
}
