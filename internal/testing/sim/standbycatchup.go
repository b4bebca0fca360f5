package sim

import (
	"math/rand/v2"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

func configureQuickErasure(s *Settings, _ *rand.Rand) {
	s.Storage.CheckpointAge, s.Storage.ErasureDelay = time.Second, s.getMinErasureDelay()
}

// deleteAccountDuringCopy has a standby copy a part of an account, whose other records have changed meanwhile. The
// source deletes the account before the standby can replay those changes, which are then hidden or erased.
func (r *run) deleteAccountDuringCopy() {
	if !r.waitUntilSettled() {
		return
	}
	const stepTime, forever = 2 * logstream.FlushDeadline, time.Hour
	account := r.FindAccount(0, 0)
	r.Execute(r.NewPut(account, "changed", "before the copy"))
	r.Execute(r.NewPut(account, "kept", "before the copy"))
	r.RunFor(stepTime)
	pair := startStandby(r)
	defer pair.close()
	blocked := &pair.standby.Link.blockedUntil
	blocked[record.SourceCopying], blocked[record.SourceReplaying] = forever, forever
	pair.standby.RequireReady()
	r.RunFor(stepTime)
	r.Execute(r.NewPut(account, "changed", "during the copy"))
	r.RunFor(stepTime)
	blocked[record.SourceCopying] = 0
	r.RunFor(stepTime)
	for index := range 6 {
		r.Execute(r.NewPut(r.FindAccount(0, 1+index), "later", "after the copy"))
	}
	isErased := r.drawChance(0.5)
	r.InterceptRequests(func(request *BucketRequest) Action {
		if !isErased && request.Method == MethodPut && strings.Contains(request.Key, "tables/") {
			return Drop // The deletion stays beyond the checkpoint.
		}
		return Pass
	})
	r.Execute(r.NewWrite(record.WriteHeader{Account: []byte(account), DeleteAccount: true}))
	r.RunFor(r.Settings.Storage.ErasureDelay + stepTime)
	blocked[record.SourceReplaying] = 0
	r.RunFor(logstream.FlushDeadline)
	pair.requireWithin(catchUpTimeout, pair.findDifference)
}

// retryWriteFromTables has a standby get a write without its request ID, and repeats it there after a switchover.
func (r *run) retryWriteFromTables() {
	if !r.waitUntilSettled() {
		return
	}
	h := &handoverRun{standbyRun: startStandby(r)}
	defer h.close()
	c := h.standby.Cluster
	r.pollUntil(catchUpTimeout, h.isFollowing)
	c.Link.blockedUntil[record.SourceFollowing] = time.Hour
	r.RunFor(time.Second)
	write := r.Execute(r.NewPut(r.FindAccount(0, 0), "k", "v"))
	r.RunFor(2 * logstream.FlushDeadline)
	// The next owner has no entry in memory.
	r.GetOwner(0).Node.Restart()
	r.RequireWritable()
	c.Link.blockedUntil[record.SourceFollowing] = 0
	h.operate(status.Request{Action: status.ActionSwitchover}, false)
	h.requirePromotion(catchUpTimeout, func() {})
	if r.drawChance(0.5) {
		// After a checkpoint, the next owner has no entry with a source position.
		r.RunFor(2 * logstream.FlushDeadline)
		c.GetOwner(0).Node.Restart()
		c.RequireWritable()
	}
	retry := c.Execute(c.decodeCall(write.frameType, write.payload))
	if write.IsOK() && retry.IsOK() && retry.GetRevision().Epoch >= c.GetMap().Source.PromotionEpoch {
		c.failf("standby", "%v has applied again, at %v", retry, tracePosition(retry.GetRevision()))
	}
}

// promoteOvertakenStandby ends the source once the standby has followed it into epochs beyond its own.
func (r *run) promoteOvertakenStandby() {
	if !r.waitUntilSettled() {
		return
	}
	h := &handoverRun{standbyRun: startStandby(r)}
	defer h.close()
	r.pollUntil(catchUpTimeout, h.isFollowing)
	r.overtakeStandbyEpochs()
	r.putProbedRecord(0)
	r.RunFor(2 * logstream.FlushDeadline)
	r.crashAllProcesses()
	h.operate(status.Request{Action: status.ActionPromote}, false)
	h.requirePromotion(handoverDeadline, func() {})
	h.standby.checker.checkPromotion(true)
}
