package checker

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
)

// fault is one that someone else has injected. Exemptions follow from it and from the placement before it, never
// from the cluster's claim that a shard must wait.
type fault struct {
	Name  string    `json:"name"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// SilentNodes reached neither their peers nor the bucket. With LosesMemory, they never resumed.
	SilentNodes   []string `json:"silent_nodes"`
	LosesMemory   bool     `json:"loses_memory"`
	IsBucketDown  bool     `json:"bucket_down"`
	DamagedShards []int    `json:"damaged_shards"`
	// IsolatedNodes reached no peer at any time from Start to End.
	IsolatedNodes []string `json:"isolated_nodes"`
}

// decodeFaults returns the faults of a JSON array, in order of their start.
func decodeFaults(content []byte) (faults []fault, _ error) {
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&faults); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("decode the faults: %w", err)
	}
	for _, f := range faults {
		if f.Start.IsZero() || f.End.Before(f.Start) {
			return nil, fmt.Errorf("the fault %q needs a start and a later end", f.Name)
		}
	}
	slices.SortFunc(faults, func(a, b fault) int { return a.Start.Compare(b.Start) })
	return faults, nil
}

// placementSample is a shard's status from the time that it was first seen.
type placementSample struct {
	Time  time.Time
	Shard status.Shard
}

// placementLog has the samples of each shard in time order.
type placementLog map[int][]placementSample

func (l placementLog) addSample(shard status.Shard) {
	now := time.Now()
	if !reflect.DeepEqual(l.findBefore(shard.Shard, now), shard) {
		l[shard.Shard] = append(l[shard.Shard], placementSample{now, shard})
	}
}

func (l placementLog) findBefore(shard int, at time.Time) (found status.Shard) {
	for _, sample := range l[shard] {
		if sample.Time.Before(at) {
			found = sample.Shard
		}
	}
	return found
}

// selectWaiting returns the shards that may wait for the silent nodes of f, in a sorted list that is not nil.
func (l placementLog) selectWaiting(f fault) []int {
	waiting := []int{}
	for _, shard := range slices.Sorted(maps.Keys(l)) {
		if before := l.findBefore(shard, f.Start); before.Owner != "" && explainWait(before, f.SilentNodes) != "" {
			waiting = append(waiting, shard)
		}
	}
	return waiting
}

// addFaults grants what the guarantees permit after faults.
func (a *allowances) addFaults(faults []fault, placements placementLog) {
	a.faults = faults
	for _, f := range faults {
		waiting := placements.selectWaiting(f)
		a.outageExempt.add(f.Start, f.End, waiting)
		a.flushExempt.add(f.Start, f.End, waiting)
		if f.LosesMemory {
			a.losses.allowed.add(f.Start.Add(-guarantee.FlushDeadline), f.End, waiting)
		}
		if f.IsBucketDown {
			a.outageExempt.add(f.Start, f.End, nil)
			a.flushExempt.add(f.Start, f.End, nil)
		}
		if len(f.DamagedShards) > 0 {
			damaged := slices.Sorted(slices.Values(f.DamagedShards))
			a.outageExempt.add(f.Start, f.End, damaged)
			a.damage.add(f.Start, f.End.Add(guarantee.FailoverDeadline), damaged)
		}
	}
}
