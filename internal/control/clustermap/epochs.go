package clustermap

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// epochsPerSecond is above the rate at which a shard uses epochs, since each takes an update of the map.
const epochsPerSecond = 2

// EpochOrigin is the time from which epochs follow the clock, where no map has a later one.
var EpochOrigin = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// CountEpochs returns a bound on the epochs that a shard can have used between start and end.
func CountEpochs(start, end time.Time) int64 {
	return max(end.Sub(start).Milliseconds(), 0) * epochsPerSecond / 1000
}

// GetMaxEpoch returns the highest epoch of any shard.
func (m *Map) GetMaxEpoch() (maxEpoch record.Epoch) {
	for index := range m.Shards {
		maxEpoch = max(maxEpoch, m.Shards[index].Current().Epoch)
	}
	return maxEpoch
}
