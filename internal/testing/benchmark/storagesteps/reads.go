package storagesteps

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/client"
)

const (
	coldReadRate = 200
	listLimit    = 10
	// roundLatency replaces the stand-in's random GET latency, so that a read's latency counts its rounds.
	roundLatency = 400 * time.Millisecond
)

func (r *runner) readRecord(ctx context.Context, account string, recordIndex int) error {
	stored, err := r.Client.Get(ctx, account, collection, getKey(recordIndex))
	if err != nil {
		return err
	}
	return r.checkValue(account, stored)
}

func (r *runner) listNewestRecords(ctx context.Context, account string) error {
	page, err := r.Client.List(ctx, account, collection, client.ListOptions{Limit: listLimit, Reverse: true})
	if err != nil {
		return err
	}
	if expectedCount := min(listLimit, r.Records); len(page.Records) != expectedCount {
		return fmt.Errorf("account %s lists %d records, expected %d", account, len(page.Records), expectedCount)
	}
	for index, stored := range page.Records {
		stored.Key = getKey(r.Records - 1 - index)
		if err := r.checkValue(account, stored); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) measureReads(ctx context.Context) error {
	const cachedAccountCount, cachedReadRate = 100, 5000
	readCold := func(ctx context.Context, _ int) error {
		return r.readRecord(ctx, getAccount(rand.N(r.Accounts)), rand.N(r.Records))
	}
	listCold := func(ctx context.Context, _ int) error {
		return r.listNewestRecords(ctx, getAccount(rand.N(r.Accounts)))
	}
	readCached := func(ctx context.Context, index int) error {
		return r.readRecord(ctx, getAccount(index%cachedAccountCount), 0)
	}
	listCached := func(ctx context.Context, index int) error {
		return r.listNewestRecords(ctx, getAccount(index%cachedAccountCount))
	}
	err := errors.Join(
		r.reportCalls(ctx, "cold point read", sampleCount, coldReadRate, readCold),
		r.reportCalls(ctx, "cold list", sampleCount, coldReadRate, listCold),
		r.reportCalls(ctx, "loading the cache", cachedAccountCount, coldReadRate, listCached),
		r.reportCalls(ctx, "loading the cache", cachedAccountCount, coldReadRate, readCached),
		r.reportCalls(ctx, "cached point read", 10*sampleCount, cachedReadRate, readCached),
		r.reportCalls(ctx, "cached list", 10*sampleCount, cachedReadRate, listCached))
	r.fixGetLatency()
	defer r.HealLinksAndBucket()
	return errors.Join(err,
		r.reportRounds(ctx, "cold point read", sampleCount/2, coldReadRate, readCold),
		r.reportRounds(ctx, "cold list", sampleCount/2, coldReadRate, listCold))
}

func (r *runner) reportRounds(
	ctx context.Context, name string, count, rate int, call func(context.Context, int) error,
) error {
	results, err := runCalls(ctx, count, rate, call)
	if err == nil {
		r.LogEvent("%s: calls by rounds of GETs: %v", name, countRounds(results))
	}
	return err
}

func countRounds(results latencies) map[int]int {
	counts := map[int]int{}
	for _, latency := range results {
		counts[int(latency/roundLatency)]++
	}
	return counts
}

// measureTakeoverReads reads each shard of a killed node once, as soon as a write shows that it serves.
func (r *runner) measureTakeoverReads(ctx context.Context) error {
	const nodeIndex = 1
	accounts, err := r.listOwnedAccounts(ctx, nodeIndex)
	if err != nil {
		return err
	}
	r.fixGetLatency()
	r.SignalNodes(syscall.SIGKILL, nodeIndex)
	results := make(latencies, len(accounts))
	_, err = runCalls(ctx, len(accounts), unpaced, func(ctx context.Context, index int) error {
		if err := r.writeProbe(ctx, accounts[index]); err != nil {
			return err
		}
		startedAt := time.Now()
		defer func() { results[index] = time.Since(startedAt) }()
		if index < len(accounts)/2 {
			return r.readRecord(ctx, accounts[index], rand.N(r.Records))
		}
		return r.listNewestRecords(ctx, accounts[index])
	})
	if err != nil {
		return err
	}
	r.LogEvent("first point read: calls by rounds of GETs: %v", countRounds(results[:len(accounts)/2]))
	r.LogEvent("first list: calls by rounds of GETs: %v", countRounds(results[len(accounts)/2:]))
	r.HealLinksAndBucket()
	r.RestartNodes(nodeIndex)
	r.WaitUntilReady()
	return nil
}

// measureFailoverReads kills the owner of the first account, and lists the newest records of that
// account's shard in each of the next seconds.
func (r *runner) measureFailoverReads(ctx context.Context) error {
	const rate, secondCount = 100, 8
	shard := r.getShard(getAccount(0))
	var accounts []string
	for len(accounts) < rate*secondCount {
		if account := getAccount(rand.N(r.Accounts)); r.getShard(account) == shard {
			accounts = append(accounts, account)
		}
	}
	owner := r.FindNodes(r.GetShards()[shard].Owner)
	r.SignalNodes(syscall.SIGKILL, owner...)
	var writeErr error
	var writer sync.WaitGroup
	writer.Go(func() {
		writeErr = r.reportCalls(ctx, "write after SIGKILL", 1, unpaced, func(ctx context.Context, _ int) error {
			return r.writeProbe(ctx, accounts[0])
		})
	})
	results := make(latencies, len(accounts))
	_, err := runCalls(ctx, len(accounts), rate, func(ctx context.Context, index int) error {
		defer func(startedAt time.Time) { results[index] = time.Since(startedAt) }(time.Now())
		return r.listNewestRecords(ctx, accounts[index])
	})
	writer.Wait()
	for second := range secondCount {
		r.LogEvent("lists in second %d: %v",
			second+1, latencies(slices.Sorted(slices.Values(results[second*rate:][:rate]))))
	}
	r.RestartNodes(owner...)
	r.WaitUntilSettled()
	return errors.Join(err, writeErr)
}
