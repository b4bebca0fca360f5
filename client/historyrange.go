package client

import (
	"context"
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
)

// partitionID identifies evenly spaced shards.
type partitionID struct {
	first, last record.ShardID
	shardCount  int
}

// commonRange is a result of readCommonRange, which also serves the calls that were waiting at startTime.
type commonRange struct {
	record.HistoryRange
	partition partitionID
	startTime time.Time
}

// readCommonRange merges the ranges of the shards of a partition, as far as they answer.
func (c *Client) readCommonRange(ctx context.Context, shards []change.Position) record.HistoryRange {
	callTime, readerCount := time.Now(), int64(min(len(shards), maxRangeQueryCount))
	if c.rangeQuerySlots.Acquire(ctx, readerCount) != nil {
		return record.HistoryRange{}
	}
	defer c.rangeQuerySlots.Release(readerCount)
	partition := partitionID{shards[0].Shard, shards[len(shards)-1].Shard, len(shards)}
	if last := c.lastRange.Load(); last != nil && last.partition == partition && last.startTime.After(callTime) {
		return last.HistoryRange
	}
	result := &commonRange{partition: partition, startTime: time.Now()}
	readContext, cancel := context.WithCancel(ctx)
	ranges := make(chan record.HistoryRange, len(shards))
	var readers sync.WaitGroup
	var takenCount atomic.Int64
	for range readerCount {
		readers.Go(func() {
			for count := takenCount.Add(1); count <= int64(len(shards)); count = takenCount.Add(1) {
				retained, _ := c.readHistoryRange(readContext, shards[count-1].Shard)
				ranges <- retained
			}
		})
	}
	result.HistoryRange = mergeRanges(ranges, len(shards))
	cancel()
	readers.Wait()
	if ctx.Err() == nil && time.Now().Before(getDeadline(ctx)) {
		c.lastRange.Store(result)
	}
	return result.HistoryRange
}

func mergeRanges(ranges <-chan record.HistoryRange, count int) (common record.HistoryRange) {
	var timeout <-chan time.Time
	for range count {
		select {
		case next := <-ranges:
			common, timeout = common.Merge(next), time.After(rangeStragglerTimeout)
		case <-timeout:
			return common
		}
	}
	return common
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
