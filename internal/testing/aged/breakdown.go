package aged

import (
	"io"
	"maps"
	"math"
	"slices"
	"time"
)

// The stages of a call. stageRest is what neither the generator nor the owner measures: the client's batching, the
// network in both directions, the wait in the owner's socket, and the delivery of the reply.
const (
	stageSendDelay = iota
	stageQueued
	stageTables
	stageReplication
	stageRest
	stageCount
)

// classesPerDoubling makes the latencies of a class differ by under a tenth.
const classesPerDoubling = 8

// stageSums describes the calls of one latency class.
type stageSums struct {
	Count        float64             `json:"count"`
	Microseconds [stageCount]float64 `json:"us"`
}

func (s *stageSums) add(other *stageSums, weight float64) {
	s.Count += weight * other.Count
	for stage, sum := range other.Microseconds {
		s.Microseconds[stage] += weight * sum
	}
}

// breakdown sums the stages of calls by their latency class. So it tells what the slowest calls have waited for,
// which the percentiles of each stage do not. The zero value is empty.
type breakdown map[int]*stageSums

func (b *breakdown) getClass(class int) *stageSums {
	if (*b)[class] == nil {
		if *b == nil {
			*b = breakdown{}
		}
		(*b)[class] = new(stageSums)
	}
	return (*b)[class]
}

func (b *breakdown) record(s *sample) {
	durations := [stageCount]time.Duration{
		stageSendDelay: s.sendDelay, stageQueued: s.queueWait, stageTables: s.bucketWait,
		stageReplication: s.replicationWait,
		stageRest:        s.latency - s.sendDelay - s.queueWait - s.bucketWait - s.replicationWait,
	}
	sums := b.getClass(int(classesPerDoubling * math.Log2(float64(max(s.latency.Microseconds(), 1)))))
	sums.Count++
	for stage, duration := range durations {
		sums.Microseconds[stage] += float64(duration.Microseconds())
	}
}

func (b *breakdown) add(other breakdown) {
	for class, sums := range other {
		b.getClass(class).add(sums, 1)
	}
}

// sumRange returns the calls between two quantiles of the latency.
func (b *breakdown) sumRange(fromQuantile, toQuantile float64) (total stageSums) {
	var callCount, rank float64
	for _, sums := range *b {
		callCount += sums.Count
	}
	for _, class := range slices.Sorted(maps.Keys(*b)) {
		sums := (*b)[class]
		if overlap := min(rank+sums.Count, toQuantile*callCount) - max(rank, fromQuantile*callCount); overlap > 0 {
			total.add(sums, overlap/sums.Count)
		}
		rank += sums.Count
	}
	return total
}

const breakdownHeader = "  mean ms of                   total  send delay    queued    tables replicating      rest"

func (b *breakdown) printRows(w io.Writer, calls string) {
	for _, row := range []struct {
		name     string
		from, to float64
	}{{"median", 0.45, 0.55}, {"p98 to p99", 0.98, 0.99}, {"slowest 1%", 0.99, 1}} {
		sums := b.sumRange(row.from, row.to)
		if sums.Count == 0 {
			continue
		}
		var totalMs float64
		var ms [stageCount]float64
		for stage, sum := range sums.Microseconds {
			ms[stage] = sum / sums.Count / 1000
			totalMs += ms[stage]
		}
		printLine(w, "  %-24s %9.2f %11.2f %9.2f %9.2f %11.2f %9.2f", calls+", "+row.name, totalMs,
			ms[stageSendDelay], ms[stageQueued], ms[stageTables], ms[stageReplication], ms[stageRest])
	}
}
