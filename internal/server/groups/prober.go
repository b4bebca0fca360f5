package groups

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// maxProbeCount bounds the memory of a node's probes. At most half of them wait for changes, so the rest end soon.
	maxProbeCount = 2 * MaxPartitionCount
	// probeWait is how long a probe waits for a change, and probeTimeout how long it may take in all.
	probeWait, probeTimeout = time.Second, 10 * time.Second
	// backlogRefreshInterval replaces refreshInterval while a group is behind, since a refresh may then load history.
	backlogRefreshInterval = time.Minute
	// Polls keep to a partition with a backlog for affinityFactor times as long as its first read took, and at most for
	// maxAffinity. So they use what the owners have loaded from the bucket, before other loads displace it.
	affinityFactor, maxAffinity = 20, 10 * time.Second
)

// Prober has what the polls on one node share. None of it is needed for correctness.
//
// A probe looks for one change of a partition, and refreshes the cursor if there is none. It belongs to no poll: all
// that need it at the time get its result, and it runs to its end if they leave.
type Prober struct {
	lifetime     context.Context
	slots        *semaphore.Weighted
	waitingCount atomic.Int64
	tasks        sync.WaitGroup
	// id is random, and names this node in claims. claims has the partitionKey of each claim of its polls.
	id     string
	claims sync.Map

	mutex sync.Mutex
	// subscribers has an entry for each running probe.
	subscribers map[probeKey][]chan<- probeResult
	// sweepTimes has the end of each group's last sweep, or the zero time during one.
	sweepTimes   map[string]time.Time
	affinityEnds map[partitionKey]time.Time
	// backlogTimes has each group's last page with a backlog, until a poll has found none.
	backlogTimes map[string]time.Time
	pruneTime    time.Time
}

type partitionKey struct {
	group string
	index int
}

type probeKey struct {
	partitionKey
	mayWait bool
}

type probeResult struct {
	index, stalledShardCount       int
	hasChange, hasMore, isTimedOut bool
	err                            error
}

// NewProber returns a Prober whose work ends with lifetime.
func NewProber(lifetime context.Context) *Prober {
	return &Prober{
		lifetime: lifetime, slots: semaphore.NewWeighted(maxProbeCount), id: rand.Text(),
		subscribers: map[probeKey][]chan<- probeResult{}, sweepTimes: map[string]time.Time{},
		affinityEnds: map[partitionKey]time.Time{}, backlogTimes: map[string]time.Time{},
	}
}

// newShared returns a handle without the authorization of g's request. A poll checks its own before it uses a probe.
func (g *Group) newShared() *Group {
	return &Group{
		cluster: g.cluster, prober: g.prober, name: g.name, account: g.account,
		authorize: func(*change.Filter) *record.Error { return nil },
	}
}

// subscribe has one result sent to results, which must have room for it, unless ctx ends first.
func (r *Prober) subscribe(ctx context.Context, g *Group, key probeKey, results chan<- probeResult) {
	if r.addSubscriber(key, results, false) || r.slots.Acquire(ctx, 1) != nil {
		return
	}
	if r.addSubscriber(key, results, true) {
		r.slots.Release(1)
		return
	}
	shared := g.newShared()
	r.tasks.Go(func() {
		defer r.slots.Release(1)
		var wait time.Duration
		if key.mayWait {
			defer r.waitingCount.Add(-1)
			if r.waitingCount.Add(1) <= maxProbeCount/2 {
				wait = probeWait
			}
		}
		result := r.runProbe(shared, key.index, wait, 0)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, subscriber := range r.subscribers[key] {
			subscriber <- result
		}
		delete(r.subscribers, key)
	})
}

// addSubscriber adds results if the probe is running, or if the caller will start it.
func (r *Prober) addSubscriber(key probeKey, results chan<- probeResult, willStart bool) (isRunning bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isRunning = r.subscribers[key]; isRunning || willStart {
		r.subscribers[key] = append(r.subscribers[key], results)
	}
	return isRunning
}

// runProbe skips a cursor that was issued after maxIssuedUs, unless that is 0.
func (r *Prober) runProbe(g *Group, index int, wait time.Duration, maxIssuedUs int64) probeResult {
	ctx, cancel := context.WithTimeout(r.lifetime, probeTimeout)
	defer cancel()
	var offer Offer
	p, err := g.readPartition(ctx, index)
	if err == nil && (maxIssuedUs == 0 || change.PeekCursor(p.Cursor).IssuedUs <= maxIssuedUs) {
		if offer.Page.HasMore, err = g.isClaimed(ctx, p); err == nil && !offer.Page.HasMore {
			// That a reply is large shows that it has a change, without the memory for it.
			gated := change.WithReplyGate(ctx, func() bool { return false })
			offer, err = g.readOffer(gated, p, g.cluster.ReadChanges, 1, wait)
		}
	}
	if errors.Is(err, client.ErrNotReserved) {
		return probeResult{index: index, hasChange: true}
	}
	return probeResult{
		index: index, hasChange: len(offer.Page.Changes) > 0, hasMore: offer.Page.HasMore,
		stalledShardCount: offer.Page.StalledShardCount,
		isTimedOut:        errors.Is(err, context.DeadlineExceeded), err: err,
	}
}

// maybeSweep refreshes a group's old cursors in the background, since a poll that finds page does not probe the other
// partitions.
func (r *Prober) maybeSweep(g *Group, page *client.ChangePage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.maybePrune()
	interval := refreshInterval
	if _, isBehind := r.backlogTimes[g.name]; isBehind {
		interval = backlogRefreshInterval
	}
	if last, exists := r.sweepTimes[g.name]; exists && (last.IsZero() || time.Since(last) < interval) ||
		!r.slots.TryAcquire(1) {
		return
	}
	r.sweepTimes[g.name] = time.Time{}
	shared, cursor := g.newShared(), change.PeekCursor(page.Cursor)
	r.tasks.Go(func() {
		defer r.slots.Release(1)
		for index := range cursor.PartitionCount {
			if index != cursor.Partition && r.lifetime.Err() == nil {
				r.runProbe(shared, index, 0, cursor.IssuedUs-interval.Microseconds())
			}
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.sweepTimes[shared.name] = time.Now()
	})
}

// maybePrune needs the mutex.
func (r *Prober) maybePrune() {
	if time.Since(r.pruneTime) < backlogRefreshInterval {
		return
	}
	r.pruneTime = time.Now()
	maps.DeleteFunc(r.sweepTimes, func(_ string, last time.Time) bool {
		return !last.IsZero() && time.Since(last) >= backlogRefreshInterval
	})
	maps.DeleteFunc(r.backlogTimes, func(_ string, last time.Time) bool {
		return time.Since(last) >= backlogRefreshInterval
	})
	maps.DeleteFunc(r.affinityEnds, func(_ partitionKey, end time.Time) bool { return end.Before(r.pruneTime) })
}

// selectPartitions returns those of indexes that a poll reads in turn, before it probes all at once. One suffices on a
// busy stream. But each probe of a group that is behind would load history, and displace what the next page needs.
func (r *Prober) selectPartitions(group string, indexes []int) []int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	for offset, index := range indexes {
		key := partitionKey{group, index}
		if now.Before(r.affinityEnds[key]) {
			indexes[0], indexes[offset] = index, indexes[0]
			break
		}
		delete(r.affinityEnds, key)
	}
	if _, isBehind := r.backlogTimes[group]; isBehind {
		return indexes
	}
	return indexes[:1]
}

func (r *Prober) endBacklog(group string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.backlogTimes, group)
}

// recordRead begins or ends an affinity, and never prolongs one.
func (r *Prober) recordRead(key partitionKey, hasBacklog bool, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !hasBacklog {
		delete(r.affinityEnds, key)
		return
	}
	r.backlogTimes[key.group] = time.Now()
	if _, exists := r.affinityEnds[key]; !exists {
		r.affinityEnds[key] = time.Now().Add(min(affinityFactor*duration, maxAffinity))
	}
}
