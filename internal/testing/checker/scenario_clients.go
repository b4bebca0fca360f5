package checker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	lightClientCount, lightCallsPerSecond = 2000, 7000
	lightAccountCount, lightCollection    = 2 * lightClientCount, "qshard.light"
)

// lightClients are many Go clients that each make a few calls a second.
type lightClients struct {
	*harness
	clients []*client.Client
	calls   sync.WaitGroup
}

// runManyClients checks that what the clients do about a paused node ends with the pause.
func runManyClients(h *harness) {
	const nodesPerProcessor, pauseDuration, phaseDuration, maxControlRatio = 3, 3 * time.Second, 8 * time.Second, 0.05
	h.WaitUntilSettled()
	load := &lightClients{harness: h}
	for range lightClientCount {
		c, err := client.New(h.GetClientOptions())
		h.AbortOnError("create a client", err)
		if err != nil {
			return
		}
		defer c.Close()
		// A client retries until its deadline, also if this process has reached its limit of open files.
		ctx, cancel := context.WithTimeout(h.Context, guarantee.FailoverDeadline)
		_, err = c.GetRoutes(ctx)
		cancel()
		h.AbortOnError("connect a client", err)
		if err != nil {
			return
		}
		load.clients = append(load.clients, c)
	}
	// All gets find a value, so that each phase has the same bytes of data.
	for index := 0; index < lightAccountCount && h.IsRunning(); index++ {
		value := make([]byte, h.config.Load.ValueBytes)
		_, err := h.Client.Put(h.Context, fmt.Sprint("light", index), lightCollection, "key", value)
		h.AbortOnError("create an account", err)
	}
	h.confineNodes(max(h.config.NodeCount/nodesPerProcessor, 1))
	normal, normalBytes := load.sendCalls(phaseDuration)
	node := h.random.IntN(h.config.NodeCount)
	h.SignalNodes(syscall.SIGSTOP, node)
	paused, pausedBytes := load.sendCalls(pauseDuration)
	h.SignalNodes(syscall.SIGCONT, node)
	resumed, resumedBytes := load.sendCalls(overloadRecoveryDeadline)
	after, afterBytes := load.sendCalls(phaseDuration)
	load.calls.Wait()

	h.AddFigure("during the pause", "%v", paused.histogram.Summarize())
	h.AddFigure("just after the pause", "%v", resumed.histogram.Summarize())
	if count := paused.histogram.Summarize().FailedCount + resumed.histogram.Summarize().FailedCount; count > 0 {
		h.AddViolation(verdict.Timing, "%d calls failed because of the pause", count)
	}
	h.checkUnaffected("calls from 3 s after the pause", after.histogram.Summarize(), normal.histogram.Summarize())
	totalDuration := pauseDuration + overloadRecoveryDeadline + phaseDuration
	expectedBytes := normalBytes * float64(totalDuration) / float64(phaseDuration)
	controlRatio := 1 - expectedBytes/(pausedBytes+resumedBytes+afterBytes)
	h.AddFigure("bytes caused by the pause", "%.1f%%", 100*controlRatio)
	if controlRatio > maxControlRatio {
		h.AddViolation(verdict.Timing, "the pause caused over %.0f%% of the clients' bytes", 100*maxControlRatio)
	}
}

// sendCalls starts one put for each two gets. It returns their latencies, which are complete after calls.Wait,
// and the bytes that this process has transferred meanwhile.
func (l *lightClients) sendCalls(duration time.Duration) (_ *latencyRecorder, transferredBytes float64) {
	recorder, value := newLatencyRecorder(), make([]byte, l.config.Load.ValueBytes)
	start, startBytes := time.Now(), l.readTransferredBytes()
	for offset := time.Duration(0); offset < duration && l.IsRunning(); offset += time.Second / lightCallsPerSecond {
		scheduled := start.Add(offset)
		time.Sleep(time.Until(scheduled))
		l.calls.Go(func() {
			ctx, cancel := context.WithTimeout(l.Context, guarantee.FailoverDeadline)
			defer cancel()
			c, account := l.clients[rand.N(len(l.clients))], fmt.Sprint("light", rand.N(lightAccountCount))
			var err error
			if rand.N(3) == 0 {
				_, err = c.Put(ctx, account, lightCollection, "key", value)
			} else {
				_, err = c.Get(ctx, account, lightCollection, "key")
			}
			if errors.Is(err, client.ErrNotFound) {
				err = nil
			}
			recorder.record(time.Since(scheduled), err)
		})
	}
	return recorder, l.readTransferredBytes() - startBytes
}

func (l *lightClients) readTransferredBytes() float64 {
	var readBytes, writtenBytes float64
	content, err := os.ReadFile("/proc/self/io")
	if err == nil {
		_, err = fmt.Sscanf(string(content), "rchar: %f\nwchar: %f", &readBytes, &writtenBytes)
	}
	l.AbortOnError("count the transferred bytes", err)
	return readBytes + writtenBytes
}
