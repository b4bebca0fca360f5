package bench

import (
	"context"
	"fmt"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
)

// ConsumerConfig describes consumers of the change stream, which measure the writes of another process.
type ConsumerConfig struct {
	Client client.Options
	// Each of ConsumerCount consumers reads everything, in PartitionCount parallel parts.
	ConsumerCount, PartitionCount int
	// With Since, the consumers catch up from that time to the present, for at most Duration.
	// Otherwise they follow the stream for Duration.
	Since    time.Time
	Duration time.Duration
}

// ConsumerReport is the result of RunConsumers. The counts are those of one consumer, on average.
type ConsumerReport struct {
	ChangeCount      int64   `json:"changes"`
	ChangesPerSecond float64 `json:"changes_per_s"`
	// Delay runs from a change's commit time to its arrival, so it includes any difference of the clocks.
	Delay Latency `json:"delay_ms"`
}

func (r ConsumerReport) String() string {
	return fmt.Sprintf("changes  %.0f/s: %d for each consumer\ndelay    %v", r.ChangesPerSecond, r.ChangeCount, r.Delay)
}

// RunConsumers fails if a change repeats or is out of order.
func RunConsumers(ctx context.Context, config ConsumerConfig) (ConsumerReport, error) {
	timed, cancel := context.WithTimeout(ctx, config.Duration)
	defer cancel()
	group, groupContext := errgroup.WithContext(timed)
	var mutex sync.Mutex
	delays, startTime := NewHistogram(), time.Now()
	for index := range config.ConsumerCount * config.PartitionCount {
		group.Go(func() error {
			own := NewHistogram()
			err := config.consumePartition(groupContext, index%config.PartitionCount, own)
			mutex.Lock()
			defer mutex.Unlock()
			delays.Merge(own)
			return err
		})
	}
	err := group.Wait()
	count := delays.countSuccesses() / int64(config.ConsumerCount)
	return ConsumerReport{count, computeRate(float64(count), time.Since(startTime)), delays.Summarize()}, err
}

func (c *ConsumerConfig) readPages(
	ctx context.Context, cluster *client.Client, partition int,
) iter.Seq2[client.ChangePage, error] {
	options := client.ChangeOptions{
		Since: c.Since, Partition: partition, PartitionCount: c.PartitionCount, Limit: client.MaxChangeLimit,
	}
	if c.Since.IsZero() {
		return cluster.FollowChanges(ctx, options)
	}
	return cluster.CatchUpChanges(ctx, options, c.Duration)
}

func (c *ConsumerConfig) consumePartition(ctx context.Context, partition int, delays *Histogram) error {
	cluster, err := client.New(c.Client)
	if err != nil {
		return err
	}
	defer cluster.Close()
	lastRevisions, hasPage := map[int]client.Revision{}, false
	for page, err := range c.readPages(ctx, cluster, partition) {
		if err != nil && (ctx.Err() == nil || !hasPage) {
			return err
		}
		hasPage = true
		now := time.Now()
		for _, change := range page.Changes {
			if change.Kind != client.ChangeLoss && change.Revision <= lastRevisions[change.Shard] {
				return fmt.Errorf("revision %s of shard %d arrived after %s",
					change.Revision, change.Shard, lastRevisions[change.Shard])
			}
			lastRevisions[change.Shard] = change.Revision
			delays.Record(max(now.Sub(change.Time), 0), false)
		}
	}
	return nil
}
