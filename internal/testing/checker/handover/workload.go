package handover

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	counterCollection, counterKey, rowCollection = "counters", "writes", "rows"
	// A client with one cluster's endpoints gets probeTimeout, so that a dead cluster delays no account for long.
	probeTimeout    = 200 * time.Millisecond
	followerTimeout = 5 * time.Second
	retryDelay      = 20 * time.Millisecond
	// maxWriteDuration ends the retries before the request ID expires.
	maxWriteDuration = record.RequestIDLifetime - 2*followerTimeout
	readConcurrency  = 32
)

// Store is a client in any language.
type Store interface {
	Apply(ctx context.Context, write client.Write) (client.WriteResult, error)
	Get(ctx context.Context, account, collection, key string) (client.Record, error)
}

// Config describes a workload.
type Config struct {
	Clients map[Route]*client.Client
	// Bridge, unless nil, makes half of the attempts of RouteBoth.
	Bridge       Store
	AccountCount int
	// Rate is that of all accounts' writes in a second, as far as each has only one pending.
	Rate       float64
	ValueBytes int
	Seed       uint64
	// IsLossless lets each account repeat its last write to the source once it has written to the new primary.
	IsLossless bool
}

// Start runs a sequential client for each account, until stop lets each finish its write.
func Start(ctx context.Context, config Config) (stop func() []*Account) {
	running, cancel := context.WithCancel(ctx)
	accounts := make([]*Account, config.AccountCount)
	var writers sync.WaitGroup
	for index := range accounts {
		accounts[index] = &Account{Name: fmt.Sprint("handover.", index)}
		random := rand.New(rand.NewPCG(config.Seed, uint64(index)))
		w := &writer{Config: config, account: accounts[index], random: random}
		writers.Go(func() {
			meanInterval := float64(config.AccountCount) * float64(time.Second) / config.Rate
			for isSettled := true; isSettled && running.Err() == nil; {
				nextTime := time.Now().Add(time.Duration(w.random.ExpFloat64() * meanInterval))
				isSettled = w.runWrite(ctx)
				time.Sleep(time.Until(nextTime))
			}
		})
	}
	return func() []*Account {
		cancel()
		writers.Wait()
		return accounts
	}
}

type writer struct {
	Config
	account *Account
	random  *rand.Rand
	// sourceWrite, unless nil, is the last that the source has acknowledged. It has the number sourceNumber.
	sourceWrite  *client.Write
	sourceNumber int
}

func (w *writer) drawRoute() Route {
	return []Route{RouteSource, RouteSource, RouteStandby, RouteBoth, RouteBoth}[w.random.IntN(5)]
}

// runWrite reports whether the outcome is known, which the account's next write needs.
func (w *writer) runWrite(ctx context.Context) (isSettled bool) {
	value := fmt.Appendf(nil, "%-*d", w.ValueBytes, len(w.account.Writes))
	request := client.Write{Account: w.account.Name, ID: client.NewRequestID(), Operations: []client.Operation{
		{Collection: counterCollection, Key: counterKey, Add: &client.Addition{Delta: 1}},
		{Collection: rowCollection, Value: value, Append: true},
	}}
	w.account.Writes = append(w.account.Writes, Write{})
	write := &w.account.Writes[len(w.account.Writes)-1]
	// Some writes are abandoned after a refusal. Some are repeated after their success, as if the reply were lost.
	mayAbandon, successCount := w.random.IntN(10) == 0, 1+w.random.IntN(2)
	for start, route := time.Now(), w.drawRoute(); successCount > 0; route = RouteBoth {
		if ctx.Err() != nil || time.Since(start) > maxWriteDuration {
			return false
		}
		attempt := w.sendWrite(ctx, route, request)
		write.Attempts = append(write.Attempts, attempt)
		if attempt.Code == record.CodeOK {
			successCount--
		} else if mayAbandon && len(write.listSuccesses()) == 0 && !slices.ContainsFunc(write.Attempts, isAmbiguous) {
			return true
		}
		if successCount > 0 && (attempt.Code == record.CodeOK || route == RouteBoth) {
			time.Sleep(retryDelay)
		}
	}
	if !write.Attempts[len(write.Attempts)-1].IsOnStandby {
		w.sourceWrite, w.sourceNumber = &request, len(w.account.Writes)-1
	} else if w.sourceWrite != nil && w.IsLossless {
		earlier := &w.account.Writes[w.sourceNumber]
		earlier.Attempts, w.sourceWrite = append(earlier.Attempts, w.sendWrite(ctx, RouteBoth, *w.sourceWrite)), nil
	}
	if w.random.IntN(2) == 0 {
		write.Read = new(w.runAttempt(ctx, w.drawRoute(), func(ctx context.Context, c Store) (int64, string, error) {
			sum, err := readCounter(ctx, c, w.account.Name)
			return sum, "", err
		}))
	}
	return true
}

func (w *writer) sendWrite(ctx context.Context, route Route, request client.Write) Attempt {
	return w.runAttempt(ctx, route, func(ctx context.Context, c Store) (int64, string, error) {
		result, err := c.Apply(ctx, request)
		if err != nil {
			return 0, "", err
		}
		return result.Results[0].Sum, result.Results[1].Key, nil
	})
}

func (w *writer) runAttempt(
	ctx context.Context, route Route, call func(context.Context, Store) (sum int64, key string, _ error),
) Attempt {
	timeout, store := probeTimeout, Store(w.Clients[route])
	if route == RouteBoth {
		if timeout = followerTimeout; w.Bridge != nil && w.random.IntN(2) == 0 {
			store = w.Bridge
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	attempt := Attempt{Route: route, Start: time.Now()}
	var err error
	attempt.Sum, attempt.Key, err = call(ctx, store)
	if attempt.End = time.Now(); err != nil {
		attempt.Code = record.ConvertError(err).Code
	}
	attempt.IsOnStandby = w.Clients[route].GetClusterID() == w.Clients[RouteStandby].GetClusterID()
	return attempt
}

func readCounter(ctx context.Context, c Store, account string) (int64, error) {
	found, err := c.Get(ctx, account, counterCollection, counterKey)
	if errors.Is(err, client.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(found.Value), 10, 64)
}

// ReadAccounts sets Counter and Rows of each account from the new primary.
func ReadAccounts(ctx context.Context, primary *client.Client, accounts []*Account) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readConcurrency)
	for _, account := range accounts {
		reads.Go(func() (err error) {
			account.Rows = nil
			for row, err := range primary.Records(ctx, account.Name, rowCollection, client.ListOptions{}) {
				if err != nil {
					return err
				}
				number, err := strconv.Atoi(strings.TrimSpace(string(row.Value)))
				if err != nil {
					return fmt.Errorf("account %s, row %s: %w", account.Name, row.Key, err)
				}
				account.Rows = append(account.Rows, Row{row.Key, number})
			}
			account.Counter, err = readCounter(ctx, primary, account.Name)
			return err
		})
	}
	return reads.Wait()
}
