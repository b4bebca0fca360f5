package checker

import (
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	maxBrownoutUploadFactor = 1.5
	// brownoutDuration includes the spare attempts with which a brownout begins.
	brownoutDuration = 3 * time.Minute
)

// runBrownout leaves the unflushed age to the check that covers the whole run.
func runBrownout(h *harness) {
	h.WaitUntilSettled()
	normalRate := h.measureUploadRate(backlogPhaseDuration)
	h.ImpairBucket("PUTs of 2 to 3 s", func(s *bucketserver.Settings) { s.PutLatencyMs = []float64{2000, 3000} })
	closeWindow := h.traffic.openWindow(nil)
	slowRate := h.measureUploadRate(brownoutDuration)
	failureCount := closeWindow().failureCount
	h.AddFigure("brownout", "%.0f B/s to the bucket against %.0f; %d writes failed", slowRate, normalRate, failureCount)
	if slowRate > maxBrownoutUploadFactor*normalRate || failureCount > 0 {
		h.AddViolation(verdict.Timing, "the upload rose from %.0f to %.0f B/s and %d writes failed, "+
			"expected at most %v times and none", normalRate, slowRate, failureCount, maxBrownoutUploadFactor)
	}
	owner, _ := h.chooseOwner()
	killTime := h.SignalNodes(syscall.SIGKILL, owner)
	h.CheckBound("writable after the kill", h.waitUntilWritable(killTime, nil), guarantee.FailoverDeadline)
	h.Sleep(guarantee.FlushDeadline)
	h.HealLinksAndBucket()
	h.RestartNodes(owner)
	h.WaitUntilReady()
}

func (h *harness) measureUploadRate(duration time.Duration) (bytesPerSecond float64) {
	startBytes, start := h.GetBucketStats().BytesIn, time.Now()
	h.Sleep(duration)
	return float64(h.GetBucketStats().BytesIn-startBytes) / time.Since(start).Seconds()
}
