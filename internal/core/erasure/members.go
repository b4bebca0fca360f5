package erasure

import (
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Each process puts its watermark in its report, and owners ask the process that gets the reports.

const (
	// watermarksPerLifetime sets their interval: 15 s at the default erasure delay.
	watermarksPerLifetime = 12
	watermarkQueryTimeout = 2 * time.Second
)

// members is the exchange of watermarks.
type members struct {
	// received has the last watermark of each member that has reported to this process.
	received map[clustermap.Incarnation]*watermark
	// recipient got the last watermark of this process, and the next is due at dueAt.
	recipient clustermap.Incarnation
	dueAt     time.Duration
	// queries wait for the controller's reply, in the order of their IDs.
	queries     []watermarkQuery
	lastQueryID uint64
}

type watermarkQuery struct {
	*query
	id       uint64
	deadline time.Duration
}

// TakeWatermark returns the watermark for a report to recipient, or nil if none is due.
func (c *Checker) TakeWatermark(recipient clustermap.Incarnation) []byte {
	m, now := &c.members, c.Executor.Now()
	if c.current.ClusterVersion < clusterversion.V5 || recipient == m.recipient && now < m.dueAt ||
		c.Host.MayStoreAnswers(c.Permits.GetSettlingTime()) {
		return nil
	}
	m.recipient, m.dueAt = recipient, now+c.Permits.lifetime/watermarksPerLifetime
	taken := watermark{expiryMs: c.Permits.held.expiryMs}
	for index, cacheErasedIndex := range c.Engine.ListCacheErasedIndexes(len(c.current.Shards)) {
		shard := record.ShardID(index)
		taken.addMark(
			shardMark{shard, c.Stream.GetLowestPosition(shard), c.Host.FindLowestUnflushed(shard), cacheErasedIndex})
	}
	c.members.received[c.Self] = &taken
	return taken.encode()
}

// RecordWatermark takes the result of sender's TakeWatermark.
func (c *Checker) RecordWatermark(sender clustermap.Incarnation, encoded []byte) error {
	if len(encoded) == 0 || c.current.FindMember(sender) == nil {
		return nil
	}
	received, err := decodeWatermark(encoded)
	if err == nil {
		c.members.received[sender] = received
	}
	return err
}

func (c *Checker) forgetWatermarks() {
	maps.DeleteFunc(c.members.received, func(member clustermap.Incarnation, _ *watermark) bool {
		return member != c.Self && c.current.GetState(member) == clustermap.Dead
	})
}

// findHolder returns the one of processes that holds the most of shard through deletion, and what it holds.
func (c *Checker) findHolder(
	processes []clustermap.Incarnation, shard record.ShardID, deletion record.Position, nowMs int64,
) (holder clustermap.Incarnation, held holding) {
	for _, process := range processes {
		if found := c.members.received[process].findHolding(shard, deletion, nowMs); found > held {
			holder, held = process, found
		}
	}
	return holder, held
}

// checkWatermarks asks about the members that are up in the map of q. The listings cover all others in that map.
func (c *Checker) checkWatermarks(q *query) {
	var up []clustermap.Incarnation
	for _, member := range q.checkedMap.Members {
		if member.State == clustermap.Up {
			up = append(up, member.Incarnation)
		}
	}
	m, controller, nowMs := &c.members, c.members.recipient, c.Permits.config.GetBucketTimeMs()
	switch {
	case controller == c.Self:
		holder, held := c.findHolder(up, q.shard, q.deletion, nowMs)
		c.completeWatermarkQuery(q, holder, held)
		return
	case controller == 0 || len(m.queries) == maxWaitingQueryCount:
		q.refuse("its owner cannot ask the controller about the other nodes")
		return
	}
	m.lastQueryID++
	m.queries = append(m.queries, watermarkQuery{q, m.lastQueryID, c.Executor.Now() + watermarkQueryTimeout})
	c.Send(controller, wire.FrameWatermarkQuery, func(dst []byte) []byte {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, m.lastQueryID), uint64(q.shard))
		dst = codec.AppendUvarint(record.AppendPosition(dst, q.deletion), uint64(nowMs))
		dst = codec.AppendUvarint(dst, uint64(len(up)))
		for _, process := range up {
			dst = codec.AppendUint64(dst, uint64(process))
		}
		return dst
	})
}

// HandleWatermarkQuery processes a wire.FrameWatermarkQuery.
func (c *Checker) HandleWatermarkQuery(from clustermap.Incarnation, payload []byte) error {
	d := codec.NewDecoder(payload)
	id, shard, deletion, nowMs := d.ReadUvarint(), d.ReadUvarint(), record.ReadPosition(&d), d.ReadUvarint()
	var processes []clustermap.Incarnation
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		processes = append(processes, clustermap.Incarnation(d.ReadUint64()))
	}
	if err := d.Finish(); err != nil {
		return err
	}
	holder, held := c.findHolder(processes, record.ShardID(shard), deletion, int64(nowMs))
	c.Send(from, wire.FrameWatermarkReply, func(dst []byte) []byte {
		return append(codec.AppendUint64(codec.AppendUvarint(dst, id), uint64(holder)), byte(held))
	})
	return nil
}

// HandleWatermarkReply processes a wire.FrameWatermarkReply.
func (c *Checker) HandleWatermarkReply(payload []byte) error {
	d, m := codec.NewDecoder(payload), &c.members
	id, holder, held := d.ReadUvarint(), clustermap.Incarnation(d.ReadUint64()), holding(d.ReadUint8())
	if held >= holdingCount {
		d.Fail()
	}
	if err := d.Finish(); err != nil {
		return err
	}
	if index := slices.IndexFunc(m.queries, func(q watermarkQuery) bool { return q.id == id }); index >= 0 {
		q := m.queries[index].query
		m.queries = slices.Delete(m.queries, index, index+1)
		c.completeWatermarkQuery(q, holder, held)
	}
	return nil
}

func (c *Checker) completeWatermarkQuery(q *query, holder clustermap.Incarnation, held holding) {
	switch held {
	case holdsNothing:
		c.enqueueInventory(q)
	case holdsUnknown:
		q.refuse(describeProcess(q.checkedMap, holder) + " " + holdingDescriptions[held])
	default:
		c.replyPending(q, describeProcess(q.checkedMap, holder)+" "+holdingDescriptions[held])
	}
}

func describeProcess(m *clustermap.Map, process clustermap.Incarnation) string {
	if member := m.FindMember(process); member != nil {
		return "node " + member.ID
	}
	return "process " + process.String()
}

// Tick ends the queries that the controller has not answered in time.
func (c *Checker) Tick() {
	for m := &c.members; len(m.queries) > 0 && c.Executor.Now() >= m.queries[0].deadline; {
		m.queries[0].refuse("the controller has not answered about the other nodes")
		m.queries = slices.Delete(m.queries, 0, 1)
	}
}
