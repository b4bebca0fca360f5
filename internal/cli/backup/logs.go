package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/integrity"
)

const (
	// parallelGroupCount groups of shards each hold up to maxGroupLogBytes of log, and download
	// streamWindowBytes at once.
	parallelGroupCount = 4
	maxGroupLogBytes   = 384 << 20
	streamWindowBytes  = 64 << 20
)

var errLogsTooLarge = errors.New("the logs of the group of shards exceed the memory limit")

// flushedLog is what the source's streams hold of one shard.
type flushedLog struct {
	integrity.Constraint
	// durableEpoch is that of a map from before the streams were read.
	durableEpoch record.Epoch
	// losses has the shard's loss reports that are not acknowledged.
	losses    []clustermap.LossReport
	fragments []record.Fragment
	// hiddenEnd names an object whose loss hides where the log ends, and damage any other segment that is lost.
	hiddenEnd error
	damage    *record.Error
}

// readLogs reads the streams of all replicas that current keeps for shards, and seals none. Together
// with a manifest that is read later, they hold every entry that was flushed before current was read.
func readLogs(
	ctx context.Context, client bucket.Client, current *clustermap.Map, shards []record.ShardID,
) ([]flushedLog, error) {
	var heldBytes atomic.Int64
	admit := func(_ record.ShardID, sizeBytes int64) bool {
		return heldBytes.Add(sizeBytes) <= maxGroupLogBytes || len(shards) == 1
	}
	logs, streamShards := make([]flushedLog, len(shards)), map[clustermap.Incarnation][]record.ShardID{}
	losses := map[record.ShardID][]clustermap.LossReport{}
	for _, report := range current.LossReports {
		if !report.IsAcknowledged {
			losses[report.Shard] = append(losses[report.Shard], report)
		}
	}
	for index, id := range shards {
		shard := &current.Shards[id]
		logs[index].Constraint = integrity.Constraint{
			Shard: id, Epoch: shard.LastActive().Epoch, Floor: record.Floor{Position: shard.CheckpointedThrough()},
		}
		logs[index].durableEpoch, logs[index].losses = shard.DurableEpoch, losses[id]
		for _, config := range shard.Configs {
			for _, replica := range config.Replicas {
				streamShards[replica] = append(streamShards[replica], id)
			}
		}
	}
	delete(streamShards, 0)
	var mutex sync.Mutex
	streams, window := slices.Collect(maps.Keys(streamShards)), &logstream.Window{LimitBytes: streamWindowBytes}
	return logs, client.Runtime.RunParallel(ctx, len(streams),
		parallelShardCount, func(ctx context.Context, index int) error {
			request := &logstream.Request{
				Shards: slices.Compact(streamShards[streams[index]]), Admit: admit, Window: window,
			}
			contents, err := logstream.Stream{Client: client, ID: streams[index]}.Read(ctx, request)
			if !admit(0, 0) {
				return errLogsTooLarge
			}
			if err != nil && !record.IsCorruption(err) {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, shard := range request.Shards {
				log := &logs[slices.Index(shards, shard)]
				log.addStream(&contents, err)
				if contents.AbsentBoundKey != "" {
					// If the stream's first flush follows this read, the next pass finds it.
					log.AbsentBounds.AddStream(&current.Shards[shard], streams[index], contents.AbsentBoundKey)
				}
			}
			return nil
		})
}

func (l *flushedLog) addStream(contents *logstream.Contents, err error) {
	l.Floor, l.hiddenEnd = l.Floor.Merge(contents.GetFloor(l.Shard)), cmp.Or(l.hiddenEnd, err)
	if log := contents.Logs[l.Shard]; log != nil {
		l.fragments, l.LogEnd, l.damage = append(l.fragments, log.Fragments...),
			record.MaxPosition(l.LogEnd, log.End), cmp.Or(l.damage, log.Damage)
	}
}

// assembleTail returns the log after checkpoint, by the rule of a recovery: the chain that ends at the
// highest position, and never a lower one.
func (l *flushedLog) assembleTail(checkpoint record.Position) (record.Fragment, error) {
	chain := shardlog.NewChain(record.MaxPosition(l.LogEnd, checkpoint))
	for chain.Missing().Index > checkpoint.Index && chain.MaybePrependAny(l.fragments) {
	}
	tail, isLinked := cutFragment(chain.GetFragment(), checkpoint)
	if !isLinked {
		return tail, cmp.Or(l.damage, record.Errorf(record.CodeDataCorrupt,
			"no log stream links revision %v to the checkpoint at revision %v", chain.Missing(), checkpoint))
	}
	// The first epoch is durable without an entry.
	if l.hiddenEnd == nil && max(tail.End().Epoch, 1) < l.durableEpoch {
		return tail, record.Errorf(record.CodeDataCorrupt,
			"the log ends at revision %v, but epoch %d was flushed, so objects under %s are missing",
			tail.End(), l.durableEpoch, logstream.KeyPrefix)
	}
	return tail, l.hiddenEnd
}

// cutFragment returns the part of fragment after position, if position is in fragment or directly precedes it.
func cutFragment(fragment record.Fragment, position record.Position) (rest record.Fragment, isFound bool) {
	count := position.Index - fragment.Previous.Index
	if count > uint64(len(fragment.Entries)) ||
		(record.Fragment{Previous: fragment.Previous, Entries: fragment.Entries[:count]}).End() != position {
		return fragment, false
	}
	return record.Fragment{Previous: position, Entries: fragment.Entries[count:]}, true
}
