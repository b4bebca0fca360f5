package sim

import (
	"cmp"
	"time"

	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/format/status"
)

// getSettingFlags returns the flags of the node's next process.
func (n *Node) getSettingFlags() settings.Assignments {
	if n.SettingFlags != nil {
		return n.SettingFlags
	}
	s := &n.cluster.Settings
	return settings.Values{
		HistoryRetention: s.Storage.HistoryRetention, DeclareDeadAfter: s.DeclareDeadAfter,
		ErasureDelay: cmp.Or(s.Storage.ErasureDelay, settings.DefaultErasureDelay),
		CommitPolicy: selectCommitPolicy(n.IsInSync),
	}.Format()
}

func selectCommitPolicy(isInSync bool) settings.CommitPolicy {
	if isInSync {
		return settings.InSync
	}
	return settings.Quorum
}

// scheduleSettingsChanges lets an operator change the commit policy, and a retention under which history may expire.
func (r *run) scheduleSettingsChanges() {
	for range drawOne(r.random, 0, 2, 8) {
		policy := selectCommitPolicy(r.drawChance(r.Settings.InSyncRatio))
		changes := settings.Assignments{"commit-policy": string(policy)}
		if r.mayExpireHistory() {
			changes["history-retention"] = drawOne(r.random, "0", "3s", "1m")
		}
		r.After(r.drawDuration(0, 30*time.Second), func() { r.requestSettingsChange(changes) })
	}
}

// requestSettingsChange sends one attempt to the controller. It does not advance time.
func (c *Cluster) requestSettingsChange(changes settings.Assignments) {
	current := c.GetMap()
	if p := c.byIncarnation[current.Controller]; p != nil && p.isServing() {
		c.SendAdmin(p, status.Request{
			Action: status.ActionChangeSettings, Settings: changes, SettingsRevision: current.Settings.Revision,
		})
	}
}

// checkSettingsChange requires a request for the revision that a change replaces, so that no late one undoes another.
func (k *checker) checkSettingsChange(previous, next settings.Record) {
	if previous.IsSet() && next.Revision > previous.Revision && !k.requestedRevisions[previous.Revision] {
		k.failf("operator", "revision %d of the settings was replaced without a request for it", previous.Revision)
	}
}
