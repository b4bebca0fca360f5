package backup

import (
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/heartbeat"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/format/record"
)

// assessLoss sets mayLackWrites. It waits for heartbeats only if the result depends on whether the processes that
// the map shows as up still run.
func (c *shardCopy) assessLoss() error {
	l := c.log
	isUp := func(process clustermap.Incarnation) bool { return l.current.GetState(process) == clustermap.Up }
	// The versions that a map lacks may have given any shard an owner that flushed nothing.
	l.mayLackWrites = c.mapErr != nil || !l.isComplete(isUp)
	if l.mayLackWrites || l.isComplete(func(clustermap.Incarnation) bool { return false }) {
		return nil
	}
	running, err := l.answers.awaitRunning()
	if err != nil {
		return fmt.Errorf("read the source's heartbeat: %w", err)
	}
	l.mayLackWrites = !l.isComplete(func(process clustermap.Incarnation) bool {
		return isUp(process) && slices.Contains(running, process)
	})
	if len(running) == 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.warnings[heartbeat.Key] = fmt.Sprintf("the source did not stop cleanly, and stored no heartbeat for %v, "+
			"so its last writes may be missing; a restore of this generation reports that", heartbeat.Timeout)
	}
	return nil
}

// isComplete reports whether the log has all acknowledged writes, except those that are too recent for the backup.
// That is what a running process holds only in memory: for a witness, only while a replica runs too.
func (l *flushedLog) isComplete(isRunning func(clustermap.Incarnation) bool) bool {
	configs := slices.DeleteFunc(slices.Clone(l.current.Shards[l.Shard].Unsuperseded()),
		func(config clustermap.Config) bool { return !config.IsActive })
	coverage, _ := quorum.AssessEarlier(configs, l.LogEnd.Epoch,
		func(process clustermap.Incarnation, epoch record.Epoch) quorum.Status {
			hasRunningReplica := slices.ContainsFunc(configs, func(config clustermap.Config) bool {
				return config.Epoch == epoch && slices.ContainsFunc(config.Replicas[:], isRunning)
			})
			if hasRunningReplica && isRunning(process) && !slices.Contains(l.answers.damaged, process) {
				return quorum.Answered
			}
			return l.getStatus(process, epoch)
		})
	return coverage == quorum.Complete
}
