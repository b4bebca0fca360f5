package checker

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
)

// exemption is a period in which the design does not make a promise for some shards.
type exemption struct {
	// shards is sorted. Nil is all shards.
	shards []int
	// end is zero while the period lasts.
	start, end time.Time
}

func (e *exemption) overlaps(shard int, start, end time.Time) bool {
	_, hasShard := slices.BinarySearch(e.shards, shard)
	return (e.shards == nil || hasShard) && !e.start.After(end) && (e.end.IsZero() || !e.end.Before(start))
}

// exemptions holds the periods for one promise. It is safe for concurrent use.
type exemptions struct {
	mutex   sync.Mutex
	periods []*exemption
	// stalls is nil without Config.DiscountsStalls.
	stalls *stallLog
}

// add grants a period that has ended.
func (x *exemptions) add(start, end time.Time, shards []int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.periods = append(x.periods, &exemption{shards, start, end})
}

// begin opens a period, possibly in the past, and returns the function that ends it.
func (x *exemptions) begin(start time.Time, shards []int) (end func()) {
	period := &exemption{shards: shards, start: start}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.periods = append(x.periods, period)
	return func() {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		period.end = time.Now()
	}
}

func (x *exemptions) overlaps(shard int, start, end time.Time) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.ContainsFunc(x.periods, func(period *exemption) bool { return period.overlaps(shard, start, end) })
}

// measureLongestPart returns the longest part of an interval that no period covers, less its stalls.
func (x *exemptions) measureLongestPart(shard int, start, end time.Time) time.Duration {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	slices.SortFunc(x.periods, func(a, b *exemption) int { return a.start.Compare(b.start) })
	var longest time.Duration
	for _, period := range x.periods {
		if !period.overlaps(shard, start, end) {
			continue
		}
		longest = max(longest, x.stalls.measureRunningTime(start, period.start))
		if period.end.IsZero() {
			return longest
		}
		start = period.end
	}
	return max(longest, x.stalls.measureRunningTime(start, end))
}

// allowances is what the injected faults permit. A scenario fills it as it runs, and an audit from a list of faults.
type allowances struct {
	outageExempt, flushExempt exemptions
	// damage holds the periods in which a shard may answer data_corrupt.
	damage exemptions
	losses lossPolicy
	// faults is empty in a scenario.
	faults []fault
}

func (a *allowances) isDamaged(shard int, at time.Time) bool { return a.damage.overlaps(shard, at, at) }

// lossPolicy decides which missing writes lie outside the durability promise. Both must hold: the
// injected faults destroyed every holder of the write before its flush was due, and the cluster
// itself reported the loss.
type lossPolicy struct {
	allowed exemptions
	reports []status.LossReport
}

func (p *lossPolicy) permitsLoss(shard int, position record.Position, scheduled time.Time) bool {
	return p.allowed.overlaps(shard, scheduled, scheduled) && p.isReported(shard, position)
}

func (p *lossPolicy) isReported(shard int, position record.Position) bool {
	return slices.ContainsFunc(p.reports, func(report status.LossReport) bool {
		last, err := record.ParsePosition(report.LastRevision)
		return err == nil && report.Shard == shard && position.IsAfter(last) && uint32(position.Epoch) < report.Epoch
	})
}

// describeLoss returns which attempts on shard may depend on a permitted, reported loss.
func (p *lossPolicy) describeLoss(shard int) history.Loss {
	isReportedAfter := func(start time.Time) bool {
		return slices.ContainsFunc(p.reports, func(report status.LossReport) bool {
			return report.Shard == shard && report.Time.After(start)
		})
	}
	return history.Loss{
		IsLost: func(attempt history.Attempt) bool {
			return p.allowed.overlaps(shard, attempt.Call, attempt.Return) && p.isReported(shard, attempt.Revision)
		},
		PrecedesRecovery: func(attempt history.Attempt) bool {
			return p.allowed.overlaps(shard, attempt.Call, attempt.Return) && isReportedAfter(attempt.Call)
		},
	}
}

// checkHistory checks account, and if that fails in a way that a loss can cause, checks it again
// without the results that a permitted loss affects.
func (p *lossPolicy) checkHistory(account *history.Account) (hasLoss bool, err error) {
	// A lost write takes its request ID with it, so its retry may differ too.
	err = account.Check(searchTimeout)
	isSearchFailure := errors.Is(err, history.ErrNotLinearizable) || errors.Is(err, history.ErrUndecided)
	if !isSearchFailure && !errors.Is(err, history.ErrRetryDiffers) {
		return false, err
	}
	err = account.ExcludeLoss(p.describeLoss(account.Shard)).Check(searchTimeout)
	return err == nil, err
}

// exemptShards suspends the availability and flush bounds of the shards, or of all for nil.
func (h *harness) exemptShards(start time.Time, shards []int) (end func()) {
	endOutage, endFlush := h.outageExempt.begin(start, shards), h.flushExempt.begin(start, shards)
	return func() {
		endOutage()
		endFlush()
	}
}
