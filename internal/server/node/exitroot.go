package node

import (
	"context"
	"errors"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/task"
)

// exitRootTimeout bounds the delay of an exit. No write depends on the root.
const exitRootTimeout = 5 * time.Second

// advanceRootAtExit follows a clean stop. When all nodes stop, no controller remains to store the last versions of the
// map a second time, and damage to the newest would then prevent a start and a backup.
func (n *node) advanceRootAtExit() {
	current := n.core.GetMap()
	if !current.HasNumberedNextVersion() || current.FindMember(n.identity.Incarnation) == nil {
		return
	}
	ctx := n.stopContext
	if current.CountOtherAvailable(n.identity.Incarnation) <= 1 {
		// No cluster remains to store the copy later, so it is worth a late exit.
		ctx = context.WithoutCancel(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, exitRootTimeout)
	defer cancel()
	client := bucket.Client{Store: n.store, Runtime: task.Goroutines{}, MaxAttempts: startAttemptCount}
	for {
		err := clustermap.AdvanceRoot(ctx, client, current)
		if _, isConflict := errors.AsType[*bucket.ConflictError](err); isConflict {
			continue // Another node has advanced the root, possibly to an earlier version.
		} else if err != nil {
			n.config.Logger.Warn("storing the last version of the cluster map in its root failed", "error", err)
		}
		return
	}
}
