package checker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
)

const (
	// recoveryTimeout detects a cluster that will never recover. It is no measure of speed.
	recoveryTimeout      = 90 * time.Second
	searchTimeout        = time.Minute
	finalReadConcurrency = 256
	maxSavedHistories    = 10
)

// auditor compares a recording with itself and with what a cluster now holds.
type auditor struct {
	*reporter
	cluster *client.Client
	losses  *lossPolicy
	// changes is nil if the change stream was not followed.
	changes *changeMonitor
	// directory receives the histories that fail.
	directory  string
	savedCount atomic.Int64
}

func (a *auditor) audit(ctx context.Context, recording *Recording) {
	a.checkRoutes(recording.Accounts)
	a.auditHistories(ctx, recording.Accounts)
	lossCount := 0
	checkMismatch := func(mismatch bench.Mismatch, phase string) {
		shard := bench.SelectShard(mismatch.Account, recording.ShardCount)
		if mismatch.IsMissing && a.losses.permitsLoss(shard, mismatch.Position, mismatch.Scheduled) {
			lossCount++
		} else {
			a.addViolation(Safety, "wrong answer "+phase+": shard %d, write scheduled at %s: %v", shard, mismatch.Scheduled.UTC().Format(time.StampMilli), mismatch)
		}
	}
	for _, mismatch := range recording.Mismatches {
		checkMismatch(mismatch, "under load")
	}
	lossCount = 0
	counts := recording.Ledger.ReadBack(ctx, a.cluster, recoveryTimeout, func(mismatch bench.Mismatch) { checkMismatch(mismatch, "in the audit") })
	a.addFigure("background audit", "%d writes present, %d wrong, %d lost outside the promise and reported", counts.Verified, counts.Wrong-int64(lossCount), lossCount)
	if counts.Unverified > 0 {
		a.addViolation(Safety, "%d background writes could not be read back", counts.Unverified)
	}
	if a.changes != nil {
		a.changes.auditChanges(ctx, a, recording.Accounts)
	}
}

// checkRoutes fails a run in which an interface never worked. Its attempts would all be refusals or
// unknown outcomes, which every store can explain.
func (a *auditor) checkRoutes(accounts []*history.Account) {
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
	for _, route := range []string{workload.RouteGo, workload.RouteHTTP} {
		if hasWrite, hasRead := hasSucceeded[usage{route, true}], hasSucceeded[usage{route, false}]; !hasWrite || !hasRead {
			a.addViolation(Safety, "the histories prove nothing about the route %q: a write succeeded: %t, a read: %t", route, hasWrite, hasRead)
		}
	}
}

func (a *auditor) auditHistories(ctx context.Context, accounts []*history.Account) {
	summary := summarizeHistories(accounts)
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(finalReadConcurrency)
	for _, account := range accounts {
		reads.Go(func() error { return workload.AppendFinalReads(readCtx, a.cluster, account, recoveryTimeout) })
	}
	if err := reads.Wait(); err != nil {
		a.addViolation(Safety, "the final reads failed: %v", err)
	}
	var lossCount atomic.Int64
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for _, account := range accounts {
		checks.Go(func() error {
			if hasLoss, err := a.losses.checkHistory(account); hasLoss {
				lossCount.Add(1)
			} else if err != nil {
				a.addViolation(Safety, "account %s of shard %d: %v%s", account.Name, account.Shard, err, a.saveHistory(account))
			}
			return nil
		})
	}
	_ = checks.Wait() // No check returns an error.
	a.addFigure("histories", "%s; %d accounts hit by a reported loss", summary, lossCount.Load())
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
	return fmt.Sprintf("%d accounts, %d reads; writes: %d acknowledged, %d failed conditions, %d refused, %d unknown, %d repeated attempts",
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
	if err := errors.Join(err, os.WriteFile(path+".txt", []byte(account.String()), 0o644), os.WriteFile(path+".html", page.Bytes(), 0o644)); err != nil {
		return fmt.Sprintf(" (not saved: %v)", err)
	}
	return fmt.Sprintf(" (see %s.txt and .html)", path)
}
