// Package rollback has the rules by which a node returns an account to its state at a past time.
//
// A rollback is a sequence of calls of Advance, each of which plans one write, applies it, or checks for a loss. All
// progress is in a State that the client carries from one call to the next, so any node can make the next call. A plan
// has its request IDs, so a call whose node has died can be repeated, and still tells exactly what was written.
// See journal/decisions/rollback-in-node.md.
package rollback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// ErrAccountRecreated accompanies CodeNotFound for an account that was deleted after the time and then written again.
var ErrAccountRecreated = errors.New("it was created again, and is left as it is")

// Cluster is a client. Its calls retry until their context ends.
type Cluster interface {
	Query(context.Context, *record.Query) (record.Page, error)
	// WriteEncoded waits for a full buffer, which a large rollback causes by itself.
	WriteEncoded(ctx context.Context, write []byte) error
	NewRequestID() record.RequestID
	// ReadPresent returns the commit point of an account's shard.
	ReadPresent(ctx context.Context, account []byte) (change.Position, error)
	// CheckLossSince gives CodeOutcomeUnknown if the shard may have lost writes since ReadPresent returned start.
	CheckLossSince(ctx context.Context, account []byte, start change.Position) error
}

// run is one call of Advance.
type run struct {
	*State
	cluster Cluster
	account []byte
	result  Result
}

// Advance makes one step from state, and returns what that has written, or would have in a dry run. After an error,
// state is of no use, and the same call may be repeated with the earlier one.
func Advance(ctx context.Context, cluster Cluster, account string, state *State) (Result, error) {
	r := &run{State: state, cluster: cluster, account: []byte(account), result: NewResult(account)}
	err := record.ValidateAccount(r.account)
	switch {
	case err != nil:
	case r.NeedsLossCheck:
		ctx, cancel := context.WithTimeout(ctx, r.getTimeout())
		defer cancel()
		r.IsDone, err = true, cluster.CheckLossSince(ctx, r.account, r.Present)
	case r.Plan != nil:
		err = r.applyPlan(ctx)
	default:
		err = r.makePlan(ctx)
	}
	return r.result, err
}

// explainAbsence tells apart the causes for which the difference after cursor is not found.
func (r *run) explainAbsence(ctx context.Context, cursor Cursor, err error) error {
	if record.ConvertError(err).Code != record.CodeNotFound {
		return err
	}
	if !cursor.Revision.IsZero() {
		return record.Errorf(record.CodeConditionFailed,
			"the account was deleted, or its shard lost writes, during its rollback")
	}
	_, lookupErr := r.query(ctx, &record.Query{Kind: record.QueryAccount, Account: r.account})
	return cmp.Or(lookupErr, fmt.Errorf("%w (%w)", record.ConvertError(err), ErrAccountRecreated))
}

func (r *run) query(ctx context.Context, query *record.Query) (record.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, r.getTimeout())
	defer cancel()
	return r.cluster.Query(ctx, query)
}

// applyPlan drops the plan if another write has preceded it, so that the next call reads the same records again.
func (r *run) applyPlan(ctx context.Context) error {
	write, err := record.ParseWrite(r.Plan.Write)
	if err != nil || string(write.Account) != string(r.account) || write.DeleteAccount {
		return errMalformedState
	}
	err = r.sendWrite(ctx, &write)
	if err == nil {
		r.finishPlan(r.Plan)
		return nil
	}
	if code := record.ConvertError(err).Code; code != record.CodeConditionFailed && code != record.CodeRequestExpired {
		return err
	}
	r.Plan, r.RetryDeadlineUs = nil, cmp.Or(r.RetryDeadlineUs, time.Now().Add(r.getTimeout()).UnixMicro())
	ctx, cancel := context.WithDeadline(ctx, time.UnixMicro(r.RetryDeadlineUs))
	defer cancel()
	present, err := r.cluster.ReadPresent(ctx, r.account)
	r.BeforeRead = present.GetCommitPoint()
	return err
}

// sendWrite fails if a key of the plan was written after its page was read. A record's revision shows that, but a
// key that is absent or expires has no such condition. The revision of the whole account protects one where
// IfUnchangedAfter cannot: if a checkpoint has passed BeforeRead.
func (r *run) sendWrite(ctx context.Context, write *record.Write) error {
	ctx, cancel := context.WithTimeout(ctx, r.getTimeout())
	defer cancel()
	if !r.Plan.HasKeyWithoutCondition {
		return r.cluster.WriteEncoded(ctx, write.Encoded)
	}
	header := write.WriteHeader
	header.IfUnchangedAfter = r.BeforeRead
	err := r.cluster.WriteEncoded(ctx, replaceHeader(write, &header))
	if err == nil || record.ConvertError(err).Code != record.CodeConditionFailed {
		return err
	}
	header = write.WriteHeader
	header.ID, header.HasIfAccountRevision = r.Plan.SecondID, true
	header.IfAccountRevision = r.Plan.AccountRevision.Position
	header.IfAccountTimeline = r.Plan.AccountRevision.Timeline
	return r.cluster.WriteEncoded(ctx, replaceHeader(write, &header))
}

func replaceHeader(write *record.Write, header *record.WriteHeader) []byte {
	encoded := record.AppendWriteHeader(make([]byte, 0, len(write.Encoded)), header)
	for _, operation := range write.Operations() {
		encoded = record.AppendOperation(encoded, &operation)
	}
	return encoded
}

// finishPlan reports the plan's records, and moves on to those after them.
func (r *run) finishPlan(plan *Plan) {
	write := record.ViewWrite(plan.Write)
	for _, operation := range write.Operations() {
		if name := (RecordName{string(operation.Collection), string(operation.Key)}); operation.Delete {
			r.result.Deleted.add(name)
		} else {
			r.result.Restored.add(name)
		}
	}
	for _, name := range plan.Conflicts {
		r.result.Conflicts.add(name)
	}
	// A later page relies on the earlier writes, which a loss may have taken meanwhile.
	r.NeedsLossCheck = !plan.HasMore && r.MayHaveWritten && r.HasFinishedPlan
	r.IsDone = !plan.HasMore && !r.NeedsLossCheck
	r.MayHaveWritten = r.MayHaveWritten || !r.DryRun && write.OperationCount > 0
	r.Cursor, r.Plan, r.HasFinishedPlan = plan.End, nil, true
	r.BeforeRead, r.RetryDeadlineUs = r.Present.GetCommitPoint(), 0
}
