package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// rangeStragglerTimeout after the last reply, a check of a time goes on without the shards that have not answered.
	rangeStragglerTimeout = time.Second
	// maxRangeQueryCount bounds the pending queries of all checks. Each takes about 6 KiB.
	maxRangeQueryCount = 4096
	// rangeProbeCount is how many queries a check keeps pending, without slots, while no shard answers.
	rangeProbeCount = 8
	// rangeProbeTimeout is how long it waits for those before it queries all shards again.
	rangeProbeTimeout = 10 * time.Second
)

// partitionID identifies evenly spaced shards.
type partitionID struct {
	clusterID   string
	first, last record.ShardID
	shardCount  int
}

// commonRange is a result of queryPartition, which also serves the calls that were waiting at startTime.
type commonRange struct {
	record.HistoryRange
	partition partitionID
	startTime time.Time
	hasReply  bool
}

// readCommonRange merges the ranges of the shards of a partition, as far as they answer. It waits for a first reply
// until ctx ends, but mostly without slots, so that a stalled partition does not block the checks of others.
func (c *Client) readCommonRange(ctx context.Context, shards []change.Position) record.HistoryRange {
	firstReplyTimeout := rangeStragglerTimeout
	for ctx.Err() == nil {
		if result := c.queryPartition(ctx, shards, firstReplyTimeout); result.hasReply {
			return result.HistoryRange
		}
		sample := make([]change.Position, min(len(shards), rangeProbeCount))
		for index, shardIndex := range rand.Perm(len(shards))[:len(sample)] {
			sample[index] = shards[shardIndex]
		}
		if _, hasReply := c.queryRanges(ctx, sample, rangeProbeTimeout); hasReply {
			// The link may be slow.
			firstReplyTimeout = rangeProbeTimeout
		}
	}
	return record.HistoryRange{}
}

// queryPartition is queryRanges with a slot for each pending query.
func (c *Client) queryPartition(
	ctx context.Context, shards []change.Position, firstReplyTimeout time.Duration,
) commonRange {
	callTime, slotCount := time.Now(), int64(min(len(shards), maxRangeQueryCount))
	if c.rangeQuerySlots.Acquire(ctx, slotCount) != nil {
		return commonRange{}
	}
	defer c.rangeQuerySlots.Release(slotCount)
	partition := partitionID{getBoundCluster(ctx), shards[0].Shard, shards[len(shards)-1].Shard, len(shards)}
	if last := c.lastRange.Load(); last != nil && last.partition == partition && last.startTime.After(callTime) {
		return *last
	}
	result := commonRange{partition: partition, startTime: time.Now()}
	result.HistoryRange, result.hasReply = c.queryRanges(ctx, shards, firstReplyTimeout)
	if ctx.Err() == nil && time.Now().Before(getDeadline(ctx)) {
		c.lastRange.Store(&result)
	}
	return result
}

func (c *Client) queryRanges(
	ctx context.Context, shards []change.Position, firstReplyTimeout time.Duration,
) (common record.HistoryRange, hasReply bool) {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ranges := make(chan record.HistoryRange, len(shards))
	var takenCount atomic.Int64
	for range min(len(shards), maxRangeQueryCount) {
		readers.Go(func() {
			for count := takenCount.Add(1); count <= int64(len(shards)); count = takenCount.Add(1) {
				retained, _ := c.readHistoryRange(ctx, shards[count-1].Shard)
				ranges <- retained
			}
		})
	}
	timeout := time.After(firstReplyTimeout)
	for range shards {
		select {
		case next := <-ranges:
			common, hasReply, timeout = common.Merge(next), true, time.After(rangeStragglerTimeout)
		case <-timeout:
			return common, hasReply
		}
	}
	return common, hasReply
}

// readHistoryRange returns the zero range with any error. An owner of cluster version 2 does not know the query.
func (c *Client) readHistoryRange(ctx context.Context, shard record.ShardID) (record.HistoryRange, error) {
	k, err := newQueryCall(&record.Query{Kind: record.QueryHistoryRange, Shard: shard}, getDeadline(ctx))
	if err != nil {
		return record.HistoryRange{}, err
	}
	body, err := c.execute(ctx, k, nil)
	if err != nil {
		return record.HistoryRange{}, err
	}
	retained, err := record.ParseHistoryRange(body)
	if err != nil {
		return record.HistoryRange{}, newMalformedReplyError(err)
	}
	return retained, nil
}
