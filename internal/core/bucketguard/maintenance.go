package bucketguard

import (
	"context"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// maintenance follows the controller's commits, off the path of a failover. It stores each version a second time, and
// then replaces or deletes old ones.
type maintenance struct {
	copy, cleanup job
	// copied is the last map that this process has stored a second time, or nil.
	copied *clustermap.Map
	// cleanedVersion is that of copied at the last cleanup that succeeded.
	cleanedVersion uint64
	// needsCopy makes a process that is not the controller store one.
	needsCopy bool
}

// maintenanceSteps depend on which object commits.
type maintenanceSteps struct {
	copy, cleanUp func(context.Context, bucket.Client, *clustermap.Map) error
	// cleanupPeriod is the number of versions between two cleanups.
	cleanupPeriod uint64
}

func selectMaintenanceSteps(m *clustermap.Map) maintenanceSteps {
	if m.HasNumberedNextVersion() {
		return maintenanceSteps{clustermap.AdvanceRoot, clustermap.StoreTombstones, clustermap.TombstonePeriod}
	}
	return maintenanceSteps{clustermap.StoreNumbered, clustermap.DeleteOlderCopies, clustermap.CopyDeletionPeriod}
}

// ConfirmClusterVersion reports whether two objects have the cluster version of the current map, and otherwise requests
// the second. A rollback of one cannot undo that version unnoticed from then on.
func (g *Guard) ConfirmClusterVersion() bool {
	var copiedVersion clusterversion.Version
	if g.maintenance.copied != nil {
		copiedVersion = g.maintenance.copied.ClusterVersion
	}
	g.maintenance.needsCopy = copiedVersion < g.current.Load().ClusterVersion
	return !g.maintenance.needsCopy
}

func (g *Guard) tickMaintenance() {
	u, current := &g.maintenance, g.current.Load().Map
	if current.Controller != g.config.Self && !u.needsCopy || g.GetMapFault() != nil {
		return
	}
	if (u.copied == nil || current.Version > u.copied.Version) && g.isDue(&u.copy) {
		g.startMaintenance(&u.copy, selectMaintenanceSteps(current).copy, current,
			func() { u.copied, u.needsCopy = current, false })
	}
	if copied := u.copied; copied != nil && g.isDue(&u.cleanup) {
		steps := selectMaintenanceSteps(copied)
		if copied.Version/steps.cleanupPeriod != u.cleanedVersion/steps.cleanupPeriod {
			g.startMaintenance(&u.cleanup, steps.cleanUp, copied, func() { u.cleanedVersion = copied.Version })
		}
	}
}

func (g *Guard) startMaintenance(
	j *job, step func(context.Context, bucket.Client, *clustermap.Map) error, m *clustermap.Map, onSuccess func(),
) {
	client := g.client
	client.Store, j.isRunning = g.GetStore(), true
	g.config.Executor.Spawn(func(ctx context.Context) func() {
		err := step(ctx, client, m)
		return func() {
			if err == nil {
				onSuccess()
			} else if j.err == nil {
				g.config.Logger.Warn("maintaining the stored versions of the cluster map failed", "error", err)
			}
			g.completeJob(j, err, 0)
		}
	})
}
