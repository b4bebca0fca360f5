package erasure

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// departures remembers which processes have lately stopped being holders of each shard. One that has read the map
// since then stores none of the shard's entries, but it can use an earlier permit until that expires.
type departures struct {
	// startedAt is the first adoption. Any process may have departed just before it.
	startedAt time.Duration
	recent    []departure
}

type departure struct {
	shard record.ShardID
	// process is 0 for the holders of an epoch that no adopted map has shown.
	process   clustermap.Incarnation
	adoptedAt time.Duration
}

func (d *departures) observeMap(previous, next *clustermap.Map, now, settlingTime time.Duration) {
	if previous == nil {
		d.startedAt = now
		return
	}
	d.recent = slices.DeleteFunc(d.recent, func(old departure) bool { return now-old.adoptedAt >= settlingTime })
	for id := range record.ShardID(len(next.Shards)) {
		before, after := &previous.Shards[id], &next.Shards[id]
		if before.DurableEpoch == after.DurableEpoch && slices.Equal(before.Configs, after.Configs) {
			continue
		}
		if next.Version > previous.Version+1 && after.Current().Epoch > before.Current().Epoch+1 {
			d.recent = append(d.recent, departure{id, 0, now})
		}
		holders := after.ListHolders()
		for _, process := range before.ListHolders() {
			if !slices.Contains(holders, process) {
				d.recent = append(d.recent, departure{id, process, now})
			}
		}
	}
}

// findUnsettledCause returns why a process that is not up in m, and so has no watermark, may still store entries of
// shard, or "".
func (d *departures) findUnsettledCause(
	m *clustermap.Map, shard record.ShardID, now, settlingTime time.Duration,
) string {
	for _, process := range m.Shards[shard].ListHolders() {
		if m.GetState(process) != clustermap.Up {
			return describeProcess(m, process) + " is not up, and may still store entries of the shard"
		}
	}
	isUnsettled := func(left departure) bool {
		return left.shard == shard && now-left.adoptedAt < settlingTime &&
			(left.process == 0 || m.GetState(left.process) != clustermap.Up)
	}
	if now-d.startedAt < settlingTime || slices.ContainsFunc(d.recent, isUnsettled) {
		return "PUTs of its earlier replicas may not have expired yet"
	}
	return ""
}
