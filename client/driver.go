package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// driver implements dispatch.Driver. Its methods run under the Client's mutex, so they only list the writes
// and results, which unlock then handles on the same goroutine. A lone call thus wakes no other one.
type driver struct{ *Client }

func (c *Client) newDispatcher() *dispatch.Dispatcher {
	return dispatch.New(dispatch.Config{
		Driver: driver{c}, Endpoints: c.options.Endpoints, MaxPendingBytes: int64(c.options.MaxPendingBytes),
		DrawDuration: rand.N[time.Duration], GetPollDelay: c.getPollDelay, AllowsStale: c.options.AllowStale,
		NewRequestID: func() record.RequestID { return record.RequestID(c.newRequestID(time.Now())) },
	})
}

func (c *Client) lock() { c.lockAt(time.Since(c.origin)) }

func (c *Client) lockAt(now time.Duration) {
	c.mutex.Lock()
	c.beginTurn(now)
}

// tryLock takes the mutex if it is free and calls have been submitted.
func (c *Client) tryLock() bool {
	isLocked := c.submitted.Load() != nil && c.mutex.TryLock()
	if isLocked {
		c.beginTurn(time.Since(c.origin))
	}
	return isLocked
}

func (c *Client) beginTurn(now time.Duration) {
	c.dispatcher.SetTime(now)
	for k := c.submitted.Swap(nil); k != nil; {
		next := k.next
		k.next = nil
		c.dispatcher.Submit(&k.Call)
		k = next
	}
}

func (c *Client) unlock() {
	c.endTurn()
	c.serveSubmitted()
}

// serveSubmitted takes a turn for the calls whose callers found the mutex held. It leaves any further
// turn to a short-lived goroutine, so that no caller works for the others without bound.
func (c *Client) serveSubmitted() {
	if !c.tryLock() {
		return
	}
	c.endTurn()
	if c.submitted.Load() != nil {
		go c.serveSubmitted()
	}
}

func (c *Client) endTurn() {
	flushed, finished := c.takeFlushed(), c.firstFinished
	c.firstFinished, c.lastFinished = nil, nil
	c.mutex.Unlock()
	writeFlushed(flushed)
	for finished != nil {
		next := finished.next
		c.deliverResult(finished)
		finished = next
	}
}

// takeFlushed makes the caller the writer of the connections that have a batch. It requires the mutex.
func (c *Client) takeFlushed() (first *connection) {
	first, c.firstFlushed = c.firstFlushed, nil
	for connection := first; connection != nil; connection = connection.nextFlushed {
		connection.takeBatch(true)
	}
	return first
}

func writeFlushed(flushed *connection) {
	for flushed != nil {
		next := flushed.nextFlushed
		flushed.writeDirectly()
		flushed = next
	}
}

func (c *Client) runTimer() {
	defer c.timer.Stop()
	for {
		select {
		case <-c.timer.C:
			c.lock()
			c.dispatcher.Advance()
			c.unlock()
		case <-c.lifetime.Done():
			return
		}
	}
}

func (d driver) Dial(state *dispatch.Link) {
	node := d.getLink(state)
	ctx, cancel := context.WithCancelCause(d.lifetime)
	node.disconnect = cancel
	d.goroutines.Go(func() { node.runConnection(ctx, cancel) })
}

func (d driver) Disconnect(state *dispatch.Link, cause error) { d.getLink(state).disconnect(cause) }

func (d driver) Flush(state *dispatch.Link) {
	if connection := d.getLink(state).connection.Load(); connection != nil && !d.options.ManualPolling {
		connection.nextFlushed, d.firstFlushed = d.firstFlushed, connection
	}
}

func (d driver) Finish(finished *dispatch.Call) {
	k := finished.DriverState.(*call)
	if d.lastFinished == nil {
		d.firstFinished = k
	} else {
		d.lastFinished.next = k
	}
	d.lastFinished = k
}

func (d driver) SetTimer(at time.Duration) { d.timer.Reset(at - time.Since(d.origin)) }

func (d driver) PublishRoutes(routes *wire.Routes, nodes []*dispatch.Link) {
	close(d.routes.Swap(d.buildRouteTable(routes, nodes)).replaced)
}

func (d driver) ReportReplacement(mismatch *Error) { d.replacement.Store(mismatch) }
