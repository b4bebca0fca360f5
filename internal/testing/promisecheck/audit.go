package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/task"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
)

const (
	// recoveryTimeout detects a cluster that does not recover. It is no measure of speed.
	recoveryTimeout  = 90 * time.Second
	auditParallelism = 64
)

// exportAccount returns no records and no error for an absent account.
func exportAccount(ctx context.Context, cluster *client.Client, account string, at time.Time) (records []client.Record, _ error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	snapshot, err := cluster.OpenSnapshot(ctx, account, at)
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	for found, err := range snapshot.Records(ctx) {
		if err != nil {
			return nil, err
		}
		records = append(records, found)
	}
	return records, nil
}

// exportLog returns the account's applied writes in revision order.
func (r *recorder) exportLog(ctx context.Context, account *accountHistory) (log []entry, _ error) {
	records, err := exportAccount(ctx, r.cluster, account.Name, time.Time{})
	if err != nil {
		return nil, fmt.Errorf("export account %s of shard %d: %w", account.Name, account.Shard, err)
	}
	slices.SortStableFunc(records, func(a, b client.Record) int { return strings.Compare(string(a.Revision), string(b.Revision)) })
	var registers []client.Record
	var last entry
	for _, found := range records {
		if found.Collection == logCollection {
			last = parseRecords(account.Name, logCollection, []client.Record{found})
			log = append(log, last)
		} else {
			registers = append(registers, found)
		}
	}
	r.addComparison(promiseAtomicity, "exported registers of "+account.Name, parseRecords(account.Name, registerCollection, registers), last)
	return log, nil
}

func (r *recorder) visitAccounts(ctx context.Context, visit func(context.Context, *accountHistory) error) error {
	return task.Goroutines{}.RunParallel(ctx, len(r.Accounts), auditParallelism, func(ctx context.Context, index int) error { return visit(ctx, r.Accounts[index]) })
}

// auditCluster adds what the recorded cluster now holds, and the rest of its change stream.
func (r *recorder) auditCluster(ctx context.Context) error {
	err := r.visitAccounts(ctx, func(ctx context.Context, account *accountHistory) (err error) {
		if account.Stored, err = r.exportLog(ctx, account); err != nil {
			return err
		}
		if index := slices.IndexFunc(r.Erasures, func(e erasure) bool { return e.Shard == account.Shard }); index >= 0 {
			r.replayShard(ctx, account, r.Erasures[index])
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.catchUpChanges(ctx, client.ChangeOptions{Cursor: r.Cursor}, r.newPageConsumer())
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	report, err := r.cluster.GetStatus(ctx)
	r.LossReports = report.LossReports
	return err
}

func (r *recorder) catchUpChanges(ctx context.Context, options client.ChangeOptions, consumePage func(client.ChangePage)) {
	options.Limit = client.MaxChangeLimit
	for page, err := range r.cluster.CatchUpChanges(ctx, options, recoveryTimeout) {
		if err != nil {
			r.addComparison(promiseChanges, "error of CatchUpChanges", err, nil)
			return
		}
		consumePage(page)
	}
}

// replayShard reads the history of a shard again. Of its deleted account only the deletion may remain.
func (r *recorder) replayShard(ctx context.Context, account *accountHistory, deleted erasure) {
	account.IsReplayed, account.Replayed = true, nil
	var remaining []any
	options := client.ChangeOptions{Since: r.Start.Add(-clockTolerance), Partition: account.Shard, PartitionCount: r.ShardCount}
	r.catchUpChanges(ctx, options, func(page client.ChangePage) {
		for _, change := range page.Changes {
			switch change.Account {
			case account.Name:
				account.Replayed = append(account.Replayed, parseChange(&change))
			case deleted.Account:
				remaining = append(remaining, change.Kind, change.Revision)
			}
		}
	})
	r.addComparison(promiseErasure, "replayed changes of "+deleted.Account, remaining, []any{client.ChangeAccountDeleted, deleted.Revision})
	r.compareExport(ctx, promiseErasure, "final state", deleted.Account, time.Time{}, nil)
}

// auditRestoredCluster adds what a cluster restored from a backup holds, and writes once to each shard.
func (r *recorder) auditRestoredCluster(ctx context.Context, backupStart time.Time) error {
	r.BackupStart = backupStart
	err := r.visitAccounts(ctx, func(ctx context.Context, account *accountHistory) (err error) {
		if account.Restored, err = r.exportLog(ctx, account); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		revision, err := r.cluster.Delete(ctx, account.Name, probeCollection, "absent")
		account.RestoredRevision = workload.ParseRevision(revision)
		return err
	})
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	report, statusErr := r.cluster.GetStatus(ctx)
	r.addComparison(promiseRestore, "number of loss reports", len(report.LossReports), 0)
	_, cursorErr := r.cluster.ReadChanges(ctx, client.ChangeOptions{Cursor: r.Cursor})
	r.addComparison(promiseRestore, "expiry of the source's cursor", errors.Is(cursorErr, client.ErrCursorExpired), true)
	return errors.Join(err, statusErr)
}
