package sim

import (
	"errors"
	"strings"
	"time"
)

// reportUnsafeStore lets the nodes' probes find that the store ignores conditions. The nodes must then acknowledge no
// write and destroy no object, and serve again after the repair.
func (r *run) reportUnsafeStore() {
	r.load = startWorkload(r.Cluster)
	if !r.waitUntilSettled() {
		return
	}
	r.RunFor(r.drawDuration(0, 5*time.Second))
	r.Coverage[PathUnsafeStore]++
	r.storeViolation = errors.New("the store ignores the conditions of PUTs")
	// A job may have passed the guard already.
	r.RunFor(2 * time.Second)
	rule := r.InterceptRequests(func(request *BucketRequest) Action {
		isSwap := request.Method == MethodPut && (isMapKey(request.Key) || strings.HasSuffix(request.Key, "/manifest"))
		if isSwap || request.Method == MethodDelete {
			r.failf("damage", "%v sends a %s of %s to an unsafe store", request.Process, request.Method, request.Key)
		}
		return Pass
	})
	for _, shard := range r.listShards() {
		if r.Wait(r.client.Start(r.newProbe(shard), 0)).IsOK() {
			r.failf("damage", "shard %d acknowledges a write although the store is unsafe", shard)
		}
	}
	r.RunFor(r.drawSkewedDuration(10 * time.Second))
	rule.Remove()
	r.storeViolation = nil
	r.RequireWritable()
}
