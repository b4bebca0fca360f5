package checker

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// minKeptOutage bounds the outages kept for the final check to one a second for each shard.
const minKeptOutage = time.Second

// shardInterval is a period in which something was overdue on a shard.
type shardInterval struct {
	Shard      int
	Start, End time.Time
}

func (i shardInterval) getDuration() time.Duration { return i.End.Sub(i.Start) }

// window measures the background writes that complete while it is open.
type window struct {
	// shards is sorted. Nil is all shards.
	shards  []int
	latency *bench.Histogram
	// outages has the longest time that each shard kept a write waiting or failing.
	outages             map[int]time.Duration
	failureCount        int
	firstFailure        bench.WriteOutcome
	lastAcknowledgement time.Time
}

// getLongestOutage ignores the shards in excluded.
func (w *window) getLongestOutage(excluded []int) time.Duration {
	outages := maps.Clone(w.outages)
	for _, shard := range excluded {
		delete(outages, shard)
	}
	return slices.Max(append(slices.Collect(maps.Values(outages)), 0))
}

// observer follows the availability of every shard. It is safe for concurrent use.
type observer struct {
	mutex   sync.Mutex
	windows []*window
	// outages has, for each shard, the longest outage that began in each second.
	outages map[[2]int64]shardInterval
}

func (o *observer) observeWrite(outcome bench.WriteOutcome) {
	interval := shardInterval{outcome.Shard, outcome.Scheduled, outcome.Completed}
	duration := interval.getDuration()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if key := [2]int64{int64(outcome.Shard), outcome.Scheduled.Unix()}; duration >= minKeptOutage &&
		duration > o.outages[key].getDuration() {
		o.outages[key] = interval
	}
	for _, w := range o.windows {
		if _, hasShard := slices.BinarySearch(w.shards, outcome.Shard); w.shards != nil && !hasShard {
			continue
		}
		w.outages[outcome.Shard] = max(w.outages[outcome.Shard], duration)
		if outcome.Err == nil {
			w.lastAcknowledgement = outcome.Completed
		}
		if outcome.IsProbe {
			continue
		}
		w.latency.Record(duration, outcome.Err != nil)
		if outcome.Err != nil {
			w.failureCount++
			if w.failureCount == 1 {
				w.firstFailure = outcome
			}
		}
	}
}

// openWindow returns the function that closes the window and yields it.
func (o *observer) openWindow(shards []int) (closeWindow func() *window) {
	w := &window{shards: shards, latency: bench.NewHistogram(), outages: map[int]time.Duration{}}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.windows = append(o.windows, w)
	return func() *window {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.windows = slices.DeleteFunc(o.windows, func(other *window) bool { return other == w })
		return w
	}
}

// findLongest returns the interval with the longest part outside exempt, and that part's length.
func findLongest(
	intervals iter.Seq[shardInterval], exempt *exemptions,
) (longest shardInterval, duration time.Duration) {
	for interval := range intervals {
		if interval.getDuration() <= duration {
			continue
		}
		if part := exempt.measureLongestPart(interval.Shard, interval.Start, interval.End); part > duration {
			longest, duration = interval, part
		}
	}
	return longest, duration
}

func (i shardInterval) String() string {
	return fmt.Sprintf("shard %d, for %v from %s",
		i.Shard, verdict.RoundDuration(i.getDuration()), i.Start.UTC().Format("15:04:05.000"))
}
