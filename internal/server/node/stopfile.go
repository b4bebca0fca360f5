package node

import (
	"context"

	"github.com/wuhollow/qshard/internal/format/record"
)

// stopFileName holds a record.Stop in the cache directory. It keeps a cluster stopped whose map lacks the stop.
const stopFileName = "qshard-stop.json"

// loadStop returns the zero Stop if the disk has none, or fails.
func (n *node) loadStop() record.Stop {
	var stop record.Stop
	if err := runDiskOperation(context.Background(), func() error {
		return readRecordFile(n.config.CacheDirectory, stopFileName, &stop)
	}); err != nil {
		n.config.Logger.Warn("reading the record of the cluster's stop failed", "error", err)
		return record.Stop{}
	}
	return stop
}

// saveStop is core.Config.SaveStop.
func (n *node) saveStop(ctx context.Context, stop record.Stop) {
	if err := runDiskOperation(ctx, func() error {
		return writeRecordFile(n.config.CacheDirectory, stopFileName, stop)
	}); err != nil {
		n.config.Logger.Error("recording the cluster's stop failed; do not restart this node before the map has it",
			"error", err)
	}
}
