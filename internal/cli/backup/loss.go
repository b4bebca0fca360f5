package backup

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/heartbeat"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// liveness is what the bucket shows, after the backup has begun, of the processes that its map has as up.
type liveness struct {
	// running are in the heartbeat. stopped are not, but have sealed their streams cleanly.
	running, stopped []clustermap.Incarnation
}

func awaitLiveness(ctx context.Context, client bucket.Client, current *clustermap.Map) (found liveness, err error) {
	if found.running, err = heartbeat.AwaitRunning(ctx, client); err != nil {
		return found, err
	}
	silent := slices.DeleteFunc(slices.Clone(current.Members), func(member clustermap.Member) bool {
		return member.State != clustermap.Up || slices.Contains(found.running, member.Incarnation)
	})
	found.stopped = make([]clustermap.Incarnation, len(silent))
	err = client.Runtime.RunParallel(ctx, len(silent), parallelShardCount, func(ctx context.Context, index int) error {
		stream := logstream.Stream{Client: client, ID: silent[index].Incarnation}
		contents, err := stream.Read(ctx, &logstream.Request{})
		if contents.IsClean {
			found.stopped[index] = stream.ID
		}
		if record.IsCorruption(err) {
			return nil
		}
		return err
	})
	found.stopped = slices.DeleteFunc(found.stopped, func(process clustermap.Incarnation) bool { return process == 0 })
	return found, err
}

// assessLoss sets mayLackWrites. It waits for heartbeats only if the result depends on whether the processes that
// the map shows as up still run.
func (c *shardCopy) assessLoss() error {
	l := c.log
	isUp := func(process clustermap.Incarnation) bool { return l.current.GetState(process) == clustermap.Up }
	// The versions that a map lacks may have given any shard an owner that flushed nothing.
	l.mayLackWrites = c.next.mapErr != nil || !l.isComplete(isUp)
	if l.mayLackWrites || l.isComplete(func(clustermap.Incarnation) bool { return false }) {
		return nil
	}
	found, err := l.answers.awaitLiveness()
	if err != nil {
		return fmt.Errorf("find the source's running processes: %w", err)
	}
	l.mayLackWrites = !l.isComplete(func(process clustermap.Incarnation) bool {
		// A process that has sealed its stream since the backup read it was running then.
		wasOpen := slices.Contains(l.readStreams, process) && !slices.Contains(l.cleanStreams, process)
		return isUp(process) &&
			(slices.Contains(found.running, process) || wasOpen && slices.Contains(found.stopped, process))
	})
	if l.mayLackWrites && len(found.running) == 0 {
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
	configs := slices.DeleteFunc(slices.Clone(l.current.Shards[l.Shard].ListUnsuperseded()),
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

// recordLossTime gives a snapshot's manifest the time of the last loss through tail, for the change stream of a
// restore. It uses the field of a standby's shard, which every release of cluster version 5 can read.
func (c *shardCopy) recordLossTime(ctx context.Context, m *manifest.Manifest, tail record.Fragment) error {
	current := c.log.current
	if tail.End().Epoch > current.Shards[m.Shard].Current().Epoch {
		// That epoch has begun during the backup, perhaps with a loss.
		later, err := clustermap.Load(ctx, c.source)
		if err != nil {
			return fmt.Errorf("read the source's loss reports: %w", err)
		}
		current = later.Map
	}
	timeMs := current.FindLossTimeMs(m.Shard, math.MaxUint32)
	for _, entry := range tail.Entries {
		if entry.HasSource() {
			timeMs = max(timeMs, entry.GetSource().LossTimeMs)
		}
	}
	if timeMs > m.Source.LossTimeMs && current.ClusterVersion >= clusterversion.V5 {
		m.Source.Phase, m.Source.LossTimeMs = record.SourceFollowing, timeMs
	}
	return nil
}
