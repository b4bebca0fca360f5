package client

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/wuhollow/qshard/internal/dispatch"
)

// idleReadInterval is how often Receive reads a connection with no outstanding call, for changes of the routes.
const idleReadInterval = 5 * time.Millisecond

// Flush writes the calls that have been queued, as far as the connections take them without
// blocking. It does nothing without Options.ManualPolling.
func (c *Client) Flush() {
	c.pollConnections((*dispatch.Link).HasOutput, (*connection).flush)
}

// Receive delivers the replies that have arrived, without blocking. It does nothing without
// Options.ManualPolling.
func (c *Client) Receive() {
	now := time.Now()
	elapsed := int64(now.Sub(c.origin))
	// A long interval briefly outlasts shorter ones, since one poll may call Receive several times.
	interval := elapsed - c.receivedAtNs.Swap(elapsed)
	if interval >= c.receiveIntervalNs.Load() || elapsed > c.receiveIntervalExpiresAtNs.Load() {
		c.receiveIntervalNs.Store(interval)
		c.receiveIntervalExpiresAtNs.Store(elapsed + int64(dispatch.SilenceTimeout))
	}
	c.pollConnections((*dispatch.Link).HasCalls, func(polled *connection, hasCalls bool) error {
		if !hasCalls && now.Sub(polled.lastReadTime) < idleReadInterval {
			return nil
		}
		polled.lastReadTime = now
		return polled.receiveAvailable()
	})
}

// getPollDelay is no silence of a node: a request waits for one poll, and its reply for the next.
func (c *Client) getPollDelay() time.Duration {
	if !c.options.ManualPolling {
		return 0
	}
	sinceReceive := time.Since(c.origin) - time.Duration(c.receivedAtNs.Load())
	return 2 * max(time.Duration(c.receiveIntervalNs.Load()), sinceReceive)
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
