package changelog

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// indexRange is the log indexes after start, through end.
type indexRange struct{ start, end uint64 }

// HasReachedEpoch reports whether the log has reached limit.Epoch by limit.Index. Of the entries that have left
// memory, only retained writes count. It never blocks, and isLoading is as in Page.
func (s *Shard) HasReachedEpoch(limit record.Position, demand *Demand) (hasReached, isLoading bool, _ *record.Error) {
	state := s.store.GetState()
	if state.Failure != nil {
		return false, false, state.Failure
	}
	for _, entries := range s.listEntriesInMemory() {
		if offset := limit.Index - entries[0].Position().Index; offset < uint64(len(entries)) {
			return entries[offset].Position().Epoch >= limit.Epoch, false, nil
		}
	}
	if !state.HasOwnManifest {
		return false, true, state.Corruption
	}
	retained := &state.Manifest.History
	for number := min(retained.FindIndex(limit.Index), len(retained.Intervals)-1); number >= 0; number-- {
		// A table has no entry of a later epoch than its own.
		mayHaveEpoch := func(info *table.Info) bool { return info.ID.Epoch >= limit.Epoch }
		if tables := slices.Concat(retained.Intervals[number].Runs...); !slices.ContainsFunc(tables, mayHaveEpoch) {
			continue
		}
		starts, isLoading, failure := s.listEpochStarts(retained, number, demand)
		if isLoading || failure != nil {
			return false, isLoading, failure
		}
		for _, start := range slices.Backward(starts) {
			if start.Index <= limit.Index || start.Epoch < limit.Epoch {
				return start.Epoch >= limit.Epoch, false, nil
			}
		}
	}
	return false, false, nil
}

// listEpochStarts returns the first write of each epoch in an interval. The result is kept, so that a search
// makes progress even if the node has memory for only one interval.
func (s *Shard) listEpochStarts(
	retained *manifest.History, number int, demand *Demand,
) (starts []record.Position, isLoading bool, _ *record.Error) {
	indexes := indexRange{retained.StartIndex, retained.Intervals[number].EndIndex}
	if number > 0 {
		indexes.start = retained.Intervals[number-1].EndIndex
	}
	if starts, isKnown := s.epochStarts[indexes]; isKnown {
		return starts, false, nil
	}
	loaded := s.requestInterval(&retained.Intervals[number])
	if loaded.state != intervalLoaded {
		demand.addInterval(loaded)
		return nil, loaded.failure == nil, loaded.failure
	}
	for _, entry := range loaded.entries {
		if len(starts) == 0 || starts[len(starts)-1].Epoch != entry.Position().Epoch {
			starts = append(starts, entry.Position())
		}
	}
	if s.epochStarts == nil {
		s.epochStarts = map[indexRange][]record.Position{}
	}
	s.epochStarts[indexes], loaded.isConsumed = starts, true
	return starts, false, nil
}
