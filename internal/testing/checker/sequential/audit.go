package sequential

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
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const auditParallelism = 64

// ExportAccount returns no records and no error for an absent account.
func ExportAccount(
	ctx context.Context, cluster *client.Client, account string, at time.Time,
) (records []client.Record, _ error) {
	ctx, cancel := context.WithTimeout(ctx, testcluster.RecoveryTimeout)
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
func (r *session) exportLog(ctx context.Context, account *Account) (log []Entry, _ error) {
	records, err := ExportAccount(ctx, r.cluster, account.Name, time.Time{})
	if err != nil {
		return nil, fmt.Errorf("export account %s of shard %d: %w", account.Name, account.Shard, err)
	}
	slices.SortStableFunc(records, func(a, b client.Record) int {
		return strings.Compare(string(a.Revision), string(b.Revision))
	})
	var registers []client.Record
	var last Entry
	for _, found := range records {
		if found.Collection == logCollection {
			last = parseRecords(account.Name, logCollection, []client.Record{found})
			log = append(log, last)
		} else {
			registers = append(registers, found)
		}
	}
	r.requireEqual(promiseAtomicity, "exported registers of "+account.Name,
		parseRecords(account.Name, registerCollection, registers), last)
	return log, nil
}

func (r *session) visitAccounts(ctx context.Context, visit func(context.Context, *Account) error) error {
	return task.Goroutines{}.RunParallel(ctx, len(r.Accounts), auditParallelism,
		func(ctx context.Context, index int) error {
			return visit(ctx, r.Accounts[index])
		})
}

// Audit adds what the recorded cluster now holds.
func (r *Recording) Audit(ctx context.Context, reporter *verdict.Reporter, cluster *client.Client) error {
	s := &session{Recording: r, Reporter: reporter, cluster: cluster}
	return s.visitAccounts(ctx, func(ctx context.Context, account *Account) (err error) {
		account.Stored, err = s.exportLog(ctx, account)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(r.Erasures, func(e Erasure) bool { return e.Shard == account.Shard }); index >= 0 {
			s.replayShard(ctx, account, r.Erasures[index])
		}
		return nil
	})
}

func (r *session) catchUpChanges(
	ctx context.Context, options client.ChangeOptions, consumePage func(client.ChangePage),
) {
	options.Limit = client.MaxChangeLimit
	for page, err := range r.cluster.CatchUpChanges(ctx, options, testcluster.RecoveryTimeout) {
		if err != nil {
			r.requireEqual(promiseChanges, "error of CatchUpChanges", err, nil)
			return
		}
		consumePage(page)
	}
}

// replayShard reads the history of a shard again. Of its deleted account only the deletion may remain.
func (r *session) replayShard(ctx context.Context, account *Account, deleted Erasure) {
	account.IsReplayed, account.Replayed = true, nil
	var remaining []any
	options := client.ChangeOptions{
		Since: r.Start.Add(-clockTolerance), Partition: account.Shard, PartitionCount: r.ShardCount,
	}
	r.catchUpChanges(ctx, options, func(page client.ChangePage) {
		for _, change := range page.Changes {
			switch change.Account {
			case account.Name:
				account.Replayed = append(account.Replayed, ParseChange(&change))
			case deleted.Account:
				remaining = append(remaining, change.Kind, change.Revision)
			}
		}
	})
	r.requireEqual(promiseErasure, "replayed changes of "+deleted.Account, remaining,
		[]any{client.ChangeAccountDeleted, deleted.Revision})
	r.compareExport(ctx, promiseErasure, "final state", deleted.Account, time.Time{}, nil)
}

// AuditRestored adds what a cluster restored from a backup holds, and writes once to each shard.
func (r *Recording) AuditRestored(ctx context.Context, reporter *verdict.Reporter, cluster *client.Client) error {
	s := &session{Recording: r, Reporter: reporter, cluster: cluster}
	return s.visitAccounts(ctx, func(ctx context.Context, account *Account) (err error) {
		account.Restored, err = s.exportLog(ctx, account)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, testcluster.RecoveryTimeout)
		defer cancel()
		revision, err := cluster.Delete(ctx, account.Name, probeCollection, "absent")
		account.RestoredRevision = workload.ParseRevision(revision)
		return err
	})
}
