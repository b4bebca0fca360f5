// Package workload sends conflicting operations to a few accounts at a time, by every route that
// reaches a cluster, and records their histories.
package workload

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
)

const (
	// operationsPerLane is the rate at one account, in operations a second.
	operationsPerLane = 30
	// A lane starts up to maxBurstSize operations at once, so that they overlap.
	maxBurstSize         = 3
	maxRate              = 10_000
	maxPendingOperations = 20_000
	ownerPollInterval    = time.Second
	// directTimeout lets a request wait in a paused node's socket until the node resumes.
	directTimeout = 30 * time.Second
)

// attemptTimeouts has a short entry to produce unknown outcomes even without a fault.
var attemptTimeouts = []time.Duration{
	500 * time.Microsecond, 300 * time.Millisecond, time.Second, time.Second, 3 * time.Second, 3 * time.Second,
	3 * time.Second, 3 * time.Second,
}

// Config describes a recording.
type Config struct {
	Routes     *Routes
	ShardCount int
	// Shards are those that get accounts.
	Shards []int
	// Rate is in operations a second.
	Rate float64
	Seed uint64
	// DirectAddresses maps node IDs to addresses that replace the advertised ones for direct requests.
	DirectAddresses map[string]string
	// OnAcknowledged, unless nil, is called concurrently, once for each acknowledged write.
	OnAcknowledged func(shard int, position record.Position, acknowledgedAt time.Time)
	// OnShardStatus is called on one goroutine, about once a second for each shard of the cluster. That includes
	// those outside Shards, since the caller's other load may write to them.
	OnShardStatus func(client.ShardStatus)
}

// Recorder is a running workload.
type Recorder struct {
	config     Config
	runID      string
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	slots      chan struct{}

	mutex    sync.Mutex
	sessions []*session
	// focus holds the shards that half of the lanes choose their accounts from.
	focus        []int
	focusVersion int
	// owners has the current and the previous owner of each shard.
	owners        [][2]string
	directClients map[string]*DirectClient
	// isDirectSuspended sends the direct share of the attempts through the Go client.
	isDirectSuspended bool
}

// Start begins a recording.
func Start(ctx context.Context, config Config) (*Recorder, error) {
	if isValid := config.Rate > 0 && config.Rate <= maxRate; !isValid {
		return nil, fmt.Errorf("the history rate is %v, expected more than 0 and at most %d", config.Rate, maxRate)
	}
	r := &Recorder{
		config: config, runID: strings.ToLower(cryptorand.Text()[:10]),
		slots:  make(chan struct{}, maxPendingOperations),
		owners: make([][2]string, config.ShardCount), directClients: map[string]*DirectClient{},
	}
	ctx, r.cancel = context.WithCancel(ctx)
	r.goroutines.Go(func() { r.followOwners(ctx) })
	for lane := range max(2, int(config.Rate/operationsPerLane)) {
		r.goroutines.Go(func() { r.runLane(ctx, lane) })
	}
	return r, nil
}

// Focus moves half of the load to the given shards, such as those that a fault is about to hit.
func (r *Recorder) Focus(shards []int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.focus = shards
	r.focusVersion++
}

// SetDirectSuspended stops or resumes the requests that go straight to a node.
func (r *Recorder) SetDirectSuspended(isSuspended bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDirectSuspended = isSuspended
}

// Stop ends the recording. Writes that are still pending have an unknown outcome.
func (r *Recorder) Stop() []*history.Account {
	r.cancel()
	r.goroutines.Wait()
	for _, direct := range r.directClients {
		direct.Close()
	}
	var accounts []*history.Account
	for _, s := range r.sessions {
		slices.SortFunc(s.account.Operations, func(a, b history.Operation) int {
			return a.Attempts[0].Call.Compare(b.Attempts[0].Call)
		})
		if len(s.account.Operations) > 0 {
			accounts = append(accounts, &s.account)
		}
	}
	return accounts
}

// runLane keeps one account busy at a time. It never waits for replies.
func (r *Recorder) runLane(ctx context.Context, lane int) {
	const meanBurstSize = (1 + maxBurstSize) / 2
	const meanPause = meanBurstSize * float64(time.Second) / operationsPerLane
	random := rand.New(rand.NewPCG(r.config.Seed, uint64(lane)))
	var current *session
	var focusVersion int
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Duration(random.ExpFloat64() * meanPause)):
		}
		r.mutex.Lock()
		focus := r.focus
		if lane%2 == 1 {
			focus = nil
		} else if focusVersion != r.focusVersion {
			current, focusVersion = nil, r.focusVersion
		}
		r.mutex.Unlock()
		for range 1 + random.IntN(maxBurstSize) {
			isWrite := random.IntN(2) == 0
			for current == nil || !current.reserveOperation(isWrite) {
				current = r.openSession(focus, random)
			}
			run := current.runRead
			if isWrite {
				run = current.runWrite
			}
			operationRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
			r.slots <- struct{}{}
			r.goroutines.Go(func() {
				run(ctx, operationRandom)
				<-r.slots
			})
		}
	}
}

func (r *Recorder) openSession(focus []int, random *rand.Rand) *session {
	shard := r.config.Shards[random.IntN(len(r.config.Shards))]
	if len(focus) > 0 {
		shard = focus[random.IntN(len(focus))]
	}
	name := FindAccount(fmt.Sprintf("%s%s.%x.", accountPrefix, r.runID, random.Uint64()), shard, r.config.ShardCount)
	s := &session{recorder: r, account: history.Account{Name: name, Shard: shard}}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sessions = append(r.sessions, s)
	return s
}

// FindAccount returns a name with the given prefix that belongs to shard.
func FindAccount(prefix string, shard, shardCount int) string {
	name := []byte(prefix)
	for suffix := int64(0); ; suffix++ {
		name = strconv.AppendInt(name[:len(prefix)], suffix, 36)
		if int(record.SelectShard(record.HashAccount(name), shardCount)) == shard {
			return string(name)
		}
	}
}

// NameDirectRoute returns the history.Attempt.Route of the requests that go straight to a node.
func NameDirectRoute(nodeID string) string { return "direct to " + nodeID }

// chooseRoute sends a fifth of the attempts straight to the shard's current or previous owner.
func (r *Recorder) chooseRoute(shard int, random *rand.Rand) Route {
	timeout := attemptTimeouts[random.IntN(len(attemptTimeouts))]
	switch choice := random.IntN(10); {
	case choice < 2:
		r.mutex.Lock()
		defer r.mutex.Unlock()
		node := cmp.Or(r.owners[shard][choice], r.owners[shard][0])
		if direct := r.directClients[node]; direct != nil && !r.isDirectSuspended {
			return Route{NameDirectRoute(node), direct, directTimeout}
		}
	case choice < 5:
		return r.config.Routes.Get(RouteHTTP, timeout)
	case choice < 7:
		return r.config.Routes.Get(RouteBridge, timeout)
	}
	return r.config.Routes.Get(RouteGo, timeout)
}

func (r *Recorder) followOwners(ctx context.Context) {
	for ctx.Err() == nil {
		pollCtx, cancel := context.WithTimeout(ctx, ownerPollInterval)
		r.updateOwners(pollCtx)
		<-pollCtx.Done()
		cancel()
	}
}

// updateOwners keeps the last known owners if the cluster does not answer.
func (r *Recorder) updateOwners(ctx context.Context) {
	cluster, _ := r.config.Routes.Go.GetStatus(ctx)
	shards, _ := r.config.Routes.Go.GetShards(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, node := range cluster.Nodes {
		if r.directClients[node.ID] == nil {
			address := cmp.Or(r.config.DirectAddresses[node.ID], node.Address)
			r.directClients[node.ID] = NewDirectClient(address, r.config.Routes.options)
		}
	}
	if len(shards) != len(r.owners) {
		return
	}
	for index, shard := range shards {
		r.config.OnShardStatus(shard)
		if owners := &r.owners[index]; shard.Owner != "" && shard.Owner != owners[0] {
			*owners = [2]string{shard.Owner, owners[0]}
		}
	}
}
