package client

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/dispatch"
)

// idleReadInterval is how often Receive reads a connection with no outstanding call, for changes of the routes.
const idleReadInterval = 5 * time.Millisecond

// pollInterval measures how often the application calls Flush, or Receive. Its times count from Client.origin.
type pollInterval struct {
	// longestNs is the longest recent time between two calls, and counts until expiresAtNs at least.
	polledAtNs, longestNs, expiresAtNs atomic.Int64
}

func (p *pollInterval) recordPoll(now time.Duration) {
	// A long interval briefly outlasts shorter ones, since one poll may make several calls.
	interval := int64(now) - p.polledAtNs.Swap(int64(now))
	if interval >= p.longestNs.Load() || int64(now) > p.expiresAtNs.Load() {
		p.longestNs.Store(interval)
		p.expiresAtNs.Store(int64(now + dispatch.SilenceTimeout))
	}
}

func (p *pollInterval) estimate(now time.Duration) time.Duration {
	return time.Duration(max(p.longestNs.Load(), int64(now)-p.polledAtNs.Load()))
}

// Flush writes the calls that have been queued, as far as the connections take them without
// blocking. It does nothing without Options.ManualPolling.
func (c *Client) Flush() {
	c.flushInterval.recordPoll(time.Since(c.origin))
	c.pollConnections((*dispatch.Link).HasOutput, (*connection).flush)
}

// Receive delivers the replies that have arrived, without blocking. It does nothing without
// Options.ManualPolling.
func (c *Client) Receive() {
	now := time.Now()
	c.receiveInterval.recordPoll(now.Sub(c.origin))
	c.pollConnections((*dispatch.Link).HasCalls, func(polled *connection, hasCalls bool) error {
		if !hasCalls && now.Sub(polled.lastReadTime) < idleReadInterval {
			return nil
		}
		polled.lastReadTime = now
		return polled.receiveAvailable()
	})
}

// getPollDelay is no silence of a node: a request waits for Flush, and its reply for Receive.
func (c *Client) getPollDelay() time.Duration {
	if !c.options.ManualPolling {
		return 0
	}
	now := time.Since(c.origin)
	return c.flushInterval.estimate(now) + c.receiveInterval.estimate(now)
}

// pollConnections applies poll to each connection, with the result of isBusy for its link.
func (c *Client) pollConnections(isBusy func(*dispatch.Link) bool, poll func(*connection, bool) error) {
	if !c.options.ManualPolling {
		return
	}
	type entry struct {
		*connection
		isBusy bool
	}
	// This capacity keeps the slice on the stack.
	entries := make([]entry, 0, 64)
	c.lock()
	for _, state := range c.dispatcher.ListLinks() {
		if polled := c.getLink(state).connection.Load(); polled != nil {
			entries = append(entries, entry{polled, isBusy(state)})
		}
	}
	c.unlock()
	for _, e := range entries {
		e.pollMutex.Lock()
		if !e.isPollEnded {
			if err := poll(e.connection, e.isBusy); err != nil {
				e.isPollEnded = true
				e.disconnect(err)
			}
		}
		e.pollMutex.Unlock()
	}
}

// servePolled leaves the connection to Flush and Receive until ctx ends.
func (c *connection) servePolled(ctx context.Context) {
	<-ctx.Done()
	c.pollMutex.Lock()
	defer c.pollMutex.Unlock()
	c.isPollEnded = true
	_ = c.Close()
}

func (c *connection) flush(hasOutput bool) error {
	isDrained, err := c.socket.writeBacklog(c.socket.writeAvailable)
	if isDrained && hasOutput && c.takeNextBatch(true) {
		return c.writeBatch()
	}
	return err
}

func (c *connection) receiveAvailable() error {
	// TLS returns one record at a time, so only without it does a short read mean that the socket is empty.
	isPlaintext := c.Conn == c.socket
	for {
		isFull, err := c.receive()
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			return nil
		case err != nil || isPlaintext && !isFull:
			return err
		}
	}
}
