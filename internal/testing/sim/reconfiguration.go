package sim

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// No safety rule may depend on the controller's choices, but its policy hides most of them: it prefers the replica
// with the whole log, and a process that has adopted the last map. These faults choose freely.

// publishShardConfig acts as a controller that stores config as the shard's next epoch. It hands the map to the
// new owner, which spreads it.
func (c *Cluster) publishShardConfig(shard record.ShardID, config clustermap.Config) {
	next := c.GetMap().Clone()
	next.Version++
	config.Epoch = max(config.Epoch, c.GetConfig(shard).Epoch+1, next.GetMinNewEpoch())
	configs := slices.DeleteFunc(slices.Clone(next.Shards[shard].Configs),
		func(earlier clustermap.Config) bool { return !earlier.IsActive })
	for index := range configs {
		configs[index].Learners, configs[index].NextOwner = [3]clustermap.Incarnation{}, 0
	}
	next.Shards[shard].Configs = append(configs, config)
	encoded := clustermap.Encode(next)
	if err := c.checker.observeMap(encoded); err != nil {
		c.failf("P4", "the published map is malformed: %v", err)
	}
	key, owner := c.getNewestMapKey(), c.byIncarnation[config.Owner()]
	c.bucket.store(key, encoded)
	payload := append(codec.AppendBytes(codec.AppendUint64(nil, next.Version), c.bucket.objects[key].etag), encoded...)
	owner.post(0, func() { c.receiveFrame(&Frame{From: owner, To: owner, Type: wire.FrameMap, Payload: payload}) })
}

// reconfigure gives a shard a few epochs in quick succession. They often return to an earlier owner, which may
// have missed the maps in between.
func (i *injector) reconfigure([]*Process) {
	shard := record.ShardID(i.random.IntN(i.Settings.ShardCount))
	first := i.GetOwner(shard)
	if first != nil && i.drawChance(0.5) {
		i.hideMapsBriefly(first)
	}
	var delay time.Duration
	for index := range 1 + i.random.IntN(4) {
		i.schedule(delay, func() {
			if config, isValid := i.drawConfig(shard, first, index%2 == 1); isValid {
				i.Coverage[PathArbitraryConfig]++
				i.publishShardConfig(shard, config)
			}
		})
		delay += i.drawSkewedDuration(3 * time.Second)
	}
}

func (i *injector) hideMapsBriefly(p *Process) {
	rule := i.InterceptFrames(func(frame *Frame) Action {
		if frame.Type == wire.FrameMap && frame.To == p {
			return Hold
		}
		return Pass
	})
	rule.drawHoldTime = func() time.Duration { return maxHangTime }
	i.endBriefly(rule.Remove)
}

// drawConfig prefers the present replicas, and makes earlierOwner the owner if isReturning is set.
func (i *injector) drawConfig(
	shard record.ShardID, earlierOwner *Process, isReturning bool,
) (config clustermap.Config, isValid bool) {
	m, present := i.GetMap(), i.GetConfig(shard)
	var members []clustermap.Incarnation
	for member := range m.NewestMembers() {
		if member.IsAvailable() && i.byIncarnation[member.Incarnation].Core != nil {
			members = append(members, member.Incarnation)
		}
	}
	// Only a cold start may give an epoch to a shard of which no participant runs, since it draws the timeline.
	if len(members) < len(config.Replicas) || !m.HasNumberedNextVersion() || !slices.ContainsFunc(members,
		func(id clustermap.Incarnation) bool { return present.HasReplica(id) && !i.byIncarnation[id].isEnded }) {
		return config, false
	}
	i.random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	moveToFront := func(id clustermap.Incarnation) {
		if index := slices.Index(members, id); index >= 0 {
			members = slices.Insert(slices.Delete(members, index, index+1), 0, id)
		}
	}
	for range 2 {
		moveToFront(drawOne(i.random, present.Replicas[:]...))
	}
	if isReturning && earlierOwner != nil {
		moveToFront(earlierOwner.Incarnation)
	}
	spares := members[copy(config.Replicas[:], members):]
	if m.IsInSync && len(spares) > 0 {
		copy(config.Witnesses[:], spares[:1+min(len(spares)/3, 1)*2])
	}
	config.IsActive = i.drawChance(0.7)
	return config, true
}
