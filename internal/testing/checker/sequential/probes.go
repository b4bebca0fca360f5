package sequential

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

const (
	probeCollection = "probe"
	// A search of the bucket's objects must find retainedMarker, and after the erasure no erasedMarker.
	erasedMarker   = "qshard-check-erased"
	retainedMarker = "qshard-check-retained"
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
		write.Operations = append(write.Operations,
			client.Operation{Collection: probeCollection, Key: key, Value: value})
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

func (r *session) sendProbeWrite(ctx context.Context, p promise, write client.Write) client.Revision {
	revision, err := r.cluster.Write(ctx, write)
	r.requireEqual(p, "error of a write to "+write.Account, err, nil)
	return revision
}

// compareExport reads the account at a time, or now for the zero time. A nil expected is an absent account.
func (r *session) compareExport(
	ctx context.Context, p promise, subject, account string, at time.Time, expected map[string]string,
) {
	const maxValueBytes = 16
	records, err := ExportAccount(ctx, r.cluster, account, at)
	values := map[string]string{}
	for _, found := range records {
		values[found.Key] = string(found.Value[:min(len(found.Value), maxValueBytes)])
	}
	r.requireEqual(p, subject+" of "+account, []any{values, err}, []any{expected, nil})
}

func (r *session) deleteProbe(ctx context.Context, shard int, delay time.Duration) Erasure {
	ctx, cancel := context.WithTimeout(ctx, delay+testcluster.RecoveryTimeout)
	defer cancel()
	e := Erasure{Account: r.drawAccountName(probePrefix, shard), Shard: shard}
	r.sendProbeWrite(ctx, promiseErasure, buildMarkedWrite(r.drawAccountName(probePrefix, shard), retainedMarker))
	r.sendProbeWrite(ctx, promiseErasure, buildMarkedWrite(e.Account, erasedMarker))
	testcluster.SleepFor(ctx, delay)
	// The first write has had time to reach a table. This one is still in the log at the deletion.
	beforeDeletion := time.Now()
	r.sendProbeWrite(ctx, promiseErasure, buildMarkedWrite(e.Account, erasedMarker))
	e.Revision = r.sendProbeWrite(ctx, promiseErasure, client.Write{Account: e.Account, DeleteAccount: true})
	e.DeletedAt = time.Now()
	r.compareExport(ctx, promiseErasure, "state after the deletion", e.Account, time.Time{}, nil)
	r.compareExport(ctx, promiseErasure, "past state after the deletion", e.Account, beforeDeletion, nil)
	return e
}

func (r *session) awaitErasure(ctx context.Context, e Erasure) {
	for e.ErasedAt.IsZero() && testcluster.SleepFor(ctx, pollInterval) {
		if isErased, _ := r.cluster.IsErased(ctx, e.Account, e.Revision); isErased { // A failed poll is repeated.
			e.ErasedAt = time.Now()
		}
	}
	r.erasureMutex.Lock()
	defer r.erasureMutex.Unlock()
	r.Erasures = append(r.Erasures, e)
}

func (r *session) probeRollback(ctx context.Context, shard int, delay time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, delay+testcluster.RecoveryTimeout)
	defer cancel()
	account := r.drawAccountName(probePrefix, shard)
	original := map[string]string{"unchanged": "good", "overwritten": "good", "deleted": "good", "raced": "good"}
	r.sendProbeWrite(ctx, promiseRollback, buildProbeWrite(account, original))
	testcluster.SleepFor(ctx, clockTolerance)
	at := time.Now()
	testcluster.SleepFor(ctx, max(delay/3, clockTolerance))
	r.sendProbeWrite(ctx, promiseRollback, buildProbeWrite(account, map[string]string{
		"overwritten": "bad", "deleted": "", "raced": "bad", "added": "bad",
	}))
	testcluster.SleepFor(ctx, time.Until(at.Add(delay)))

	r.compareExport(ctx, promiseRollback, "past state", account, at, original)
	compareResult := func(subject string, result client.RollbackResult, err error, expected ...any) {
		actual := []any{result.Restored.Count, result.Deleted.Count, result.Conflicts.Count, err}
		subject = "restored, deleted and conflicting records and error of the " + subject + " of " + account
		r.requireEqual(promiseRollback, subject, actual, expected)
	}
	result, err := r.cluster.RollBackAccount(ctx, account, client.RollbackOptions{At: at, DryRun: true})
	compareResult("dry run", result, err, 3, 1, 0, nil)
	r.compareExport(ctx, promiseRollback, "state after the dry run", account, time.Time{},
		map[string]string{"unchanged": "good", "overwritten": "bad", "raced": "bad", "added": "bad"})

	rollback, err := r.cluster.BeginRollback(ctx, client.RollbackOptions{At: at})
	r.requireEqual(promiseRollback, "error of BeginRollback", err, nil)
	if err != nil {
		return
	}
	r.sendProbeWrite(ctx, promiseRollback, buildProbeWrite(account, map[string]string{"raced": "concurrent"}))
	result, err = rollback.Apply(ctx, account)
	compareResult("rollback", result, err, 2, 1, 1, nil)
	r.compareExport(ctx, promiseRollback, "state after the rollback", account, time.Time{},
		map[string]string{"unchanged": "good", "overwritten": "good", "deleted": "good", "raced": "concurrent"})
}
