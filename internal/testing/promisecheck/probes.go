package main

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/wuhollow/qshard/client"
)

const (
	probeCollection = "probe"
	// A search of the bucket's objects must find retainedMarker, and after the erasure no erasedMarker.
	erasedMarker   = "promisecheck-erased"
	retainedMarker = "promisecheck-retained"
	// markedValueBytes of random data fill a table block, which is then stored uncompressed.
	markedValueBytes = 48 << 10
	// clockTolerance separates a time on this machine from the commit times of the writes around it.
	clockTolerance = 500 * time.Millisecond
)

func buildMarkedWrite(account, marker string) client.Write {
	write := client.Write{Account: account}
	for _, key := range []string{"a", "b"} {
		value := make([]byte, markedValueBytes)
		_, _ = rand.Read(value) // It never fails.
		copy(value[len(value)/2:], marker)
		write.Operations = append(write.Operations, client.Operation{Collection: probeCollection, Key: key, Value: value})
	}
	return write
}

// buildProbeWrite deletes the keys whose value is empty.
func buildProbeWrite(account string, values map[string]string) client.Write {
	write := client.Write{Account: account}
	for key, value := range values {
		operation := client.Operation{Collection: probeCollection, Key: key, Delete: value == ""}
		if !operation.Delete {
			operation.Value = []byte(value)
		}
		write.Operations = append(write.Operations, operation)
	}
	return write
}

func (r *recorder) sendProbeWrite(ctx context.Context, p promise, write client.Write) client.Revision {
	revision, err := r.cluster.Write(ctx, write)
	r.addComparison(p, "error of a write to "+write.Account, err, nil)
	return revision
}

// compareExport reads the account at a time, or now for the zero time. A nil expected is an absent account.
func (r *recorder) compareExport(ctx context.Context, p promise, subject, account string, at time.Time, expected map[string]string) {
	const maxValueBytes = 16
	records, err := exportAccount(ctx, r.cluster, account, at)
	values := map[string]string{}
	for _, found := range records {
		values[found.Key] = string(found.Value[:min(len(found.Value), maxValueBytes)])
	}
	r.addComparison(p, subject+" of "+account, []any{values, err}, []any{expected, nil})
}

func (r *recorder) probeErasure(ctx context.Context, shard int, delay time.Duration) {
	e := erasure{Account: r.drawAccountName(shard), Shard: shard}
	r.sendProbeWrite(ctx, promiseErasure, buildMarkedWrite(r.drawAccountName(shard), retainedMarker))
	r.sendProbeWrite(ctx, promiseErasure, buildMarkedWrite(e.Account, erasedMarker))
	sleepFor(ctx, delay)
	// The first write has had time to reach a table. This one is still in the log at the deletion.
	beforeDeletion := time.Now()
	r.sendProbeWrite(ctx, promiseErasure, buildMarkedWrite(e.Account, erasedMarker))
	e.Revision = r.sendProbeWrite(ctx, promiseErasure, client.Write{Account: e.Account, DeleteAccount: true})
	e.DeletedAt = time.Now()
	r.compareExport(ctx, promiseErasure, "state after the deletion", e.Account, time.Time{}, nil)
	r.compareExport(ctx, promiseErasure, "past state after the deletion", e.Account, beforeDeletion, nil)
	for e.ErasedAt.IsZero() && sleepFor(ctx, pollInterval) {
		if isErased, _ := r.cluster.IsErased(ctx, e.Account, e.Revision); isErased { // A failed poll is repeated.
			e.ErasedAt = time.Now()
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Erasures = append(r.Erasures, e)
}

func (r *recorder) probeRollback(ctx context.Context, shard int, delay time.Duration) {
	account := r.drawAccountName(shard)
	original := map[string]string{"unchanged": "good", "overwritten": "good", "deleted": "good", "raced": "good"}
	r.sendProbeWrite(ctx, promiseRollback, buildProbeWrite(account, original))
	sleepFor(ctx, clockTolerance)
	at := time.Now()
	sleepFor(ctx, max(delay/3, clockTolerance))
	r.sendProbeWrite(ctx, promiseRollback, buildProbeWrite(account, map[string]string{"overwritten": "bad", "deleted": "", "raced": "bad", "added": "bad"}))
	sleepFor(ctx, time.Until(at.Add(delay)))

	r.compareExport(ctx, promiseRollback, "past state", account, at, original)
	compareResult := func(subject string, result client.RollbackResult, err error, expected ...any) {
		actual := []any{result.Restored.Count, result.Deleted.Count, result.Conflicts.Count, err}
		r.addComparison(promiseRollback, "restored, deleted and conflicting records and error of the "+subject+" of "+account, actual, expected)
	}
	result, err := r.cluster.RollBackAccount(ctx, account, client.RollbackOptions{At: at, DryRun: true})
	compareResult("dry run", result, err, 3, 1, 0, nil)
	r.compareExport(ctx, promiseRollback, "state after the dry run", account, time.Time{},
		map[string]string{"unchanged": "good", "overwritten": "bad", "raced": "bad", "added": "bad"})

	rollback, err := r.cluster.BeginRollback(ctx, client.RollbackOptions{At: at})
	if r.addComparison(promiseRollback, "error of BeginRollback", err, nil); err != nil {
		return
	}
	r.sendProbeWrite(ctx, promiseRollback, buildProbeWrite(account, map[string]string{"raced": "concurrent"}))
	result, err = rollback.Apply(ctx, account)
	compareResult("rollback", result, err, 2, 1, 1, nil)
	r.compareExport(ctx, promiseRollback, "state after the rollback", account, time.Time{},
		map[string]string{"unchanged": "good", "overwritten": "good", "deleted": "good", "raced": "concurrent"})
}
