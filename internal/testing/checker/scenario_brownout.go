package checker

import (
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const maxBrownoutUploadFactor = 1.5

// expectHeldWrites lets the sequential clients wait for an acknowledgement. Otherwise all their first attempts would
// time out, and the writes that they abandon would count as an outage.
func expectHeldWrites(c *Config) { c.Load.Sequential.ExpectedWriteDelay = logstream.MaxHeldAge }

// runBrownout leaves the unflushed age to the check that covers the whole run.
func runBrownout(h *harness) {
	h.WaitUntilSettled()
	normalRate := h.measureUploadRate()
	closeWindow := h.traffic.openWindow(nil)
	h.checkBrownout("PUTs of 2 to 3 s", normalRate, 2000, 3000)
	if count := closeWindow().failureCount; count > 0 {
		h.AddViolation(verdict.Timing, "%d writes failed from the onset of PUTs of 2 to 3 s on, expected none", count)
	}
	owner, _ := h.chooseOwner()
	killTime := h.SignalNodes(syscall.SIGKILL, owner)
	h.CheckBound("writable after the kill", h.waitUntilWritable(killTime, nil), guarantee.FailoverDeadline)
	h.Sleep(2 * guarantee.FlushDeadline)
	h.ImpairBucket("PUTs of 2 to 3 s, of which 2% fail", func(s *bucketserver.Settings) {
		s.PutLatencyMs, s.PutErrorRatio = []float64{2000, 3000}, 0.02
	})
	h.Sleep(backlogPhaseDuration)
	h.checkBrownout("PUTs of 3 to 6 s", normalRate, 3000, 6000)
	h.HealLinksAndBucket()
	h.RestartNodes(owner)
	h.WaitUntilReady()
}

// checkBrownout measures from the time at which the writes of the onset are flushed.
func (h *harness) checkBrownout(name string, normalRate float64, putLatencyMs ...float64) {
	h.ImpairBucket(name, func(s *bucketserver.Settings) { s.PutLatencyMs = putLatencyMs })
	h.Sleep(2 * guarantee.FlushDeadline)
	closeWindow := h.traffic.openWindow(nil)
	slowRate := h.measureUploadRate()
	w := closeWindow()
	h.AddMeasurement(name, "%.0f B/s to the bucket against %.0f; %d writes failed; %v",
		slowRate, normalRate, w.failureCount, w.latency.Summarize())
	if slowRate > maxBrownoutUploadFactor*normalRate || w.failureCount > 0 {
		h.AddViolation(verdict.Timing, "with %s, the upload rose from %.0f to %.0f B/s and %d writes failed, "+
			"expected at most %v times and none", name, normalRate, slowRate, w.failureCount, maxBrownoutUploadFactor)
	}
}

func (h *harness) measureUploadRate() (bytesPerSecond float64) {
	startBytes, start := h.GetBucketStats().BytesIn, time.Now()
	h.Sleep(backlogPhaseDuration)
	return float64(h.GetBucketStats().BytesIn-startBytes) / time.Since(start).Seconds()
}
