package s3store

import (
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
)

// TCP divides a full link by connections, so tables would take most of it from the log, and the node would
// refuse every account to keep its flush deadline. Delayed tables fill the memtables instead, which
// refuses the heaviest accounts. See journal/decisions/admission.md.
const (
	// A flush that is still sending after lateFlushDelay makes tables yield for yieldDuration.
	lateFlushDelay = 750 * time.Millisecond
	yieldDuration  = 500 * time.Millisecond
	// A table that yields sends yieldBytes in each yieldInterval, which keeps its request from timing out.
	yieldBytes    = 32 << 10
	yieldInterval = 100 * time.Millisecond
)

// uplink is what the PUTs of a Store know about each other.
type uplink struct {
	// yieldEnd is nil until a flush has been late.
	yieldEnd atomic.Pointer[time.Time]
}

// isFull reports whether a flush has just been late in sending its body.
func (u *uplink) isFull() bool {
	end := u.yieldEnd.Load()
	return end != nil && !time.Now().After(*end)
}

// upload is the sending of one PUT's body.
type upload struct {
	uplink    *uplink
	priority  bucket.Priority
	startTime time.Time
}

// waitForTurn returns how many of unsentBytes may be sent now.
func (u *upload) waitForTurn(unsentBytes int) int {
	if u.priority < bucket.PriorityCheckpoint || unsentBytes <= yieldBytes || !u.uplink.isFull() {
		return unsentBytes
	}
	time.Sleep(yieldInterval)
	return yieldBytes
}

// recordProgress follows each part of the body that the connection has taken.
func (u *upload) recordProgress() {
	switch now := time.Now(); {
	case u.startTime.IsZero():
		u.startTime = now
	case u.priority == bucket.PriorityFlush && now.Sub(u.startTime) > lateFlushDelay:
		u.uplink.yieldEnd.Store(new(now.Add(yieldDuration)))
	}
}
