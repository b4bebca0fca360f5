package checker

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/wuhollow/qshard/client"
)

const (
	backlogPhaseDuration = 12 * time.Second
	maxPutRateFactor     = 2.5
	resumeDeadline       = 5 * time.Second
)

func playBacklog(h *harness) {
	h.waitUntilSettled()
	h.checkSlowBucket()
	h.checkBucketOutage("unanswered bucket", func() time.Time { return h.cutOffBucket() })
	h.checkBucketOutage("failing bucket", func() time.Time { return h.impairBucket("every request fails", setAllFailing) })
	h.checkFlood()
}

func (h *harness) measurePutRate() float64 {
	before := h.countBucketPuts()
	h.sleep(backlogPhaseDuration)
	return float64(h.countBucketPuts()-before) / backlogPhaseDuration.Seconds()
}

// checkSlowBucket leaves the unflushed age to the check that covers the whole run.
func (h *harness) checkSlowBucket() {
	normalRate := h.measurePutRate()
	closeWindow := h.traffic.openWindow(nil)
	faultTime := h.impairBucket("2 s PUTs", setSlowPuts)
	slowRate := h.measurePutRate()
	w := closeWindow()
	h.healLinksAndBucket()
	h.addFigure("2 s PUTs", "%.1f PUT/s against %.1f; %d writes failed; %v", slowRate, normalRate, w.failureCount, w.latency.Summarize())
	if w.failureCount > 0 {
		h.addViolation(Timing, "%d writes of normal traffic failed with 2 s PUTs, the first %v after the change: %v",
			w.failureCount, roundDuration(w.firstFailure.Completed.Sub(faultTime)), w.firstFailure.Err)
	}
	if slowRate > maxPutRateFactor*normalRate {
		h.addViolation(Timing, "the PUT rate rose from %.1f to %.1f/s, the limit is %v times", normalRate, slowRate, maxPutRateFactor)
	}
	h.sleep(flushDeadline)
}

func (h *harness) checkBucketOutage(name string, inject func() time.Time) {
	h.waitUntilSettled()
	h.waitUntilWritable(time.Now(), nil)
	endExemptions := h.exemptShards(time.Now(), nil)
	closeWindow := h.traffic.openWindow(nil)
	faultTime := inject()
	var readCount, failedReadCount int
	for ; h.isRunning() && time.Since(faultTime) < backlogPhaseDuration; h.sleep(20 * time.Millisecond) {
		// The probes have just written these records, so their owners have them in memory.
		ctx, cancel := context.WithTimeout(h.ctx, time.Second)
		if _, err := h.client.Get(ctx, h.probeAccounts[h.random.IntN(len(h.probeAccounts))], "qshard.probe", "probe"); err != nil {
			failedReadCount++
		}
		cancel()
		readCount++
	}
	h.checkBound(name+": last acknowledgement", max(0, closeWindow().lastAcknowledgement.Sub(faultTime)), flushDeadline)
	h.addFigure(name+": cached reads", "%d of %d failed", failedReadCount, readCount)
	if failedReadCount > 0 {
		h.addViolation(Timing, "%s: %d of %d cached reads failed", name, failedReadCount, readCount)
	}
	h.checkMemory(name)
	healTime := h.healLinksAndBucket()
	endExemptions()
	h.checkBound(name+": all shards writable after its return", h.waitUntilWritable(healTime, nil), resumeDeadline)
}

// checkMemory compares each node's peak resident memory with its --memory-limit.
func (h *harness) checkMemory(name string) {
	var highestBytes, limitBytes uint64
	for _, node := range h.cluster.Nodes {
		peakBytes, err := readPeakMemoryBytes(node.PID)
		h.abortOnError("read a node's memory", err)
		limitBytes, err = humanize.ParseBytes(findLastFlag(node.Argv, "--memory-limit"))
		h.abortOnError("parse --memory-limit", err)
		if highestBytes = max(highestBytes, peakBytes); peakBytes > limitBytes {
			h.addViolation(Safety, "%s: %s used %s, its limit is %s", name, node.ID, humanize.IBytes(peakBytes), humanize.IBytes(limitBytes))
		}
	}
	h.addFigure(name+": peak memory of a node", "%s (limit %s)", humanize.IBytes(highestBytes), humanize.IBytes(limitBytes))
}

func readPeakMemoryBytes(pid int) (uint64, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return 0, err
	}
	var kibibytes uint64
	_, rest, _ := strings.Cut(string(content), "VmHWM:")
	_, err = fmt.Sscan(rest, &kibibytes)
	return kibibytes << 10, err
}

func findLastFlag(argv []string, name string) (value string) {
	for index, argument := range argv {
		if attached, ok := strings.CutPrefix(argument, name+"="); ok {
			value = attached
		} else if argument == name && index+1 < len(argv) {
			value = argv[index+1]
		}
	}
	return value
}

// checkFlood fills one owner's buffer from one account while PUTs are slow.
func (h *harness) checkFlood() {
	const writerCount, valueBytes, floodDuration = 4, 256 << 10, 6 * time.Second
	h.waitUntilSettled()
	options := h.getClientOptions()
	options.FailFastWhenFull = true
	flooder, err := client.New(options)
	if h.abortOnError("create a client", err); err != nil {
		return
	}
	defer flooder.Close()
	value := make([]byte, valueBytes)
	cryptorand.Read(value)
	h.impairBucket("2 s PUTs", setSlowPuts)
	h.logEvent("one account floods")
	closeWindow := h.traffic.openWindow(nil)
	ctx, cancel := context.WithTimeout(h.ctx, floodDuration)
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
					h.sleep(5 * time.Millisecond)
				}
			}
		})
	}
	writers.Wait()
	w := closeWindow()
	h.healLinksAndBucket()
	h.addFigure("flood", "%d writes of 256 KiB acknowledged and %d refused; %d writes of other accounts failed", acknowledgedCount.Load(), refusedCount.Load(), w.failureCount)
	if h.isRunning() && (refusedCount.Load() == 0 || w.failureCount > 0 && w.firstFailure.Completed.Before(getFirstRefusal())) {
		h.addViolation(Timing, "the flooding account was not refused before its neighbours")
	}
	h.checkMemory("flood")
}
