package client

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	failureReportInterval = 500 * time.Millisecond
	// finalReportTimeout is the longest that Close waits to report the last failures.
	finalReportTimeout = 100 * time.Millisecond
)

// failureCounter holds the failed calls that no node has been told of.
type failureCounter struct {
	changed signal

	mutex      sync.Mutex
	unreported status.FailedCalls
}

// countFailure takes the final error of a data call, and counts it if the cluster is at fault.
func (f *failureCounter) countFailure(isWrite bool, code record.Code, cause error) {
	var counts status.FailedCalls
	switch {
	case errors.Is(cause, context.Canceled), errors.Is(cause, ErrClosed):
		return
	case code == record.CodeOutcomeUnknown:
		counts.UnknownOutcomeCount++
	case code != record.CodeUnavailable && code != record.CodeBufferFull && code != record.CodeDataCorrupt:
		return
	case isWrite:
		counts.RefusedCount++
	default:
		counts.FailedReadCount++
	}
	f.addCounts(counts)
}

func (f *failureCounter) addCounts(counts status.FailedCalls) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.unreported.Add(counts)
	f.changed.notify()
}

func (f *failureCounter) takeCounts() (counts status.FailedCalls) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	counts, f.unreported = f.unreported, counts
	return counts
}

func (c *Client) runFailureReporter() {
	for {
		select {
		case <-c.failures.changed:
		case <-c.lifetime.Done():
		}
		if !sleep(c.lifetime, failureReportInterval) {
			return
		}
		c.reportFailures(failureReportInterval)
	}
}

// reportFailures sends the counts to one node. They are kept for the next report only if it
// certainly did not get them, so no call is counted twice.
func (c *Client) reportFailures(timeout time.Duration) {
	counts := c.failures.takeCounts()
	payload, err := json.Marshal(status.Request{Action: status.ActionCountFailures, Failed: counts})
	if counts == (status.FailedCalls{}) || err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(c.lifetime, timeout)
	defer cancel()
	nodes := c.rankNodes(c.routes.Load())
	// A node's own HTTP API has that node as its endpoint.
	node := nodes[max(slices.IndexFunc(nodes, func(node *link) bool {
		return slices.Contains(c.options.Endpoints, node.Endpoint) && !node.isSilent()
	}), 0)]
	if _, err := c.execute(ctx, newPinnedCall(wire.FrameAdmin, payload, true), node); errors.Is(err, ErrUnavailable) {
		c.failures.addCounts(counts)
	}
}
