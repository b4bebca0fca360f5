package httpapi

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
)

type connectionKey struct{}

func addConnectionToContext(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// resetConnection ends the connection of r without blocking, and drops what the kernel has yet to send.
func resetConnection(r *http.Request) {
	connection := r.Context().Value(connectionKey{})
	if secure, ok := connection.(*tls.Conn); ok {
		connection = secure.NetConn()
	}
	if tcp, ok := connection.(*net.TCPConn); ok {
		// These fail only on a connection that is closed already.
		_, _ = tcp.SetLinger(0), tcp.Close()
	}
}
