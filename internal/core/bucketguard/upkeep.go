package bucketguard

import (
	"context"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// upkeep follows the controller's commits, off the path of a failover. It stores each version a second time, and
// then replaces or deletes old ones.
type upkeep struct {
	copy, cleanup job
	// copied is the last map that this process has stored a second time, or nil.
	copied *clustermap.Map
	// cleanedVersion is that of copied at the last cleanup that succeeded.
	cleanedVersion uint64
	// needsCopy makes a process that is not the controller store one.
	needsCopy bool
}

// upkeepSteps depend on which object commits.
type upkeepSteps struct {
	copy, cleanUp func(context.Context, bucket.Client, *clustermap.Map) error
	// cleanupPeriod is the number of versions between two cleanups.
	cleanupPeriod uint64
}

func selectUpkeepSteps(m *clustermap.Map) upkeepSteps {
	if m.HasNumberedSuccessor() {
		return upkeepSteps{clustermap.AdvanceRoot, clustermap.StoreTombstones, clustermap.TombstonePeriod}
	}
	return upkeepSteps{clustermap.StoreNumbered, clustermap.DeleteOlderCopies, clustermap.CopyDeletionPeriod}
}

// ConfirmClusterVersion reports whether two objects have the cluster version of the current map, and otherwise requests
// the second. A rollback of one cannot undo that version unnoticed from then on.
func (g *Guard) ConfirmClusterVersion() bool {
	var copiedVersion clusterversion.Version
	if g.upkeep.copied != nil {
		copiedVersion = g.upkeep.copied.ClusterVersion
	}
	g.upkeep.needsCopy = copiedVersion < g.current.Load().ClusterVersion
	return !g.upkeep.needsCopy
}

func (g *Guard) tickUpkeep() {
	u, current := &g.upkeep, g.current.Load().Map
	if current.Controller != g.config.Self && !u.needsCopy || g.GetMapFault() != nil {
		return
	}
	if (u.copied == nil || current.Version > u.copied.Version) && g.isDue(&u.copy) {
		g.startUpkeep(&u.copy, selectUpkeepSteps(current).copy, current,
			func() { u.copied, u.needsCopy = current, false })
	}
	if copied := u.copied; copied != nil && g.isDue(&u.cleanup) {
		steps := selectUpkeepSteps(copied)
		if copied.Version/steps.cleanupPeriod != u.cleanedVersion/steps.cleanupPeriod {
			g.startUpkeep(&u.cleanup, steps.cleanUp, copied, func() { u.cleanedVersion = copied.Version })
		}
	}
}

func (g *Guard) startUpkeep(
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
