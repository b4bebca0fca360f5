package computed

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/sequential"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

const (
	maxAccountCount   = 12
	clientsPerAccount = 2
	batchInterval     = 200 * time.Millisecond
	attemptTimeout    = 2 * time.Second
	// shortTimeout produces unknown outcomes even without a fault.
	shortTimeout    = time.Millisecond
	maxAttemptCount = 4
	// repeatWindow is the number of a client's recent batches from which one is sent again, possibly after a failover.
	repeatWindow = 50
)

// store is what each public interface offers.
type store interface {
	Apply(ctx context.Context, write client.Write) (client.WriteResult, error)
	ReadAtomic(ctx context.Context, reads []client.Read) []client.ReadResult
	WaitForAccount(ctx context.Context, account string, after client.Revision, maxWait time.Duration) (
		client.Revision, error)
}

func drawRoute(routes *workload.Routes) workload.Route {
	names := []string{workload.RouteGo, workload.RouteBridge, workload.RouteHTTP}
	return routes.Get(names[rand.IntN(len(names))], attemptTimeout)
}

// Start runs the clients of a few of the shards, until stop.
func Start(ctx context.Context, routes *workload.Routes, shardCount int, shards []int) (stop func() []*Account) {
	ctx, cancel := context.WithCancel(ctx)
	var accounts []*Account
	var clients sync.WaitGroup
	for _, index := range rand.Perm(len(shards))[:min(len(shards), maxAccountCount)] {
		prefix, mutex := sequential.FormatProbeName(cryptorand.Text()[:12]+"."), new(sync.Mutex)
		account := &Account{Name: workload.FindAccount(prefix, shards[index], shardCount), Shard: shards[index]}
		accounts = append(accounts, account)
		for range clientsPerAccount {
			clients.Go(func() { account.runClient(ctx, routes, mutex) })
		}
		clients.Go(func() { account.runReader(ctx, routes) })
		clients.Go(func() {
			account.Expiry.runClient(ctx, routes, workload.FindAccount(prefix+"e.", account.Shard, shardCount))
		})
	}
	return func() []*Account {
		cancel()
		clients.Wait()
		return accounts
	}
}

// runClient shares only a.Batches with other clients, under mutex.
func (a *Account) runClient(ctx context.Context, routes *workload.Routes, mutex *sync.Mutex) {
	var repeats []func() record.Code
	for testcluster.SleepFor(ctx, rand.N(2*batchInterval)) {
		batch := &Batch{
			StockDelta: rand.Int64N(5) - 2, Flag: rand.N(flagActionCount), IfAccountExists: rand.IntN(2) == 0,
		}
		mutex.Lock()
		write := batch.buildWrite(a.Name, len(a.Batches), client.NewRequestID())
		a.Batches = append(a.Batches, batch)
		mutex.Unlock()
		send := func() record.Code { return batch.sendAttempt(ctx, routes, write) }
		for attemptCount := 1; send() == record.CodeOutcomeUnknown && attemptCount < maxAttemptCount; {
			attemptCount++
		}
		repeats = append(repeats[max(len(repeats)+1-repeatWindow, 0):], send)
		if rand.IntN(4) == 0 {
			repeats[rand.IntN(len(repeats))]()
		}
	}
}

func (b *Batch) sendAttempt(ctx context.Context, routes *workload.Routes, write client.Write) record.Code {
	route := drawRoute(routes)
	if rand.IntN(16) == 0 {
		route.Timeout = shortTimeout
	}
	var result client.WriteResult
	attempt := route.RecordAttempt(ctx, func(ctx context.Context) (_ client.Revision, err error) {
		result, err = route.Store.(store).Apply(ctx, write)
		return result.Revision, err
	})
	b.Attempts = append(b.Attempts, Attempt{attempt, result.Results})
	return attempt.Code
}
