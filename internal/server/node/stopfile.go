package node

import (
	"context"
	"errors"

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

// reserveStopFile keeps space for the stop, since the cache may fill the disk.
func (n *node) reserveStopFile() {
	if err := n.changeStopFile(context.Background(), func() error {
		return reserveRecordFile(n.config.CacheDirectory, stopFileName)
	}); err != nil {
		n.config.Logger.Warn("reserving space for the record of the cluster's stop failed", "error", err)
	}
}

// saveStop is core.Config.SaveStop.
func (n *node) saveStop(ctx context.Context, stop record.Stop) error {
	return n.changeStopFile(ctx, func() error {
		var saved record.Stop
		if readRecordFile(n.config.CacheDirectory, stopFileName, &saved) == nil && saved == stop {
			return nil
		}
		return writeRecordFile(n.config.CacheDirectory, stopFileName, stop)
	})
}

// changeStopFile runs one change at a time, so that retries on a hung disk do not each block a thread.
func (n *node) changeStopFile(ctx context.Context, change func() error) error {
	if !n.stopFileMutex.TryLock() {
		return errors.New("an earlier write of " + stopFileName + " has not returned")
	}
	return runDiskOperation(ctx, func() error {
		defer n.stopFileMutex.Unlock()
		return change()
	})
}
