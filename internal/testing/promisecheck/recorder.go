package main

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench/httpclient"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
)

const pollInterval = time.Second

// RecordOptions describes the load of one process.
type RecordOptions struct {
	Partition      int           `help:"This process's partition of the shards, from 0."`
	PartitionCount int           `default:"1" help:"Number of recording processes."`
	Duration       time.Duration `default:"1m" help:"Length of the recording."`
	Interval       time.Duration `default:"400ms" help:"Pause between two writes to a shard."`
	ProbeCount     int           `default:"16" help:"Number of accounts to delete, and of accounts to roll back."`
	DeleteAfter    time.Duration `default:"10s" help:"Time from writing those accounts until their deletion."`
	RollBackAfter  time.Duration `default:"20s" help:"Time from writing the others until their rollback."`
}

// recorder fills a recording.
type recorder struct {
	*recording
	cluster *client.Client
	// mutex guards Comparisons and Erasures. Every other field has one writer.
	mutex sync.Mutex
}

func recordLoad(ctx context.Context, connection client.Options, options RecordOptions) (*recording, error) {
	if options.PartitionCount < 1 || options.Interval <= 0 {
		return nil, fmt.Errorf("--partition-count is %d and --interval is %v, expected positive values", options.PartitionCount, options.Interval)
	}
	cluster, err := client.New(connection)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	httpClient, err := httpclient.New(connection)
	if err != nil {
		return nil, err
	}
	defer httpClient.Close()
	r := &recorder{cluster: cluster}
	if r.recording, err = beginRecording(ctx, cluster, options); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, options.Duration)
	defer cancel()
	var tasks sync.WaitGroup
	routes := map[string]workload.BasicStore{workload.RouteGo: cluster, workload.RouteHTTP: httpClient}
	for _, account := range r.Accounts {
		tasks.Go(func() { (&accountClient{accountHistory: account, routes: routes}).runSteps(ctx, options.Interval) })
	}
	for _, account := range r.Accounts[:min(max(options.ProbeCount, 0), len(r.Accounts))] {
		tasks.Go(func() { r.probeErasure(ctx, account.Shard, options.DeleteAfter) })
		tasks.Go(func() { r.probeRollback(ctx, account.Shard, options.RollBackAfter) })
	}
	tasks.Go(func() { r.followChanges(ctx) })
	tasks.Go(func() { r.followPlacements(ctx) })
	<-ctx.Done()
	r.End = time.Now()
	tasks.Wait()
	return r.recording, nil
}

func beginRecording(ctx context.Context, cluster *client.Client, options RecordOptions) (*recording, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	shards, err := cluster.GetShards(ctx)
	if err != nil {
		return nil, err
	}
	page, err := cluster.ReadChanges(ctx, client.ChangeOptions{Partition: options.Partition, PartitionCount: options.PartitionCount})
	if err != nil {
		return nil, err
	}
	r := &recording{ShardCount: len(shards), Cursor: page.Cursor, Placements: map[int][]placement{}}
	for shard := options.Partition; shard < r.ShardCount; shard += options.PartitionCount {
		r.Accounts = append(r.Accounts, &accountHistory{Name: r.drawAccountName(shard), Shard: shard})
	}
	r.Start = time.Now()
	return r, nil
}

func (r *recording) drawAccountName(shard int) string {
	return workload.FindAccount("did:web:promise."+cryptorand.Text()[:12]+".", shard, r.ShardCount)
}

func (r *recorder) addComparison(p promise, subject string, actual, expected any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Comparisons = append(r.Comparisons, comparison{p, subject, fmt.Sprint(actual), fmt.Sprint(expected)})
}

// newPageConsumer returns a function that stores a page's cursor together with its changes.
func (r *recording) newPageConsumer() func(client.ChangePage) {
	accountsByName, accountsByShard := map[string]*accountHistory{}, map[int]*accountHistory{}
	for _, account := range r.Accounts {
		accountsByName[account.Name], accountsByShard[account.Shard] = account, account
	}
	return func(page client.ChangePage) {
		for _, change := range page.Changes {
			if account := accountsByName[change.Account]; account != nil {
				account.Emitted = append(account.Emitted, parseChange(&change))
			} else if account := accountsByShard[change.Shard]; account != nil && change.Kind == client.ChangeLoss {
				account.EmittedLosses = append(account.EmittedLosses, change.Revision)
			}
		}
		r.Cursor = page.Cursor
	}
}

// followChanges discards some pages, like a consumer that crashes before it stores its cursor.
func (r *recorder) followChanges(ctx context.Context) {
	consumePage := r.newPageConsumer()
	for ctx.Err() == nil {
		page, err := r.cluster.ReadChanges(ctx, client.ChangeOptions{Cursor: r.Cursor, Limit: client.MaxChangeLimit, Wait: pollInterval})
		switch {
		case errors.Is(err, client.ErrCursorExpired), errors.Is(err, client.ErrInvalidArgument):
			r.addComparison(promiseChanges, "error of the live consumer", err, nil)
			return
		case err != nil:
			sleepFor(ctx, pollInterval)
		case rand.IntN(16) > 0:
			consumePage(page)
		}
	}
}

func (r *recorder) followPlacements(ctx context.Context) {
	for delay := time.Duration(0); sleepFor(ctx, delay); delay = pollInterval {
		callContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		shards, _ := r.cluster.GetShards(callContext) // The previous sample stays in force.
		cancel()
		for _, account := range r.Accounts {
			samples := r.Placements[account.Shard]
			if account.Shard < len(shards) && (len(samples) == 0 || !reflect.DeepEqual(samples[len(samples)-1].ShardStatus, shards[account.Shard])) {
				r.Placements[account.Shard] = append(samples, placement{time.Now(), shards[account.Shard]})
			}
		}
	}
}
