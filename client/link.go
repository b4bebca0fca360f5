package client

import (
	"context"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/record"
)

// link is a node, across any number of connections to it.
type link struct {
	// The Client's mutex guards Link, except for its Endpoint, and disconnect.
	*dispatch.Link
	// disconnect ends the current dial or connection.
	disconnect context.CancelCauseFunc

	client *Client
	// connection is nil while there is none. It changes only under the mutex.
	connection atomic.Pointer[connection]
	// httpURL is from the last handshake, and nil before the first.
	httpURL atomic.Pointer[string]
}

// getLink requires the mutex.
func (c *Client) getLink(state *dispatch.Link) *link {
	if state.DriverState == nil {
		state.DriverState = &link{Link: state, client: c}
	}
	return state.DriverState.(*link)
}

func (l *link) isSilent() bool {
	l.client.lock()
	defer l.client.unlock()
	return l.IsSilent()
}

// runConnection dials the node, and serves the connection until it fails or ctx ends.
func (l *link) runConnection(ctx context.Context, cancel context.CancelCauseFunc) {
	defer cancel(nil)
	connection, failure := l.client.dial(ctx, l.Endpoint)
	if failure == nil {
		connection.link, connection.disconnect, connection.writeSignal = l, cancel, newSignal()
		if failure = l.adoptConnection(connection); failure != nil {
			_ = connection.Close()
		}
	}
	if failure == nil {
		if l.client.options.ManualPolling {
			connection.servePolled(ctx)
		} else {
			connection.serve(ctx)
		}
		failure = record.Errorf(record.CodeUnavailable, "connection to %s: %v", l.Endpoint, context.Cause(ctx))
	}
	l.client.lock()
	defer l.client.unlock()
	l.connection.Store(nil)
	l.HandleDisconnected(failure)
}

func (l *link) adoptConnection(connection *connection) *Error {
	l.client.lock()
	defer l.client.unlock()
	if failure := l.HandleWelcome(connection.welcome.GetCluster()); failure != nil {
		return failure
	}
	l.httpURL.Store(&connection.welcome.HTTPURL)
	l.connection.Store(connection)
	l.HasChecksums = connection.welcome.HasChecksums
	l.HandleConnected(connection.welcome.MinorVersion)
	return nil
}
