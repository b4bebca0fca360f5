package client

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/rollback"
)

// Gateway has the calls from which a node builds the operations that it runs for clients. It is not for
// applications, and may change in any release.
type Gateway struct{ *Client }

// Query also reads reserved accounts.
func (g Gateway) Query(ctx context.Context, query *record.Query) (record.Page, error) {
	query.AllowsReserved = true
	return g.query(ctx, query)
}

// OpenDamagedSnapshot is OpenSnapshot for the present. It omits the expired records whose deletes the shard refuses.
func (g Gateway) OpenDamagedSnapshot(ctx context.Context, account string) (*Snapshot, error) {
	query := newExportQuery(account, time.Time{})
	query.AllowUnloggedExpiry()
	return g.openSnapshotOnPrimary(ctx, query, time.Time{})
}

// ListAccountsInVersion is ListAccounts with cursors that every node of a cluster with version accepts.
func (g Gateway) ListAccountsInVersion(
	ctx context.Context, limit int, cursor string, version clusterversion.Version,
) (AccountPage, error) {
	return g.listAccounts(ctx, limit, cursor, listingOptions{usesShortCursors: version < clusterversion.V6})
}

// WriteReserved is Write for a reserved account, which an owner refuses unless the Client is a node's. It waits for a
// full buffer.
func (g Gateway) WriteReserved(ctx context.Context, write Write) (Revision, error) {
	write.isStep, write.allowsReserved = true, true
	return g.Write(ctx, write)
}

// RequireNoEditAfter replaces the IfAccountRevision of write by a condition that expiries do not break. logEnd is the
// Page.Revision of a record.QueryChangedKeys. It needs cluster version 6.
func (Gateway) RequireNoEditAfter(write Write, logEnd record.Position) Write {
	write.IfAccountRevision, write.IfAccountExists, write.ifUnchangedAfter = "", true, logEnd
	return write
}

// OpenStream returns the cursor before the first change of options, which has no Cursor and no partition. It reads no
// change, so it does not wait for the bucket.
func (g Gateway) OpenStream(ctx context.Context, options ChangeOptions) (*change.Cursor, error) {
	cursor, err := g.resolveCursor(ctx, &options)
	if err != nil {
		return nil, err
	}
	if cursor.IsOpening() {
		if _, err := g.openCursor(ctx, cursor); err != nil {
			return nil, err
		}
		return cursor, g.resolveStalledShards(ctx, cursor)
	}
	present, err := g.openPresent(ctx, cursor, nil)
	if err != nil {
		return nil, err
	}
	isCheckDeferred, err := g.checkSince(ctx, cursor)
	cursor.RecordTime(present.IssuedUs)
	if err == nil && isCheckDeferred {
		err = checkDeferredSince(cursor)
	}
	return cursor, err
}

// ReadExtensibleChanges is ReadChangesWithin for initialBytes. A page that reaches them goes on to the size of
// ReadChanges if mayExtend returns true.
func (g Gateway) ReadExtensibleChanges(
	ctx context.Context, options ChangeOptions, initialBytes int, mayExtend func() bool,
) (ChangePage, error) {
	return g.readChanges(ctx, options, pageSize{initialBytes, func() int {
		if mayExtend() {
			return record.MaxPageBytes - initialBytes
		}
		return 0
	}})
}

// BeginAccountRollback is BeginRollback for one account and a caller who began at startTime. Its Apply runs in this
// process.
func (g Gateway) BeginAccountRollback(
	ctx context.Context, account string, options RollbackOptions, startTime time.Time,
) (*Rollback, error) {
	begun, err := g.beginRollback(ctx, options, []byte(account), startTime)
	if err == nil {
		begun.isInProcess = true
	}
	return begun, err
}

// EncodeFirstState returns the rollback.State from which begun would start.
func (g Gateway) EncodeFirstState(begun *Rollback, account string) ([]byte, error) {
	return begun.encodeFirstState(account)
}

// AdvanceRollback is rollback.Advance, and also returns the encoding of the next state.
func (g Gateway) AdvanceRollback(
	ctx context.Context, account string, state *rollback.State,
) (_ RollbackResult, next []byte, _ error) {
	return rollbackCluster{Client: g.Client}.advanceState(ctx, account, state)
}

// ApplyRollback is Rollback.Apply by deadline. Each page that ends among records which need no write, such as expired
// ones, moves deadline to timeout after it.
func (g Gateway) ApplyRollback(
	ctx context.Context, begun *Rollback, account string, deadline time.Time, timeout time.Duration,
) (RollbackResult, error) {
	begun.deadline = &progressDeadline{deadline, timeout}
	return begun.Apply(ctx, account)
}

// Backfill is BeginBackfill and one Backfill.Write, without a state. It checks the time only on the account's shard.
// All calls with the same id apply it once, unless that is zero.
func (g Gateway) Backfill(
	ctx context.Context, write Write, since time.Time, id record.RequestID,
) (BackfillResult, error) {
	backfill, err := g.beginBackfill(ctx, BackfillOptions{Since: since}, []byte(write.Account))
	if err != nil {
		return BackfillResult{}, err
	}
	backfill.needsMarkers, backfill.request = true, &backfillRequest{id: id}
	result, err := backfill.Write(ctx, write)
	const explanation = "the backfill may be applied in part, and a repeat completes it"
	if err != nil && backfill.request.mayHaveWritten.Load() {
		return result, wrapFailure(err, record.CodeOutcomeUnknown, "%s: %v", explanation, record.ConvertError(err))
	}
	return result, markAmbiguous(err, explanation)
}
