package rebuild

import (
	"context"
	"math"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/settings"
)

// recordHistoryGap includes the gap of an earlier rebuild, which the backup lacks if it began before that one's end.
func (j *Job) recordHistoryGap(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	damaged, err := j.Damaged.GetStatus(ctx)
	if err != nil {
		return err
	}
	start := j.gapStart
	if inherited := (settings.Values{}).Apply(damaged.Settings).HistoryGap; inherited != (settings.HistoryGap{}) {
		start.TimeUs = min(start.TimeUs, inherited.StartUs)
	}
	return client.Gateway{Client: j.Restored}.ExtendHistoryGap(ctx, start)
}

// findGapStart returns a time before the first write that the backup lacks. It is not exact after any failure, which
// costs only some history from before the backup.
func (j *Job) findGapStart(ctx context.Context) client.HistoryGapStart {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(j.Concurrency)
	timesUs, isStarted := make([]int64, j.shardCount), make([]bool, j.shardCount)
	for number, startedCount := 0, 0; startedCount < j.shardCount; number++ {
		account := strconv.Itoa(number)
		if id := j.selectShard(account); !isStarted[id] {
			isStarted[id], startedCount = true, startedCount+1
			workers.Go(func() (err error) {
				timesUs[id], err = j.findLastCompleteTime(ctx, account)
				return err
			})
		}
	}
	if workers.Wait() != nil {
		return client.HistoryGapStart{TimeUs: math.MaxInt64}
	}
	return client.HistoryGapStart{TimeUs: slices.Min(timesUs), IsExact: true}
}

// findLastCompleteTime takes any account of a shard.
func (j *Job) findLastCompleteTime(ctx context.Context, account string) (timeUs int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	shard, err := j.getShardHistory(ctx, account)
	if err != nil {
		return 0, err
	}
	index, err := shard.findKeptIndex(ctx, shard.backupEnd)
	if err != nil {
		return 0, err
	}
	next, err := (&logReader{job: j, shard: j.selectShard(account)}).readNextChange(ctx, index)
	if next == nil {
		return math.MaxInt64, err
	}
	return next.Time.UnixMicro() - 1, err
}
