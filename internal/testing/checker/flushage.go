package checker

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	// storedRunLifetime exceeds the time for which a retry can return an old revision.
	storedRunLifetime = 2 * record.RequestIDLifetime
	// commitVisibilityDelay covers the time between an object's commit time and its file's rename.
	commitVisibilityDelay = 200 * time.Millisecond
)

type acknowledgement struct {
	position record.Position
	time     time.Time
}

// storedRun is a range of one epoch's entries in a segment.
type storedRun struct {
	first, last record.Position
	commitTime  time.Time
}

// streamPrefix tracks the gap-free prefix of a stream.
type streamPrefix struct {
	next logstream.Sequence
	// completeTime is when the last of the slots before next was committed.
	completeTime time.Time
	beyondGap    map[logstream.Sequence]storedSegment
}

// flushMonitor measures the age of unflushed data as the bucket sees it: from a write's
// acknowledgement until a segment that holds it and all earlier ones of that stream are committed.
// A recovery ignores segments beyond a gap.
type flushMonitor struct {
	scanner segmentScanner

	mutex   sync.Mutex
	pending map[int][]acknowledgement

	// Only the goroutine that scans uses the rest.
	streams map[clustermap.Incarnation]*streamPrefix
	runs    map[int][]storedRun
	ages    *bench.Histogram
	// slowest has, for each shard, the oldest write that was acknowledged in each second.
	slowest map[[2]int64]shardInterval
}

func newFlushMonitor(directory, trashDirectory string) *flushMonitor {
	m := &flushMonitor{
		pending: map[int][]acknowledgement{},
		streams: map[clustermap.Incarnation]*streamPrefix{}, runs: map[int][]storedRun{},
		ages: bench.NewHistogram(), slowest: map[[2]int64]shardInterval{},
	}
	m.scanner = segmentScanner{directory: directory, trashDirectory: trashDirectory, onSegment: m.addSegment}
	return m
}

func (m *flushMonitor) recordAcknowledgement(shard int, position record.Position, acknowledgedAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pending[shard] = append(m.pending[shard], acknowledgement{position, acknowledgedAt})
}

// scanBucket reads the new segments and settles the writes that they hold.
func (m *flushMonitor) scanBucket() error {
	// Every object committed before horizon is in a listing, so the first that holds a write is too.
	horizon := time.Now().Add(-commitVisibilityDelay)
	if err := m.scanner.scanSegments(); err != nil {
		return err
	}
	for shard, runs := range m.runs {
		m.settleShard(shard, horizon)
		m.runs[shard] = slices.DeleteFunc(runs, func(run storedRun) bool {
			return horizon.Sub(run.commitTime) > storedRunLifetime
		})
	}
	return nil
}

// addSegment accepts a stream's segments in any order. A late copy of a deleted one adds nothing.
func (m *flushMonitor) addSegment(segment storedSegment) {
	prefix := m.streams[segment.Stream]
	if prefix == nil {
		prefix = &streamPrefix{beyondGap: map[logstream.Sequence]storedSegment{}}
		m.streams[segment.Stream] = prefix
	}
	if segment.Sequence >= prefix.next {
		prefix.beyondGap[segment.Sequence] = segment
	}
	for {
		segment, isStored := prefix.beyondGap[prefix.next]
		if !isStored {
			return
		}
		delete(prefix.beyondGap, prefix.next)
		prefix.next++
		if segment.CommitTime.After(prefix.completeTime) {
			prefix.completeTime = segment.CommitTime
		}
		for _, r := range segment.Ranges {
			m.runs[r.Shard] = append(m.runs[r.Shard], storedRun{r.First, r.Last, prefix.completeTime})
		}
	}
}

func (m *flushMonitor) settleShard(shard int, horizon time.Time) {
	m.mutex.Lock()
	pending := slices.Clone(m.pending[shard])
	m.mutex.Unlock()
	examinedCount := len(pending)
	pending = slices.DeleteFunc(pending, func(write acknowledgement) bool {
		flushTime := horizon
		for _, run := range m.runs[shard] {
			if !run.first.IsAfter(write.position) && !write.position.IsAfter(run.last) &&
				run.commitTime.Before(flushTime) {
				flushTime = run.commitTime
			}
		}
		if flushTime.Equal(horizon) {
			return false
		}
		interval := shardInterval{shard, write.time, flushTime}
		m.ages.Record(interval.getDuration(), false)
		// Keeping only ages near the limit bounds the memory of a long run.
		if key := [2]int64{int64(shard), write.time.Unix()}; interval.getDuration() > max(guarantee.FlushDeadline/2,
			m.slowest[key].getDuration()) {
			m.slowest[key] = interval
		}
		return true
	})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pending[shard] = append(pending, m.pending[shard][examinedCount:]...)
}

// listUnflushed returns, by shard, the writes that no scan has found and that must not be lost.
func (m *flushMonitor) listUnflushed(losses *lossPolicy) map[int][]acknowledgement {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	unflushed := map[int][]acknowledgement{}
	for shard, writes := range m.pending {
		for _, write := range writes {
			if !losses.permitsLoss(shard, write.position, write.time) {
				unflushed[shard] = append(unflushed[shard], write)
			}
		}
	}
	return unflushed
}

// checkAges requires that scans and acknowledgements have ended.
func (m *flushMonitor) checkAges(r *verdict.Reporter, exempt *exemptions, losses *lossPolicy) {
	ages := m.ages.Summarize()
	r.AddMeasurement("unflushed age", "%v, of %d writes", ages, ages.Count)
	if slowest, age := findLongest(maps.Values(m.slowest), exempt); age > guarantee.FlushDeadline {
		r.AddViolation(verdict.Timing, "a write stayed unflushed for %v outside any exemption, the limit is %v: %v",
			verdict.RoundDuration(age), guarantee.FlushDeadline, slowest)
	}
	for shard, writes := range m.listUnflushed(losses) {
		for _, write := range writes {
			r.AddViolation(verdict.Safety,
				"no gap-free prefix of a stream holds revision %v of shard %d, acknowledged at %s",
				write.position, shard, write.time.UTC().Format(time.StampMilli))
		}
	}
}
