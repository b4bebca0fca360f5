package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// DefaultRollbackStepTimeout outlasts a failover.
	DefaultRollbackStepTimeout = 20 * time.Second
	// MaxRollbackNameCount bounds each list of names in a RollbackResult.
	MaxRollbackNameCount = 1000
	// rollbackPartitionCount divides the set of names that Rollback.ChangedAccounts must remember.
	rollbackPartitionCount = 4
)

// RecordName identifies a record within its account.
type RecordName struct {
	Collection string `json:"collection"`
	Key        string `json:"key"`
}

// RecordNames is a number of records, with the names of the first MaxRollbackNameCount.
type RecordNames struct {
	Count int          `json:"count"`
	Names []RecordName `json:"records"`
}

func (n *RecordNames) add(name RecordName) {
	if n.Count++; n.Count <= MaxRollbackNameCount {
		n.Names = append(n.Names, name)
	}
}

// RollbackResult is what a rollback did to one account, or in a dry run would do.
type RollbackResult struct {
	Account string `json:"account"`
	// Restored records got their past value again, and Deleted ones did not exist then.
	Restored RecordNames `json:"restored"`
	Deleted  RecordNames `json:"deleted"`
	// Conflicts were put or deleted by someone else after the rollback began, and are left as they are.
	Conflicts RecordNames `json:"conflicts"`
}

// RollbackOptions configures a rollback.
type RollbackOptions struct {
	// At is the time to return to, within the retained history.
	At time.Time
	// DryRun writes nothing.
	DryRun bool
	// StepTimeout bounds the start, each write with the read that precedes it, and the wait for stalled
	// shards. Zero is DefaultRollbackStepTimeout.
	StepTimeout time.Duration
}

func (o *RollbackOptions) validate() error {
	// The margin is for the cluster's clock. A later time is more likely in the wrong time zone.
	if o.At.IsZero() || time.Until(o.At) > record.MaxRequestIDLead {
		return record.Errorf(record.CodeInvalidArgument, "the time of a rollback must be given, and be in the past")
	}
	return nil
}

// Rollback returns accounts to their state at a past time, by ordinary writes of the difference. So it
// shows in the change stream, and repeating an interrupted one writes only what is still different. It
// never overwrites a write that is made after it began. It is safe for concurrent use.
type Rollback struct {
	client  *Client
	options RollbackOptions
	// start has each shard's position when the rollback began.
	start *change.Cursor
}

// BeginRollback fixes the moment after which other writes count as conflicts.
func (c *Client) BeginRollback(ctx context.Context, options RollbackOptions) (*Rollback, error) {
	return c.beginRollback(ctx, options, 0, 1)
}

func (c *Client) beginRollback(ctx context.Context, options RollbackOptions, partition, partitionCount int) (*Rollback, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	options.StepTimeout = cmp.Or(options.StepTimeout, DefaultRollbackStepTimeout)
	ctx, cancel := context.WithTimeout(ctx, options.StepTimeout)
	defer cancel()
	start, err := c.resolveCursor(ctx, &ChangeOptions{Partition: partition, PartitionCount: partitionCount})
	// A shard that is failing over is asked again for most of StepTimeout. One that takes longer fails only its own accounts.
	for deadline := time.Now().Add(options.StepTimeout * 3 / 4); err == nil; sleep(ctx, fetchRetryDelay) {
		if start, err = c.openPresent(ctx, start, start); err == nil && (start.IsResolved() || time.Now().After(deadline)) {
			return &Rollback{client: c, options: options, start: start}, nil
		}
	}
	return nil, err
}

// RollBackAccount is BeginRollback and Rollback.Apply for one account.
func (c *Client) RollBackAccount(ctx context.Context, account string, options RollbackOptions) (RollbackResult, error) {
	table, err := c.waitForRoutes(ctx)
	if err != nil {
		return RollbackResult{}, err
	}
	rollback, err := c.beginRollback(ctx, options, int(table.selectShard(record.HashAccount([]byte(account)))), len(table.owners))
	if err != nil {
		return RollbackResult{}, err
	}
	return rollback.Apply(ctx, account)
}

// Apply rolls back one account, atomically if the difference fits in one write. With an error, the
// result has what was written before it. An account that does not exist now gives ErrNotFound. A deletion,
// or a loss of the last record read, between two of the writes gives ErrConditionFailed. A deletion erases
// the history before it, so an account that was deleted and written again between the time and the start
// loses all its records, like one that was created since.
func (r *Rollback) Apply(ctx context.Context, account string) (RollbackResult, error) {
	none := RecordNames{Names: []RecordName{}}
	result := RollbackResult{Account: account, Restored: none, Deleted: none, Conflicts: none}
	query := record.Query{Kind: record.QueryDifference, Account: []byte(account), Limit: record.MaxOperationCount, AtUs: convertTime(r.options.At)}
	start := r.start.FindPosition(r.client.routes.Load().selectShard(record.HashAccount(query.Account)))
	if start.NextIndex == 0 {
		return result, record.Errorf(record.CodeUnavailable, "shard %d was not serving when the rollback began", start.Shard)
	}
	for {
		step, err := r.applyStep(ctx, &query, record.Position{Epoch: start.OpeningEpoch, Index: start.NextIndex - 1})
		if errors.Is(err, ErrNotFound) && !query.CursorRevision.IsZero() {
			return result, record.Errorf(record.CodeConditionFailed, "the account was deleted, or its shard lost writes, during its rollback")
		} else if err != nil {
			return result, err
		}
		if step.addTo(&result); !step.hasMore {
			return result, nil
		}
		query.Collection, query.Key, query.CursorRevision = step.last.Collection, step.last.Key, step.last.Revision
	}
}

// applyStep reads the page again whenever another write has come between the read and its own write.
func (r *Rollback) applyStep(ctx context.Context, query *record.Query, start record.Position) (rollbackStep, error) {
	ctx, cancel := context.WithTimeout(ctx, r.options.StepTimeout)
	defer cancel()
	for {
		page, err := r.client.query(ctx, query)
		if err != nil {
			return rollbackStep{}, err
		}
		step, err := planRollbackStep(string(query.Account), &page, start)
		if err == nil && len(step.write.Operations) > 0 && !r.options.DryRun {
			_, err = r.client.Write(ctx, step.write)
		}
		if !errors.Is(err, ErrConditionFailed) {
			return step, err
		}
	}
}

// rollbackStep undoes a page of differences, through the row last.
type rollbackStep struct {
	write     Write
	conflicts []RecordName
	last      record.Row
	hasMore   bool
}

// planRollbackStep makes the write fail if any of its keys is written after the page was read. A record's
// revision shows that. An absent key has none, so it needs the revision of the whole account.
func planRollbackStep(account string, page *record.Page, start record.Position) (rollbackStep, error) {
	step, valueBytes := rollbackStep{write: Write{Account: account}, hasMore: page.HasMore}, 0
	for _, row := range page.Rows {
		difference, err := record.ParseDifference(row.Value)
		if err != nil {
			return step, newMalformedReplyError(err)
		}
		if valueBytes += len(difference.PastValue); valueBytes > record.MaxWriteValueBytes {
			step.hasMore = true
			break
		}
		name := RecordName{string(row.Collection), string(row.Key)}
		if step.last = row; row.Revision.IsAfter(start) {
			step.conflicts = append(step.conflicts, name)
			continue
		}
		operation := Operation{Collection: name.Collection, Key: name.Key, Value: difference.PastValue, Delete: !difference.ExistedThen}
		if difference.ExistsNow {
			operation.IfRevision = Revision(row.Revision.String())
		} else {
			step.write.IfAccountRevision = Revision(page.Revision.String())
		}
		step.write.Operations = append(step.write.Operations, operation)
	}
	return step, nil
}

func (s *rollbackStep) addTo(result *RollbackResult) {
	for _, operation := range s.write.Operations {
		if name := (RecordName{operation.Collection, operation.Key}); operation.Delete {
			result.Deleted.add(name)
		} else {
			result.Restored.add(name)
		}
	}
	for _, name := range s.conflicts {
		result.Conflicts.add(name)
	}
}

// ChangedAccounts iterates once over each account that was written between the time and the start of the
// rollback, which it learns from the change stream. If shards stay stalled for StepTimeout with nothing
// else to do, it ends with ErrUnavailable, after the accounts of all other shards.
func (r *Rollback) ChangedAccounts(ctx context.Context) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		var firstErr error
		partitionCount := min(rollbackPartitionCount, len(r.start.Positions))
		for partition := range partitionCount {
			isYielded := map[string]bool{}
			cursor, err := r.newCursor(ctx, partition, partitionCount)
			if err != nil {
				yield("", err)
				return
			}
			for page, err := range r.client.readChangesUntil(ctx, ChangeOptions{Cursor: cursor, Limit: MaxChangeLimit}, r.start, r.options.StepTimeout) {
				firstErr = cmp.Or(firstErr, err)
				for _, changed := range page.Changes {
					if changed.Kind != ChangeLoss && !isYielded[changed.Account] && !yield(changed.Account, nil) {
						return
					}
					isYielded[changed.Account] = true
				}
			}
		}
		if firstErr != nil {
			yield("", firstErr)
		}
	}
}

// newCursor starts at the rollback's time, but after all loss reports. A rollback does not need them, and
// must not fail because the cluster has dropped one.
func (r *Rollback) newCursor(ctx context.Context, partition, partitionCount int) (string, error) {
	cursor, err := r.client.resolveCursor(ctx, &ChangeOptions{Since: r.options.At, Partition: partition, PartitionCount: partitionCount})
	if err != nil {
		return "", err
	}
	for index, position := range cursor.Positions {
		cursor.Positions[index].LossEpoch = r.start.FindPosition(position.Shard).LossEpoch
	}
	return cursor.String(), nil
}
