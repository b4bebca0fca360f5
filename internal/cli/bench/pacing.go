package bench

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"time"
)

// See journal/decisions/load-generator.md for the measurements behind these.
const (
	// minWakeInterval bounds a generator's wake-ups. Requests and replies wait for the next one, and
	// the wait counts in their latency.
	minWakeInterval = 100 * time.Microsecond
	// maxSleep bounds how long an idle generator leaves its client unpolled.
	maxSleep = time.Millisecond
	// wakesPerSend keeps a reply's wait well below a request's.
	wakesPerSend = 2
	// The default send interval is proportional to the rate of writes, up to these.
	maxSendInterval     = time.Millisecond
	maxSendIntervalRate = 1e6

	// A generator's CPU time for a request, for each byte of values, and for a write to a socket.
	requestSeconds, byteSeconds, socketWriteSeconds = 3.5e-6, 0.8e-9, 15e-6
	// targetUtilization leaves a generator time to catch up after a stall.
	targetUtilization = 0.55
	// maxBatchedOwnerCount is the most nodes that a generator can write to in turn without delaying
	// the last one noticeably. With more, it must afford a write to a socket for each request.
	maxBatchedOwnerCount = 20
)

func (c *Config) getPeakWriteRate() float64 { return max(c.Rate, c.SpikeRate) }

// chooseSendInterval grows with the rate, because the generators do too, and each writes to every node.
func (c *Config) chooseSendInterval() time.Duration {
	return cmp.Or(c.SendInterval,
		time.Duration(min(1, c.getPeakWriteRate()/maxSendIntervalRate)*float64(maxSendInterval)))
}

func (c *Config) chooseGeneratorCount(ownerCount int) int {
	writeRate, readRate := c.getPeakWriteRate()+c.HotAccountRate, c.getPeakWriteRate()*c.ReadRatio
	valueRate := writeRate + readRate*(1+c.ListRatio*float64(c.ListLimit-1))
	coreCount := (writeRate+readRate)*requestSeconds + valueRate*float64(c.ValueBytes)*byteSeconds
	if ownerCount > maxBatchedOwnerCount {
		coreCount += (writeRate + readRate) * socketWriteSeconds
	}
	// One processor is left to the collector and the clients' timers.
	return cmp.Or(c.GeneratorCount, min(int(math.Ceil(coreCount/targetUtilization)), max(1, runtime.GOMAXPROCS(0)-1)))
}

// sendLoad follows the schedule, and returns when it has ended and every request has completed, or
// when ctx ends. One thread generates, sends and receives, so no request moves between cores.
func (g *generator) sendLoad(ctx context.Context) error {
	// The kernel takes a thread that the goroutine has just moved to for a light one, and lets it share a busy CPU.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	sleeper, err := newSleeper()
	if err != nil {
		return err
	}
	defer sleeper.Close()
	wakeInterval := max(minWakeInterval, g.sendInterval/wakesPerSend)
	g.drawNext()
	for nextSend := time.Duration(math.MinInt64); g.hasNext && ctx.Err() == nil || g.countInFlight() > 0; {
		wake := time.Since(g.start)
		g.target.Receive()
		g.hasNext = g.hasNext && ctx.Err() == nil
		g.queueDueRequests(time.Since(g.start))
		if wake >= nextSend {
			g.flushRequests()
			// Half a wake interval keeps a send that is almost due from waiting for a whole one.
			nextSend = wake + g.sendInterval - wakeInterval/2
		}
		nextWake := wake + wakeInterval
		if g.countInFlight() == 0 {
			nextWake = max(nextWake, min(g.nextOffset, wake+maxSleep))
		}
		if duration := nextWake - time.Since(g.start); duration > 0 {
			if err := sleeper.sleep(duration); err != nil {
				return err
			}
		}
	}
	return nil
}

func (g *generator) drawNext() { g.nextOffset, g.nextKind, g.hasNext = g.schedule.drawArrival() }

// queueDueRequests stops after a bounded number, so that a generator that is behind still receives.
func (g *generator) queueDueRequests(now time.Duration) {
	const maxRequestCount = 1024
	for count := 0; count < maxRequestCount && g.hasNext && g.nextOffset <= now; count++ {
		if g.nextOffset >= g.config.Warmup {
			g.unflushedOffsets = append(g.unflushedOffsets, g.nextOffset)
		}
		g.sendRequest(g.nextOffset, g.nextKind)
		g.drawNext()
	}
}

// flushRequests counts a request's send delay up to the end of the last write to a socket.
func (g *generator) flushRequests() {
	g.target.Flush()
	now := time.Since(g.start)
	for _, offset := range g.unflushedOffsets {
		// No other goroutine touches this histogram.
		g.measurements.SendDelay.Record(now-offset, false)
	}
	g.unflushedOffsets = g.unflushedOffsets[:0]
}

// pollDuring polls the targets of idle generators while work, which may wait for their replies, runs.
func pollDuring(work func(), generators ...*generator) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		work()
	}()
	for {
		for _, g := range generators {
			g.target.Receive()
			g.target.Flush()
		}
		select {
		case <-finished:
			return
		case <-time.After(minWakeInterval):
		}
	}
}
