package health

import (
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	// These bound a report, which is sent several times a second.
	maxReportedFailureCount = 64
	maxFailureMessageBytes  = 400

	callWindow = 5 * time.Second
)

// SetFailures stores a node's failures in its report. If there are too many, it keeps those of the
// whole node, and then those that name an object.
func SetFailures(report *nodereport.Health, failures []status.Failure) {
	for _, failure := range failures {
		if failure.RefusesWrites && failure.Shard != status.NoShard {
			report.ReadOnlyShards = append(report.ReadOnlyShards, record.ShardID(failure.Shard))
		}
	}
	getRank := func(failure status.Failure) int {
		return slices.Index([]bool{failure.Shard == status.NoShard, failure.Object != "", true}, true)
	}
	slices.SortStableFunc(failures, func(a, b status.Failure) int { return getRank(a) - getRank(b) })
	report.Failures, report.FailureCount = failures[:min(len(failures), maxReportedFailureCount)], len(failures)
	for index := range report.Failures {
		if message := &report.Failures[index].Message; len(*message) > maxFailureMessageBytes {
			*message = strings.ToValidUTF8((*message)[:maxFailureMessageBytes], "") + "..."
		}
	}
}

// CallWindow turns cumulative counts of calls into those of the last seconds.
type CallWindow struct {
	// samples has the totals at intervals of a second, the oldest first.
	samples       [callWindow / time.Second]nodereport.Calls
	lastSampledAt time.Duration
}

// GetRecent must be called about once a second or more.
func (w *CallWindow) GetRecent(totals nodereport.Calls, now time.Duration) nodereport.Calls {
	for w.lastSampledAt = max(w.lastSampledAt,
		now-callWindow); now-w.lastSampledAt >= time.Second; w.lastSampledAt += time.Second {
		w.samples[copy(w.samples[:], w.samples[1:])] = totals
	}
	oldest := &w.samples[0]
	return nodereport.Calls{
		WriteCount: totals.WriteCount - oldest.WriteCount, ReadCount: totals.ReadCount - oldest.ReadCount,
		FailedWriteCount: totals.FailedWriteCount - oldest.FailedWriteCount,
		FailedReadCount:  totals.FailedReadCount - oldest.FailedReadCount,
		ReadAttemptCount: totals.ReadAttemptCount - oldest.ReadAttemptCount,
		ColdReadCount:    totals.ColdReadCount - oldest.ColdReadCount,
		BufferFullCount:  totals.BufferFullCount - oldest.BufferFullCount,
	}
}
