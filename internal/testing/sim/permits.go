package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/core/erasure"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// These invariants check the expiries of PUTs as the bucket sees them. See journal/decisions/expiring-puts.md.

// sentPut is a PUT that a network can deliver again for as long as the bucket accepts it.
type sentPut struct {
	*BucketRequest
	expiryMs int64
}

// hasExpired reports whether the bucket refuses a PUT with expiryMs. Any request may have begun in time, and then
// have been silent.
func (c *Cluster) hasExpired(expiryMs int64) bool {
	return expiryMs != 0 && !c.Settings.IgnoresExpiry &&
		originMs+(c.now+c.bucketClockOffset-uploadIdleTimeout).Milliseconds() >= expiryMs
}

// observePut runs for each attempt of a PUT.
func (w *workload) observePut(put sentPut) {
	if put.Process.usesCopiedBucket() || put.Key == erasure.ExpiryProbeKey {
		return
	}
	if put.expiryMs != 0 && w.bucket.lastDamageAt == 0 {
		w.checkExpiry(put)
	}
	if _, isTable := table.ParseObjectKey(put.Key); isTable && put.expiryMs == 0 &&
		w.Settings.ClusterVersion >= clusterversion.V5 {
		w.failf("invariant", "%v sent a PUT of %s that never expires", put.Process, put.Key)
	}
	if w.Settings.favorsErasures && len(listMarkers(put.Data)) > 0 {
		w.sentPuts = append(w.sentPuts, put)
	}
}

// checkExpiry requires that a PUT expires within a lifetime of the first map that its sender has not adopted. That
// map may make its content obsolete, and an erasure waits no longer for it.
func (w *workload) checkExpiry(put sentPut) {
	adoptedVersion, lifetime := put.Process.Core.GetMap().Version, w.Settings.getSettlingTime()-uploadIdleTimeout
	for _, committed := range slices.Backward(w.checker.committedMaps) {
		if committed.Version <= adoptedVersion {
			return
		}
		if excessMs := put.expiryMs - originMs - (committed.at + lifetime).Milliseconds(); excessMs > 0 {
			w.failf("invariant", "%v lacks map %d of %v, but its PUT of %s expires %d ms over a lifetime after that",
				put.Process, committed.Version, committed.at, put.Key, excessMs)
		}
	}
}

// findUnexpired returns an error that names a PUT which the bucket would still accept, and which has a value that one
// of deletions must erase, or nil. No late delivery is needed to show that such an erasure is not final.
func (w *workload) findUnexpired(deletions []*logEntry) error {
	w.sentPuts = slices.DeleteFunc(w.sentPuts, func(put sentPut) bool { return w.hasExpired(put.expiryMs) })
	for _, put := range w.sentPuts {
		name := fmt.Sprintf("the unexpired PUT of %s that %v sent at %v", put.Key, put.Process, put.sentAt)
		if err := w.findUnerasedIn(deletions, name, listMarkers(put.Data)); err != nil {
			return err
		}
	}
	return nil
}

// maybeOutlastPermits fails all reads of the map until every permit has expired. PUTs work, so each write that is
// acknowledged meanwhile must reach the bucket.
func (r *run) maybeOutlastPermits() {
	if !r.drawChance(0.3) || !r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		return
	}
	r.load.isPaused = true
	reads := r.InterceptRequests(func(request *BucketRequest) Action {
		if request.Method == MethodGet && isMapKey(request.Key) {
			return Drop
		}
		return Pass
	})
	var acknowledged *Call
	for end := r.now + r.Settings.getSettlingTime(); r.now < end && r.violation == nil; r.RunFor(time.Second) {
		if call := r.Wait(r.Send(r.GetOwner(0), r.newProbe(0))); call.IsOK() {
			acknowledged = call
		}
	}
	r.RunFor(logstream.FlushDeadline)
	if acknowledged != nil && !r.checker.shards[0].isStored(acknowledged.GetRevision()) {
		r.failf("P1", "only reads of the map fail, but the acknowledged entry %v of shard 0 is not in the bucket",
			tracePosition(acknowledged.GetRevision()))
	}
	reads.Remove()
	r.load.isPaused = false
	r.RequireReady()
}
