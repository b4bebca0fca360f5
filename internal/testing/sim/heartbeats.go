package sim

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/heartbeat"
)

// awaitHeartbeatAfterPowerCut has one process read the heartbeat as a backup does. All others have crashed before, but
// the controller's last PUT arrives meanwhile. None of them may count as running.
func (r *run) awaitHeartbeatAfterPowerCut() {
	if !r.waitUntilSettled() {
		return
	}
	reader := faultSequence{r}.drawOthers(r.GetController())[0]
	r.applyToRequests(Drop, func(request *BucketRequest) bool {
		return request.Process == reader && request.Method == MethodPut
	})
	latePuts := r.applyToRequests(ApplyLate, func(request *BucketRequest) bool {
		return request.Method == MethodPut && request.Key == heartbeat.Key
	})
	r.RunFor(r.drawDuration(heartbeat.Interval, 2*heartbeat.Interval))
	for _, p := range r.processes {
		if p != reader {
			p.CrashSilently()
		}
	}
	executor{reader}.Spawn(func(ctx context.Context) func() {
		client := bucket.Client{Store: bucketStore{reader}, Runtime: executor{reader}}
		running, _ := heartbeat.AwaitRunning(ctx, client) // No GET fails.
		if slices.ContainsFunc(r.findProcesses(running), (*Process).IsEnded) {
			r.failf("backup", "%v count as running, although only %v does", r.findProcesses(running), reader)
		}
		return nil
	})
	r.RunFor(r.drawDuration(0, heartbeat.Timeout))
	latePuts.Release()
	r.RunFor(2 * heartbeat.Timeout)
}
