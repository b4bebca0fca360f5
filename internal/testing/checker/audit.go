package checker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	searchTimeout        = time.Minute
	finalReadConcurrency = 256
	maxSavedHistories    = 10
	// A quick audit reads back one of quickStride background writes.
	quickStride = 20
)

// auditor compares a recording with itself and with what a cluster now holds.
type auditor struct {
	*verdict.Reporter
	cluster *client.Client
	*allowances
	maxOutage, erasureDeadline time.Duration
	isQuick                    bool
	// storedLog has the recorded segments, or is nil.
	storedLog *flushMonitor
	// directory receives the histories that fail.
	directory  string
	savedCount atomic.Int64
}

func (a *auditor) audit(ctx context.Context, recording *Recording) {
	a.AddMeasurement("loss reports", "%d", len(a.losses.reports))
	a.checkRoutes(recording.Accounts, recording.Routes)
	a.checkRefusals(recording)
	a.checkBackgroundOutages(recording)
	a.checkReadOutages(recording)
	summary := summarizeHistories(recording.Accounts)
	a.completeHistories(ctx, recording.Accounts)
	// The searches, the background and the replay take the longest, so they run concurrently with the rest.
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		lossCount := a.checkHistories(recording.Accounts)
		a.AddMeasurement("histories", "%s; %d accounts hit by a reported loss", summary, lossCount)
	})
	tasks.Go(func() { a.auditBackground(ctx, recording) })
	tasks.Go(func() { a.auditComputed(ctx, recording.Computed) })
	if recording.Group != nil {
		tasks.Go(func() { a.auditGroup(ctx, recording.Group) })
	}
	if recording.Changes != nil {
		if !a.isQuick {
			compareReplay := a.startReplay(ctx, recording)
			defer compareReplay()
		}
		a.auditChanges(ctx, recording)
	}
	if err := recording.Sequential.Audit(ctx, a.Reporter, a.cluster); err != nil {
		a.AddViolation(verdict.Safety, "the final exports failed: %v", err)
		return
	}
	a.checkSequential(recording)
	if a.storedLog != nil {
		a.checkFlushes(recording.Sequential)
	}
}

// listLossReports returns all that were made since the recording began.
func (a *auditor) listLossReports(ctx context.Context, recording *Recording) []status.LossReport {
	ctx, cancel := context.WithTimeout(ctx, testcluster.RecoveryTimeout)
	defer cancel()
	cluster, err := a.cluster.GetStatus(ctx)
	if err != nil {
		a.AddViolation(verdict.Safety, "the loss reports are unknown: %v", err)
	}
	return recording.addLossReports(cluster.LossReports)
}

func (a *auditor) auditBackground(ctx context.Context, recording *Recording) {
	var lossCount int64
	checkMismatch := func(mismatch bench.Mismatch, phase string) {
		shard := bench.SelectShard(mismatch.Account, recording.ShardCount)
		switch {
		case mismatch.IsMissing && a.losses.permitsLoss(shard, mismatch.Position, mismatch.Scheduled):
			lossCount++
		case mismatch.Code != record.CodeDataCorrupt || !a.isDamaged(shard, mismatch.Scheduled):
			a.AddViolation(verdict.Safety, "wrong answer "+phase+": shard %d, scheduled at %s: %v",
				shard, mismatch.Scheduled.UTC().Format(time.StampMilli), mismatch)
		}
	}
	for _, mismatch := range recording.Mismatches {
		checkMismatch(mismatch, "under load")
	}
	lossCount = 0
	ledger, agedWrites := &recording.Ledger, &recording.AgedWrites
	if a.isQuick {
		agedWrites.Entries = sampleWrites(agedWrites.Entries)
		for index, chunk := range ledger.Chunks {
			ledger.Chunks[index] = sampleWrites(chunk)
		}
	}
	onMismatch := func(mismatch bench.Mismatch) { checkMismatch(mismatch, "in the audit") }
	counts := ledger.ReadBack(ctx, a.cluster, testcluster.RecoveryTimeout, onMismatch)
	if len(agedWrites.Entries) > 0 {
		counts = agedWrites.ReadBack(ctx, a.cluster, testcluster.RecoveryTimeout, onMismatch)
	}
	a.AddMeasurement("background audit", "%d writes present, %d wrong, %d lost outside the promise and reported",
		counts.Verified, counts.Wrong-lossCount, lossCount)
	if counts.Unverified > 0 {
		a.AddViolation(verdict.Safety, "%d background writes could not be read back", counts.Unverified)
	}
}

func sampleWrites[T any](writes []T) []T {
	return slices.DeleteFunc(writes, func(T) bool { return rand.IntN(quickStride) > 0 })
}

// exemptDamage turns each permitted data_corrupt into a plain refusal.
func (a *auditor) exemptDamage(account *history.Account) {
	for _, operation := range account.Operations {
		for index, attempt := range operation.Attempts {
			if attempt.Code == record.CodeDataCorrupt && a.isDamaged(account.Shard, attempt.Return) {
				operation.Attempts[index].Code = record.CodeUnavailable
			}
		}
	}
}

// checkRoutes fails a run in which an interface never worked. Its attempts would all be refusals or
// unknown outcomes, which every store can explain.
func (a *auditor) checkRoutes(accounts []*history.Account, routes []string) {
	type usage struct {
		route   string
		isWrite bool
	}
	hasSucceeded := map[usage]bool{}
	for _, account := range accounts {
		for _, operation := range account.Operations {
			for _, attempt := range operation.Attempts {
				if attempt.Code == record.CodeOK {
					hasSucceeded[usage{attempt.Route, operation.Kind == history.KindWrite}] = true
				}
			}
		}
	}
	for _, route := range routes {
		if hasWrite, hasRead := hasSucceeded[usage{route, true}], hasSucceeded[usage{route, false}]; !hasWrite ||
			!hasRead {
			a.AddViolation(verdict.Safety,
				"the histories prove nothing about the route %q: a write succeeded: %t, a read: %t",
				route, hasWrite, hasRead)
		}
	}
}

// completeHistories adds the final reads. The histories do not change afterwards.
func (a *auditor) completeHistories(ctx context.Context, accounts []*history.Account) {
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(finalReadConcurrency)
	for _, account := range accounts {
		reads.Go(func() error {
			return workload.AppendFinalReads(readCtx, a.cluster, account, testcluster.RecoveryTimeout)
		})
	}
	if err := reads.Wait(); err != nil {
		a.AddViolation(verdict.Safety, "the final reads failed: %v", err)
	}
	for _, account := range accounts {
		a.exemptDamage(account)
	}
}

// checkHistories returns the number of histories that only a permitted loss explains.
func (a *auditor) checkHistories(accounts []*history.Account) int64 {
	var lossCount atomic.Int64
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for _, account := range accounts {
		checks.Go(func() error {
			if hasLoss, err := a.losses.checkHistory(account); hasLoss {
				lossCount.Add(1)
			} else if err != nil {
				a.AddViolation(verdict.Safety, "account %s of shard %d: %v%s",
					account.Name, account.Shard, err, a.saveHistory(account))
			}
			return nil
		})
	}
	_ = checks.Wait() // No check returns an error.
	return lossCount.Load()
}

// summarizeHistories shows how much of the model a run exercised.
func summarizeHistories(accounts []*history.Account) string {
	var writeCounts [record.CodeCount]int
	var readCount, repeatCount int
	for _, account := range accounts {
		for _, operation := range account.Operations {
			if operation.Kind == history.KindWrite {
				result, _ := operation.ResolveWrite() // The check reports inconsistent attempts.
				writeCounts[result.Code]++
				repeatCount += len(operation.Attempts) - 1
			} else if code := operation.Attempts[0].Code; code == record.CodeOK || code == record.CodeNotFound {
				readCount++
			}
		}
	}
	return fmt.Sprintf("%d accounts, %d reads; "+
		"writes: %d acknowledged, %d failed conditions, %d refused, %d unknown, %d repeated attempts",
		len(accounts), readCount, writeCounts[record.CodeOK], writeCounts[record.CodeConditionFailed],
		writeCounts[record.CodeUnavailable], writeCounts[record.CodeOutcomeUnknown], repeatCount)
}

// saveHistory writes a failed history as text and HTML, and returns a note that says where.
func (a *auditor) saveHistory(account *history.Account) string {
	number := a.savedCount.Add(1)
	if number > maxSavedHistories {
		return ""
	}
	path := filepath.Join(a.directory, fmt.Sprintf("history-%d", number))
	var page bytes.Buffer
	err := account.Visualize(&page, searchTimeout)
	if err := errors.Join(err, os.WriteFile(path+".txt", []byte(account.String()), 0o644),
		os.WriteFile(path+".html", page.Bytes(), 0o644)); err != nil {
		return fmt.Sprintf(" (not saved: %v)", err)
	}
	return fmt.Sprintf(" (see %s.txt and .html)", path)
}
