package backup

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// sourceAnswers has the answers that the source's processes have stored for recoveries. A witness's
// entries are in no other object.
type sourceAnswers struct {
	byShard map[record.ShardID]map[clustermap.Incarnation]recovery.StoredAnswer
	// damaged has the processes whose object is damaged. As in a recovery, that is no answer.
	damaged []clustermap.Incarnation
}

func readAnswers(ctx context.Context, client bucket.Client, current *clustermap.Map) (*sourceAnswers, error) {
	members := slices.DeleteFunc(slices.Clone(current.Members),
		func(member clustermap.Member) bool { return !current.IsNeeded(member.Incarnation) })
	loaded, isDamaged := make([]recovery.StoredAnswers, len(members)), make([]bool, len(members))
	err := client.Runtime.RunParallel(ctx, len(members),
		parallelShardCount, func(ctx context.Context, index int) (err error) {
			loaded[index], err = recovery.LoadAnswers(ctx, client, members[index].Incarnation)
			if isDamaged[index] = record.IsCorruption(err); isDamaged[index] {
				return nil
			}
			return err
		})
	answers := &sourceAnswers{byShard: map[record.ShardID]map[clustermap.Incarnation]recovery.StoredAnswer{}}
	for index, member := range members {
		if isDamaged[index] {
			answers.damaged = append(answers.damaged, member.Incarnation)
		}
		for _, stored := range loaded[index] {
			if answers.byShard[stored.Shard] == nil {
				answers.byShard[stored.Shard] = map[clustermap.Incarnation]recovery.StoredAnswer{}
			}
			answers.byShard[stored.Shard][member.Incarnation] = stored
		}
	}
	return answers, err
}

// addAnswers follows addStream for all streams, since their seals decide what the answers prove.
func (l *flushedLog) addAnswers(current *clustermap.Map, answers *sourceAnswers) {
	configs := slices.DeleteFunc(slices.Clone(current.Shards[l.Shard].Unsuperseded()),
		func(config clustermap.Config) bool { return !config.IsActive })
	getStatus := func(process clustermap.Incarnation, epoch record.Epoch) quorum.Status {
		if stored, exists := answers.byShard[l.Shard][process]; exists && stored.Epoch > epoch {
			return quorum.Answered
		}
		if slices.Contains(l.cleanStreams, process) {
			return quorum.SealedCleanly
		}
		// For a restored cluster, a stream ends where this run has read it.
		return quorum.Sealed
	}
	for _, stored := range answers.byShard[l.Shard] {
		l.fragments = append(l.fragments, stored.Fragments...)
		l.Floor = l.Floor.Merge(record.Floor{Position: stored.Checkpoint.Position})
		l.raiseEnd(stored.End, stored.Durable)
		for _, fragment := range stored.WitnessFragments {
			l.raiseEnd(fragment.Durable)
			if slices.ContainsFunc(configs, func(config clustermap.Config) bool {
				return config.Epoch == fragment.Epoch && quorum.HasFollowerLog(&config, getStatus)
			}) {
				l.raiseEnd(fragment.End)
			} else {
				l.optionalEnds = append(l.optionalEnds, fragment.End)
			}
		}
	}
	isRunning := func(process clustermap.Incarnation) bool { return current.GetState(process) == clustermap.Up }
	storesOverdueEntries := current.ClusterVersion >= clusterversion.V4
	coverage, _ := quorum.AssessEarlier(configs, l.LogEnd.Epoch,
		func(process clustermap.Incarnation, epoch record.Epoch) quorum.Status {
			// What a running process holds only in memory is too recent for the backup. A witness never
			// flushes, so that holds only if it stores overdue entries, and while a replica runs too.
			isMemoryRecent := slices.ContainsFunc(configs, func(config clustermap.Config) bool {
				return config.Epoch == epoch && slices.ContainsFunc(config.Replicas[:], isRunning) &&
					(storesOverdueEntries || slices.Contains(config.Replicas[:], process))
			})
			if isMemoryRecent && isRunning(process) && !slices.Contains(answers.damaged, process) {
				return quorum.Answered
			}
			return getStatus(process, epoch)
		})
	l.mayLackWrites = coverage != quorum.Complete
	l.mayOmitWitnessWrites = l.mayLackWrites && !storesOverdueEntries &&
		slices.ContainsFunc(configs, func(config clustermap.Config) bool {
			return config.Epoch >= l.LogEnd.Epoch &&
				slices.ContainsFunc(config.Witnesses[:config.CountWitnesses()], isRunning)
		})
}
