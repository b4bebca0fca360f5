package checker

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
)

const (
	minReadProbeInterval = 500 * time.Millisecond
	// maxReadProbeRate bounds the probes of all shards together, in reads a second.
	maxReadProbeRate = 200
	// probeCollection and probeKey name the record of a probe account.
	probeCollection, probeKey = "qshard.probe", "probe"
)

// readOutage is the time that one probe took to be answered.
type readOutage struct {
	Kind     history.Kind
	Interval shardInterval
}

// startReadProbes sends each kind of read to each of shards in turn, and repeats a read until it is answered.
// The recorded workload visits too few shards at a time to notice an outage of one.
func startReadProbes(ctx context.Context, c *client.Client, shardCount int, shards []int) (stop func() []readOutage) {
	ctx, cancel := context.WithCancel(ctx)
	accounts, outages := findProbeAccounts(shardCount), make([][]readOutage, len(shards))
	interval := max(minReadProbeInterval, time.Duration(len(shards))*time.Second/maxReadProbeRate)
	sleep := func(duration time.Duration) bool {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
		return ctx.Err() == nil
	}
	var probes sync.WaitGroup
	for index, shard := range shards {
		probes.Go(func() {
			sleep(interval * time.Duration(index) / time.Duration(len(shards)))
			for count := 0; sleep(interval); count++ {
				kind := history.KindGet + history.Kind(count%(len(readKindNames)-int(history.KindGet)))
				start := time.Now()
				for !isAnswer(sendRead(ctx, c, kind, accounts[shard])) && ctx.Err() == nil {
					sleep(minReadProbeInterval)
				}
				if end := time.Now(); end.Sub(start) >= minKeptOutage {
					outages[index] = append(outages[index], readOutage{kind, shardInterval{shard, start, end}})
				}
			}
		})
	}
	return func() []readOutage {
		cancel()
		probes.Wait()
		return slices.Concat(outages...)
	}
}

// isAnswer includes data_corrupt, which the checks of the recorded histories permit only for a damaged shard.
func isAnswer(err error) bool {
	return err == nil || errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDataCorrupt)
}

func sendRead(ctx context.Context, c *client.Client, kind history.Kind, account string) (err error) {
	switch kind {
	case history.KindGet:
		_, err = c.Get(ctx, account, probeCollection, probeKey)
	case history.KindList:
		_, err = c.List(ctx, account, probeCollection, client.ListOptions{})
	case history.KindExport:
		for _, recordErr := range c.Export(ctx, account) {
			err = errors.Join(err, recordErr)
		}
	default:
		_, err = c.GetAccountRevision(ctx, account)
	}
	return err
}
