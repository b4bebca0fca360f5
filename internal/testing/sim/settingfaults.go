package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/table"
)

func configureFinalization(s *Settings, _ *rand.Rand) {
	s.ClusterVersion, s.NodeCount, s.Storage.CheckpointAge = clusterversion.Oldest, max(s.NodeCount, 5), time.Second
}

// finalizeWithDifferingFlags restarts a cluster of version 4 after days, with flags that some nodes omit, and finalizes
// it while nodes fail. It checks the promises of docs/operations/configuration.md.
func (r *run) finalizeWithDifferingFlags() {
	if !r.waitUntilSettled() {
		return
	}
	r.RunFor(3 * r.Settings.Storage.CheckpointAge)
	r.stopAllNodes()
	r.RunFor(r.drawDuration(0, longRetention/2))
	special := drawOne(r.random, r.Nodes...)
	r.drawDifferingFlags(special)
	r.restartAllNodes()
	if !r.waitUntilSettled() {
		return
	}
	r.RunFor(3 * r.Settings.Storage.CheckpointAge)
	for _, s := range r.checker.shards {
		if index := s.manifest.History.StartIndex; index > 0 {
			r.failf("changes", "shard %d has dropped its history through index %d, which no flag asks for", s.id, index)
		}
	}
	p := special.Process
	dropReports := func() { r.dropReports(p) }
	drawOne(r.random, func() {}, p.Pause, p.Crash, dropReports, dropReports)()
	if controller := r.GetController(); r.drawChance(0.5) {
		controller.Crash()
	}
	r.RunFor(drawOne(r.random, 0, r.drawDuration(0, 4*time.Second)))
	for deadline := r.now + readyTimeout; r.GetMap().ClusterVersion < clusterversion.V5; {
		if r.now > deadline || r.violation != nil {
			r.failf("upgrade", "the upgrade is not finalized after %v", readyTimeout)
			return
		}
		r.sendOperatorRequest(status.Request{Action: status.ActionFinalizeUpgrade})
		r.RunUntil(pollInterval/10, func() bool { return r.GetMap().ClusterVersion >= clusterversion.V5 })
	}
	r.Coverage[PathDifferingFlags]++
	r.checkFirstSettings()
}

// dropReports hides the flags of p from the controller for a while, during which its peers still receive messages from
// it.
func (r *run) dropReports(p *Process) {
	r.After(r.drawDuration(0, 8*time.Second), r.InterceptFrames(func(frame *Frame) Action {
		if frame.From == p && frame.Type == wire.FrameReport {
			return Drop
		}
		return Pass
	}).Remove)
}

// drawDifferingFlags gives special one set of flags, and all other nodes another.
func (r *run) drawDifferingFlags(special *Node) {
	drawFlags := func(probability float64) settings.Assignments {
		flags := settings.Assignments{}
		for _, flag := range [][2]string{
			{"erasure-delay", drawOne(r.random, "5m", "1h")}, {"commit-policy", string(settings.Quorum)},
			{settings.HistoryRetentionName, longRetention.String()},
		} {
			if r.drawChance(probability) {
				flags[flag[0]] = flag[1]
			}
		}
		return flags
	}
	common := drawFlags(0.4)
	for _, n := range r.Nodes {
		n.SettingFlags = common
	}
	special.SettingFlags = drawFlags(0.6)
}

// checkFirstSettings requires values as safe as those of each member that is up, and the retention of any node's flag.
func (r *run) checkFirstSettings() {
	stored := r.GetMap().Settings.Values
	for _, n := range r.Nodes {
		own := settings.GetDefaults().Apply(n.SettingFlags)
		isUp := r.GetMap().GetState(n.Process.Incarnation) == clustermap.Up
		if stored.HistoryRetention < own.HistoryRetention || isUp && (stored.ErasureDelay > own.ErasureDelay ||
			own.CommitPolicy == settings.InSync && stored.CommitPolicy != settings.InSync) {
			r.failf("upgrade", "the finalization stores %v, but %v, up %t, has run with %v",
				stored.Format(), n.Process, isUp, own.Format())
		}
	}
}

// stopOnlyProcessBeforeFirstSettings leaves the creation or the finalization to a process that stops before it has
// joined. The settings must still be those of the nodes' flags.
func (r *run) stopOnlyProcessBeforeFirstSettings() {
	if r.Settings.ClusterVersion >= clusterversion.V5 {
		commits := r.applyToRequests(Drop,
			func(request *BucketRequest) bool { return isMapPut(request) && request.Key != clustermap.Key })
		r.RunUntil(readyTimeout, func() bool { return r.GetMap().Version > 0 })
		r.crashAllProcesses()
		commits.Remove()
	} else if r.waitUntilSettled() {
		r.crashAllProcesses()
	}
	stopping := drawOne(r.random, r.Nodes...).Restart()
	seal := r.applyToRequests(Drop, isSealPut)
	r.FinalizeUpgrade()
	r.RunFor(r.drawDuration(time.Second/2, 2*time.Second))
	stopping.Stop()
	r.RunFor(FailoverDeadline)
	// Members that then join one by one would store the first one's flags, and not the safest.
	if m := r.GetMap(); m.ClusterVersion > r.Settings.ClusterVersion && m.FindMember(stopping.Incarnation) == nil {
		r.failf("upgrade", "%v has finalized the upgrade without the flags of any member", stopping)
	}
	seal.Remove()
	r.restartAllNodes()
	if !r.RunUntil(readyTimeout, func() bool { return r.GetMap().Settings.IsSet() }) {
		r.failf("upgrade", "the map has no settings after %v", readyTimeout)
	} else if stored := r.GetMap().Settings; stored.HistoryRetention != longRetention ||
		stored.ErasureDelay > cmp.Or(r.Settings.Storage.ErasureDelay, settings.DefaultErasureDelay) {
		r.failf("upgrade", "the first settings are %v, which no node has asked for", stored.Format())
	}
}

func configureNoRetention(s *Settings, _ *rand.Rand) {
	s.Storage.HistoryRetention, s.Storage.CheckpointAge = 0, time.Second
}

// changeRetentionDuringCheckpoints turns the history on and off while tables are slow to store. Each read of a past
// state must fail or match the model.
func (r *run) changeRetentionDuringCheckpoints() {
	r.load = startWorkload(r.Cluster)
	if !r.waitUntilSettled() {
		return
	}
	r.Coverage[PathChangingRetention]++
	r.applyToRequests(Hold, func(request *BucketRequest) bool {
		_, isTable := table.ParseObjectKey(request.Key)
		return isTable && request.Method == MethodPut
	}).drawHoldTime = func() time.Duration { return r.drawDuration(0, time.Second) }
	for _, retention := range slices.Repeat([]string{"0", "1m"}, 3) {
		r.RunFor(r.drawDuration(time.Second, 3*time.Second))
		for _, s := range r.checker.shards {
			r.exportRetainedStates(s)
		}
		r.requestSettingsChange(settings.Assignments{settings.HistoryRetentionName: retention})
	}
}

// exportRetainedStates reads the state after each write that the shard's manifest claims to retain.
func (r *run) exportRetainedStates(s *shardHistory) {
	entry := s.entries[s.manifest.Checkpoint.Position]
	for ; entry != nil && entry.Position().Index > s.manifest.History.StartIndex; entry = s.entries[entry.previous] {
		if entry.Kind() == record.EntryWrite {
			r.Send(r.GetOwner(s.id), r.NewQuery(record.Query{
				Kind: record.QueryExport, Account: entry.write.Account, AtUs: entry.TimeUs(),
				Limit: record.MaxPageLimit,
			}))
		}
	}
}
