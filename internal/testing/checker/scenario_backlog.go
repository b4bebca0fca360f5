package checker

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	backlogPhaseDuration = 12 * time.Second
	maxPutRateFactor     = 2.5
	resumeDeadline       = 5 * time.Second
)

func runBacklog(h *harness) {
	h.WaitUntilSettled()
	h.checkSlowBucket()
	h.checkBucketOutage("unanswered bucket", func() time.Time { return h.CutOffBucket() })
	h.checkBucketOutage("failing bucket", func() time.Time {
		return h.ImpairBucket("every request fails", setAllFailing)
	})
	h.checkFlood()
}

func (h *harness) measurePutRate() float64 {
	before := h.GetBucketStats().Put
	h.Sleep(backlogPhaseDuration)
	return float64(h.GetBucketStats().Put-before) / backlogPhaseDuration.Seconds()
}

// checkSlowBucket leaves the unflushed age to the check that covers the whole run.
func (h *harness) checkSlowBucket() {
	normalRate := h.measurePutRate()
	closeWindow := h.traffic.openWindow(nil)
	faultTime := h.ImpairBucket("2 s PUTs", setSlowPuts)
	slowRate := h.measurePutRate()
	w := closeWindow()
	h.HealLinksAndBucket()
	h.AddMeasurement("2 s PUTs", "%.1f PUT/s against %.1f; %d writes failed; %v",
		slowRate, normalRate, w.failureCount, w.latency.Summarize())
	if w.failureCount > 0 {
		h.AddViolation(verdict.Timing,
			"%d writes of normal traffic failed with 2 s PUTs, the first %v after the change: %v",
			w.failureCount, verdict.RoundDuration(w.firstFailure.Completed.Sub(faultTime)), w.firstFailure.Err)
	}
	if slowRate > maxPutRateFactor*normalRate {
		h.AddViolation(verdict.Timing, "the PUT rate rose from %.1f to %.1f/s, the limit is %v times",
			normalRate, slowRate, maxPutRateFactor)
	}
	h.Sleep(guarantee.FlushDeadline)
}

func (h *harness) checkBucketOutage(name string, inject func() time.Time) {
	h.WaitUntilSettled()
	h.waitUntilWritable(time.Now(), nil)
	endExemptions := h.exemptShards(time.Now(), nil)
	closeWindow := h.traffic.openWindow(nil)
	faultTime := inject()
	var readCount, failedReadCount int
	for ; h.IsRunning() && time.Since(faultTime) < backlogPhaseDuration; h.Sleep(20 * time.Millisecond) {
		// The probes have just written these records, so their owners have them in memory.
		ctx, cancel := context.WithTimeout(h.Context, time.Second)
		if _, err := h.Client.Get(ctx, h.probeAccounts[h.random.IntN(len(h.probeAccounts))], "qshard.probe",
			"probe"); err != nil {
			failedReadCount++
		}
		cancel()
		readCount++
	}
	h.CheckBound(name+": last acknowledgement", max(0, closeWindow().lastAcknowledgement.Sub(faultTime)),
		guarantee.FlushDeadline)
	h.AddMeasurement(name+": cached reads", "%d of %d failed", failedReadCount, readCount)
	if failedReadCount > 0 {
		h.AddViolation(verdict.Timing, "%s: %d of %d cached reads failed", name, failedReadCount, readCount)
	}
	h.CheckMemory(name)
	healTime := h.HealLinksAndBucket()
	endExemptions()
	h.CheckBound(name+": all shards writable after its return", h.waitUntilWritable(healTime, nil), resumeDeadline)
}

// checkFlood fills one owner's buffer from one account while PUTs are slow.
func (h *harness) checkFlood() {
	const writerCount, valueBytes, floodDuration = 4, 256 << 10, 6 * time.Second
	h.WaitUntilSettled()
	options := h.GetClientOptions()
	options.FailFastWhenFull = true
	flooder, err := client.New(options)
	h.AbortOnError("create a client", err)
	if err != nil {
		return
	}
	defer flooder.Close()
	value := make([]byte, valueBytes)
	cryptorand.Read(value)
	h.ImpairBucket("2 s PUTs", setSlowPuts)
	h.LogEvent("one account floods")
	closeWindow := h.traffic.openWindow(nil)
	ctx, cancel := context.WithTimeout(h.Context, floodDuration)
	defer cancel()
	var acknowledgedCount, refusedCount atomic.Int64
	getFirstRefusal := sync.OnceValue(time.Now)
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for ctx.Err() == nil {
				if _, err := flooder.Put(ctx, "flood", "qshard.flood", "flood", value); err == nil {
					acknowledgedCount.Add(1)
				} else if errors.Is(err, client.ErrBufferFull) {
					getFirstRefusal()
					refusedCount.Add(1)
					h.Sleep(5 * time.Millisecond)
				}
			}
		})
	}
	writers.Wait()
	w := closeWindow()
	h.HealLinksAndBucket()
	h.AddMeasurement("flood", "%d writes of 256 KiB acknowledged and %d refused; %d writes of other accounts failed",
		acknowledgedCount.Load(), refusedCount.Load(), w.failureCount)
	if h.IsRunning() && (refusedCount.Load() == 0 ||
		w.failureCount > 0 && w.firstFailure.Completed.Before(getFirstRefusal())) {
		h.AddViolation(verdict.Timing, "the flooding account was not refused before its neighbours")
	}
	h.CheckMemory("flood")
}

func setSlowPuts(s *bucketserver.Settings)   { s.PutLatencyMs = []float64{2000, 2000} }
func setLowLimits(s *bucketserver.Settings)  { s.PutLimitPerS, s.GetLimitPerS = 300, 500 }
func setAllFailing(s *bucketserver.Settings) { s.PutErrorRatio, s.GetErrorRatio = 1, 1 }
